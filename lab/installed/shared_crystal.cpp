#include "installed/shared_crystal.hpp"

#include <bit>
#include <cmath>

namespace corvane::installed {

SharedCrystal::SharedCrystal(physics::Oscillator oscillator, TrueTime power_up)
    : power_up_(power_up), oscillator_(std::move(oscillator)) {
  take_samples_to(1);
}

std::int64_t SharedCrystal::take_samples_to(std::int64_t number) const {
  const std::scoped_lock lock(mutex_);
  for (std::int64_t next = last_ + 1; next <= number; ++next) {
    samples_[next % kSamples] = oscillator_.read(power_up_ + next * kStep);
    last_ = next;
  }
  return last_;
}

LocalTime SharedCrystal::read(TrueTime at) const {
  std::int64_t number = std::max<std::int64_t>(0, (at - power_up_) / kStep);
  std::int64_t last = last_.load(std::memory_order_acquire);
  if (number >= last) last = take_samples_to(number + 1);
  number = std::max(number, last - kKeptSamples);
  const Duration elapsed = at - (power_up_ + number * kStep);
  const Duration gain = sample(number + 1) - sample(number) - kStep;
  // A shift rounds down, also for a crystal that is slow.
  return sample(number) + elapsed + Duration{elapsed.count() * gain.count() >> std::countr_zero(1ULL * kStep.count())};
}

TrueTime SharedCrystal::when(LocalTime reading) const {
  const std::int64_t last = last_.load(std::memory_order_acquire);
  std::int64_t number = last - 1;
  while (number > std::max<std::int64_t>(0, last - kKeptSamples) && reading < sample(number)) --number;
  const Duration elapsed = reading - sample(number);
  const Duration length = sample(number + 1) - sample(number);
  const double gained = seconds(length - kStep) / seconds(length) * static_cast<double>(elapsed.count());
  return power_up_ + number * kStep + elapsed - Duration{static_cast<std::int64_t>(std::floor(gained))};
}

void SharedCrystal::begin_heat(const physics::BeginHeat& order) {
  const std::scoped_lock lock(mutex_);
  oscillator_.begin_heat(order);
}

void SharedCrystal::end_heat(evidence::FaultId fault, TrueTime now) {
  const std::scoped_lock lock(mutex_);
  oscillator_.end_heat(fault, now);
}

}  // namespace corvane::installed
