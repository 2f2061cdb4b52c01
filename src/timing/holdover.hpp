// Keeps a clock on its last good course while all that it is offered is worse than its own memory.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "timing/estimate.hpp"

namespace corvane::timing {

class Holdover {
 public:
  explicit Holdover(double drift_ppb) : drift_ppb_(drift_ppb) {}

  /// What to steer by. A path that may hide a millisecond cannot correct a clock that has drifted by microseconds.
  Timeline course(const Estimate& estimate, LocalTime now) {
    if (!best_ || !prefers(*best_, estimate, now)) best_ = estimate;
    // A leader that came in with a large error makes its own time show time. What is kept from before may be as far
    // from that, however lately a quorum confirmed it.
    if (const double inherited = estimate.uncertainty.inherited; inherited > kAdoptedNs) {
      for (std::optional<Estimate>* kept : {&good_, &best_}) {
        if (*kept) (*kept)->uncertainty.inherited = std::max((*kept)->uncertainty.inherited, inherited);
      }
    }
    if (const std::optional<Estimate> kept = better_than(estimate, now)) return kept->timeline;
    if (is_good(estimate) && estimate.uncertainty.surprise <= kAdoptedNs) good_ = estimate;
    return knows_rate_better(estimate, now) ? estimate.timeline.slewed(now, good_->timeline.rate) : estimate.timeline;
  }

  /// The last good estimate, if it is still better than `estimate`. In time a poor one that came since is better still.
  std::optional<Estimate> better_than(const Estimate& estimate, LocalTime now) const {
    if (!good_ || !prefers(*good_, estimate, now)) return std::nullopt;
    const auto error = [&](const Estimate& kept) {
      return kept.uncertainty.distance_at(now, drift_ppb_) + kept.uncertainty.surprise + kept.uncertainty.dispute;
    };
    return error(*best_) < error(*good_) && prefers(*best_, estimate, now) ? best_ : good_;
  }

  /// Of the sample clock.
  void note_playing(const std::optional<Timeline>& time) { playing_ = time; }

  /// What a new leader continues. If it has never had a good estimate, the best that it has had. Behind a trunk none
  /// is good, and its machine has moved on from the best, so there it continues the time by which they play.
  Estimate to_lead_with(const Estimate& estimate, LocalTime now) const {
    if (const std::optional<Estimate> kept = better_than(estimate, now)) return *kept;
    if (estimate.uncertainty.crosses_trunk) return as_played(estimate, now);
    return best_ && prefers(*best_, estimate, now) ? *best_ : estimate;
  }

  static bool is_good(const Estimate& estimate) { return estimate.uncertainty.distance(kInterval) <= kAdoptedNs; }

  /// Whether `good`, for all its age, is better than a poor `offer` that does not contradict it.
  bool prefers(const Estimate& good, const Estimate& offer, LocalTime now) const {
    // A link that has refused its samples for long is as poor as a noisy one.
    const Duration age = std::max(now - offer.uncertainty.linked_at, kInterval);
    // A small surprise may be heat, which `good` knows nothing of. No heat comes near a large one.
    const double wild = offer.uncertainty.surprise > 10 * kHoldoverNs ? offer.uncertainty.surprise : 0;
    const double offered =
        wild + offer.uncertainty.distance(age) + drift(age, drift_ppb_) - drift(kInterval, drift_ppb_);
    const double held = good.uncertainty.distance_at(now, drift_ppb_);
    return offered > kAdoptedNs && held < offered && std::abs(apart(good, offer, now)) <= held + offered;
  }

 private:
  /// A sample clock that is further off still has another time, and is about to be renumbered.
  Estimate as_played(Estimate estimate, LocalTime now) const {
    const Duration ahead = playing_ ? playing_->show_time(now) - estimate.timeline.show_time(now) : 0ns;
    if (nanoseconds(abs(ahead) - kLongestTrunkSlew) > estimate.uncertainty.distance()) return estimate;
    estimate.timeline.reading += ahead;
    estimate.uncertainty.doubt += nanoseconds(abs(ahead));
    return estimate;
  }

  /// A new link's first exchange gives an offset and no rate. The next mends that, but a stall can put it off for
  /// seconds.
  bool knows_rate_better(const Estimate& offer, LocalTime now) const {
    if (!good_ || is_good(offer)) return false;
    const double held = good_->uncertainty.distance_at(now, drift_ppb_);
    const double offered = offer.uncertainty.distance_at(now, drift_ppb_);
    return std::abs(apart(*good_, offer, now)) <= held + offered &&
           good_->uncertainty.rate_distance_at(now, drift_ppb_) < offer.uncertainty.rate_distance_at(now, 0);
  }

  double drift_ppb_;
  std::optional<Estimate> good_;
  std::optional<Estimate> best_;
  std::optional<Timeline> playing_;
};

}  // namespace corvane::timing
