#include "physics/steered_clock.hpp"

namespace corvane::physics {
namespace {

constexpr Duration kReadingInterval = 250ms;

}  // namespace

void SteeredClock::steer(const Timeline& timeline) {
  if (timeline_ && timeline_->show_time(now_) != timeline.show_time(now_)) write_reading();
  timeline_ = timeline;
  write_reading();
}

void SteeredClock::write_reading() {
  if (!timeline_) return;
  witness_.write(evidence::ClockReading{timeline_->show_time(now_)});
  reading_due_ = turn() + kReadingInterval;
}

void SteeredClock::write_due_readings(TrueTime now) {
  while (reading_due_ <= now) {
    witness_.move_to(reading_due_);
    now_ = oscillator_.read(reading_due_);
    write_reading();
  }
}

}  // namespace corvane::physics
