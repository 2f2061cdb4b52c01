// Judges from a stream's arrivals whether both legs were carrying it at one and the same time.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "media/packet_time.hpp"

namespace corvane::control {

/// That each leg has delivered lately is not enough: red may have died just as blue came back.
class DualLegProof {
 public:
  explicit DualLegProof(const media::Stream& stream) {
    if (const auto* video = std::get_if<media::VideoFormat>(&stream.format)) {
      longest_pause_ += Duration{1s} * video->rate_denominator / video->rate_numerator;
    }
  }

  /// Give it the last arrivals, about once a millisecond. Returns a time after which both legs carried the stream.
  /// A lane that rests shows only some arrivals, and `steady_since` then vouches for those in between.
  std::optional<LocalTime> see(PerLeg<std::optional<LocalTime>> last, bool is_same_packet = false,
                               PerLeg<std::optional<LocalTime>> steady_since = {}) {
    for (const Leg leg : kLegs) {
      if (last[leg] != last_[leg]) before_[leg] = last_[leg];
    }
    last_ = last;
    if (!last.red || !last.blue) return std::nullopt;
    if (is_same_packet || std::chrono::abs(*last.red - *last.blue) <= kSamePacket) return std::min(last.red, last.blue);

    // Skewed legs: one must have delivered between two deliveries of the other.
    const Leg later = last.red > last.blue ? Leg::red : Leg::blue;
    if (steady_since[later] && steady_since[later] <= last[other(later)]) return last[other(later)];
    const std::optional<LocalTime> before = before_[later];
    if (before && *last[later] - *before <= longest_pause_) {
      if (before <= last[other(later)]) return before;
      if (!bracket_) bracket_ = {later, *before, *last[later]};
    }
    if (!bracket_ || *last[other(bracket_->leg)] < bracket_->from) return std::nullopt;
    const Bracket reached = *std::exchange(bracket_, std::nullopt);
    return *last[other(reached.leg)] <= reached.until ? std::optional(reached.from) : std::nullopt;
  }

 private:
  /// Two deliveries of one leg, kept until the other has been read that far. A host may hand one leg's packets over
  /// steadily later than the other's, though they arrived together.
  struct Bracket {
    Leg leg;
    LocalTime from;
    LocalTime until;
  };

  static constexpr Duration kSamePacket = 100us;

  Duration longest_pause_ = media::kLongestPause;
  PerLeg<std::optional<LocalTime>> last_;
  PerLeg<std::optional<LocalTime>> before_;
  std::optional<Bracket> bracket_;
};

}  // namespace corvane::control
