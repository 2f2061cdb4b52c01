// When to repeat a message that has not been answered.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace corvane::control {

class Backoff {
 public:
  static constexpr Duration kFirst = 20ms;
  static constexpr Duration kSlowest = 400ms;
  static constexpr LocalTime kAtOnce{std::numeric_limits<std::int64_t>::min()};

  LocalTime due() const { return wait_ == 0ns ? kAtOnce : sent_ + wait_; }

  /// `lag` is how long datagrams now wait to be read. The answer will too, and a repeat would add to that queue.
  void note_sent(LocalTime now, Duration lag = {}) {
    sent_ = now + lag;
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

/// How long datagrams have lately waited for the controller to read them.
class ReadingLag {
 public:
  static constexpr Duration kLong = 100ms;

  void note(LocalTime arrived, LocalTime now) {
    lag_ = std::max<Duration>(now - arrived, 0ns);
    if (lag_ < kLong || now - read_at_ >= kLongestQueue) long_since_ = now;
    if (lag_ >= kLongestQueue || now - long_since_ >= kLongestQueue) swamped_at_ = now;
    read_at_ = now;
  }

  /// A controller that has had nothing to read for a while has caught up.
  Duration whole(LocalTime now) const { return now - read_at_ < Backoff::kFirst ? lag_ : 0ns; }
  Duration at(LocalTime now) const { return std::min(whole(now), Backoff::kSlowest); }

  /// See ControllerApi::since_swamped().
  Duration since_swamped(LocalTime now) const { return swamped_at_ ? now - *swamped_at_ : Duration::max(); }

 private:
  /// A queue has no room for reports that are much older, and one that does not empty in this time may be full.
  static constexpr Duration kLongestQueue = 800ms;

  Duration lag_{};
  LocalTime read_at_;
  LocalTime long_since_;
  std::optional<LocalTime> swamped_at_;
};

}  // namespace corvane::control
