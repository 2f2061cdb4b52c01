// Decides when a busy device looks for media, since to be woken costs more than to play a packet.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace corvane::native {

/// A device with few streams is woken by each packet. One that has many sleeps to the end of the tick.
class Pacer {
 public:
  explicit Pacer(Duration latency) { set_latency(latency); }

  void set_latency(Duration latency) { tick_ = std::min<Duration>(latency / 16, 2ms); }

  /// After a wait that watched for media. `drained` is whether there may be none left to read.
  void note(LocalTime now, std::size_t packets, bool drained) {
    if (now >= tick_ends_) {
      tick_ends_ = now + tick_;
      packets_ = 0;
    }
    packets_ += packets;
    resting_ = drained && packets_ >= kBusy;
  }

  /// Until when media is to be left where it is. Never, if it is to be watched for now.
  LocalTime rest_ends(LocalTime now) const { return resting_ && now < tick_ends_ ? tick_ends_ : LocalTime::never(); }

 private:
  static constexpr std::size_t kBusy = 16;

  Duration tick_{};
  LocalTime tick_ends_;
  std::size_t packets_ = 0;
  bool resting_ = false;
};

}  // namespace corvane::native
