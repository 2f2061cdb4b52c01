// Keeps the sample clocks of well-connected neighbours together while their estimates of show time are poor.
#pragma once

#include <optional>
#include <span>

#include "timing/course.hpp"
#include "timing/port.hpp"
#include "timing/sample_clock.hpp"

namespace corvane::timing {

/// Behind a faulty path each node has its own noisy estimate, and neighbouring outputs that followed those would echo.
/// So among the nodes that accurate links join, the one with the best estimate steers by it, and issues the course of
/// its sample clock at every change. The others pass each issue on at once, and follow it.
///
/// A node with a good estimate follows nobody, and issues its course only while a neighbour needs one, or while its
/// sample clock slews. So a healthy plant sends nothing.
class SampleClockSync {
 public:
  explicit SampleClockSync(const Settings& settings) : settings_(settings) {}

  void hear(const Neighbour& from, const Course& theirs, LocalTime now);

  /// Whether a course has come since the last steer().
  bool has_news() const { return heard_; }

  Duration own_error() const { return own_ ? own_->error : Duration::max(); }

  /// Whether a node whose estimate may be out by `error` has yet to agree on a first course with its neighbours.
  bool must_agree(Duration error, std::span<const Port> ports, LocalTime now) const;

  /// Steers `samples` by the node's `own` estimate or by the common course, and tells the neighbours.
  void steer(SampleClock& samples, const std::optional<Timeline>& clock, const SampleClock::Target& own,
             std::span<Port> ports, LocalTime now);

  /// For a node that may not play yet. It passes courses on, and if it `asks` it gets one to begin on.
  void wait(bool asks, std::span<Port> ports, LocalTime now);

 private:
  void follow_unheard(LocalTime now);
  void note_estimate(const SampleClock::Target& own, LocalTime now);
  bool is_of_former_time(const Course& course, LocalTime now) const;
  bool is_fresh(const Course& course, LocalTime now) const;
  bool is_own() const { return course_ && course_->rank.clock == settings_.identity; }
  bool displaces_ours(const Course& course, ClockIdentity told_by) const;
  bool is_agreeing(const Course::Rank& rank, const Timeline& own, std::span<Port> ports, LocalTime now);
  void issue(const Course::Rank& rank, const Timeline& samples, LocalTime now);
  void hold(const Course& course, ClockIdentity told_by);

  const Settings& settings_;
  std::optional<Course> course_;  ///< the latest from the best rank, which may be this node's own
  std::optional<Course> slew_;    ///< the latest from a neighbour that was slewing
  SampleClock unheard_;           ///< follows course_ while this node waits, as its playing neighbours do
  ClockIdentity told_by_ = 0;     ///< the neighbour that course_ came from
  std::uint32_t serial_ = 0;
  bool good_ = false;       ///< this node's estimate
  bool has_begun_ = false;  ///< its sample clock
  bool heard_ = false;
  bool unsent_ = false;
  bool challenged_ = false;  ///< a node that should follow this one's course has issued its own since

  /// When course_ last gave way to a worse one. Copies of the better one may still be on their way, and would go round
  /// for ever if they were taken again. So only a course that was issued since may displace it.
  std::optional<LocalTime> worsened_at_;
  Course::Rank best_given_up_;          ///< lately. A course that is better still can be no such copy
  std::optional<LocalTime> needed_at_;  ///< when a neighbour with a poor estimate was last heard
  std::optional<LocalTime> asked_at_;
  std::optional<LocalTime> begins_at_;
  std::optional<LocalTime> joined_at_;  ///< when this node last had a poor estimate and an accurate link

  std::optional<SampleClock::Target> own_;  ///< this node's latest estimate
  std::optional<LocalTime> moved_at_;       ///< when that last left one time for another
  Timeline former_time_;
};

}  // namespace corvane::timing
