// Decides which cores' hosts run elsewhere for a while. See journal/one-slow-core.md.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "evidence/true_time.hpp"
#include "os/scheduling.hpp"

namespace corvane::installed {

/// The other cores have room for the hosts of a few. When many starve together, the machine is slow, and no move helps.
class StarvedCores {
 public:
  /// Between the turns of the thread that tries each core.
  static constexpr Duration kInterval = 10ms;

  /// A core has starved that thread, if it has had no turn for longer.
  static constexpr Duration kPatience = 20ms;

  /// After a core was last seen to starve.
  static constexpr Duration kStay = 200ms;

  /// `tried` has each core's last such turn. Returns the cores that their hosts are to keep off.
  std::set<os::Core> choose(TrueTime now, const std::map<os::Core, TrueTime>& tried) {
    std::erase_if(avoided_until_, [&](const auto& core) { return now >= core.second; });
    std::map<os::Core, TrueTime> with_starved = avoided_until_;
    for (const auto& [core, at] : tried) {
      if (now - at <= kPatience) continue;
      with_starved[core] = now + kStay;
      if (avoided_until_.contains(core)) avoided_until_[core] = now + kStay;
    }
    if (with_starved.size() <= (tried.size() + 2) / 4) avoided_until_ = std::move(with_starved);
    std::set<os::Core> avoided;
    for (const auto& [core, until] : avoided_until_) avoided.insert(core);
    return avoided;
  }

 private:
  std::map<os::Core, TrueTime> avoided_until_;
};

}  // namespace corvane::installed
