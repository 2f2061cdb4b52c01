// The clock that drives the converters. It follows show time at once, however far that moves, and yet never steps.
#pragma once

#include <limits>
#include <optional>

#include "timing/steering.hpp"

namespace corvane::timing {

/// Show time is the sample clock's count plus its renumbering. The count only slews, so no output moves. The
/// renumbering jumps by whole milliseconds, on which every audio packet begins, and leaves at most half of one to slew.
///
/// While the two need not differ, the sample clock is the node's clock.
class SampleClock {
 public:
  /// A best estimate of show time, and how wrong the estimate may be.
  struct Target {
    Timeline time;
    Duration error{};
    Duration leeway{};  ///< by which the sample clock may be further from it, and still have the same time
    Duration doubt{};   ///< how far it may be from the present leader's time, if it is kept from an earlier leader
  };

  /// `clock` is empty while the time is provisional.
  void follow(const std::optional<Timeline>& clock, const Target& target, LocalTime now);

  /// While estimates are poor: see SampleClockSync.
  void lead_neighbours(const Target& target, LocalTime now);
  void follow_neighbour(const Timeline& course, const Target& own, LocalTime now);
  void begin_on(const Timeline& course);

  /// It is steered by itself until the node's clock is with it again, so that clock may step.
  void separate() { separate_ = true; }
  bool is_separate() const { return separate_; }

  /// Empty until the node may play.
  const std::optional<Timeline>& count() const { return steering_.timeline(); }
  Duration renumbering() const { return renumbering_; }
  std::optional<Timeline> show_time() const;

  /// Until when it has more than a few microseconds still to slew. The node's clock may have arrived sooner.
  LocalTime off_course_until() const { return off_course_until_; }
  bool is_off_course(LocalTime now) const { return now < off_course_until_; }

  /// When follow() must next be called, to end a slew.
  LocalTime arrives_at() const { return steering_.arrives_at(); }

 private:
  Duration behind(const Timeline& time, LocalTime now) const;
  double slew_towards(const Timeline& time, LocalTime now) const;
  void renumber(const Target& target, LocalTime now);
  void steer_separately(const Timeline& time, double slew, LocalTime now);

  Steering steering_;
  Duration renumbering_{};
  LocalTime off_course_until_{std::numeric_limits<std::int64_t>::min()};
  bool separate_ = false;
};

}  // namespace corvane::timing
