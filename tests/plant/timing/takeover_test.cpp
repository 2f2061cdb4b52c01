// One show time outlives every grandmaster: founding, takeover, return and handover.
#include <gmock/gmock.h>

#include <list>

#include "assembly/assemble.hpp"
#include "plant/timing/witness.hpp"
#include "timing/limits.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;
using testing::ElementsAre;

TEST(Founding, FallsToThePreferredGrandmasterWhicheverBootsFirst) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const Rehearsal run(kTwoRooms, R"(duration = "4s")", seed);
    EXPECT_THAT(leaders(run, "far-1", 1s, 4s), ElementsAre(identity(run, "gm-main"))) << seed;
  }
}

TEST(Founding, SetsNoClockWithoutMostVotersUnlessTheOperatorOrdersIt) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "16s"
    event = [
      { at = "0s", for = "11s", do = "power-off", node = ["near-3", "far-{1..2}"] },
      { at = "6s", do = "found", node = "gm-main" },
    ])");
  EXPECT_TRUE(run.holds());
  for (const ClockStatus& said : statuses(run, "near-2", 2s, 5900ms)) EXPECT_EQ(said.reason, Reason::provisional_time);
  for (const char* node : {"gm-main", "gm-backup", "near-1", "near-2"})
    EXPECT_GE(run.facts<evidence::ClockReading>(node).at(0).when, TrueTime{} + 6s) << node;
  EXPECT_EQ(status_at(run, "near-2", 8s).reason, Reason::no_majority);
  EXPECT_LT(spread(run, {"near-1", "near-2"}, 9s), 100ns);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(Founding, NeedsOnlyTheVotersThatTheShowNames) {
  show::Show show = load_show(kTwoRooms);
  for (show::Node& node : show.nodes) node.voter_in_file = node.name == "near-1";
  show::choose_voters(show, show::Voters::devices);
  const Rehearsal run(show, R"(
    duration = "5s"
    event = [{ at = "0s", do = "power-off", node = ["near-3", "far-{1..2}"] }])");
  EXPECT_EQ(status_at(run, "near-2", 4s).state, LockState::locked);
}

TEST(Takeover, ContinuesShowTimeInPhaseAndRateWithoutCostingALock) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "16s"
    event = [{ at = "12s", do = "power-off", node = "gm-main" }])");
  EXPECT_TRUE(run.holds({election, play}));
  EXPECT_LT(run.report().clocks.election, 750ms);
  EXPECT_LT(bump(run, "far-1", 12s, 15s), 100ns);
  for (const std::string& node : kAmplifiers) EXPECT_TRUE(stayed(run, node, LockState::locked, 5s, 16s)) << node;
}

TEST(Takeover, WaitsOutTheShowsGraceAndStillTakesUnderTwoSeconds) {
  const Rehearsal run("grace = \"750ms\"" + kTwoRooms, R"(
    duration = "20s"
    event = [{ at = "8s", for = "400ms", do = "cut", node = "gm-main" },
             { at = "10s", for = "1s", do = "cut", node = "gm-main" },
             { at = "14s", do = "power-off", node = "gm-main" }])");
  EXPECT_TRUE(run.holds({election, checker::Promise::time, status, play}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 6s, 10s));
  EXPECT_THAT(leaders(run, "far-1", 5s, 14s), ElementsAre(identity(run, "gm-main")));
  EXPECT_LT(run.report().clocks.election, 1300ms);
}

TEST(Takeover, IsNotUndoneByABetterGrandmasterThatReturnsWithTheWrongTime) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "20s"
    event = [{ at = "8s", for = "3s", do = "power-off", node = "gm-main", clock_error = "-3h" }])");
  EXPECT_TRUE(run.holds({election}));
  EXPECT_THAT(leaders(run, "near-1", 9s, 20s), ElementsAre(identity(run, "gm-backup")));
  EXPECT_LT(spread(run, {"gm-main", "near-1"}, 15s), 100ns);
}

TEST(Takeover, HappensOnceUnderAGrandmasterWhoseCablesFlap) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "25s"
    event = [{ at = "8s", do = "flap", node = "gm-main", down = "600ms", up = "900ms", carrier_down = true }])");
  EXPECT_TRUE(run.holds());
  EXPECT_THAT(leaders(run, "near-1", 7s, 25s), ElementsAre(identity(run, "gm-main"), identity(run, "gm-backup")));
}

