// Which switches share a process, and which cores the processes get.
#include "installed/switch_groups.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "scenario/load.hpp"
#include "show/traffic.hpp"
#include "show/tree.hpp"

namespace corvane::installed {
namespace {

class Stenholt : public testing::Test {
 protected:
  std::vector<SwitchGroup> groups_for(const std::string& name, std::uint64_t seed = 1) const {
    const show::Scenario scenario = show::load_scenario(CORVANE_SOURCE_DIR "/scenarios/" + name, show_).value();
    return group_switches(show_, switches_stopped_by(show_, scenario, seed));
  }
  bool is_alone(const std::vector<SwitchGroup>& groups, const std::string& name) const {
    return std::ranges::count(groups, SwitchGroup{show::find_node(show_, name).value()}) == 1;
  }
  const CorePlan::Place& place_of(const CorePlan& plan, const std::string& name) const {
    return plan.places[show::find_node(show_, name).value()];
  }
  static std::vector<os::Core> cores(std::size_t count) {
    std::vector<os::Core> all(count);
    std::iota(all.begin(), all.end(), 0);
    return all;
  }

  show::Show show_ = show::load_show(CORVANE_SOURCE_DIR "/shows/stenholt.toml").value();
};

TEST_F(Stenholt, EverySwitchIsInOneGroupOfItsOwnNetwork) {
  std::multiset<NodeId> seen;
  for (const SwitchGroup& group : groups_for("clock-wars.toml")) {
    seen.insert(group.begin(), group.end());
    for (const NodeId node : group) EXPECT_EQ(show_.nodes[node].network, show_.nodes[group.front()].network);
  }
  EXPECT_TRUE(std::ranges::equal(seen, all_switches(show_)));
}

TEST_F(Stenholt, OnAQuietNightEachNetworkHasAFewProcesses) {
  const std::vector<SwitchGroup> groups = groups_for("quiet.toml");
  EXPECT_GE(groups.size(), 2 * 3);
  EXPECT_LE(groups.size(), 2 * 7);
}

TEST_F(Stenholt, ItsBusiestTrunksStayWithinProcesses) {
  const std::vector<show::LinkLoad> loads = show::link_loads(show_, show_.routes);
  double crossing = 0;
  for (const SwitchGroup& group : groups_for("quiet.toml")) {
    for (const NodeId node : group) {
      const std::optional<LinkId> link = show::uplink_of(show_, node, Leg::red);
      if (link && std::ranges::count(group, show_.links[*link].upper.node) == 0)
        crossing += loads[*link].down.packets_per_second + loads[*link].up.packets_per_second;
    }
  }
  EXPECT_LT(crossing, 330'000) << "half of what crosses if it is cut at the root";
}

TEST_F(Stenholt, ASwitchThatTheScenarioKillsHasAProcessToItself) {
  EXPECT_FALSE(is_alone(groups_for("quiet.toml"), "core-red"));
  EXPECT_TRUE(is_alone(groups_for("bad-night.toml"), "core-red"));
  EXPECT_FALSE(is_alone(groups_for("bad-night.toml"), "core-blue"));
}

TEST_F(Stenholt, SoHasOneThatIsDrawnFromTheSeedAndFrozen) {
  const std::vector<std::string> words{"freeze", "role=leaf-switch", "network=red", "pick=any", "for=1s"};
  const show::Scenario scenario{.events = {show::parse_event(words, show_).value()}};
  const show::Target& target = std::get<show::NodeEvent>(scenario.events.front().action).target;
  for (std::uint64_t seed = 1; seed < 10; ++seed) {
    const NodeId frozen = show::resolve_nodes(show_, target, {seed}).at(0);
    EXPECT_TRUE(is_alone(group_switches(show_, switches_stopped_by(show_, scenario, seed)), show_.nodes[frozen].name));
  }
}

TEST_F(Stenholt, NoCoreCarriesSwitchesOfBothNetworks) {
  const CorePlan plan = plan_cores(show_, groups_for("bad-night.toml"), cores(32), true);
  std::map<os::Core, std::set<Leg>> carried;
  for (const NodeId node : all_switches(show_)) {
    for (const os::Core core : plan.places[node].cores) carried[core].insert(show_.nodes[node].network);
  }
  for (const auto& [core, networks] : carried) EXPECT_EQ(networks.size(), 1) << core;
}

TEST_F(Stenholt, SwitchesOnOneCoreShareAProcessUnlessOneMustBeAlone) {
  const std::set<NodeId> alone{show::find_node(show_, "core-red").value()};
  const std::vector<SwitchGroup> groups = group_switches(show_, alone);
  const std::vector<SwitchGroup> merged = merge_groups(groups, alone, plan_cores(show_, groups, cores(32), true));
  EXPECT_EQ(merged.size(), 2 * 4 + 1);
  EXPECT_TRUE(is_alone(merged, "core-red"));
}

TEST_F(Stenholt, EachDevicesLanesHaveTwoDifferentCores) {
  const CorePlan plan = plan_cores(show_, groups_for("quiet.toml"), cores(32), true);
  for (NodeId node = 0; node < show_.nodes.size(); ++node) {
    if (show_.nodes[node].role != show::Role::device) continue;
    ASSERT_EQ(plan.places[node].cores.size(), 1);
    ASSERT_FALSE(plan.places[node].standby.empty());
    EXPECT_EQ(std::ranges::count(plan.places[node].standby, plan.places[node].cores.front()), 0);
  }
}

TEST_F(Stenholt, NoOrdinaryThreadAndNoStandbySharesASwitchsCoreAndNoLaneTheControllers) {
  const CorePlan plan = plan_cores(show_, groups_for("bad-night.toml"), cores(32), true);
  for (const NodeId node : all_switches(show_)) {
    for (const auto* others : {&plan.ordinary, &plan.booting, &place_of(plan, "main-foh-a").standby})
      EXPECT_EQ(std::ranges::count(*others, plan.places[node].cores.front()), 0);
  }
  ASSERT_EQ(place_of(plan, "controller").cores.size(), 1);
  EXPECT_EQ(std::ranges::count(plan.places, place_of(plan, "controller").cores, &CorePlan::Place::cores), 1);
}

TEST_F(Stenholt, NoHostSharesASwitchsCore) {
  const CorePlan plan = plan_cores(show_, groups_for("bad-night.toml"), cores(32), true);
  std::map<std::vector<os::Core>, std::set<bool>> are_switches;
  for (NodeId node = 0; node < show_.nodes.size(); ++node)
    are_switches[plan.places[node].cores].insert(show_.nodes[node].role == show::Role::network_switch);
  for (const auto& [place, kinds] : are_switches) EXPECT_EQ(kinds.size(), 1) << place.front();
}

TEST_F(Stenholt, SendersGoBeforeDesksAndDesksBeforeListeners) {
  const CorePlan plan = plan_cores(show_, groups_for("quiet.toml"), cores(32), true);
  EXPECT_GT(place_of(plan, "core-red").priority, place_of(plan, "main-box-08").priority);
  EXPECT_GT(place_of(plan, "main-box-08").priority, place_of(plan, "main-foh-b").priority);
  EXPECT_GT(place_of(plan, "main-foh-b").priority, place_of(plan, "main-left-amp-01").priority);
  EXPECT_GT(place_of(plan, "main-left-amp-01").priority, kControlPriority);
}

TEST_F(Stenholt, AStandbyThatReadsMuchTakesNoTimeFromAnyFirstLane) {
  const CorePlan plan = plan_cores(show_, groups_for("quiet.toml"), cores(32), true);
  for (const char* name : {"main-foh-b", "main-left-amp-01"}) {
    EXPECT_LT(place_of(plan, name).standby_priority, place_of(plan, "main-left-amp-01").priority);
    EXPECT_GE(place_of(plan, name).standby_priority, kControlPriority);
  }
  EXPECT_EQ(place_of(plan, "main-box-08").standby_priority, place_of(plan, "main-box-08").priority);
}

TEST_F(Stenholt, UnderUpOnlyItsRootsHaveProcessesToThemselvesAtAShortLatency) {
  show_.latency = 100ms;
  EXPECT_EQ(switches_to_stop_by_hand(show_), all_switches(show_));
  show_.latency = 15ms;
  const std::vector<SwitchGroup> groups = group_switches(show_, switches_to_stop_by_hand(show_));
  EXPECT_TRUE(is_alone(groups, "core-red") && is_alone(groups, "core-blue"));
  EXPECT_LT(groups.size(), 20);
}

TEST_F(Stenholt, ADeskThatSendsTheShortestPacketsHasFewerNeighboursThanItsTwin) {
  const CorePlan plan = plan_cores(show_, groups_for("quiet.toml"), cores(32), true);
  const auto tenants = [&](const char* desk) {
    return std::ranges::count(plan.places, place_of(plan, desk).cores, &CorePlan::Place::cores);
  };
  EXPECT_LT(tenants("main-foh-a") + 2, tenants("main-foh-b"));
}

TEST_F(Stenholt, GetsNoRealTimePriorityOnAMachineThatItWouldLockUp) {
  const auto is_ordinary = [](const CorePlan::Place& place) { return place.priority == os::Priority::ordinary; };
  const std::vector<SwitchGroup> groups = groups_for("quiet.toml");
  EXPECT_TRUE(std::ranges::all_of(plan_cores(show_, groups, cores(4), true).places, is_ordinary));
  EXPECT_TRUE(std::ranges::all_of(plan_cores(show_, groups, cores(32), false).places, is_ordinary));
  EXPECT_FALSE(std::ranges::all_of(plan_cores(show_, groups, cores(32), true).places, is_ordinary));
}

}  // namespace
}  // namespace corvane::installed
