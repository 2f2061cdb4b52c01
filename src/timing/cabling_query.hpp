// Behind transparent switches, a follower that cannot account for the round trip to its master asks what the master
// knows.
//
// The master's show may place a clock that the follower's does not. And the crew may have accepted a longer cable on
// the way from either of them to a third clock, which both are measuring now.
#pragma once

#include <optional>

#include "timing/settings.hpp"

namespace corvane::timing {

/// In a Delay_Req.
struct CablingQuery {
  ClockIdentity third = 0;  ///< another clock that the follower is measuring, if any
};

/// How much longer a path's latest round trips were than the show's cables account for.
struct Surplus {
  Duration round_trip{};
  bool is_accepted = false;
};

/// In the Delay_Resp.
struct CablingAnswer {
  Duration round_trip{};   ///< the longest that the master's show allows between the two
  Duration calibration{};  ///< of the whole path, as the follower sees it
  ClockIdentity third = 0;
  Surplus to_third;  ///< the master's own, unless `third` is zero
};

/// The switches form a tree. So whatever one clock's path to a third has, beyond another's path to that third, lies on
/// the path between the two. Returns that difference, if the crew has accepted the path that has it.
inline std::optional<Duration> accepted_between(const Surplus& one, const Surplus& other) {
  const Surplus& longer = one.round_trip > other.round_trip ? one : other;
  return longer.is_accepted ? std::optional(abs(one.round_trip - other.round_trip)) : std::nullopt;
}

}  // namespace corvane::timing
