// The machine's own crystal as a node's oscillator, and the kernel's and the cards' stamps translated to it.
#pragma once

#include <ctime>
#include <optional>

#include "evidence/true_time.hpp"
#include "native/clock_calls.hpp"
#include "native/system.hpp"
#include "native/time_sources.hpp"

namespace corvane::native {

/// CLOCK_MONOTONIC_RAW, which no daemon steers. It stands for true time among the nodes of one machine.
TrueTime machine_now();

/// `error_ppm` lets nodes that share a machine, and so a crystal, disagree as separate ones would.
class HostClock final : public Crystal {
 public:
  explicit HostClock(double error_ppm) : origin_(machine_now()), error_(error_ppm * 1e-6) {}

  LocalTime read(TrueTime at) const override {
    return LocalTime{} + (at - origin_) + from_seconds(seconds(at - origin_) * error_);
  }
  TrueTime when(LocalTime reading) const override {
    const Duration elapsed = reading - LocalTime{};
    return origin_ + elapsed - from_seconds(seconds(elapsed) * error_ / (1 + error_));
  }

 private:
  TrueTime origin_;
  double error_;
};

/// A clock that stamps datagrams: the system's, or a card's. It is only ever read, and may be steered by others.
class StampClock {
 public:
  explicit StampClock(ClockCalls& calls = ClockCalls::of_kernel()) : calls_(&calls) {}

  /// A card's clock, such as /dev/ptp0. The error says how to be let in.
  static Result<StampClock> of_card(const std::string& path, ClockCalls& calls = ClockCalls::of_kernel());

  bool is_card() const { return static_cast<bool>(device_); }

  /// Of a card's stamps, once translated.
  timing::StampQuality quality() const;

  /// At first, the tightest window of a few readings. A reading that is wider by over kWindowSlack translates no stamp.
  void declare_window(Duration window) { window_ = window; }
  static constexpr Duration kWindowSlack = 100ns;

  struct Comparison {
    TrueTime machine;
    std::int64_t reading_ns = 0;
    Duration window{};  ///< the reading was made somewhere within half of this from `machine`
  };

  /// Empty when the card has gone.
  std::optional<Comparison> read_both() const;

  /// Reads it against the crystal. To be called after collecting stamps, and before translating them.
  /// Returns the window of a card's reading, or nothing when the card has gone.
  std::optional<Duration> compare();

  /// False for a card's stamp that is missing, or so far from the last reading that it may be another clock's.
  bool could_have_made(const timespec& stamp) const;

  /// Nothing when the stamp may date from before the clock was stepped, or is too old to be trusted.
  std::optional<TrueTime> translate(const timespec& stamp) const;

 private:
  std::optional<Comparison> read_between(clockid_t clock) const;
  std::optional<Comparison> read_in_driver() const;
  std::optional<Duration> read_steps() const;
  void compare_system();
  std::optional<Duration> compare_card();
  void note_step(Duration step, TrueTime found_at);

  ClockCalls* calls_;
  Descriptor device_;
  Duration window_{};  ///< of a card's readings
  bool is_last_reading_too_wide_ = false;
  std::optional<Comparison> latest_;
  std::optional<Comparison> earlier_;  ///< long enough before the latest to give the clock's rate
  std::optional<Comparison> next_earlier_;
  Duration steps_{};        ///< of the system's clock, as of the latest comparison
  TrueTime sound_from_;     ///< a stamp that seems older may date from before a step
  TrueTime doubted_until_;  ///< after a step back of unknown size, or a long one
};

}  // namespace corvane::native
