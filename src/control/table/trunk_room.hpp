// Whether the lines between a deployed plant's machines have room for its routes.
#pragma once

#include <memory>
#include <span>
#include <unordered_map>

#include "base/result.hpp"
#include "control/plant.hpp"

namespace corvane::control {

/// A stream crosses a trunk once, however many want it beyond. Foreign streams and devices with no machine count for
/// nothing.
class TrunkRoom {
 public:
  struct Claim {
    StreamId stream = 0;
    std::size_t device = 0;  ///< in Plant::devices
  };

  /// The plant has its `machines`, and outlives this.
  explicit TrunkRoom(const Plant& plant) : plant_(plant), map_(plant.machines), tally_(*map_) {}

  bool is_current() const { return map_ == plant_.machines; }

  /// A `step` of -1 gives a claim up.
  void count(Claim claim, int step);

  /// Fails if they would fill a machine's line beyond its share, or further. It leaves all as it was.
  Result<> admit(std::span<const Claim> more);

  /// Fails if a machine's line is filled beyond its share, and further than in `before`, which has the same machines.
  Result<> check_against(const TrunkRoom& before) const { return check(before.tally_, tally_); }

 private:
  Result<> check(const TrunkTally& before, const TrunkTally& after) const;
  std::vector<std::size_t> way_to_root(std::size_t device, Leg leg) const;

  const Plant& plant_;
  std::shared_ptr<const MachineMap> map_;
  TrunkTally tally_;
  std::unordered_map<std::uint64_t, int> takers_;  ///< by trunk and stream
};

}  // namespace corvane::control