TEST(Takeover, NeverFallsToABackupWhoseCablesFlap) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "25s"
    event = [{ at = "8s", do = "flap", node = "gm-backup", down = "800ms", up = "700ms" }])");
  EXPECT_TRUE(run.holds());
  EXPECT_THAT(leaders(run, "far-1", 7s, 25s), ElementsAre(identity(run, "gm-main")));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 7s, 25s));
}

TEST(Takeover, ReplacesAGrandmasterThatIsHeardButHearsNothing) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "12s"
    event = [{ at = "8s", do = "cut", node = "gm-main", direction = "down" }])");
  EXPECT_TRUE(run.holds());
  EXPECT_EQ(status_at(run, "near-1", 8750ms).grandmaster, identity(run, "gm-backup"));
}

TEST(Takeover, CanBeOrderedByTheOperator) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "20s"
    event = [{ at = "15s", do = "take-over", node = "gm-backup" }])");
  EXPECT_TRUE(run.holds({play}));
  EXPECT_EQ(status_at(run, "gm-main", 15s + timing::kInterval + 5ms).grandmaster, identity(run, "gm-backup"));
  EXPECT_LT(bump(run, "near-2", 15s, 18s), 100ns);
  EXPECT_TRUE(stayed(run, "near-2", LockState::locked, 5s, 20s));
}

TEST(Takeover, OrderedOfAGrandmasterThatHasJustStartedWaitsUntilThatHasTheTime) {
  for (const char* order : {"8.02s", "8.2s", "8.6s"}) {
    const Rehearsal run(kTwoRooms, fmt::format(R"(
      duration = "16s"
      event = [
        {{ at = "6s", for = "2s", do = "power-off", node = "gm-backup" }},
        {{ at = "6s", for = "4s", do = "cut", node = "gm-backup" }},
        {{ at = "{}", do = "take-over", node = "gm-backup" }},
      ])",
                                               order));
    EXPECT_THAT(leaders(run, "near-2", 12s, 16s), ElementsAre(identity(run, "gm-backup"))) << order;
    EXPECT_LT(bump(run, "near-2", 9s, 14s), 1us) << order;
    EXPECT_TRUE(run.holds({play})) << order;
  }
}

TEST(Takeover, ThatWaitsForTheTimeDoesNotUndoALaterOne) {
  const Rehearsal run(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm-{1..3}", switch = "core", priority1 = [100, 110, 120] }]
    device = [{ name = "amp-{1..3}", kind = "amplifier", switch = "core" }])",
                      R"(
    duration = "20s"
    event = [
      { at = "6s", for = "1s", do = "power-off", node = "gm-2" },
      { at = "6s", for = "8s", do = "cut", node = "gm-2" },
      { at = "8s", do = "take-over", node = "gm-2" },
      { at = "10.5s", do = "take-over", node = "gm-3" },
    ])");
  EXPECT_THAT(leaders(run, "amp-1", 12s, 20s), ElementsAre(identity(run, "gm-3")));
}

TEST(Takeover, ThatWaitsForTheTimeIsObeyedThoughTheLeadWasHandedOverBeforeIt) {
  const Rehearsal run(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm-{1..3}", switch = "core", priority1 = [100, 110, 120] }]
    device = [{ name = "amp", kind = "amplifier", switch = "core" }])",
                      R"(
    duration = "18s"
    event = [
      { at = "5s", do = "take-over", node = "gm-3" },
      { at = "7s", for = "1s", do = "power-off", node = "gm-2" },
      { at = "7s", for = "5s", do = "cut", node = "gm-2" },
      { at = "9s", do = "take-over", node = "gm-2" },
    ])");
  EXPECT_THAT(leaders(run, "amp", 15s, 18s), ElementsAre(identity(run, "gm-2")));
}

