#include "physics/steered_clock.hpp"

namespace corvane::physics {
namespace {

constexpr Duration kReadingInterval = 250ms;

/// A node that is on time steers again as its slew ends, and that gives a reading anyway.
constexpr Duration kAfterSlew = 1us;

}  // namespace

std::optional<timing::ReferenceReading> SteeredClock::read_reference() {
  const std::optional<ShowTime> time = gnss_.read(turn());
  return time ? std::optional(timing::ReferenceReading{now_, *time, Gnss::kNoise}) : std::nullopt;
}

void SteeredClock::steer(const Timeline& timeline) {
  clocks_.steer(timeline, now_);
  reading_due_ = next_reading();
}

void SteeredClock::steer_samples(const std::optional<Timeline>& count, Duration renumbering) {
  if (clocks_.steer_samples(count, renumbering, now_)) reading_due_ = next_reading();
}

void SteeredClock::write_reading() {
  clocks_.write_readings(now_);
  // A node that leaves the show may give up a sample clock that was the only one that it had set.
  reading_due_ = is_set() ? next_reading() : TrueTime::never();
}

TrueTime SteeredClock::next_reading() const {
  const LocalTime slew_end = clocks_.next_slew_end(now_);
  return slew_end < now_ + kReadingInterval ? oscillator_.when(slew_end) + kAfterSlew : turn() + kReadingInterval;
}

void SteeredClock::write_due_readings(TrueTime now) {
  while (reading_due_ <= now) {
    witness_.move_to(reading_due_);
    now_ = oscillator_.read(reading_due_);
    write_reading();
  }
}

}  // namespace corvane::physics
