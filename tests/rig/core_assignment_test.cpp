// Which cores the nodes are given.
#include "rig/core_assignment.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "scenario/load.hpp"

namespace corvane::rig {
namespace {

show::Show club() { return show::load_show(CORVANE_SOURCE_DIR "/shows/club.toml").value(); }

TEST(CoreAssignment, TheClubFitsTwoCoresAndStaysInsideThem) {
  const show::Show show = club();
  const CoreAssignment seating = seat_nodes(show, std::vector{3, 9});
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::controller) continue;  // it sits backstage
    const Seat& seat = seating.seats[node];
    EXPECT_TRUE(seat.cores == std::vector{3} || seat.cores == std::vector{9});
    EXPECT_NE(seat.priority, os::Priority::ordinary);
  }
}

TEST(CoreAssignment, RedAndBlueSwitchesNeverShareACore) {
  const show::Show show = club();
  const CoreAssignment seating = seat_nodes(show, std::vector{0, 1, 2, 3});
  std::map<os::Core, std::set<Leg>> legs;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role != show::Role::network_switch) continue;
    legs[seating.seats[node].cores.front()].insert(show.nodes[node].network);
  }
  for (const auto& [core, sharing] : legs) EXPECT_EQ(sharing.size(), 1u) << core;
}

TEST(CoreAssignment, ASmallPlantKeepsToAFewCoresAndAllElseStaysOffThem) {
  const show::Show show = club();
  std::vector<os::Core> cores(32);
  std::iota(cores.begin(), cores.end(), 0);
  const CoreAssignment seating = seat_nodes(show, cores);
  const std::vector<os::Core> stage = seating.stage();
  EXPECT_LE(stage.size(), 6u);
  EXPECT_EQ(std::ranges::find_first_of(stage, seating.backstage), stage.end());
  for (const Seat& seat : seating.seats) {
    EXPECT_EQ(seat.priority == os::Priority::ordinary, seat.cores == seating.backstage);
  }
}

TEST(CoreAssignment, TheFestivalsBusiestNodesHaveTheFewestNeighbours) {
  const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/stenholt.toml").value();
  std::vector<os::Core> cores(32);
  std::iota(cores.begin(), cores.end(), 0);
  const CoreAssignment seating = seat_nodes(show, cores, {.cables = CableKind::memory, .frame_refs = false});
  const auto on_core_of = [&](std::string_view name) {
    const Seat& seat = seating.seats[std::ranges::find(show.nodes, name, &show::Node::name) - show.nodes.begin()];
    return std::ranges::count(seating.seats, seat.cores, &Seat::cores);
  };
  EXPECT_LE(on_core_of("core-red"), 3);
  EXPECT_LT(on_core_of("main-foh-a"), on_core_of("lake-system"));
}

TEST(CoreAssignment, FrameRefsLeaveMoreCoresForTheHosts) {
  const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/stenholt.toml").value();
  std::vector<os::Core> cores(32);
  std::iota(cores.begin(), cores.end(), 0);
  const auto last_hosts_core = [&](bool frame_refs) {
    const CoreAssignment seating = seat_nodes(show, cores, {.cables = CableKind::memory, .frame_refs = frame_refs});
    os::Core last = 0;
    for (NodeId node = 0; node < show.nodes.size(); ++node) {
      if (show.nodes[node].role == show::Role::device) last = std::max(last, seating.seats[node].cores[0]);
    }
    return last;
  };
  EXPECT_GT(last_hosts_core(true), last_hosts_core(false));
}

TEST(CoreAssignment, APlantTooBigForTheMachineGetsNoRealTimePriority) {
  show::Show show = club();
  show.nodes.resize(1000, show.nodes.back());
  for (const Seat& seat : seat_nodes(show, std::vector{0, 1}).seats) EXPECT_EQ(seat.priority, os::Priority::ordinary);
}

}  // namespace
}  // namespace corvane::rig
