// Changes of leader behind transparent switches, where every clock has a way of its own to every other.
#include <fmt/format.h>

#include <fstream>

#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

/// The voters are gm1, gm2 and amp-3.
const std::string kSegment = R"(
  name = "One segment"
  defaults.switch.ptp = "transparent"
  switch = [{ name = "core" }, { name = ["a", "b"], uplink = "core", link = { length_m = [70, 500] } }]
  controller = [{ name = "controller", switch = "core" }]
  device = [{ name = "desk", kind = "console", switch = "a" },
            { name = "amp-{1..4}", kind = "amplifier", switch = ["a", "b"] }]
  [[grandmaster]]
  name = "gm1"
  switch = "core"
  priority1 = 100
  [[grandmaster]]
  name = "gm2"
  switch = "a"
  priority1 = 110
)";

show::Show plant() { return load_show(kSegment, 4ms, show::Voters::few); }

/// The short window keeps a relay's Delay_Reqs and Announces in the order that a wire gives them.
Rehearsal failover_after_a_longer_trunk() {
  worlds::RunOptions options;
  options.window = 1us;
  return {plant(), R"(
    duration = "24s"
    event = [{ at = "4s", do = "delay", link = "b-*.up", by = "15us" },
             { at = "7s", do = "accept-cable", node = ["amp-*", "gm*", "desk"] },
             { at = "10s", do = "power-off", node = "gm1" }])",
          options};
}

TEST(ATakeoverOnASegment, CostsNoLockSinceTheBackupHasBeenMeasured) {
  for (const int at_ms : {6000, 6040, 6080}) {
    const Rehearsal run(plant(), fmt::format(R"(
      duration = "9s"
      event = [{{ at = "{}ms", do = "power-off", node = "gm1" }}])",
                                             at_ms));
    for (const char* amplifier : {"amp-1", "amp-4"})
      EXPECT_TRUE(stayed(run, amplifier, LockState::locked, 5s, 9s)) << amplifier << at_ms;
  }
}

TEST(ATakeoverOnASegment, IsInTimeThoughTheBackupsStampsHaveOnlyJustRecovered) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    worlds::RunOptions options;
    options.seed = seed;
    const Rehearsal run(plant(), R"(
      duration = "13s"
      event = [{ at = "5s", for = "4s", do = "bad-stamps", node = "gm2", by = "10us" },
               { at = "10s", do = "power-off", node = "gm1" }])",
                        options);
    EXPECT_LT(run.report().clocks.election, 2s) << seed;
  }
}

TEST(AWitness, ThatRelaysBeyondALongerTrunkStillGivesTheBackupItsQuorum) {
  const Rehearsal run = failover_after_a_longer_trunk();
  EXPECT_TRUE(stayed(run, "amp-1", LockState::locked, 20s, 24s));
  EXPECT_TRUE(run.holds({checker::Promise::time}));
}

TEST(AnAcceptedTrunk, IsAcceptedOnTheWayToTheBackupToo) {
  EXPECT_TRUE(stayed(failover_after_a_longer_trunk(), "amp-4", LockState::locked, 20s, 24s));
}

TEST(AnAcceptedTrunk, OfTheBackupIsAcceptedByTheRacksThatHadNeverUsedIt) {
  const Rehearsal run(plant(), R"(
    duration = "24s"
    event = [{ at = "4s", do = "delay", link = "a-*.up", by = "15us" },
             { at = "7s", do = "accept-cable", node = ["amp-*", "gm*", "desk"] },
             { at = "10s", do = "power-off", node = "gm1" }])");
  EXPECT_TRUE(stayed(run, "amp-4", LockState::locked, 20s, 24s));
  EXPECT_TRUE(run.holds({checker::Promise::time}));
}

TEST(AnAcceptedTrunk, ExcusesNoOtherDelayOnTheWayToTheBackup) {
  for (const auto& [accepted, one_way] : {std::pair("gm1.*", "30us"), {"b-*.up", "2us"}}) {
    const Rehearsal run(plant(), fmt::format(R"(
      duration = "24s"
      event = [{{ at = "4s", do = "delay", link = "{}", by = "15us" }},
               {{ at = "7s", do = "accept-cable", node = ["amp-*", "gm*", "desk"] }},
               {{ at = "10s", do = "power-off", node = "gm1" }},
               {{ at = "10s", do = "delay", link = "amp-4.*", direction = "up", by = "{}" }}])",
                                             accepted, one_way));
    EXPECT_TRUE(stayed(run, "amp-3", LockState::locked, 20s, 24s)) << accepted;
    EXPECT_TRUE(never_locked(run, "amp-4", 12s, 24s)) << accepted;
  }
}

TEST(AnAcceptedTrunk, IsNotInferredFromAnOverstatedLength) {
  const evidence::Scratch folder;
  const std::string overstated = folder.path() / "overstated.toml";
  std::ofstream(overstated) << "latency = '4ms'\n" << std::string(kSegment).replace(kSegment.find("500"), 3, "700");
  for (const int delayed_at : {10, 19}) {
    for (const char* by : {"1900ns", "3800ns"}) {
      const Rehearsal run(plant(), fmt::format(R"(
        duration = "28s"
        event = [{{ at = "3s", do = "apply-show", file = "{}" }}, {{ at = "5s", do = "delay", node = "gm1", by = "5us" }},
                 {{ at = "8s", do = "accept-cable", node = "gm1" }}, {{ at = "17s", do = "power-off", node = "gm1" }},
                 {{ at = "{}s", do = "delay", link = "b-*.up", direction = "down", by = "{}" }}])",
                                               overstated, delayed_at, by));
      EXPECT_TRUE(never_locked(run, "amp-4", 21s, 28s)) << delayed_at << " " << by;
    }
  }
}

/// The added grandmaster's cables are calibrated, and amp-4's are `one_way` too long.
Rehearsal grandmaster_added_while_a_rack_was_off(std::string_view one_way) {
  const evidence::Scratch folder;
  const std::string added = folder.path() / "added.toml";
  std::ofstream(added) << "latency = '4ms'\n"
                       << kSegment << "[[grandmaster]]\nname = 'gm3'\nswitch = 'a'\npriority1 = 90\n"
                       << "link = { length_m = 900, asymmetry = '3us', calibration = '3us' }";
  return {plant(), fmt::format(R"(
    duration = "26s"
    event = [{{ at = "2s", for = "12s", do = "power-off", node = "amp-4" }},
             {{ at = "3s", do = "apply-show", file = "{}", switched_off = true }},
             {{ at = "4s", do = "delay", link = "amp-4.*", direction = "up", by = "{}" }},
             {{ at = "10s", do = "take-over", node = "gm3" }}, {{ at = "12s", do = "power-off", node = "controller" }}])",
                               added, one_way)};
}

TEST(ARack, LocksToAGrandmasterThatWasAddedWhileItWasOff) {
  const Rehearsal run = grandmaster_added_while_a_rack_was_off("1ns");
  ASSERT_TRUE(stayed(run, "amp-3", LockState::locked, 21s, 26s));
  EXPECT_TRUE(stayed(run, "amp-4", LockState::locked, 21s, 26s));
  EXPECT_LT(spread(run, {"amp-4", "gm3"}, 25s), 200ns);
}

TEST(ARack, HoldsTheWayToThatGrandmasterToItsDeclaredLength) {
  EXPECT_TRUE(never_locked(grandmaster_added_while_a_rack_was_off("2us"), "amp-4", 15s, 26s));
}

}  // namespace
}  // namespace corvane::test
