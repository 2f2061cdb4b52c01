// A show with too many voters to keep their holders, behind transparent switches that hide where each box is.
#include <fmt/format.h>

#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

/// Nine of the 17 voters are in the west.
Rehearsal night(std::string_view events) {
  const std::string plant = R"(
    defaults.switch.ptp = "transparent"
    switch = [{ name = "east" }, { name = "west", uplink = "east", link = { length_m = 2000 } }]
    grandmaster = [{ name = "gm-main", switch = "east", priority1 = 100 }, { name = "gm-backup", switch = "west" }]
    controller = [{ name = "controller", switch = "east" }]
    device = [{ name = "spare", kind = "amplifier", switch = "east", voter = false },
              { name = "near-{1..8}", kind = "amplifier", switch = "east" },
              { name = "far-{1..9}", kind = "amplifier", switch = "west" }])";
  return {load_show(plant, 4ms, show::Voters::devices), fmt::format("duration = '18s'\nevent = [{}]", events)};
}

TEST(OneOfManyVoters, KeepsItsVoteThroughAPowerCutOfThemAll) {
  const Rehearsal run = night(R"({ at = "4s", for = "3s", do = "power-off", node = ["near-*", "far-*"] })");
  EXPECT_TRUE(stayed(run, "near-1", LockState::locked, 14s, 18s));
}

TEST(OneOfManyVoters, VotesOnAFirstNightHoweverLateItComes) {
  const Rehearsal run = night(R"({ at = "0s", for = "8s", do = "power-off", node = "far-*" },
    { at = "4s", do = "found", node = "gm-main" })");
  EXPECT_TRUE(stayed(run, "near-1", LockState::locked, 15s, 18s));
}

TEST(OneOfManyVoters, VotesThoughItFirstComesWhileTheQuorumIsAway) {
  const Rehearsal run = night(R"({ at = "0s", for = "9s", do = "power-off", node = "near-*" },
    { at = "6s", do = "power-off", node = "far-1" })");
  EXPECT_TRUE(stayed(run, "near-1", LockState::locked, 15s, 18s));
}

TEST(ManyVoters, LockNoSecondPartThoughItHasCopiesOfVoters) {
  const Rehearsal run = night(R"({ at = "5s", do = "cut", link = "west-*.up" },
    { at = "5s", for = "1s", do = "power-off", node = "spare", spare = "far-1" })");
  EXPECT_TRUE(never_locked(run, "near-1", 6s, 18s));
  EXPECT_TRUE(never_locked(run, "gm-main", 6s, 18s));
  EXPECT_TRUE(stayed(run, "far-2", LockState::locked, 12s, 18s));
}

TEST(ManyVoters, SayHoldoverWithAMajorityThatLacksMostOfTheFirstSixteen) {
  const Rehearsal run = night(R"({ at = "5s", do = "power-off", node = "far-{1..8}" })");
  EXPECT_TRUE(stayed(run, "near-1", LockState::holdover, 7s, 18s));
  EXPECT_TRUE(run.holds({checker::Promise::time, checker::Promise::status}));
}

}  // namespace
}  // namespace corvane::test
