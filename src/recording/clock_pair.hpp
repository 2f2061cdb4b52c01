// A node's clock and its sample clock as they are steered, and the records that they leave.
#pragma once

#include <algorithm>
#include <optional>

#include "base/timeline.hpp"
#include "recording/witness.hpp"

namespace corvane::recording {

class ClockPair {
 public:
  explicit ClockPair(Witness& witness) : witness_(witness) {}

  /// What the converters run on. Empty until one of the two is set.
  const std::optional<Timeline>& samples() const { return samples_ ? samples_ : clock_; }
  Duration renumbering() const { return renumbering_; }

  void steer(const Timeline& timeline, LocalTime now) {
    if (clock_ && clock_->show_time(now) != timeline.show_time(now)) write_readings(now);
    clock_ = timeline;
    write_readings(now);
  }

  /// False if nothing has changed.
  bool steer_samples(const std::optional<Timeline>& count, Duration renumbering, LocalTime now) {
    if (samples_ == count && renumbering_ == renumbering) return false;
    if (!count || (samples() && samples()->show_time(now) != count->show_time(now))) write_readings(now);
    samples_ = count;
    write_readings(now);
    if (renumbering == renumbering_) return true;
    const media::SampleTime sample = media::sample_at(samples()->show_time(now)) + 1;
    witness_.write(
        evidence::Renumbered{sample + media::samples_in(renumbering_), sample + media::samples_in(renumbering)});
    renumbering_ = renumbering;
    return true;
  }

  /// When either clock next ends a slew by itself. A clock must be straight between its readings, so one is due then.
  LocalTime next_slew_end(LocalTime now) const {
    const auto end_of = [now](const std::optional<Timeline>& clock) {
      return clock && clock->slew_ends > now ? clock->slew_ends : LocalTime::never();
    };
    return std::min(end_of(clock_), end_of(samples_));
  }

  void write_readings(LocalTime now) { write_readings(now, witness_); }

  void write_readings(LocalTime now, Witness& witness) const {
    if (samples_) witness.write(evidence::SampleClockReading{samples_->show_time(now)});
    if (clock_) witness.write(evidence::ClockReading{clock_->show_time(now)});
  }

 private:
  Witness& witness_;
  std::optional<Timeline> clock_;
  std::optional<Timeline> samples_;
  Duration renumbering_{};
};

}  // namespace corvane::recording