/// Says of its stamps what a native node says of the kernel's.
class CoarseClock final : public platform::Clock {
 public:
  explicit CoarseClock(platform::Clock& real, bool far_from_wire = true) : real_(real), far_from_wire_(far_from_wire) {}
  LocalTime now() const override { return real_.now(); }
  ShowTime calendar() const override { return real_.calendar(); }
  timing::StampQuality stamp_quality(PortId) const override { return {.noise = 10us, .far_from_wire = far_from_wire_}; }
  void steer(const Timeline& timeline) override { real_.steer(timeline); }
  void steer_samples(const std::optional<Timeline>& count, Duration renumbering) override {
    real_.steer_samples(count, renumbering);
  }

 private:
  platform::Clock& real_;
  bool far_from_wire_;
};

TEST(Takeover, CanBeOrderedWithSoftwareStamps) {
  std::list<CoarseClock> clocks;
  std::list<platform::Platform> platforms;
  worlds::RunOptions options{.threads = 1};
  options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& real, auto&&... rest) {
    platforms.push_back({clocks.emplace_back(real.clock), real.converters, real.reporter, real.disk, real.keys,
                         real.entropy, real.panel, real.link_disk, real.serial});
    return worlds::assemble_node(show, node, platforms.back(), rest...);
  };
  const Rehearsal run(load_show(kTwoRooms), R"(
    duration = "24s"
    event = [{ at = "15s", do = "take-over", node = "gm-backup" }, { at = "20s", do = "take-over", node = "gm-main" }])",
                      options);
  EXPECT_THAT(leaders(run, "near-2", 10s, 15s), ElementsAre(identity(run, "gm-main")));
  EXPECT_THAT(leaders(run, "near-2", 17s, 20s), ElementsAre(identity(run, "gm-backup")));
  EXPECT_THAT(leaders(run, "near-2", 22s, 24s), ElementsAre(identity(run, "gm-main")));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
  EXPECT_THAT(run.facts<media::Gap>("near-2"), testing::IsEmpty());
}

TEST(Takeover, CanHandTheLeadStraightBackWithSoftwareStamps) {
  for (const int back_ms : {10300, 10500, 10700, 10900, 11100, 11400}) {
    std::list<CoarseClock> clocks;
    std::list<platform::Platform> platforms;
    worlds::RunOptions options{.threads = 1};
    options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& real, auto&&... rest) {
      platforms.push_back({clocks.emplace_back(real.clock), real.converters, real.reporter, real.disk, real.keys,
                           real.entropy, real.panel, real.link_disk, real.serial});
      return worlds::assemble_node(show, node, platforms.back(), rest...);
    };
    const Rehearsal run(load_show(R"(
      switch = [{ name = "core", ptp = "transparent" }]
      grandmaster = [{ name = "gm-{1..2}", switch = "core", priority1 = [100, 110] }]
      device = [{ name = "amp", count = 2, kind = "amplifier", switch = "core" }])"),
                        fmt::format(R"(
      duration = "15s"
      event = [{{ at = "10s", do = "take-over", node = "gm-2" }}, {{ at = "{}ms", do = "take-over", node = "gm-1" }}])",
                                    back_ms),
                        options);
    EXPECT_THAT(leaders(run, "amp-1", 13s, 15s), ElementsAre(identity(run, "gm-1"))) << back_ms;
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << back_ms;
  }
}

TEST(Takeover, IsNotTriedForTheSakeOfSoftwareStampsOnVirtualCables) {
  std::list<CoarseClock> clocks;
  std::list<platform::Platform> platforms;
  worlds::RunOptions options{.threads = 1};
  options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& real, auto&&... rest) {
    platforms.push_back({clocks.emplace_back(real.clock, false), real.converters, real.reporter, real.disk, real.keys,
                         real.entropy, real.panel, real.link_disk, real.serial});
    return worlds::assemble_node(show, node, platforms.back(), rest...);
  };
  const Rehearsal run(load_show(R"(
    ptp_profile = "st2059-2"
    switch = [{ name = "core", ptp = "transparent" }]
    grandmaster = [{ name = "gm-1", priority1 = 10, switch = "core" }, { name = "gm-2", priority1 = 20, switch = "core" }]
    device = [{ name = "amp", count = 2, kind = "amplifier", switch = "core" }])"),
                      R"(duration = "20s")", options);
  EXPECT_THAT(leaders(run, "amp-1", 8s, 20s), ElementsAre(identity(run, "gm-1")));
}

