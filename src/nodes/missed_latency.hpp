// How a device that missed a change of latency learns of it from a neighbour, with no controller.
//
// A neighbour's notice may be of a fork, or of another plant. So the device names the version that it runs, and follows
// only if a neighbour ran that very version, and went on from it to the change.
#pragma once

#include <deque>

#include "media/receiver.hpp"
#include "nodes/latency_notice.hpp"

namespace corvane::nodes {

class MissedLatency {
 public:
  MissedLatency(Uid device, media::Receiver& receiver) : delay_(notice_delay(device)), receiver_(receiver) {}

  /// After the receiver has been given the settings of the version with this digest.
  void note_version(std::uint64_t digest);

  /// Whether the show's latency has ever been changed. The device then repeats its notice.
  bool has_seen_a_change() const { return !digests_.empty() && receiver_.latency_tracker().own().before; }

  /// Whether a neighbour has had another latency, from a later version, for so long that its sample has come.
  bool is_unresolved(LocalTime now) const {
    return now - offered_since_ > media::kFurthestLatencyChange && receiver_.latency_tracker().is_behind(offered_);
  }

  void hear(const Notice& notice, LocalTime now);

  LocalTime due() const { return due_; }
  /// Once it is due.
  Notice take_notice() {
    due_ = LocalTime::never();
    return notice_;
  }

 private:
  Duration delay_;
  media::Receiver& receiver_;
  std::deque<std::uint64_t> digests_;  ///< of the versions that it has run, the present one last
  media::LatencyClaim offered_;
  LocalTime offered_since_;
  Notice notice_{};
  LocalTime due_ = LocalTime::never();
};

}  // namespace corvane::nodes
