#include "deploy/placement.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "deploy/tree.hpp"
#include "deploy/trunk_loads.hpp"
#include "show/load.hpp"
#include "show/names.hpp"
#include "show/tree.hpp"

namespace corvane::deploy {
namespace {

TEST(Tree, EachLegIsAShallowTreeAndNoMachineForwardsForBoth) {
  for (std::size_t machines = 2; machines <= 250; ++machines) {
    show::Machines listed{.list = std::vector<show::Machine>(machines)};
    for (std::size_t n = machines - machines % 3 * machines / 7; n < machines; ++n) listed.list[n].is_remote = true;
    std::map<show::MachineId, std::set<Leg>> forwards;
    for (const Leg leg : kLegs) {
      std::set<show::MachineId> roots;
      for (std::size_t leaf = 0; leaf < machines; ++leaf) {
        auto at = static_cast<show::MachineId>(leaf);
        for (int hops = 0; const auto parent = parent_of(listed, at, leg); ++hops) {
          ASSERT_LT(hops, 3);
          at = *parent;
          ASSERT_LT(at, machines);
          ASSERT_FALSE(listed.list[at].is_remote);
          forwards[at].insert(leg);
        }
        roots.insert(at);
      }
      EXPECT_EQ(roots.size(), 1);
    }
    for (const auto& [machine, legs] : forwards) EXPECT_EQ(legs.size(), 1) << machine << " of " << machines;
  }
}

TEST(Placement, StenholtFillsEightMachinesAndNoneHasTwoVotersOrTwoKeepers) {
  const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/stenholt.toml").value();
  const show::Machines machines =
      show::parse_machines(R"(machine = [{ name = "m{1..8}", cores = 8, bandwidth = "10G" }])").value();
  const Placement placement = place(show, machines).value();
  std::multiset<NodeId> devices;
  for (const std::vector<NodeId>& nodes : placement) {
    EXPECT_GT(nodes.size(), 10);
    EXPECT_LE(std::ranges::count_if(nodes, [&](NodeId it) { return show.nodes[it].voter; }), 1);
    EXPECT_LE(std::ranges::count_if(nodes, [&](NodeId it) { return show.nodes[it].keeper; }), 1);
    std::ranges::copy_if(nodes, std::inserter(devices, devices.end()),
                         [&](NodeId it) { return show.nodes[it].role == show::Role::device; });
  }
  EXPECT_EQ(devices.size(), 600);
  EXPECT_EQ(std::set<NodeId>(devices.begin(), devices.end()).size(), 600);
}

show::Show show_with(const std::string& devices) {
  return show::parse_show(R"(name = "Gig"
grandmaster = [{ name = "gm" }]
controller = [{ name = "control" }]
)" + devices)
      .value();
}

TEST(Placement, TheControllerOfALargePlantHasMostOfAMachine) {
  const show::Show show = show_with(R"(device = [{ name = "amp-{1..3000}", kind = "amplifier" }])");
  const show::Machines machines = show::parse_machines(R"(machine = [{ name = "m{1..12}", cores = 4 }])").value();
  const NodeId controller = show::find_node(show, "control").value();
  const Placement placement = place(show, machines).value();
  for (const std::vector<NodeId>& nodes : placement)
    EXPECT_EQ(nodes.size() < 50, std::ranges::count(nodes, controller) > 0) << nodes.size();
}

TEST(TrunkLoads, AStreamCrossesEachTrunkOnceOnItsWayAndNoOther) {
  const show::Show show = show_with(R"(
device = [{ name = "box", kind = "stage-box" }, { name = "amp-{1..3}", kind = "amplifier" }]
stream = [{ name = "music", from = "box" }, { name = "idle", from = "box" }]
route = [{ stream = "music", to = "amp-*" }])");
  const show::Machines machines = show::parse_machines(R"(machine = [{ name = "m{0..9}", cores = 4 }])").value();
  const auto id = [&](const char* name) { return show::find_node(show, name).value(); };
  Placement placement(10);
  placement[2] = {id("box"), id("amp-1")};
  placement[9] = {id("amp-2"), id("amp-3")};
  TrunkLoads loads(show, machines, placement);
  const TrunkLoads idle(show, machines, Placement(10));
  const double copy = (loads.of(9).bits_in - idle.of(9).bits_in) / 2;
  EXPECT_NEAR(copy, 4.1e6, 0.2e6) << "with its tags, and at 4 ms with a datagram for each packet";
  const auto copies_out = [&] {
    std::vector<long> copies;
    for (show::MachineId machine = 0; machine < 10; ++machine)
      copies.push_back(std::lround((loads.of(machine).bits_out - idle.of(machine).bits_out) / copy));
    return copies;
  };
  // Red goes by way of 0 and 8, and blue by way of 1.
  EXPECT_EQ(copies_out(), (std::vector<long>{1, 1, 2, 0, 0, 0, 0, 0, 1, 0}));
  loads.move(id("box"), 9);
  EXPECT_EQ(copies_out(), (std::vector<long>{1, 1, 0, 0, 0, 0, 0, 0, 1, 2}));
  loads.move(id("amp-1"), 9);
  EXPECT_EQ(copies_out(), std::vector<long>(10));
}

TEST(Placement, NarrowStenholtTakesUnder30PercentOfTwelveMachinesPaths) {
  const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/stenholt.toml", {.narrow = true}).value();
  const show::Machines machines = show::parse_machines(R"(machine = [{ name = "m{1..12}", cores = 8 }])").value();
  EXPECT_LT(TrunkLoads(show, machines, place(show, machines).value()).peak(), 0.3);
}

std::string home_of(std::string_view name, const show::Show& show, const show::Machines& machines) {
  for (std::size_t machine = 0; const std::vector<NodeId>& nodes : Placement(place(show, machines).value())) {
    if (std::ranges::any_of(nodes, [&](NodeId it) { return show.nodes[it].name == name; }))
      return machines.list[machine].name;
    ++machine;
  }
  return {};
}

TEST(Placement, ADeviceThatMayLeadSharesNoMachineWithAnotherGrandmaster) {
  const show::Show show = show_with(
      R"(device = [{ name = "amp", kind = "amplifier" }, { name = "desk", kind = "console", grandmaster = true }])");
  const show::Machines servers = show::parse_machines(R"(machine = [{ name = "m{1..2}", cores = 4 }])").value();
  EXPECT_NE(home_of("gm", show, servers), home_of("desk", show, servers));
  EXPECT_FALSE(place(show, servers, {{"gm", "m1"}, {"desk", "m1"}}));
}

}  // namespace
}  // namespace corvane::deploy
