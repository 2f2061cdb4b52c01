// A modelled oscillator that control and the media lanes can all read at once.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "native/time_sources.hpp"
#include "physics/oscillator.hpp"

namespace corvane::installed {

/// Runs straight from each sample of the oscillator to the next. A sample never changes once it has been taken, so
/// every thread gets the same reading for the same instant.
class SharedCrystal final : public native::Crystal {
 public:
  SharedCrystal(physics::Oscillator oscillator, TrueTime power_up);

  LocalTime read(TrueTime at) const override;
  TrueTime when(LocalTime reading) const override;
  void forecast(Forecast& forecast) const override {
    Crystal::forecast(forecast);
    forecast.will_read(&last_);
    forecast.will_read(&samples_[(last_.load(std::memory_order_relaxed) + kSamples - 2) % kSamples],
                       3 * sizeof(LocalTime));
  }

  /// Control calls this in each turn. A lane then takes the lock only if control has not run for 67 ms.
  void look_ahead(TrueTime now) const { std::ignore = read(now + kStep); }

  /// Heat acts on the samples that have not been taken yet, so it begins and ends up to 0.2 s late.
  void begin_heat(const physics::BeginHeat& order);
  void end_heat(evidence::FaultId fault, TrueTime now);

 private:
  static constexpr Duration kStep{1 << 26};

  /// Older readings are found from the oldest rate that is kept. The rest of the samples are being written over.
  static constexpr std::int64_t kSamples = 1024;
  static constexpr std::int64_t kKeptSamples = kSamples / 2;

  /// Returns the number of the last sample, which is `number` or more.
  std::int64_t take_samples_to(std::int64_t number) const;
  LocalTime sample(std::int64_t number) const { return samples_[number % kSamples].load(std::memory_order_relaxed); }

  TrueTime power_up_;
  mutable std::mutex mutex_;
  mutable physics::Oscillator oscillator_;  ///< guarded by the mutex
  mutable std::atomic<std::int64_t> last_ = -1;
  mutable std::array<std::atomic<LocalTime>, kSamples> samples_;
};

}  // namespace corvane::installed
