// Adds up what a link may do to a time that crosses it: the model's error, and the asymmetry that no exchange can show.
#pragma once

#include <optional>

#include "timing/link_estimator.hpp"
#include "timing/round_trip.hpp"

namespace corvane::timing {

/// What the show, the hardware and the crew say of a link. None of it is measured.
struct LinkFacts {
  int switches_between = 0;       ///< that forward PTP
  bool unaware_between = false;   ///< one of those does not say how long it held a message
  double uncalibrated = 0;        ///< the most fixed asymmetry that is left, in ns
  StampQuality stamps;            ///< of both ends together
  std::optional<Cabling> cabled;  ///< what the show accounts for, if it places any clock behind this port
  std::uint16_t acceptances = 0;  ///< how often the crew has accepted a round trip
  std::int32_t shortest_elsewhere = RoundTrip::kUnknown;  ///< what the far end remembers from another venue

  /// True when even the shortest round trip may be all one way. Through a transparent clock, a kernel's late stamps are
  /// so seldom lucky on every link at once that the shortest proves little.
  bool is_blind() const {
    return unaware_between || stamps.far_from_wire || (switches_between > 0 && stamps.lateness > 0ns);
  }
};

/// A view of a link's parts, with no state of its own. All figures are in nanoseconds.
class LinkErrorBudget {
 public:
  LinkErrorBudget(const LinkFacts& facts, const ExchangeClassifier& classifier, const LinkEstimator& estimator)
      : facts_(facts), classifier_(classifier), delay_(classifier.delay()), estimator_(estimator) {}

  /// Adds all of the link's errors to `path`.
  void add_to(Uncertainty& path) const;

  /// How much of `round_trip` may be a delay that is all one way.
  double unexplained(double round_trip) const;

  /// The offset that a delay in the shortest round trip may hide.
  double hidden_in_shortest() const;

  /// Of the latest round trips, over the shortest, and of that over what the show's cables account for.
  double growth() const;

 private:
  double one_way() const;

  const LinkFacts& facts_;
  const ExchangeClassifier& classifier_;
  const DelayFilter& delay_;
  const LinkEstimator& estimator_;
};

}  // namespace corvane::timing
