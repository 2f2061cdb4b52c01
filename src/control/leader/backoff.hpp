// When to repeat a message that has not been answered.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace corvane::control {

class Backoff {
 public:
  static constexpr Duration kFirst = 20ms;
  static constexpr Duration kSlowest = 400ms;
  static constexpr LocalTime kAtOnce{std::numeric_limits<std::int64_t>::min()};

  LocalTime due() const { return wait_ == 0ns ? kAtOnce : sent_ + wait_; }

  void note_sent(LocalTime now) {
    sent_ = now;
    wait_ = std::clamp(2 * wait_, kFirst, kSlowest);
  }

  /// There is something new to send.
  void restart() { wait_ = 0ns; }

  /// The peer shows signs of life, so the next repeat comes soon.
  void hurry() { wait_ = std::min(wait_, kFirst); }

 private:
  LocalTime sent_;
  Duration wait_{};
};

}  // namespace corvane::control
