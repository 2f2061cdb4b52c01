// How one node's sample clock is running, as told to the nodes that follow it. See SampleClockSync.
#pragma once

#include <compare>
#include <cstdint>

#include "base/timeline.hpp"
#include "timing/settings.hpp"

namespace corvane::timing {

/// The grade of a node that only asks for a course.
inline constexpr std::uint8_t kNoTime = 255;

struct Course {
  /// The lowest sets the course for the rest.
  struct Rank {
    std::uint8_t grade = 0;   ///< of the node's estimate of show time: 0 is good, and each step is four times worse
    bool slews = false;       ///< the estimate is good, and the sample clock has yet to arrive on it
    ClockIdentity clock = 0;  ///< switches have the lowest

    bool is_poor() const { return grade > 0 && grade != kNoTime; }
    auto operator<=>(const Rank&) const = default;
  };

  Rank rank;
  std::uint32_t serial = 0;  ///< zero in a proposal, by which its issuer does not play yet
  Timeline time;             ///< anchored at the moment of issue
  float error = 0;           ///< in nanoseconds: what the links that it has crossed may have added
};

}  // namespace corvane::timing
