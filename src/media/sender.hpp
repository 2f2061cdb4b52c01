// The sending side of one stream: which packet goes next, and when.
#pragma once

#include <algorithm>
#include <optional>

#include "media/packetiser.hpp"
#include "media/stream.hpp"

namespace corvane::media {

class Sender {
 public:
  Sender(const Stream& stream, Duration latency)
      : stream_(stream),
        packetiser_(stream),
        latency_(latency),
        info_{.sequence_offset = sequence_offset_for(latency), .is_first = true} {}

  /// For a description of the stream that has the same SSRC. It goes on with the next packet.
  void reconfigure(const Stream& stream, const Naming& naming) {
    stream_ = stream;
    naming_ = naming;
  }

  /// Brings what its packets say of the latency, the stream's name and the plant up to date.
  void set_latency(Duration in_force, const LatencyClaim& claim, bool has_controller, std::uint32_t plant_id = 0) {
    latency_ = in_force;
    const bool is_full = packetiser_.largest_packet() + kLongestExtension > wire::kMaxDatagramPayload;
    const SenderInfo said = sender_info(info_.sequence_offset, naming_, claim, has_controller, is_full);
    info_.sequence_offset = said.sequence_offset;
    info_.elements = said.elements;
    info_.plant_id = plant_id;
  }

  void set_tags(const SourceTags& tags) { info_.tags = tags; }

  const Stream& stream() const { return stream_; }
  const Packetiser& packetiser() const { return packetiser_; }
  const SenderInfo& info() const { return info_; }

  /// The packet to send at `now`, if one is due. It begins with what is captured after the first call. After a pause it
  /// catches up only on packets that can still meet their deadline, and a burst at a time.
  std::optional<PacketNumber> due(ShowTime now) {
    if (now < next_time()) return std::nullopt;
    const Cadence& cadence = packetiser_.cadence();
    if (!next_) {
      move_to(cadence.first_from(sample_at(now) + 1));
    } else if (cadence.deadline(*next_, latency_) <= now) {
      move_to(cadence.first_from(sample_at(now) - cadence.playout_offset(latency_) + 1));
    }
    if (now >= next_burst_) {
      // On a starved host turns may stay further apart than a burst is long, and the backlog would then only grow.
      const ShowTime last_burst = next_burst_ - kBetweenBursts;
      const bool was_behind = burst_ends_ < last_burst;
      burst_ends_ = next_time_ + std::max(kLongestBurst, was_behind ? 2 * (now - last_burst) : 0ns);
      next_burst_ = now + kBetweenBursts;
    }
    return now < next_time() ? std::nullopt : next_;
  }

  /// The packet that due() named has gone.
  void sent() {
    info_.is_first = false;
    move_to(*next_ + 1);
  }

  ShowTime next_time() const { return next_time_ < burst_ends_ ? next_time_ : std::max(next_time_, next_burst_); }

 private:
  static constexpr std::size_t kLongestExtension = 40;

  // Senders that share a host stall together, and their whole backlogs at once would overflow a console's port.
  static constexpr Duration kLongestBurst = 8ms;
  static constexpr Duration kBetweenBursts = 750us;

  void move_to(PacketNumber packet) {
    next_ = packet;
    next_time_ = packetiser_.cadence().send_time(packet);
  }

  Stream stream_;
  Packetiser packetiser_;
  Duration latency_;
  SenderInfo info_;
  Naming naming_;
  std::optional<PacketNumber> next_;
  ShowTime next_time_;
  ShowTime burst_ends_;  ///< what is due from here on waits for the next burst
  ShowTime next_burst_;
};

}  // namespace corvane::media