TEST(Takeover, OrderedInHeatCostsNoLock) {
  const Rehearsal run(silenced(load_show("shows/towers.toml")), R"(
    duration = "12s"
    event = [
      { at = "5s", do = "heat", node = "gm-*", ppm = 1.2, ramp = "5s" },
      { at = "7s", do = "take-over", role = "backup", pick = 1 },
    ])");
  EXPECT_EQ(leaders(run, "amp-10-01", 5s, 12s).size(), 2);
  for (const char* node : {"amp-01-01", "amp-10-01"})
    EXPECT_TRUE(stayed(run, node, LockState::locked, 5s, 12s)) << node;
}

TEST(Takeover, OrderedAgainAndAgainDoesNotKeepADeepPlantOutOfLock) {
  const Rehearsal run(silenced(load_show("shows/towers.toml")), R"(
    duration = "30s"
    event = [{ at = "15s", do = "take-over", role = "backup", pick = 1, every = "700ms", times = 12 }])");
  EXPECT_TRUE(run.holds({checker::Promise::time, checker::Promise::status}));
  for (const char* node : {"amp-01-01", "amp-10-01"})
    EXPECT_TRUE(stayed(run, node, LockState::locked, 5s, 30s)) << node;
  EXPECT_GT(leaders(run, "amp-01-01", 15s, 30s).size(), 5);
}

TEST(WithoutAnyGrandmaster, ThePlantStaysInStepSaysHowAndTeachesTheOneThatReturns) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "75s"
    event = [
      { at = "8s", for = "60s", do = "power-off", role = "candidate", clock_error = "9h" },
      { at = "15s", do = "heat", node = "far-1", ppm = 4, ramp = "20s" },
    ])");
  EXPECT_TRUE(run.holds({align, play}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 10s, 68s));
  EXPECT_EQ(status_at(run, "far-1", 60s).reason, Reason::no_grandmaster);
  EXPECT_LT(spread(run, kAmplifiers, 67s), 100ns);
  EXPECT_LT(bump(run, "near-2", 68s, 72s), 1us);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(StockElection, GivesTheLeadBackToTheBestDatasetWithoutVotesAndLocksOnceTheyCome) {
  const Rehearsal run("election = \"stock\"\n" + kTwoRooms, R"(
    duration = "22s"
    event = [
      { at = "0s", for = "16s", do = "power-off", node = ["near-3", "far-{1..2}"] },
      { at = "6s", for = "3s", do = "power-off", node = "gm-main" },
    ])");
  const timing::ClockIdentity main = identity(run, "gm-main");
  EXPECT_THAT(leaders(run, "near-2", 2s, 16s), ElementsAre(main, identity(run, "gm-backup"), main));
  EXPECT_NE(status_at(run, "near-2", 15s).state, LockState::locked);
  EXPECT_EQ(status_at(run, "near-2", 21s).state, LockState::locked);
}

TEST(Takeover, ByABackupBehindADelayOneWayLeavesNoBoundShort) {
  const show::Show show = load_show(R"(
    switch = [{ name = "near" }]
    grandmaster = [{ name = "gm-1", switch = "near", priority1 = 1 }, { name = "gm-2", switch = "near" }]
    device = [{ name = "amp-{1..4}", kind = "amplifier", switch = "near" }])");
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    const Rehearsal run(show, R"(
      duration = "4s"
      event = [
        { at = "0s", do = "delay", node = "gm-2", direction = "down", by = "1528ns" },
        { at = "2.6s", do = "bad-stamps", node = "*", by = "237ns" },
        { at = "2.9s", do = "freeze", node = "gm-1" },
      ])",
                        {.seed = seed, .threads = 1});
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << seed;
  }
}

TEST(Takeover, CostsTheClubNoLockEvenUnderKernelStamps) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const Rehearsal run(silenced(load_show("shows/club.toml")), R"(
      duration = "12s"
      event = [{ at = "10s", do = "power-off", role = "grandmaster" }])",
                        {.seed = seed, .stamps = physics::Stamps::kernel});
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << seed;
    for (const show::Node& node : run.show().nodes) {
      if (node.role != show::Role::device) continue;
      EXPECT_TRUE(stayed(run, node.name, LockState::locked, 9s, 12s)) << node.name << " in seed " << seed;
    }
  }
}

}  // namespace
}  // namespace corvane::test
