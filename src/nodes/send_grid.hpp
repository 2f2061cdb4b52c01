// When a lane sends packets that would otherwise each wake it at an instant of their own.
#pragma once

#include "nodes/sending.hpp"

namespace corvane::nodes {

/// ST 2110-21 lets a wide sender be 16 packets ahead of its pace. That leaves a lane four packets' time to wake late.
inline constexpr int kBurstPackets = 12;

/// Such packets wait for the next whole millisecond, as samples wait for the end of their packet, and then leave with
/// the sound. A timer that no other thread shares costs more than the turn itself (journal/cheap-turns.md).
inline bool goes_each_millisecond(const media::Sender& sender) {
  const auto* video = std::get_if<media::VideoFormat>(&sender.stream().format);
  return video != nullptr && video->pacing == media::Pacing::even && sender.latencies().shortest >= 8ms &&
         sender.packetiser().cadence().packets_per_second() <= kBurstPackets * 1000;
}

/// Whether its packets wait for the grid. A sound card, a program or a feed brings turns at times of its own, and
/// has taken some of the latency already.
inline bool goes_on_grid(const Sending& sending, const platform::WakeGrid& grid, Duration capture_delay) {
  return grid.exists() && capture_delay <= 0ns && !sending.feed && !sending.goes_in_bursts();
}

/// When a lane with a thread of its own sends the packet that is due at `due`.
inline ShowTime turn_to_send(const Sending& sending, ShowTime due) {
  if (goes_each_millisecond(sending.sender))
    return ShowTime{} + std::chrono::ceil<std::chrono::milliseconds>(due - ShowTime{});
  if (!sending.goes_in_bursts()) return due;
  return due + from_seconds((kBurstPackets - 1) / sending.sender.packetiser().cadence().packets_per_second());
}

}  // namespace corvane::nodes
