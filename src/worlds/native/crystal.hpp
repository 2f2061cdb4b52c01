// The machine's own crystal as a node's oscillator, and the kernel's and the cards' stamps translated to it.
#pragma once

#include <ctime>
#include <optional>

#include "evidence/true_time.hpp"
#include "worlds/native/system.hpp"

namespace corvane::native {

/// CLOCK_MONOTONIC_RAW, which no daemon steers. It stands for true time among the nodes of one machine.
TrueTime machine_now();

/// `error_ppm` lets nodes that share a machine, and so a crystal, disagree as separate ones would.
class Crystal {
 public:
  explicit Crystal(double error_ppm) : origin_(machine_now()), error_(error_ppm * 1e-6) {}

  LocalTime read(TrueTime at) const {
    return LocalTime{} + (at - origin_) + from_seconds(seconds(at - origin_) * error_);
  }

 private:
  TrueTime origin_;
  double error_;
};

/// A clock that stamps datagrams: the system's, or a card's. It is only ever read, and may be steered by others.
class StampClock {
 public:
  StampClock() = default;

  /// The clock /dev/ptp`number`.
  static std::optional<StampClock> of_card(int number);

  bool is_card() const { return static_cast<bool>(device_); }

  /// Reads it against the crystal. To be called after collecting stamps, and before translating them.
  void compare();

  /// Nothing when the stamp may date from before the clock was stepped.
  std::optional<TrueTime> translate(const timespec& stamp) const;

 private:
  struct Comparison {
    TrueTime machine;
    std::int64_t reading_ns = 0;
  };

  Comparison read_both() const;

  Descriptor device_;
  std::optional<Comparison> latest_;
  TrueTime doubted_until_;
};

}  // namespace corvane::native
