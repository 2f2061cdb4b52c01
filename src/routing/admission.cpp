#include "routing/admission.hpp"

#include <algorithm>

namespace corvane::routing {

void Admission::reset() {
  claims_.assign(plant_.devices.size(), {});
  load_.assign(2 * plant_.links.size(), 0);
  takers_.clear();
  // A sender sends whether or not anybody listens.
  for (const Plant::Stream& stream : plant_.streams) {
    if (stream.removed) continue;
    for (const Leg leg : kLegs) {
      count(2 * plant_.devices[*stream.sender].to_root[leg].front() + 1, stream.source.stream.id, 1);
    }
  }
}

std::vector<Admission::Lane> Admission::path(StreamId stream, std::size_t receiver) const {
  std::vector<Lane> lanes;
  if (plant_.stream(stream).removed || plant_.devices[receiver].removed) return lanes;
  for (const Leg leg : kLegs) {
    const auto& down = plant_.devices[receiver].to_root[leg];
    const std::optional<std::size_t> sender = plant_.stream(stream).sender;
    if (!sender) {
      // Nobody knows where a foreign stream comes in, so it is counted from the root down.
      if (!plant_.stream(stream).source.stream.flows[leg].exists()) continue;
      for (const LinkId link : down) lanes.push_back(2 * link);
      continue;
    }
    const auto& up = plant_.devices[*sender].to_root[leg];
    auto [rising, falling] = std::mismatch(up.rbegin(), up.rend(), down.rbegin(), down.rend());
    // A device hears its own streams through its switch.
    if (rising == up.rend() && falling == down.rend()) --falling;
    for (; rising != up.rend(); ++rising) lanes.push_back(2 * *rising + 1);
    for (; falling != down.rend(); ++falling) lanes.push_back(2 * *falling);
  }
  return lanes;
}

void Admission::count(Lane lane, StreamId stream, int step) {
  int& takers = takers_[crossing(lane, stream)];
  const bool crossed = takers > 0;
  takers += step;
  if (crossed != (takers > 0)) load_[lane] += step * plant_.stream(stream).bits_per_second;
  if (takers == 0) takers_.erase(crossing(lane, stream));
}

void Admission::claim(std::size_t device, const Streams& streams) {
  const auto count_those = [&](const Streams& in, const Streams& but_not_in, int step) {
    for (const StreamId stream : in) {
      if (but_not_in.contains(stream)) continue;
      for (const Lane lane : path(stream, device)) count(lane, stream, step);
    }
  };
  count_those(streams, claims_[device], 1);
  count_those(claims_[device], streams, -1);
  claims_[device] = streams;
}

Result<> Admission::admit(const std::map<std::size_t, Streams>& more) const {
  std::set<std::uint64_t> counted;
  std::map<Lane, double> loads;
  for (const auto& [device, streams] : more) {
    for (const StreamId stream : streams) {
      for (const Lane lane : path(stream, device)) {
        if (takers_.contains(crossing(lane, stream)) || !counted.insert(crossing(lane, stream)).second) continue;
        loads.try_emplace(lane, load_[lane]).first->second += plant_.stream(stream).bits_per_second;
      }
    }
  }
  return check(loads);
}

Result<> Admission::check() const {
  std::map<Lane, double> loads;
  for (Lane lane = 0; lane < load_.size(); ++lane) loads.emplace_hint(loads.end(), lane, load_[lane]);
  return check(loads);
}

Result<> Admission::check(const std::map<Lane, double>& loads) const {
  const auto share = [&](const auto& load) { return load.second / plant_.links[load.first / 2].bits_per_second; };
  const auto fullest = std::ranges::max_element(loads, {}, share);
  if (fullest == loads.end() || share(*fullest) <= 1) return {};

  const Plant::Link& link = plant_.links[fullest->first / 2];
  return fail("link {} would carry {:.1f} Mb/s {}, and has room for {:.1f}: remove a route that crosses it first",
              link.name, fullest->second / 1e6, fullest->first % 2 == 1 ? "up" : "down", link.bits_per_second / 1e6);
}

}  // namespace corvane::routing
