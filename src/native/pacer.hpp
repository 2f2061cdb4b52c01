// Decides when a busy device looks for media, since to be woken costs more than to play a packet.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace corvane::native {

/// A device with few streams is woken by each packet. One that has many, or a long latency, sleeps to the end of the
/// tick.
class Pacer {
 public:
  static constexpr Duration kLongLatency = 80ms;

  explicit Pacer(Duration latency) { set_latency(latency); }

  void set_latency(Duration latency) {
    is_leisurely_ = latency >= kLongLatency;
    tick_ = std::min<Duration>(latency / 16, is_leisurely_ ? 8ms : 2ms);
  }

  /// Sound cards send a period's packets at once. After a rest that gathered some, the next then begins with the first
  /// packet, so that a burst costs two wake-ups.
  void expect_bursts() { expects_bursts_ = true; }

  /// After a wait that watched for media. `drained` is whether there may be none left to read.
  void note(LocalTime now, std::size_t packets, bool drained) {
    if (expects_bursts_ && std::exchange(resting_, false)) {
      has_gathered_ = packets >= kBusy / 4;
      tick_ends_ = now;
      return;
    }
    if (expects_bursts_ && packets == 0) return;
    if (now >= tick_ends_) {
      tick_ends_ = now + tick_;
      packets_ = 0;
    }
    packets_ += packets;
    resting_ = drained && (packets_ >= (is_leisurely_ ? 1 : kBusy) || has_gathered_);
  }

  /// Until when media is to be left where it is. Never, if it is to be watched for now.
  LocalTime rest_ends(LocalTime now) const { return resting_ && now < tick_ends_ ? tick_ends_ : LocalTime::never(); }

 private:
  static constexpr std::size_t kBusy = 16;

  bool is_leisurely_ = false;
  Duration tick_{};
  LocalTime tick_ends_;
  std::size_t packets_ = 0;
  bool expects_bursts_ = false;
  bool has_gathered_ = false;
  bool resting_ = false;
};

}  // namespace corvane::native
