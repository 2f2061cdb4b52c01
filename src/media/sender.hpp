// The sending side of one stream: which packet goes next, and when.
#pragma once

#include <algorithm>
#include <optional>

#include "media/packetiser.hpp"
#include "media/stream.hpp"

namespace corvane::media {

class Sender {
 public:
  Sender(const Stream& stream, Duration latency) : stream_(stream), packetiser_(stream), latency_(latency) {}

  const Stream& stream() const { return stream_; }
  const Packetiser& packetiser() const { return packetiser_; }

  /// The packet to send at `now`, if one is due. It begins with what is captured after the first call. After a pause it
  /// catches up only on packets that can still meet their deadline, so that the burst is never longer than the latency.
  std::optional<PacketNumber> due(ShowTime now) {
    if (now < next_time_) return std::nullopt;
    const Cadence& cadence = packetiser_.cadence();
    if (!next_) {
      move_to(cadence.first_from(sample_at(now) + 1));
    } else if (cadence.deadline(*next_, latency_) <= now) {
      move_to(cadence.first_from(sample_at(now) - cadence.playout_offset(latency_) + 1));
    }
    return now < next_time_ ? std::nullopt : next_;
  }

  /// The packet that due() named has gone.
  void sent() { move_to(*next_ + 1); }

  ShowTime next_time() const { return next_time_; }

 private:
  void move_to(PacketNumber packet) {
    next_ = packet;
    next_time_ = packetiser_.cadence().send_time(packet);
  }

  Stream stream_;
  Packetiser packetiser_;
  Duration latency_;
  std::optional<PacketNumber> next_;
  ShowTime next_time_;
};

}  // namespace corvane::media
