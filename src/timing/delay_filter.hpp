// Watches a link's round trip, the only witness that one direction has been delayed more than the other.
#pragma once

#include <optional>

namespace corvane::timing {

/// All in nanoseconds. A round trip that is `excess` over the shortest can put an offset out by half of that.
class DelayFilter {
 public:
  enum class Verdict {
    steady,   ///< as the ones before
    stray,    ///< unlike the ones before, and not yet repeated
    moved,    ///< repeats the stray just before it: the path has changed
    shorter,  ///< shorter than any before, so those were all delayed
  };

  /// A stamp is wrong by up to `stamp_error`, either way.
  explicit DelayFilter(double stamp_error) : tolerance_(4 * stamp_error) {}

  /// `slack` is how wrong the round trip may be for want of knowing the neighbour's rate.
  Verdict add(double round_trip, double slack);

  /// The far end remembers the shortest round trip while this end is without power, and the reverse.
  void recall(double shortest);

  /// Empty until a round trip has repeated, since a single one may have been delayed by anything.
  std::optional<double> shortest() const { return proven_ ? least_ : std::nullopt; }

  /// Over the least that has been seen.
  double excess(double round_trip) const;

  /// The average of the last few steady round trips, and how far noise alone can move it.
  double recent() const { return recent_; }
  double recent_noise() const { return tolerance_ / 4; }

 private:
  void start_level(double round_trip, int count);
  void extend_level(double round_trip, double slack);

  double tolerance_;
  std::optional<double> least_;  ///< the true shortest is no more than this
  bool proven_ = false;
  double level_ = 0;
  int count_ = 0;  ///< of the round trips that the level averages
  double recent_ = 0;
  std::optional<double> stray_;
};

}  // namespace corvane::timing
