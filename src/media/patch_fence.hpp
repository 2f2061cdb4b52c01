// Keeps the first lane from playing or settling a packet before the patch that applies to it has been carried out.
#pragma once

#include "base/step_queue.hpp"
#include "media/patcher.hpp"

namespace corvane::media {

/// A patch is spread over several turns, and after a stall its stamp may come before the last of them. A standby may
/// even have agreed the stamp before the first. Safe in real time.
class PatchFence {
 public:
  PatchFence(const MediaClock& clock, StepQueue& steps, const Patcher& patcher)
      : clock_(clock), steps_(steps), patcher_(patcher) {}

  void before_playing(const Subscription& subscription, PacketNumber packet) {
    if (subscription.lanes) {
      const Cadence& cadence = subscription.packetiser.cadence();
      const SampleTime furthest = sample_at(clock_.now() + kMostEarly);  // or a stray would put every patch off
      begin_posted();
      subscription.lanes->reach.raise_to(cadence.stamp(packet) > furthest ? cadence.first_from(furthest) : packet);
      begin_posted();  // see PatchHeader::agree()
    }
    while (subscription.patched_from && packet >= *subscription.patched_from) steps_.run(1);
  }

  void before_settling() {
    begin_posted();
    while (patcher_.is_overdue()) steps_.run(1);
  }

  /// With two lanes: the serial of the last patch whose steps and whose standby's plan control has published.
  Shared<std::uint64_t> posted;

 private:
  void begin_posted() {
    for (const std::uint64_t last = posted.get(); patcher_.patches_begun() < last;) steps_.run(1);
  }

  const MediaClock& clock_;
  StepQueue& steps_;
  const Patcher& patcher_;
};

}  // namespace corvane::media
