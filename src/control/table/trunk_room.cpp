#include "control/table/trunk_room.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::control {

std::vector<std::size_t> TrunkRoom::way_to_root(std::size_t device, Leg leg) const {
  const auto home = map_->homes.find(plant_.devices[device].uid);
  if (home == map_->homes.end()) return {};
  std::vector<std::size_t> way{home->second};
  while (const std::optional<std::size_t> parent = map_->machines[way.back()].parents[leg]) {
    if (way.size() == map_->machines.size()) return {};  // a ring, of folders from two deployments
    way.push_back(*parent);
  }
  return way;
}

void TrunkRoom::count(Claim claim, int step) {
  const Plant::Stream& stream = plant_.stream(claim.stream);
  if (stream.removed || !stream.sender) return;
  for (const Leg leg : kLegs) {
    const std::vector<std::size_t> up = way_to_root(*stream.sender, leg);
    const std::vector<std::size_t> down = way_to_root(claim.device, leg);
    if (up.empty() || down.empty() || up.back() != down.back()) continue;
    const auto cross = [&](std::size_t lower, bool goes_up) {
      const std::uint64_t key = std::uint64_t{2 * lower + port_of(leg)} << 32 | claim.stream;
      const int takers = takers_[key] += step;
      if (takers == (step > 0 ? 1 : 0)) tally_.count(stream.weight, leg, lower, goes_up, step);
      if (takers == 0) takers_.erase(key);
    };
    auto [rising, falling] = std::mismatch(up.rbegin(), up.rend(), down.rbegin(), down.rend());
    for (; rising != up.rend(); ++rising) cross(*rising, true);
    for (; falling != down.rend(); ++falling) cross(*falling, false);
  }
}

Result<> TrunkRoom::admit(std::span<const Claim> more) {
  const TrunkTally before = tally_;
  for (const Claim claim : more) count(claim, 1);
  const TrunkTally after = tally_;
  for (const Claim claim : more) count(claim, -1);
  tally_ = before;
  return check(before, after);
}

Result<> TrunkRoom::check(const TrunkTally& before, const TrunkTally& after) const {
  constexpr double kRounding = 1;  // the same routes may have been added up in another order
  for (std::size_t each = 0; each < map_->machines.size(); ++each) {
    const MachineMap::Machine& machine = map_->machines[each];
    for (const auto way : {&TrunkTally::Load::bits_in, &TrunkTally::Load::bits_out}) {
      const double bits = after.of(each).*way;
      if (bits <= before.of(each).*way + kRounding || bits <= kMostLinkShare * machine.bits_per_second) continue;
      return fail(
          "the trunks of {} would carry {:.1f} Mb/s {}, and have room for {:.1f}: remove a route that crosses them "
          "first, or deploy again with `bandwidth = \"{:.0f}M\"` if its line has that",
          machine.name, bits / 1e6, way == &TrunkTally::Load::bits_in ? "in" : "out",
          kMostLinkShare * machine.bits_per_second / 1e6, std::ceil(bits / kMostLinkShare / 1e6));
    }
  }
  return {};
}

}  // namespace corvane::control
