// Show time as one node knows it, with everything that is needed to say how wrong it may be.
#pragma once

#include "base/timeline.hpp"
#include "timing/limits.hpp"
#include "timing/settings.hpp"

namespace corvane::timing {

/// Gathered link by link from the leader. In nanoseconds: noise adds as variances, and everything else in full.
struct Uncertainty {
  double inherited = 0;        ///< how far the leader itself may be from show time
  double doubt = 0;            ///< the asymmetry that the links may hide
  double dispute = 0;          ///< how far another path disagrees, here or upstream
  float surprise = 0;          ///< how far an oscillator has just outrun the drift that the show declares
  float offset_variance = 0;   ///< ns²
  float rate_variance = 0;     ///< ppb²
  float reach = 0;             ///< the path's whole delay: no asymmetry could cause an error beyond this
  bool steered = false;        ///< the leader may be changing its rate, to follow a reference
  bool is_coarse = false;      ///< some link has coarse stamps, so no wait would bring a lock
  bool crosses_trunk = false;  ///< so the doubt is half of a round trip, however long that is
  LocalTime as_of;             ///< the oldest measurement on the path
  LocalTime linked_at;         ///< the same, leaving out those that the leader came into office with

  /// From the leader's time, `age` after the measurements, if no oscillator is warming or cooling.
  double distance(Duration age = {}) const;

  /// From the leader's time, whatever heat has done since, at up to `drift_ppb` a second.
  double distance_at(LocalTime time, double drift_ppb) const;

  /// The same for its rate, in ppb.
  double rate_distance_at(LocalTime time, double drift_ppb) const;
};

/// What heat can do in `age`, given that it may have begun a little before a servo could notice.
double drift(Duration age, double drift_ppb);

struct Estimate {
  Timeline timeline;
  Uncertainty uncertainty;
  LocalTime heard_at;         ///< when the leader sent the latest pulse to come this way
  LocalTime confirmed_at;     ///< when it sent the latest that most voters answered
  std::int32_t pull_ppb = 0;  ///< while it is steered: how far the leader has taken the rate from its baseline

  /// How far another leader, elected since, may have moved show time away from ours.
  double rival_margin(LocalTime time, Duration grace) const;

  /// From show time.
  double bound(LocalTime time, const Profile& profile) const;

  /// From the time that the leader serves, however far that may be from its predecessor's.
  double bound_from_leader(LocalTime time, double drift_ppb) const;
};

/// A leader's new rate for show time, as in a Timeline, and how far that is from its baseline.
struct Steer {
  double rate = 0;
  std::int32_t pull_ppb = 0;
};

/// How far `other` is ahead of `one`, in nanoseconds.
inline double apart(const Estimate& one, const Estimate& other, LocalTime time) {
  return nanoseconds(other.timeline.show_time(time) - one.timeline.show_time(time));
}

/// A bound that says nothing.
inline constexpr double kUnknownNs = 1e12;

/// For the age of something that has never happened.
inline constexpr Duration kLongAgo = 1h;

}  // namespace corvane::timing
