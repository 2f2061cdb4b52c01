// A grandmaster's outside reference, such as GNSS: whether to trust it, and how to steer show time onto it.
//
// Show time is never set by a reference once it is founded. Only its rate is changed, gradually, and never to more than
// 1 ppm from the baseline. So a reference that lies can do no more than that.
#pragma once

#include <optional>
#include <span>

#include "timing/baseline.hpp"
#include "timing/kalman.hpp"

namespace corvane::timing {

/// Rates are in ppb over this clock's own oscillator.
class Reference {
 public:
  explicit Reference(const Settings& settings);

  /// One comes every interval, unless the reference is lost.
  void add(const ReferenceReading& reading);

  /// The reference's own time, if it is good enough to found show time by.
  std::optional<Timeline> timeline(LocalTime now) const;

  /// While another clock leads: takes over that leader's baseline, so that a change of leader adds nothing to a lie.
  void follow(const Estimate& estimate, std::span<const Port> ports, LocalTime now);

  /// While this clock leads, before each pulse. Empty until the reference has been seen.
  std::optional<Steer> lead(const Estimate& served, bool has_quorum, std::span<const Port> ports, LocalTime now);

  /// An operator declares that the reference is sound, and that the oscillators have moved.
  void accept();

  const ReferenceStatus& status() const { return status_; }

 private:
  bool is_read(LocalTime now) const;
  double ahead_of(const Timeline& show, LocalTime now) const;
  double judge(const Timeline& show, std::span<const Port> ports, LocalTime now);

  Kalman model_;
  Baseline baseline_;
  double drift_ppb_;
  Duration grace_;
  std::int64_t origin_ = 0;  ///< the first offset, so that the rest fit a double
  std::optional<LocalTime> read_at_;
  std::optional<LocalTime> jumped_at_;
  std::optional<LocalTime> announced_at_;  ///< when this leader's followers were first told that it steers
  std::optional<LocalTime> steered_at_;
  double usual_pull_ = 0;  ///< a long average of the reference's rate over the baseline, to hold when it is gone
  ReferenceStatus status_{.state = ReferenceState::lost};
};

}  // namespace corvane::timing
