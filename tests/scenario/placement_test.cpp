#include "scenario/placement.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "scenario/load.hpp"
#include "show/example.hpp"
#include "show/traffic.hpp"

namespace corvane::show {
namespace {

using testing::HasSubstr;

Machines machines(int count, const std::string& keys) {
  return parse_machines(fmt::format("mtu = 9000\n[[machine]]\nname = 'm{{1..{}}}'\n{}", count, keys)).value();
}

const Show& festival() {
  static const Show kShow = sound(load_show(kRoot / "shows/stenholt.toml"));
  return kShow;
}

std::string refusal_of(const Machines& fleet) {
  const Result<Placement> placement = place(festival(), fleet);
  return placement ? "it fits" : placement.error().message;
}

TEST(Placement, LeavesNoMachineWhoseLossWouldStopTheShow) {
  for (const int count : {3, 4, 9}) {
    const Machines fleet = machines(count, "cores = 32\nbandwidth = '25G'");
    const Placement placement = place(festival(), fleet).value();
    EXPECT_EQ(placement, place(festival(), fleet).value());
    for (MachineId machine = 0; machine < count; ++machine) {
      std::set<Leg> networks;
      int grandmasters = 0;
      int voters = 0;
      for (NodeId id = 0; id < placement.size(); ++id) {
        const Node& node = festival().nodes[id];
        if (placement[id] != machine) continue;
        if (node.role == Role::network_switch) networks.insert(node.network);
        grandmasters += node.role == Role::grandmaster;
        voters += node.votes();
      }
      EXPECT_LE(networks.size(), 1);
      EXPECT_LE(grandmasters, 1);
      EXPECT_LT(voters, 300);
    }
  }
}

TEST(Placement, SendsFarLessBetweenMachinesThanDealingTheNodesOutWould) {
  const Machines fleet = machines(8, "cores = 8\nbandwidth = '5G'");
  const auto crossing = [&](const Placement& placement) {
    double bits = 0;
    for (const MachineLoad& load : machine_loads(festival(), fleet, placement)) bits += load.bits_in;
    return bits;
  };
  Placement dealt;
  for (NodeId id = 0; id < festival().nodes.size(); ++id) dealt.push_back(id % 8);
  const double planned = crossing(place(festival(), fleet).value());
  EXPECT_LT(planned, 0.6 * crossing(dealt));
}

TEST(Placement, RefusesWhatCannotFitAndSaysWhatWould) {
  const std::string refusal = refusal_of(machines(3, "cores = 8\nbandwidth = '25G'"));
  const std::size_t count = refusal.find("and so would ");
  ASSERT_NE(count, std::string::npos) << refusal;
  EXPECT_TRUE(place(festival(), machines(std::stoi(refusal.substr(count + 13)), "cores = 8\nbandwidth = '25G'")));
  EXPECT_THAT(refusal_of(machines(8, "cores = 32")), HasSubstr("would need a bandwidth of"));
  EXPECT_THAT(refusal_of(machines(2, "cores = 32")), HasSubstr("list 3 machines or more"));
}

TEST(Placement, PutsWhatAMachineHoldsOnIt) {
  Machines fleet = machines(4, "cores = 32\nbandwidth = '25G'");
  fleet.list[0].holds = {"core-blue", "controller"};
  const Placement placement = place(festival(), fleet).value();
  for (const char* name : {"core-blue", "controller"}) EXPECT_EQ(placement[*find_node(festival(), name)], 0);
  fleet.list[0].holds = {"core-*"};
  EXPECT_THAT(refusal_of(fleet), HasSubstr("would both be lost with m1"));
}

}  // namespace
}  // namespace corvane::show
