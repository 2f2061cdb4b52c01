// What a network port does to the stamps that it takes: a PHY's noise and coarse tick, and the fault `bad-stamps`.
#pragma once

#include <vector>

#include "base/random.hpp"
#include "physics/orders.hpp"

namespace corvane::physics {

class StampNoise {
 public:
  explicit StampNoise(Random random) : random_(random) { faults_.reserve(4); }

  void begin_fault(const BeginBadStamps& order) { faults_.push_back(order); }
  void end_fault(evidence::FaultId id) {
    std::erase_if(faults_, [id](const BeginBadStamps& order) { return order.id == id; });
  }

  /// For stamps that have noise of another kind.
  LocalTime with_faults(LocalTime reading) {
    for (const auto& [id, bad] : faults_) {
      if (random_.chance(bad.share)) reading += up_to(bad.most);
    }
    return reading;
  }

  /// A PHY is wrong by up to `noise`, either way.
  LocalTime by_phy(LocalTime reading, Duration noise) {
    const LocalTime faulty = with_faults(reading);
    const std::int64_t noisy = (faulty + up_to(noise)).ns;
    return {noisy - noisy % kTickNs};
  }

 private:
  static constexpr std::int64_t kTickNs = 8;

  Duration up_to(Duration most) { return Duration{random_.below(2 * most.count() + 1)} - most; }

  Random random_;
  std::vector<BeginBadStamps> faults_;
};

}  // namespace corvane::physics
