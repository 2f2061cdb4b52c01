// Gathers a leg's arrivals, so that their taker can check several tags at once.
#pragma once

#include <array>
#include <utility>

#include "native/media_leg.hpp"

namespace corvane::native {

/// Safe in real time.
class ArrivalBatch {
 public:
  static constexpr std::size_t kMost = 16;

  explicit ArrivalBatch(Leg leg) : leg_(leg) {}

  Leg leg() const { return leg_; }
  std::size_t size() const { return count_; }

  /// See MediaLeg::Taker::arrived(). The payload must last until flush().
  void add(const wire::Datagram& datagram, TrueTime at, MediaLeg::Taker& taker) {
    payloads_[count_] = datagram.payload;
    arrivals_[count_] = {datagram, at};
    if (++count_ == kMost) flush(taker);
  }

  void flush(MediaLeg::Taker& taker) {
    if (count_ > 1) taker.foresee(std::span(payloads_).first(count_));
    for (const auto& [datagram, at] : std::span(arrivals_).first(count_)) taker.arrived(leg_, datagram, at);
    if (std::exchange(count_, 0) > 1) taker.foresee({});
  }

 private:
  Leg leg_;
  std::size_t count_ = 0;
  std::array<Bytes, kMost> payloads_;
  std::array<std::pair<wire::Datagram, TrueTime>, kMost> arrivals_;
};

}  // namespace corvane::native
