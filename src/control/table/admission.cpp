#include "control/table/admission.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

#include "media/packet_time.hpp"

namespace corvane::control {
namespace {

double in_ms(Duration span) { return seconds(span) * 1e3; }

bool is_behind(const Plant::Device& device, LinkId link) {
  return std::ranges::count(device.to_root.red, link) + std::ranges::count(device.to_root.blue, link) > 0;
}

}  // namespace

void Admission::reset() {
  claims_.assign(plant_.devices.size(), {});
  load_.assign(2 * plant_.links.size(), 0);
  audio_bytes_ = load_;
  takers_.clear();
  trunks_.reset();
  devices_.clear();
  streams_.clear();
  claimed_keys_.assign(plant_.devices.size(), {});
  tiers_.assign(plant_.links.size(), 0);
  slowest_ = {};
  least_allowed_ = Duration::max();
  for (std::size_t each = 0; each < plant_.devices.size(); ++each) {
    const Plant::Device& device = plant_.devices[each];
    devices_[device.uid] = each;
    least_allowed_ = std::min(least_allowed_, plant_.latency_of(device) - plant_.skew_window_of(device));
    for (const Leg leg : kLegs) {
      for (std::size_t tier = device.to_root[leg].size(); const LinkId link : device.to_root[leg])
        tiers_[link] = --tier;
    }
  }
  for (std::size_t device = 0; device < plant_.devices.size(); ++device) {
    for (const StreamId feed : plant_.devices[device].taken_in) {
      for (const Lane lane : path(feed, device)) count(lane, feed, 1);
    }
  }
  // A sender sends whether or not anybody listens.
  for (const Plant::Stream& stream : plant_.streams) {
    if (stream.removed) continue;
    streams_[stream_key(stream.source.stream)] = stream.source.stream.id;
    for (const Leg leg : kLegs) {
      count(2 * plant_.devices[*stream.sender].to_root[leg].front() + 1, stream.source.stream.id, 1);
    }
  }
}

template <class Visit>
void Admission::walk(StreamId stream, std::size_t receiver, Leg leg, const Visit& visit) const {
  const auto& down = plant_.devices[receiver].to_root[leg];
  const Plant::Stream& its = plant_.stream(stream);
  if (its.removed || down.empty()) return;
  if (!its.sender) {
    // Nobody knows where a foreign stream comes in, so it is counted from the root down.
    if (!its.source.stream.flows[leg].exists()) return;
    for (const LinkId link : down) visit(2 * link);
    return;
  }
  const auto& up = plant_.devices[*its.sender].to_root[leg];
  auto [rising, falling] = std::mismatch(up.rbegin(), up.rend(), down.rbegin(), down.rend());
  // A device hears its own streams through its switch.
  if (rising == up.rend() && falling == down.rend()) --falling;
  for (; rising != up.rend(); ++rising) visit(2 * *rising + 1);
  for (; falling != down.rend(); ++falling) visit(2 * *falling);
}

std::vector<Admission::Lane> Admission::path(StreamId stream, std::size_t receiver) const {
  std::vector<Lane> lanes;
  for (const Leg leg : kLegs) walk(stream, receiver, leg, [&](Lane lane) { lanes.push_back(lane); });
  return lanes;
}

void Admission::allow_for(Slowest& slowest, Lane lane, double audio_bytes) const {
  const Plant::Link& link = plant_.links[lane / 2];
  const std::size_t tier = 2 * tiers_[lane / 2] + lane % 2;
  slowest.lanes.resize(std::max(slowest.lanes.size(), tier + 1));
  slowest.lanes[tier] = std::max(slowest.lanes[tier], link.cable + queueing_time(audio_bytes, link.line_rate));
}

void Admission::count(Lane lane, StreamId stream, int step) {
  int& takers = takers_[crossing(lane, stream)];
  const bool crossed = takers > 0;
  takers += step;
  if (crossed != (takers > 0)) {
    ++revision_;
    load_[lane] += step * plant_.stream(stream).bits_per_second;
    audio_bytes_[lane] += step * plant_.stream(stream).audio_bytes;
    allow_for(slowest_, lane, audio_bytes_[lane]);
    if (plant_.stream(stream).audio_bytes > 0)
      slowest_.packet = std::max(slowest_.packet, media::audio_packet_time(plant_.stream(stream).source.stream.format));
  }
  if (takers == 0) takers_.erase(crossing(lane, stream));
}

Admission::StreamIds Admission::ids_of(const Streams& keys) const {
  StreamIds ids;
  for (const StreamKey key : keys) {
    if (const auto own = streams_.find(key); own != streams_.end()) ids.insert(own->second);
    if (is_foreign_key(key) && plant_.find(key)) ids.insert(static_cast<StreamId>(key));
  }
  return ids;
}

Admission::Wanted Admission::positions_of(const std::map<Uid, Streams>& streams) const {
  Wanted wanted;
  for (const auto& [uid, keys] : streams) {
    if (const auto device = devices_.find(uid); device != devices_.end()) wanted[device->second] = ids_of(keys);
  }
  return wanted;
}

void Admission::claim(Uid device, const Streams& streams) {
  const auto found = devices_.find(device);
  if (found == devices_.end()) return;
  const std::size_t position = found->second;
  // A key that had no stream may have one by now.
  if (streams == claimed_keys_[position] && streams.size() == claims_[position].size()) return;
  claimed_keys_[position] = streams;
  claim_at(position, ids_of(streams));
}

void Admission::claim_at(std::size_t device, const StreamIds& streams) {
  const auto count_those = [&](const StreamIds& in, const StreamIds& but_not_in, int step) {
    for (const StreamId stream : in) {
      if (but_not_in.contains(stream)) continue;
      for (const Lane lane : path(stream, device)) count(lane, stream, step);
      if (trunks_) trunks_->count({stream, device}, step);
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
  return check(loads_with(wanted))
      .and_then([&] { return check_bursts(wanted); })
      .and_then([&] { return check_latency(wanted); })
      .and_then([&] { return check_trunks(wanted); });
}

TrunkRoom& Admission::trunks() const {
  if (!trunks_ || !trunks_->is_current()) {
    trunks_.emplace(plant_);
    for (std::size_t device = 0; device < claims_.size(); ++device) {
      for (const StreamId stream : claims_[device]) trunks_->count({stream, device}, 1);
    }
  }
  return *trunks_;
}

Result<> Admission::check_trunks_against(const Admission& before) const {
  return plant_.machines ? trunks().check_against(before.trunks()) : Result<>();
}

Result<> Admission::check_trunks(const Wanted& more) const {
  if (!plant_.machines) return {};
  std::vector<TrunkRoom::Claim> claims;
  for (const auto& [device, streams] : more) {
    for (const StreamId stream : streams) claims.push_back({stream, device});
  }
  return trunks().admit(claims);
}

void Admission::set_sound_system(Uid device, SoundSystem delays) {
  if (delays.input + delays.output > 0ns) {
    sound_systems_[device] = delays;
  } else {
    sound_systems_.erase(device);
  }
}

template <class AudioBytes>
Admission::Needs Admission::needs(StreamId stream, std::size_t receiver, const AudioBytes& audio_bytes) const {
  const auto sound_system = [&](std::optional<std::size_t> device) {
    const auto found = device ? sound_systems_.find(plant_.devices[*device].uid) : sound_systems_.end();
    return found == sound_systems_.end() ? SoundSystem{} : found->second;
  };
  Needs most{{}, {sound_system(plant_.stream(stream).sender).input, sound_system(receiver).output}};
  for (const Leg leg : kLegs) {
    Duration time = media::audio_packet_time(plant_.stream(stream).source.stream.format);
    walk(stream, receiver, leg, [&](Lane lane) {
      const Plant::Link& link = plant_.links[lane / 2];
      time += link.cable + queueing_time(audio_bytes(lane), link.line_rate);
    });
    most.network = std::max(most.network, time);
  }
  return most;
}

Result<> Admission::check_sound_systems(StreamId stream, std::size_t receiver, const Needs& needs) const {
  const Duration ends = needs.ends.input + needs.ends.output;
  const Plant::Device& device = plant_.devices[receiver];
  const Source& source = plant_.stream(stream).source;
  const Duration latency = plant_.latency_of(device);
  const Duration packet = media::audio_packet_time(source.stream.format);
  // A show is valid only if its own latency holds every stream's packets.
  if ((device.latency || device.skew_window) && packet + plant_.skew_window_of(device) > latency) {
    return fail(
        "{} cannot play at {}, whose latency of {:g} ms cannot hold a {:g} ms packet and the {:g} ms skew window; "
        "lower the stream's `packet_samples`, or raise the device's `latency`",
        source.name, device.name, in_ms(latency), in_ms(packet), in_ms(plant_.skew_window_of(device)));
  }
  if (ends == 0ns || needs.network + ends <= latency) return {};
  return fail(
      "{} cannot play at {} within the latency of {:.1f} ms: the sound systems take {:.1f} ms coming in and {:.1f} ms "
      "going "
      "out, and the packets {:.1f} ms; shorten their periods, or raise `latency` to {:.1f} ms",
      source.name, device.name, in_ms(latency), in_ms(needs.ends.input), in_ms(needs.ends.output), in_ms(needs.network),
      in_ms(needs.network + ends + 50us));
}

/// A show may choose a latency that holds no whole skew window, and `plan` warns of that. So routes are refused only
/// if it is the queues that take the window from one of them, or from a route that has it now.
Result<> Admission::check_latency(const Wanted& more) const {
  const auto is_audio = [&](StreamId stream) { return plant_.stream(stream).audio_bytes > 0; };
  std::map<Lane, double> raised;
  const auto present = [&](Lane lane) { return audio_bytes_[lane]; };
  const auto after = [&](Lane lane) {
    const auto found = raised.find(lane);
    return found == raised.end() ? present(lane) : found->second;
  };
  std::set<std::uint64_t> counted;
  Wanted added;
  for (const auto& [device, streams] : more) {
    for (const StreamId stream : streams) {
      if (!is_audio(stream) || claims_[device].contains(stream)) continue;
      added[device].insert(stream);
      for (const Lane lane : path(stream, device)) {
        if (!takers_.contains(crossing(lane, stream)) && counted.insert(crossing(lane, stream)).second)
          raised.try_emplace(lane, present(lane)).first->second += plant_.stream(stream).audio_bytes;
      }
    }
  }
  const auto check_window = [&](StreamId stream, std::size_t device, const auto& before) -> Result<> {
    const Duration latency = plant_.latency_of(plant_.devices[device]);
    const Duration window = plant_.skew_window_of(plant_.devices[device]);
    const Duration most = latency - window;
    const Duration needed = needs(stream, device, after).network;
    if (needed <= most) return {};
    const Duration had = needs(stream, device, before).network;
    if (had > latency || (had > most && needed <= latency)) return {};
    return fail(
        "{} would need {:.1f} ms to reach {} through the queues on its way, with the skew window, and the latency is "
        "{:.1f} ms: "
        "remove a route that shares its links first, or raise `latency`",
        plant_.stream(stream).source.name, in_ms(needed + window + 50us), plant_.devices[device].name, in_ms(latency));
  };
  const auto idle = [](Lane) { return 0.0; };
  for (const auto& [device, streams] : added) {
    for (const StreamId stream : streams) {
      if (Result<> fits = check_sound_systems(stream, device, needs(stream, device, after)); !fits) return fits;
      if (Result<> fits = check_window(stream, device, idle); !fits) return fits;
    }
  }
  Slowest slowest = slowest_;
  for (const auto& [lane, bytes] : raised) allow_for(slowest, lane, bytes);
  if (std::accumulate(slowest.lanes.begin(), slowest.lanes.end(), slowest.packet) <= least_allowed_) return {};
  for (std::size_t device = 0; device < claims_.size() && !counted.empty(); ++device) {
    for (const StreamId stream : claims_[device]) {
      if (Result<> fits = is_audio(stream) ? check_window(stream, device, present) : Result<>(); !fits) return fits;
    }
  }
  return {};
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

/// The most that so many of the show's streams could add to a lane.
double Admission::most_on(Lane lane, std::size_t sounds, std::size_t pictures) const {
  std::multimap<double, bool, std::greater<>> candidates;  // each rate, and whether it is of pictures
  for (const Plant::Stream& each : plant_.streams) {
    const media::Stream& stream = each.source.stream;
    if (each.removed || takers_.contains(crossing(lane, stream.id))) continue;
    if (is_behind(plant_.devices[*each.sender], lane / 2) != (lane % 2 == 1)) continue;
    candidates.emplace(each.bits_per_second, std::holds_alternative<media::VideoFormat>(stream.format));
  }
  double most = 0;
  for (const auto& [rate, is_video] : candidates) {
    std::size_t& left = is_video ? pictures : sounds;
    if (left == 0) continue;
    --left;
    most += rate;
  }
  return most;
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
    double foreign = 0;
    for (const Uid each : unheard) {
      if (!devices_.contains(each)) continue;
      const Plant::Device& device = plant_.devices[devices_.at(each)];
      if (is_behind(device, lane / 2) == (lane % 2 == 1)) continue;
      if (!first) first = &device;
      // Nobody knows which foreign streams it has, so they may fill the links between it and this one.
      for (const Leg leg : kLegs) {
        const auto& way = device.to_root[leg];
        const auto here = std::ranges::find(way, lane / 2);
        const auto rate = [&](LinkId it) { return plant_.links[it].bits_per_second; };
        if (here != way.end() && here != way.begin())
          foreign += rate(*std::ranges::min_element(way.begin(), here, {}, rate));
      }
      outputs += device.outputs;
      displays += std::min(device.displays.count, device.outputs);
    }
    const Plant::Link& link = plant_.links[lane / 2];
    const double most = std::max(foreign, after.most_on(lane, 2 * (outputs - displays), 2 * displays));
    if (!first || load + most <= link.bits_per_second) continue;
    return fail(
        "{} has not been heard, and may have routes that the store has lost, which leave no room on link {}; switch it "
        "on, or remove it from the show with --switched-off",
        first->name, link.name);
  }
  return {};
}

std::map<Uid, media::CatchUpLimits> Admission::catch_up_limits(double least_bits_per_second) const {
  std::vector<double> rates(plant_.devices.size());
  for (const Plant::Stream& stream : plant_.streams) {
    if (!stream.removed) rates[*stream.sender] += stream.bits_per_second;
  }
  if (rates.empty() || std::ranges::max(rates) < least_bits_per_second) return {};
  std::vector<std::tuple<std::size_t, Lane, double>> flows;
  for (const auto& [key, takers] : takers_) {
    const Plant::Stream& stream = plant_.stream(static_cast<StreamId>(key));
    if (stream.sender && rates[*stream.sender] >= least_bits_per_second)
      flows.emplace_back(*stream.sender, static_cast<Lane>(key >> 32), stream.bits_per_second);
  }
  std::map<Uid, media::CatchUpLimits> limits;
  std::ranges::sort(flows);
  for (auto flow = flows.begin(); flow != flows.end();) {
    auto [sender, lane, share] = *flow;
    while (++flow != flows.end() && get<0>(*flow) == sender && get<1>(*flow) == lane) share += get<2>(*flow);
    const auto here = media::CatchUpLimits::on_link(plant_.links[lane / 2].line_rate, load_[lane], share);
    media::CatchUpLimits& least = limits.try_emplace(plant_.devices[sender].uid, here).first->second;
    least = {std::min(least.safe_percent, here.safe_percent), std::min(least.most_percent, here.most_percent)};
  }
  return limits;
}

Result<> Admission::check() const {
  std::map<Lane, double> loads;
  for (Lane lane = 0; lane < load_.size(); ++lane) loads.emplace_hint(loads.end(), lane, load_[lane]);
  Result<> fits = check(loads);
  for (std::size_t device = 0; device < claims_.size(); ++device) {
    if (sound_systems_.empty() && !plant_.devices[device].latency && !plant_.devices[device].skew_window) continue;
    for (const StreamId stream : claims_[device]) {
      if (fits && plant_.stream(stream).audio_bytes > 0)
        fits =
            check_sound_systems(stream, device, needs(stream, device, [&](Lane lane) { return audio_bytes_[lane]; }));
    }
  }
  return fits;
}

Result<> Admission::check(const std::map<Lane, double>& loads) const {
  const auto share = [&](const auto& load) { return load.second / plant_.links[load.first / 2].bits_per_second; };
  const auto fullest = std::ranges::max_element(loads, {}, share);
  if (fullest == loads.end() || share(*fullest) <= 1) return {};

  const Plant::Link& link = plant_.links[fullest->first / 2];
  return fail("link {} would carry {:.1f} Mb/s {}, and has room for {:.1f}: remove a route that crosses it first",
              link.name, fullest->second / 1e6, fullest->first % 2 == 1 ? "up" : "down", link.bits_per_second / 1e6);
}

Admission admission_of_file(const Plant& plant) {
  Admission admission(plant);
  for (const Plant::Device& device : plant.devices) {
    Streams streams;
    for (const Feed& feed : device.feeds) {
      streams.insert(stream_key(plant.stream(feed.stream).source.stream));
      if (feed.backup) streams.insert(stream_key(plant.stream(feed.backup->stream).source.stream));
    }
    admission.claim(device.uid, streams);
  }
  return admission;
}

Result<> admit_file(const Plant& plant) {
  const Admission admission = admission_of_file(plant);
  for (Admission::Lane lane = 0; lane < admission.load_.size(); ++lane) {
    if (admission.check({{lane, admission.load_[lane]}})) continue;
    const Plant::Link& link = plant.links[lane / 2];
    return fail(
        "link \"{}\" could be {:.0f}% full once its packets have longer headers, as with keys or after a change of "
        "latency; raise its `rate` or its streams' `packet_samples`, or send fewer across it",
        link.name, 100 * kMostShareWithHeaders * admission.load_[lane] / link.bits_per_second);
  }
  return {};
}

}  // namespace corvane::control
