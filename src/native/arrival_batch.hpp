// Gathers a leg's arrivals, so that their taker can check several tags at once.
#pragma once

#include <array>
#include <utility>

#include "base/assert.hpp"
#include "native/media_leg.hpp"

namespace corvane::native {

/// Safe in real time.
class ArrivalBatch {
 public:
  static constexpr std::size_t kMost = 8;

  explicit ArrivalBatch(Leg leg) : leg_(leg) {}

  Leg leg() const { return leg_; }
  std::size_t size() const { return count_; }

  /// See MediaLeg::Taker::arrived(). The payload must last until flush(), which is due after kMost.
  void add(const wire::Datagram& datagram, TrueTime at) {
    CORVANE_ASSERT(count_ < kMost);
    payloads_[count_] = datagram.payload;
    arrivals_[count_++] = {datagram, at};
  }

  /// Calls `before_each(payload's bytes)` too.
  template <class Call>
  void flush(MediaLeg::Taker& taker, const Call& before_each) {
    if (count_ > 1) taker.foresee(std::span(payloads_).first(count_));
    for (const auto& [datagram, at] : std::span(arrivals_).first(count_)) {
      before_each(datagram.payload.size());
      taker.arrived(leg_, datagram, at);
    }
    if (std::exchange(count_, 0) > 1) taker.foresee({});
  }

  void flush(MediaLeg::Taker& taker) {
    flush(taker, [](std::size_t /*bytes*/) {});
  }

 private:
  Leg leg_;
  std::size_t count_ = 0;
  std::array<Bytes, kMost> payloads_;
  std::array<std::pair<wire::Datagram, TrueTime>, kMost> arrivals_;
};

}  // namespace corvane::native
