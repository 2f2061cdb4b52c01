// Grandmasters with an outside reference: honest, lost or lying. All is judged against true time.
#include <fmt/core.h>

#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

show::Show with_references(const std::string& text = kTwoRooms) {
  show::Show show = silenced(load_show(text));
  for (show::Node& node : show.nodes) node.reference = node.role == show::Role::grandmaster;
  return show;
}

/// The furthest that a clock's rate was from true time's, over any one second.
double worst_ppm(const Rehearsal& run, const std::string& node, Duration from, Duration until) {
  double worst = 0;
  for (Duration at = from; at + 1s <= until; at += 1s) {
    worst = std::max(worst, 1e6 * seconds(abs(offset(run, node, at + 1s) - offset(run, node, at))));
  }
  return worst;
}

Duration worst_offset(const Rehearsal& run, const std::string& node, Duration from, Duration until) {
  Duration worst{};
  for (Duration at = from; at <= until; at += 1s) worst = std::max(worst, abs(offset(run, node, at)));
  return worst;
}

TEST(AnHonestReference, IsFollowedFromTheStartThroughHeatAndATakeover) {
  const Rehearsal run(with_references(), R"(
    duration = "80s"
    event = [
      { at = "10s", do = "heat", node = "gm-main", ppm = 5 },
      { at = "40s", do = "power-off", node = "gm-main" },
      { at = "50s", do = "heat", node = "gm-backup", ppm = -5 },
    ])");
  EXPECT_TRUE(run.holds({time, status, slew}));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
  EXPECT_LT(worst_offset(run, "far-1", 4s, 79s), 500ns);
}

TEST(AnHonestReference, IsFollowedAgainWithoutAStepAfterItWasLost) {
  const Rehearsal run(with_references(), R"(
    duration = "140s"
    event = [
      { at = "10s", for = "60s", do = "reference-lost", role = "candidate" },
      { at = "20s", for = "30s", do = "heat", node = "*", ppm = 0.8 },
    ])");
  EXPECT_TRUE(run.holds({time, status, slew}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 4s, 140s));
  EXPECT_GT(abs(offset(run, "far-1", 70s)), 15us);
  EXPECT_LT(worst_ppm(run, "far-1", 70s, 139s), 1);
  EXPECT_LT(worst_offset(run, "far-1", 120s, 139s), 200ns);
}

TEST(AnHonestReference, ThatComesAfterTheFoundingGivesShowTimeItsRateAndThenItsPhase) {
  const Rehearsal run(with_references(), R"(
    duration = "100s"
    event = [{ at = "0s", for = "10s", do = "reference-lost", role = "candidate" }])");
  EXPECT_TRUE(run.holds({time, status, slew}));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 4s, 100s));
  EXPECT_NEAR(seconds(abs(offset(run, "far-1", 80s)) - abs(offset(run, "far-1", 90s))), 9e-6, 1e-6);
}

TEST(TwoIslands, WithHonestReferencesStayWithinAMicrosecondAndOnlyTheQuorumLocks) {
  for (const char* warmed : {R"("gm-backup")", R"(["gm-backup", "far-*"])", R"("gm-main")"}) {
    const Rehearsal run(with_references(), fmt::format(R"(
      duration = "100s"
      event = [
        {{ at = "10s", for = "80s", do = "cut", link = "far-*.up" }},
        {{ at = "11s", for = "40s", do = "heat", node = {}, ppm = 5 }},
      ])",
                                                       warmed));
    EXPECT_TRUE(run.holds({time, status})) << warmed;
    EXPECT_TRUE(stayed(run, "far-1", LockState::unlocked, 13s, 90s)) << warmed;
    for (Duration at = 10s; at < 99s; at += 500ms)
      ASSERT_LT(spread(run, kAmplifiers, at), 1us) << warmed << seconds(at);
  }
}

class ALyingReference : public testing::TestWithParam<const char*> {};

TEST_P(ALyingReference, MovesShowTimeByOnePpmAtMostThroughTakeoversAndCostsNoPromise) {
  const Rehearsal run(with_references(), fmt::format(R"(
    duration = "200s"
    event = [
      {{ at = "10s", role = "candidate", {} }},
      {{ at = "90s", for = "5s", do = "power-off", role = "grandmaster" }},
      {{ at = "110s", for = "5s", do = "power-off", role = "grandmaster" }},
      {{ at = "130s", for = "5s", do = "power-off", role = "grandmaster" }},
    ])",
                                                     GetParam()));
  EXPECT_TRUE(run.holds({time, status, slew}));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 4s, 90s));
  EXPECT_LE(worst_ppm(run, "near-1", 4s, 199s), 1);
}

INSTANTIATE_TEST_SUITE_P(OfEachKind, ALyingReference,
                         testing::Values(R"(do = "reference-jump", by = "700ns")",
                                         R"(do = "reference-jump", by = "-1h")", R"(do = "reference-drift", ppm = 0.8)",
                                         R"(do = "reference-drift", ppm = -50)",
                                         R"(do = "reference-drift", ppm = 5, ramp = "150s")"));

TEST(AReferenceThatJumps, IsNotFollowedForAMinute) {
  const Rehearsal run(with_references(), R"(
    duration = "70s"
    event = [{ at = "8s", do = "reference-jump", role = "candidate", by = "1ms" }])");
  EXPECT_LT(worst_offset(run, "far-1", 4s, 67s), 2us);
}

}  // namespace
}  // namespace corvane::test
