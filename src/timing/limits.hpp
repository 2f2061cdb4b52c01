// The periods and thresholds that the protocol's promises rest on. docs/design/timing.md shows how they fit together.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace corvane::timing {

/// Between a leader's pulses. Each crosses the plant as one wave of Announce, Sync and Delay_Req.
inline constexpr Duration kInterval = 125ms;
inline constexpr int kLogInterval = -3;

/// The slowest Announce rate that any profile allows: one in 16 s.
inline constexpr int kLongestLogAnnounceInterval = 4;

/// A leader whose last pulse is this old is dead, everywhere at once: three pulses have been missed.
inline constexpr Duration kLeaderTimeout = 440ms;

/// A link is gone when nothing has made the round trip for this long.
inline constexpr Duration kLinkTimeout = 690ms;

/// A vote binds its voter for this long after the pulse that it answers.
inline constexpr Duration kLease = 500ms;

/// For how long after a pulse that most voters answered a clock may say locked, and then holdover.
inline constexpr Duration kLockWarrant = 750ms;
inline constexpr Duration kHoldoverWarrant = 2500ms;

/// A show may lengthen all five by one grace. With more, an election or an admission could take over its 2 s.
inline constexpr Duration kLongestGrace = 750ms;

/// The widest bounds that locked and holdover allow: half of 1 µs, and half a sample.
inline constexpr double kLockedNs = 500;
inline constexpr double kHoldoverNs = 10'400;

/// A clock this near to its leader has adopted show time, and may continue it.
inline constexpr double kAdoptedNs = 2'000;

/// A quarter of a sample: of a good estimate, and of the links that a sample clock's course may cross.
inline constexpr double kAccurateNs = 5'000;

inline constexpr double kFastestSlew = 500e-6;

/// Behind a trunk, a sample clock slews this much further before it is renumbered.
inline constexpr Duration kLongestTrunkSlew = 10ms;

/// The fastest that a leader changes show time's rate, to follow a reference, in ppb a second.
inline constexpr double kSteeringPpb = 400;

/// No two oscillators are further apart than this.
inline constexpr double kWidestRate = 200e-6;

/// Any clock's reading lies between these. After April 2067 a count of samples overflows.
inline constexpr double kEarliestNs = -1e17;
inline constexpr double kLatestNs = 3.07e18;

constexpr double nanoseconds(Duration span) { return static_cast<double>(span.count()); }
/// No longer than 30 years either way, whatever a neighbour's stamps have made of `span`.
constexpr Duration from_nanoseconds(double span) { return from_seconds(std::clamp(span, -1e18, 1e18) / 1e9); }
constexpr double square(double value) { return value * value; }

}  // namespace corvane::timing
