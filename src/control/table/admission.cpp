#include "control/table/admission.hpp"

#include <algorithm>
#include <functional>

namespace corvane::control {
namespace {

bool is_behind(const Plant::Device& device, LinkId link) {
  return std::ranges::count(device.to_root.red, link) + std::ranges::count(device.to_root.blue, link) > 0;
}

}  // namespace

void Admission::reset() {
  claims_.assign(plant_.devices.size(), {});
  load_.assign(2 * plant_.links.size(), 0);
  takers_.clear();
  devices_.clear();
  streams_.clear();
  for (std::size_t each = 0; each < plant_.devices.size(); ++each) devices_[plant_.devices[each].uid] = each;
  // A sender sends whether or not anybody listens.
  for (const Plant::Stream& stream : plant_.streams) {
    if (stream.removed) continue;
    streams_[stream_key(stream.source.stream)] = stream.source.stream.id;
    for (const Leg leg : kLegs) {
      count(2 * plant_.devices[*stream.sender].to_root[leg].front() + 1, stream.source.stream.id, 1);
    }
  }
}

std::vector<Admission::Lane> Admission::path(StreamId stream, std::size_t receiver) const {
  std::vector<Lane> lanes;
  if (plant_.stream(stream).removed) return lanes;
  for (const Leg leg : kLegs) {
    const auto& down = plant_.devices[receiver].to_root[leg];
    if (down.empty()) continue;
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

Admission::Wanted Admission::positions_of(const std::map<Uid, Streams>& streams) const {
  Wanted wanted;
  for (const auto& [uid, keys] : streams) {
    const auto device = devices_.find(uid);
    if (device == devices_.end()) continue;
    StreamIds& ids = wanted[device->second];
    for (const StreamKey key : keys) {
      if (const auto own = streams_.find(key); own != streams_.end()) ids.insert(own->second);
      if (is_foreign_key(key) && plant_.find(key)) ids.insert(static_cast<StreamId>(key));
    }
  }
  return wanted;
}

void Admission::claim(Uid device, const Streams& streams) {
  for (const auto& [position, ids] : positions_of({{device, streams}})) claim_at(position, ids);
}

void Admission::claim_at(std::size_t device, const StreamIds& streams) {
  const auto count_those = [&](const StreamIds& in, const StreamIds& but_not_in, int step) {
    for (const StreamId stream : in) {
      if (but_not_in.contains(stream)) continue;
      for (const Lane lane : path(stream, device)) count(lane, stream, step);
    }
  };
  count_those(streams, claims_[device], 1);
  count_those(claims_[device], streams, -1);
  claims_[device] = streams;
}

/// Only of the lanes that would gain a stream.
std::map<Admission::Lane, double> Admission::loads_with(const Wanted& more) const {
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
  return loads;
}

Result<> Admission::admit(const std::map<Uid, Streams>& more) const {
  const Wanted wanted = positions_of(more);
  return check(loads_with(wanted)).and_then([&] { return check_bursts(wanted); });
}

/// The slowest link that a sender's packets cross before `lane`, which is on their way to `receiver`. Of equals it is
/// the last, which most senders share.
LinkId Admission::slowest_before(Lane lane, std::size_t sender, std::size_t receiver) const {
  const auto& from = plant_.devices[sender].to_root;
  const auto& to = plant_.devices[receiver].to_root;
  const Leg leg =
      std::ranges::count(from.red, lane / 2) + std::ranges::count(to.red, lane / 2) > 0 ? Leg::red : Leg::blue;
  const auto [rising, falling] = std::mismatch(from[leg].rbegin(), from[leg].rend(), to[leg].rbegin(), to[leg].rend());
  std::vector<LinkId> way(from[leg].begin(), rising.base());
  way.insert(way.end(), falling, to[leg].rend());
  LinkId slowest = from[leg].front();
  for (const LinkId link : way) {
    if (link == lane / 2) break;
    if (plant_.links[link].bits_per_second <= plant_.links[slowest].bits_per_second) slowest = link;
  }
  return slowest;
}

/// Pictures that are sent at once begin on the same instant, and a buffer must hold what its link cannot carry
/// meanwhile. A lone stream can spoil only itself.
Result<> Admission::check_bursts(const Wanted& more) const {
  const auto is_video = [&](StreamId id) {
    return std::holds_alternative<media::VideoFormat>(plant_.stream(id).source.stream.format);
  };
  std::map<Lane, StreamIds> pictures;
  std::map<Lane, std::size_t> receivers;  // any one beyond each
  for (const auto& [device, streams] : more) {
    for (const StreamId stream : streams) {
      if (!is_video(stream)) continue;
      for (const Lane lane : path(stream, device)) {
        if (!takers_.contains(crossing(lane, stream))) pictures[lane].insert(stream);
        receivers[lane] = device;
      }
    }
  }
  for (auto& [lane, streams] : pictures) {
    for (StreamId id = 0; id < plant_.streams.size(); ++id) {
      if (is_video(id) && takers_.contains(crossing(lane, id))) streams.insert(id);
    }
    double bytes = 0;
    double inflow = 0;
    std::set<LinkId> narrows;
    for (const StreamId id : streams) {
      const Plant::Stream& stream = plant_.stream(id);
      bytes += stream.burst_bytes;
      if (stream.burst_bytes == 0) continue;
      const LinkId narrow = slowest_before(lane, *stream.sender, receivers.at(lane));
      if (narrows.insert(narrow).second) inflow += plant_.links[narrow].bits_per_second;
    }
    const Plant::Link& link = plant_.links[lane / 2];
    if (streams.size() < 2 || narrows.empty()) continue;
    const double waiting = bytes * (1 - link.bits_per_second / inflow);
    if (waiting <= link.buffer_bytes) continue;
    return fail(
        "link {} would have to hold {:.0f} KiB of pictures that are sent at once, and its buffer holds {:.0f}: remove "
        "a "
        "route of video that crosses it first, or give those streams even `pacing`",
        link.name, waiting / 1024, link.buffer_bytes / 1024);
  }
  return {};
}

/// The most that so many streams could add to a lane.
double Admission::most_on(Lane lane, std::size_t sounds, std::size_t pictures) const {
  std::multimap<double, bool, std::greater<>> candidates;  // each rate, and whether it is of pictures
  for (const Plant::Stream& each : plant_.streams) {
    const media::Stream& stream = each.source.stream;
    if (each.removed || takers_.contains(crossing(lane, stream.id))) continue;
    if (is_behind(plant_.devices[*each.sender], lane / 2) != (lane % 2 == 1)) continue;
    candidates.emplace(each.bits_per_second, std::holds_alternative<media::VideoFormat>(stream.format));
  }
  double foreign_sound = 0;
  double foreign_pictures = 0;
  // Nobody knows which foreign streams they have, so each output may have one like the largest that is known.
  for (const auto& [id, each] : plant_.foreign) {
    const bool is_video = std::holds_alternative<media::VideoFormat>(each.source.stream.format);
    double& largest = is_video ? foreign_pictures : foreign_sound;
    if (lane % 2 == 0) largest = std::max(largest, each.bits_per_second);
  }
  double most = 0;
  for (const auto& [rate, is_video] : candidates) {
    std::size_t& left = is_video ? pictures : sounds;
    if (left == 0) continue;
    --left;
    most += std::max(rate, is_video ? foreign_pictures : foreign_sound);
  }
  return most + static_cast<double>(sounds) * foreign_sound + static_cast<double>(pictures) * foreign_pictures;
}

Result<> Admission::admit_beside(const std::vector<Uid>& unheard, const std::map<Uid, Streams>& more) const {
  if (unheard.empty()) return {};
  Admission after = *this;
  const Wanted wanted = positions_of(more);
  for (auto [device, streams] : wanted) {
    streams.insert(claims_[device].begin(), claims_[device].end());
    after.claim_at(device, streams);
  }
  for (const auto& [lane, load] : loads_with(wanted)) {
    const Plant::Device* first = nullptr;
    std::size_t outputs = 0;
    std::size_t displays = 0;
    for (const Uid each : unheard) {
      if (!devices_.contains(each)) continue;
      const Plant::Device& device = plant_.devices[devices_.at(each)];
      if (is_behind(device, lane / 2) == (lane % 2 == 1)) continue;
      if (!first) first = &device;
      outputs += device.outputs;
      displays += std::min(device.displays.count, device.outputs);
    }
    const Plant::Link& link = plant_.links[lane / 2];
    if (!first || load + after.most_on(lane, 2 * (outputs - displays), 2 * displays) <= link.bits_per_second) continue;
    return fail(
        "{} has not been heard, and may have routes that the store has lost, which leave no room on link {}; switch it "
        "on, or send this as an emergency",
        first->name, link.name);
  }
  return {};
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

}  // namespace corvane::control
