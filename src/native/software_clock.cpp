#include "native/software_clock.hpp"

#include <algorithm>

#include "wire/ptp.hpp"

namespace corvane::native {

ShowTime machine_calendar() {
  timespec utc{};
  timespec tai{};
  clock_gettime(CLOCK_REALTIME, &utc);
  clock_gettime(CLOCK_TAI, &tai);
  // Until a daemon tells the kernel of the leap seconds, its TAI is UTC, and followers would take them off again.
  if (tai.tv_sec - utc.tv_sec <= 1) tai.tv_sec += wire::ptp::TimeProperties{}.utc_offset;
  return ShowTime{tai.tv_sec * 1'000'000'000 + tai.tv_nsec};
}

ShowTime SoftwareClock::calendar() const {
  return machine_calendar() + calendar_error_ - (machine_now() - witness_.now());
}

void SoftwareClock::steer(const Timeline& timeline) {
  clocks_.steer(timeline, now());
  is_set_ = true;
  write_reading();
  on_steer(clocks_.samples());
}

void SoftwareClock::steer_samples(const std::optional<Timeline>& count, Duration renumbering) {
  if (!clocks_.steer_samples(count, renumbering, now())) return;
  write_reading();
  on_steer(clocks_.samples());
}

std::optional<timing::ReferenceReading> SoftwareClock::read_reference() {
  const std::optional<Reference::Reading> reading = reference_ ? reference_->read() : std::nullopt;
  if (!reading) return std::nullopt;
  return timing::ReferenceReading{crystal_.read(reading->at), reading->time, reading->error};
}

void SoftwareClock::begin_turn(TrueTime present) {
  const LocalTime local = crystal_.read(present);
  for (LocalTime end = clocks_.next_slew_end(now()); end < local; end = clocks_.next_slew_end(end)) {
    const TrueTime ended = std::clamp(crystal_.when(end), witness_.now(), present);
    fill_in_readings(ended);
    witness_.move_to(ended);
    write_reading();
  }
  fill_in_readings(present);
  witness_.move_to(present);
  if (witness_.now() >= reading_due_) write_reading();
}

// The clock ran on while control did not. A rack's own evidence shows by their absence that control was stopped.
void SoftwareClock::fill_in_readings(TrueTime until) {
  for (; probe_ != nullptr && reading_due_ < until - kReadingInterval; reading_due_ += kReadingInterval) {
    recording::Witness past(*probe_, std::max(reading_due_, witness_.now()));
    clocks_.write_readings(crystal_.read(past.now()), past);
  }
}

void SoftwareClock::write_reading() {
  if (!clocks_.samples()) return;
  clocks_.write_readings(now());
  reading_due_ = witness_.now() + kReadingInterval;
}

}  // namespace corvane::native
