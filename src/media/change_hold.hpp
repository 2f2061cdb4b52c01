// Where the lanes stop reading, should control be late with a change that has a named sample.
#pragma once

#include <algorithm>

#include "base/relaxed.hpp"
#include "base/shared.hpp"
#include "base/time.hpp"

namespace corvane::media {

/// A patch cannot be taken back, so control hands it over only just before its stamp. After a stall a lane may come to
/// that stamp first, and what it has played it cannot move. Safe in real time.
class ChangeHold {
 public:
  /// The hold begins this long before the stamp: a sender's clock may be ahead, and a patch begins on a millisecond.
  static constexpr Duration kAhead = 6ms;

  /// For control. The outputs have `latency` before the change, and `next` after it.
  void set(LocalTime from, Duration latency, Duration next) {
    latency_.set(latency);
    shortening_.set(std::max(latency - next, 0ns));
    if (from_.get() == LocalTime::never()) margin_.set(Duration::max());
    from_.set(from);
  }

  /// Packets that arrive later are left unread. Never, while no change is awaited.
  LocalTime from() const { return from_.get(); }

  /// For the first lane: a packet has come so long before it fires.
  void note_margin(Duration margin) { margin_.set(std::min(margin_.get(), margin)); }

  /// How long a packet can be left unread, and still play.
  Duration patience() const {
    const Duration latency = latency_.get();
    return std::min(latency, margin_.get()) - shortening_.get() - std::clamp<Duration>(latency / 8, 2ms, 10ms);
  }

 private:
  Shared<LocalTime> from_{LocalTime::never()};
  Relaxed<Duration> latency_;
  Relaxed<Duration> shortening_;
  Relaxed<Duration> margin_;
};

}  // namespace corvane::media
