#include "nodes/two_lane_device.hpp"

#include "wire/rtp.hpp"

namespace corvane::nodes {
namespace {

constexpr int kFrameBytes = 24;
constexpr int kPacketSamples = 48;

}  // namespace

/// After `from` and until `to`. Foreign packets come in nearly every tick.
bool TwoLaneDevice::has_arrivals(LocalTime from, LocalTime to) const {
  const LocalTime in_this_millisecond = from - Duration{from.ns} % 1ms + kTick;
  return foreign_ ? from < to : (in_this_millisecond > from ? in_this_millisecond : in_this_millisecond + 1ms) <= to;
}

LocalTime TwoLaneDevice::take_turn(std::size_t lane, LocalTime at) {
  tasks_[lane]->begin_turn(at);
  for (LocalTime& read = lanes_[lane].read_until; read < at;) deliver(*tasks_[lane], read += kTick);
  if (lane == 0 && shares_ring_) committed_.set(at);
  const LocalTime due = tasks_[lane]->run();
  if (lane == 0 && watching_switch_) {
    forecast_.clear();
    engine_.forecast(forecast_);
  }
  return due;
}

LocalTime TwoLaneDevice::run_sleeping_lane() {
  Lane& lane = lanes_[0];
  const LocalTime at = now();
  const bool has_packets = has_arrivals(lane.read_until, at);
  if (lane.is_woken.exchange(false) || at >= lane.due || (has_packets && !is_resting_)) {
    is_resting_ = has_packets || watching_switch_;
    lane.due = std::min(take_turn(0, at), at + (is_resting_ ? platform::longest_rest(kLatency) : 50ms));
    schedule_.note_sleep(at, lane.due, false);
    for (const Leg leg : kLegs) {
      if (watching_switch_) alarms_[leg].set(std::max(lane.due, now()) + platform::kOverdue);
    }
  }
  return at + kTick;
}

bool TwoLaneDevice::sleeps_until_alarm(LocalTime at) {
  if (!watching_switch_) return false;
  if (!is_alarm_armed_) is_alarm_armed_ = std::min(alarms_.red.get(), alarms_.blue.get()) > at;
  if (!is_alarm_armed_) return false;
  if (alarms_[*watching_switch_].get() > at && !lanes_[1].is_woken) return true;
  is_alarm_armed_ = false;
  lanes_[1].is_woken = true;
  return false;
}

LocalTime TwoLaneDevice::run_watching_standby() {
  Lane& lane = lanes_[1];
  const LocalTime at = now();
  if (sleeps_until_alarm(at)) return at + kTick;
  const bool is_woken = lane.is_woken.exchange(false);
  if (!is_woken && at < lane.due) return at + kTick;
  lane.read_until = std::max(lane.read_until, committed_.get());
  if (is_woken || look_interval_ == 0ns || schedule_.is_overdue(at, has_arrivals(lane.read_until, at))) {
    const LocalTime due = take_turn(1, at);
    look_interval_ = due == LocalTime::never() ? 0ns : due - at;
    lane.due = at + look_interval_;
  } else {
    lane.due = schedule_.next_look(at, look_interval_);
  }
  return at + kTick;
}

Bytes TwoLaneDevice::own_packet(StreamId id, media::PacketNumber packet, MutableBytes buffer) const {
  const auto blank = media::Packetiser(heard(id)).begin(packet, buffer);
  for (std::int64_t frame = 0; frame < kPacketSamples; ++frame)
    store_be(&blank.content[frame * kFrameBytes], static_cast<std::uint16_t>(packet * kPacketSamples + frame));
  return blank.packet;
}

Bytes TwoLaneDevice::foreign_packet(StreamId id, media::PacketNumber packet, MutableBytes buffer) const {
  constexpr int kTheirFrameBytes = 16;
  const std::int64_t first = packet * *foreign_;
  const MutableBytes bytes = buffer.first(wire::kRtpHeaderSize + *foreign_ * kTheirFrameBytes);
  const MutableBytes content = wire::write_rtp({.payload_type = media::kAudioPayloadType,
                                                .sequence = static_cast<std::uint16_t>(packet),
                                                .timestamp = static_cast<std::uint32_t>(first + kOffset),
                                                .ssrc = id},
                                               bytes);
  for (std::int64_t frame = 0; frame < *foreign_; ++frame)
    store_be(&content[frame * kTheirFrameBytes], static_cast<std::uint16_t>(first + frame));
  return bytes;
}

// A packet comes in the tick after its end.
void TwoLaneDevice::deliver(platform::MediaTask& task, LocalTime at) const {
  const auto whole_packets = [this](LocalTime time) {
    return media::sample_at(ShowTime{time.ns}).n / foreign_.value_or(kPacketSamples);
  };
  // Packets that straddle ours complete them up to 0.7 ms later, which leaves so much less of the latency for a leg.
  const auto lag = kPacketSamples % foreign_.value_or(kPacketSamples) == 0 ? 1000us : 600us;
  for (StreamId id = 0; id < kStreams; ++id) {
    for (const Leg leg : kLegs) {
      const media::Stream stream = eight_channels(id);
      const LocalTime sent = at - kTick - (leg == Leg::blue ? id * lag : 0us);
      const media::PacketNumber packet = whole_packets(sent) - 1;
      if (packet < whole_packets(sent - kTick)) continue;
      if (Random(seed_).fork(packet * kStreams + id).below(8) == port_of(leg)) continue;
      std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
      const Bytes bytes = foreign_ ? foreign_packet(id, packet, buffer) : own_packet(id, packet, buffer);
      task.on_datagram(leg, {{stream.flows[leg].source}, stream.flows[leg].group, 0, bytes}, at);
    }
  }
}

void TwoLaneDevice::write(const media::Block& block) {
  const std::int64_t frames = std::ssize(block.content) / kFrameBytes;
  const int end = block.route.output + block.route.channels;
  for (std::int64_t frame = 0; frame < frames; ++frame) {
    if (frame % 24 == 0) note_shared_access();
    const std::scoped_lock lock(records_mutex_);
    const Sound sound{block.route.stream.id, load_be<std::uint16_t>(&block.content[frame * kFrameBytes])};
    for (int output = block.route.output; output < end && sample() < block.fire + frame; ++output) {
      if (written_[output].try_emplace(block.fire + frame, sound).first->second != sound)
        fault_ = "a sample was overwritten";
    }
  }
}

// As a sound card's ring is written and then recorded, and a lane may stall anywhere in that.
bool TwoLaneDevice::play(const media::Block& block) {
  const auto for_each_route = [&block](const auto& visit) {
    block.group != nullptr ? block.group->for_each_block(block, visit) : visit(block);
  };
  if (block.is_late_for_all != nullptr) {
    *block.is_late_for_all = true;
    for_each_route([&](const media::Block& own) { *block.is_late_for_all &= own.fire <= sample(); });
    if (*block.is_late_for_all) return false;
  }
  for_each_route([this](const media::Block& own) { write(own); });
  const bool in_time = sample() < block.fire;
  if (block.group != nullptr && !in_time) return false;
  if (!block.claims->claim(block.packet, in_time ? media::Claims::Fate::played : media::Claims::Fate::missed))
    return false;
  groups_played += block.group != nullptr ? 1 : 0;
  const std::scoped_lock lock(records_mutex_);
  for_each_route([this](const media::Block& own) {
    for (int output = own.route.output; output < own.route.output + own.route.channels; ++output) {
      if (!recorded_.emplace(output, own.fire).second) fault_ = "a block was played twice";
    }
  });
  return in_time;
}

void TwoLaneDevice::Lane::send(Leg leg, const wire::Datagram& datagram) {
  note_shared_access();
  const media::Packetiser packetiser(eight_channels(9));
  const ShowTime now{device.now().ns};
  const media::PacketNumber packet =
      packetiser.cadence().packet_at(packetiser.open(datagram.payload).value().place, now).value();
  const std::scoped_lock lock(device.records_mutex_);
  if (leg == Leg::blue && now <= packetiser.cadence().send_time(packet) + 1ms) device.sent_.insert(packet);
}

/// A gap names the first output of its route.
bool TwoLaneDevice::is_reported(int output, StreamId stream, media::SampleTime stamp) const {
  int first_output = -1;
  for (const auto& [from, route] : starts_) {
    if (from <= stamp && route.output <= output && output < route.output + route.channels) first_output = route.output;
  }
  return std::ranges::any_of(gaps_, [&](const media::Gap& gap) {
    const media::PacketNumber packet = stamp.n / kPacketSamples;
    return gap.output == first_output && gap.stream == stream && gap.first <= packet &&
           packet < gap.first + gap.packets;
  });
}

void TwoLaneDevice::judge_output(int output, Verdict& verdict) const {
  std::size_t sounded = 0;
  media::SampleTime free_from;
  for (auto patch = patches.begin(); patch + 1 != patches.end(); ++patch) {
    const media::Route& route =
        *std::ranges::find_if(patch->routes, [&](const media::Route& it) { return output < it.output + it.channels; });
    const std::int64_t offset = media::samples_in(kLatency) + route.delay_samples;
    for (media::SampleTime stamp = std::max(patch->stamp, free_from - offset); stamp < patch[1].stamp; ++stamp.n) {
      const auto found = written_[output].find(stamp + offset);
      const bool is_silent = found == written_[output].end();
      verdict.silent += is_silent;
      sounded += !is_silent;
      if (is_silent ? is_reported(output, route.stream.id, stamp)
                    : found->second == Sound{route.stream.id, static_cast<std::uint16_t>(stamp.n)})
        continue;
      verdict.fault =
          fmt::format("{} on output {} at {}", is_silent ? "an unreported gap" : "the wrong sound", output, stamp.n);
      return;
    }
    free_from = std::max(free_from, patch[1].stamp + offset);  // a shorter delay skips the difference
  }
  if (std::cmp_not_equal(std::distance(written_[output].begin(), written_[output].lower_bound(free_from)), sounded))
    verdict.fault = fmt::format("sound on output {} where none is due", output);
}

TwoLaneDevice::Verdict TwoLaneDevice::judge() const {
  Verdict verdict{fault_, 0, static_cast<int>(gaps_.size())};
  for (int output = 0; output < kOutputs; ++output) judge_output(output, verdict);
  for (auto packet = patches.front().stamp.n / kPacketSamples; packet < patches.back().stamp.n / kPacketSamples;
       ++packet)
    verdict.unsent += !sent_.contains(packet);
  return verdict;
}

}  // namespace corvane::nodes
