// Which cores and which priority each process of a plant of installed nodes gets.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "os/scheduling.hpp"
#include "show/show.hpp"

namespace corvane::installed {

/// A plant with more than this needs care to fit one machine. See journal/native-at-size.md.
inline constexpr std::size_t kFewNodes = 100;

inline constexpr os::Priority kLowestRealTime{1};

/// Of a device's control thread. As under a rack's service, it is below the lanes.
inline constexpr os::Priority kControlPriority{static_cast<int>(os::Priority::host) - 1};

/// The switches that one process runs: parts of one network's tree. The process is named after the first.
using SwitchGroup = std::vector<NodeId>;

struct CorePlan {
  struct Place {
    std::vector<os::Core> cores;
    os::Priority priority = os::Priority::ordinary;
    std::vector<os::Core> standby{};  ///< for a device's second lane. If empty, the device shares out `cores` itself
    os::Priority standby_priority = os::Priority::ordinary;
  };

  /// Where a process starts and reads its show. It does that below all that have booted, since on a box of its own it
  /// would hold up no other node either.
  Place place_to_boot(const show::Show& show, NodeId node) const;

  std::vector<Place> places;         ///< by NodeId, for the threads that have deadlines
  std::vector<os::Core> booting;     ///< for hosts, and later for all of a node's threads that `places` does not pin
  std::vector<os::Core> background;  ///< for the rest of a host's boot
  std::vector<os::Core> ordinary;    ///< all but the switches', where a thread in the kernel would hold a switch up
  std::vector<os::Core> launcher;    ///< no device runs there, if the machine has cores to spare
  std::vector<os::Core> all;         ///< that the plant uses
  std::optional<os::Core> spare{};   ///< for a switch whose own core stalls
};

/// Every process is an ordinary one, and may run anywhere.
CorePlan share_all_cores(const show::Show& show, std::span<const os::Core> cores);

/// In a big plant, or at a short latency, the launcher and each network's switches get cores of their own, and in real
/// time each lane keeps to one core. A plant that is too big for `cores` gets no real-time priority, with which it
/// would lock the machine up.
CorePlan plan_cores(const show::Show& show, std::span<const SwitchGroup> groups, std::span<const os::Core> cores,
                    bool may_run_in_real_time);

/// Joins the groups that `plan` has put on one core, where one process costs less than two. Those that have a switch of
/// `alone` stay apart.
std::vector<SwitchGroup> merge_groups(std::span<const SwitchGroup> groups, const std::set<NodeId>& alone,
                                      const CorePlan& plan);

}  // namespace corvane::installed
