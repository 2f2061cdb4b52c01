// Learns a link's shortest round trip. Anything longer may have been delayed in one direction more than in the other.
//
// A bad stamp can make a round trip look shorter than the cable, so no single exchange ever sets the shortest.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "timing/settings.hpp"

namespace corvane::timing {

/// A settled shortest round trip is kept over the true one by about this many errors of a stamp.
inline constexpr double kShortestMargin = 0.8;

/// For `lucky`: an exchange with no more excess than this can still see heat move an oscillator.
inline constexpr double kLuckyNs = 800;

/// All in nanoseconds. A round trip that is `excess` over the shortest can put an offset out by half of that.
class DelayFilter {
 public:
  /// A stamp is wrong by up to `stamp_error`, either way.
  DelayFilter(double stamp_error, FilterKind kind)
      : kind_(kind), declared_tolerance_(4 * stamp_error), tolerance_(declared_tolerance_) {}

  FilterKind kind() const { return kind_; }
  void set_stamp_error(double stamp_error) { tolerance_ = 4 * stamp_error; }

  /// `slack` is how wrong the round trip may be for want of knowing the neighbour's rate.
  /// True when the shortest has moved far, so that the earlier exchanges were misjudged.
  bool add(double round_trip, double slack);

  /// Takes the shortest round trip that the far end or the disk remembers.
  void recall(double shortest);

  /// Empty until a round trip has repeated, since a single one may have been delayed by anything.
  std::optional<double> shortest() const { return proven_ ? least_ : std::nullopt; }

  /// The shortest, once it will never rise again: many exchanges support it, or a few did and then it grew.
  std::optional<double> settled() const { return settled_ ? least_ : std::nullopt; }

  /// The best guess at the shortest, proven or not.
  double least() const { return least_.value_or(0); }

  double excess(double round_trip) const { return std::max(round_trip - least(), 0.0); }

  /// How far a round trip is under the shortest, beyond what noise explains.
  double shortfall(double round_trip) const {
    return std::max(least() - 2 * unresolved() - early_slack() - tolerance_ - round_trip, 0.0);
  }

  /// The offset that a delay could still hide, because the shortest was learned under more noise than there is now.
  double unresolved() const { return std::max(margin_ - tolerance_, 0.0); }

  /// By how much the shortest is kept over the average of the round trips that it rests on.
  double margin() const { return margin_; }

  /// True until a long run of round trips has narrowed the margin that the shortest began with.
  bool is_rough() const { return margin_ >= tolerance_; }

  /// True when only a bad stamp explains so short a round trip, unless it repeats.
  bool is_outlier(double round_trip) const;

  /// The excess of the shortest of the last four seconds.
  double lasting_excess() const;

  /// The median of the last few round trips.
  double lately() const;

  /// The most that the noise of four stamps can move a round trip.
  double tolerance() const { return tolerance_; }

 private:
  bool began_noisy() const { return widest_tolerance_ > 3 * declared_tolerance_; }
  /// The first round trips are measured before the rate is known, so a guess that rests on them may fall by this much.
  double early_slack() const { return proven_ || added_ > 6 ? 0 : 1.5 * first_slack_; }
  /// Only bad stamps give a round trip below zero, however well they agree.
  bool is_possible(double round_trip) const {
    return round_trip >= -declared_tolerance_ - (kind_ == FilterKind::levels ? 0 : kLuckyNs);
  }
  void note_repeats(double round_trip, double slack);
  void settle_if_grown(double round_trip);
  void add_to_level(double round_trip);
  bool add_by_levels();
  bool add_by_luck(double round_trip);
  double shortest_lately() const;

  FilterKind kind_;
  double declared_tolerance_;
  double tolerance_;
  double first_slack_ = 0;
  double widest_tolerance_ = 0;  ///< before the link settled
  std::optional<double> least_;  ///< the true shortest is no more than this
  double margin_ = 0;            ///< and no less by twice this
  bool proven_ = false;
  bool settled_ = false;
  bool recalled_shorter_ = false;  ///< since the last add()
  double level_ = 0;               ///< the average of the latest round trips that agree
  double variance_ = 0;            ///< of those round trips
  int count_ = 0;
  std::array<double, 32> latest_{};
  std::size_t added_ = 0;

  /// The latest round trips that agree, whether or not the neighbour's rate was known.
  struct Run {
    double first = 0;
    double first_slack = 0;
    double at_most = 0;
    double sum = 0;
    int count = 0;
  };
  Run run_;
  std::optional<double> repeated_;  ///< the shortest that such a run has shown, before the link settled
};

}  // namespace corvane::timing
