// A node's clock as hardware: it runs on whether or not the node does, and its readings go into the evidence.
#pragma once

#include "physics/gnss.hpp"
#include "physics/oscillator.hpp"
#include "platform/clock.hpp"
#include "recording/clock_pair.hpp"
#include "recording/witness.hpp"

namespace corvane::physics {

class SteeredClock final : public platform::Clock {
 public:
  /// The calendar reads `calendar_origin` at true time zero.
  SteeredClock(Oscillator& oscillator, Gnss& gnss, recording::Witness& witness, ShowTime calendar_origin,
               Duration kernel_lateness = {})
      : oscillator_(oscillator),
        gnss_(gnss),
        witness_(witness),
        clocks_(witness),
        calendar_origin_(calendar_origin),
        kernel_lateness_(kernel_lateness),
        now_(oscillator.read(turn())) {}

  LocalTime now() const override { return now_; }
  ShowTime calendar() const override { return calendar_origin_ + (turn() - TrueTime{}); }
  timing::StampQuality stamp_quality(PortId /*port*/) const override { return {.lateness = kernel_lateness_}; }
  std::optional<timing::ReferenceReading> read_reference() override;
  void steer(const Timeline& timeline) override;
  void steer_samples(const std::optional<Timeline>& count, Duration renumbering) override;

  /// Begins a turn, and first writes the readings that fell due since the last, however long ago that was.
  void move_to(TrueTime now) {
    if (now >= reading_due_) write_due_readings(now);
    witness_.move_to(now);
    now_ = oscillator_.read(now);
  }
  void write_reading();
  TrueTime reading_due() const { return reading_due_; }

  // For the converters, which run on the sample clock. The last three need a clock that is set.
  TrueTime turn() const { return witness_.now(); }
  Duration renumbering() const { return clocks_.renumbering(); }
  bool is_set() const { return clocks_.samples().has_value(); }
  ShowTime reading_at(TrueTime at) const {
    return clocks_.samples()->show_time(at == turn() ? now_ : oscillator_.read(at));
  }
  TrueTime when(ShowTime reading) const { return oscillator_.when(clocks_.samples()->local_time(reading)); }

  /// When the clock will next read a whole multiple of `step`, from `from` on.
  TrueTime next_multiple(LocalTime from, Duration step) const {
    const ShowTime reading = clocks_.samples()->show_time(from);
    return when(reading + (step - Duration{reading.ns} % step));
  }

 private:
  void write_due_readings(TrueTime now);
  TrueTime next_reading() const;

  Oscillator& oscillator_;
  Gnss& gnss_;
  recording::Witness& witness_;
  recording::ClockPair clocks_;
  ShowTime calendar_origin_;
  Duration kernel_lateness_;
  LocalTime now_;
  TrueTime reading_due_ = TrueTime::never();
};

}  // namespace corvane::physics
