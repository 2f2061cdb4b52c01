// Learns a link's shortest round trip. Anything longer may have been delayed in one direction more than in the other.
#pragma once

#include <array>
#include <optional>

#include "timing/settings.hpp"

namespace corvane::timing {

/// For `lucky`: an exchange with no more excess than this can still see heat move an oscillator.
inline constexpr double kLuckyNs = 800;

/// All in nanoseconds. A round trip that is `excess` over the shortest can put an offset out by half of that.
class DelayFilter {
 public:
  /// A stamp is wrong by up to `stamp_error`, either way.
  DelayFilter(double stamp_error, FilterKind kind) : kind_(kind), tolerance_(4 * stamp_error) {}

  FilterKind kind() const { return kind_; }

  /// `slack` is how wrong the round trip may be for want of knowing the neighbour's rate.
  /// True when it is far shorter than any before, so that those were all delayed.
  bool add(double round_trip, double slack);

  /// The far end remembers the shortest round trip while this end is without power, and the reverse.
  void recall(double shortest);

  /// Empty until a round trip has repeated, since a single one may have been delayed by anything.
  std::optional<double> shortest() const { return proven_ ? least_ : std::nullopt; }

  /// Over the least that has been seen.
  double excess(double round_trip) const;

  /// The same for the shortest of the last four seconds. Only `lucky` keeps it.
  double lasting_excess() const;

  /// The most that the noise of four stamps can move a round trip.
  double tolerance() const { return tolerance_; }

 private:
  bool add_by_luck(double round_trip, double slack);

  FilterKind kind_;
  double tolerance_;
  std::optional<double> least_;  ///< the true shortest is no more than this
  bool proven_ = false;
  double level_ = 0;  ///< the average of the latest round trips that agree
  int count_ = 0;
  std::array<double, 32> latest_{};
  std::size_t added_ = 0;
};

}  // namespace corvane::timing
