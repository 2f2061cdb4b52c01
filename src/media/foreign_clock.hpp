// Turns a foreign stream's timestamps into show time's.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "media/cadence.hpp"

namespace corvane::media {

/// A sender on show time has one offset for ever. One with a clock of its own is given the offset at which it is first
/// heard, and plays bit-exact until it has drifted out of the latency. Then it *slips*, to a new offset.
class ForeignClock {
 public:
  ForeignClock(const Stream& stream, Duration latency)
      : cadence_(stream.format),
        offset_(stream.dialect->clock_offset),
        free_running_(!offset_),
        latest_(cadence_.deadline(0, latency / 2) - ShowTime{}),
        earliest_(-std::min(latest_ + kLeastEarly, kMostEarlyInStep)) {}

  /// Give it every packet. True if this one made it slip.
  bool hear(std::uint32_t timestamp, ShowTime arrival) {
    if (!free_running_) return false;
    if (offset_ && !must_slip(arrival - time_of(stamp(timestamp, arrival)), arrival)) return false;
    const bool slipped = offset_.has_value();
    offset_ = timestamp - cadence_.place_of(cadence_.first_from(sample_at(arrival))).timestamp;
    last_in_step_ = arrival;
    adrift_since_.reset();
    return slipped;
  }

  /// Of a packet's first sample, or of the picture that is nearest to it.
  SampleTime stamp(std::uint32_t timestamp, ShowTime near) const {
    return cadence_.nearest_stamp(timestamp - *offset_, near);
  }

 private:
  static constexpr Duration kLeastEarly = 20ms;
  static constexpr Duration kMostEarlyInStep = 200ms;
  /// A stalled switch or a stray packet must not move the offset, so all that comes for this long must be out of step.
  static constexpr Duration kPatience = 200ms;
  /// After this long without a packet in step, the next one is from a sender that has started again.
  static constexpr Duration kSilence = 1s;

  bool must_slip(Duration age, ShowTime arrival) {
    if (age >= earliest_ && age <= latest_) {
      last_in_step_ = arrival;
      adrift_since_.reset();
      return false;
    }
    if (!adrift_since_) adrift_since_ = arrival;
    return arrival - *adrift_since_ >= kPatience || arrival - last_in_step_ >= kSilence;
  }

  Cadence cadence_;
  std::optional<std::uint32_t> offset_;
  bool free_running_;
  Duration latest_;  ///< the ages, from stamp to arrival, that are in step
  Duration earliest_;
  ShowTime last_in_step_;
  std::optional<ShowTime> adrift_since_;
};

}  // namespace corvane::media
