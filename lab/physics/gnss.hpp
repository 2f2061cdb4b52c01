// The stand-in for a grandmaster's GNSS receiver: true time with a little noise, unless a fault makes it lie.
#pragma once

#include <optional>
#include <vector>

#include "base/random.hpp"
#include "physics/orders.hpp"

namespace corvane::physics {

class Gnss {
 public:
  /// A reading is wrong by up to this much, either way.
  static constexpr Duration kNoise = 30ns;

  /// An honest reading is `origin` at true time zero.
  Gnss(ShowTime origin, Random random) : origin_(origin), random_(random) { faults_.reserve(4); }

  void begin_fault(const BeginReferenceFault& order) { faults_.push_back(order); }
  void end_fault(evidence::FaultId id);

  /// Empty while it is lost.
  std::optional<ShowTime> read(TrueTime at);

 private:
  ShowTime origin_;
  Random random_;
  std::vector<BeginReferenceFault> faults_;
};

}  // namespace corvane::physics
