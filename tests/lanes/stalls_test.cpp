// The same night is played with a stall and without, and the outputs and reports are compared.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/random.hpp"
#include "lanes/rack.hpp"

namespace corvane::lanes {
namespace {

using enum Night::Change;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

void expect_no_difference(const Night& night) {
  SCOPED_TRACE(fmt::format("seed {}: change {} at {} ms, latency {} ms, {} lanes, threads {} stall at {} ms for {} ms",
                           night.seed, static_cast<int>(night.change), night.change_at / 1ms, night.latency / 1ms,
                           night.lanes, night.stalled, night.stall_at / 1ms, night.stall / 1ms));
  Night calm = night;
  calm.stalled = 0;
  const Outcome wanted = play(calm);
  const Outcome got = play(night);
  ASSERT_THAT(wanted.heard, Each(testing::Not(IsEmpty())));
  EXPECT_EQ(got.heard, wanted.heard);
  EXPECT_EQ(got.gap_samples, wanted.gap_samples);
  EXPECT_EQ(got.is_on_backup, wanted.is_on_backup);
}

/// The stall is shorter than the latency, and most cover the change or the moment at which control hands it over.
Night draw_night(Night::Change change, std::uint64_t seed) {
  Random random = Random(seed).fork(static_cast<std::uint64_t>(change));
  const auto up_to = [&](Duration most) { return 1us * static_cast<std::int64_t>(random.below(most / 1us)); };
  Night night{.seed = random.next(), .latency = random.chance(0.5) ? 150ms : 400ms, .lanes = 1 + random.below(2)};
  night.change = change;
  night.length = night.change_at + night.latency + 300ms;
  night.loss = random.chance(0.5) ? 0.1 : 0;
  night.stalled = std::array{Night::kAll, Night::kAll, Night::kFirstLane, Night::kControl}.at(random.below(4));
  if (change == edit) night.stalled = Night::kFirstLane;
  if (change == desk_drops_out)
    night.lanes = 1;  // a standby plays a desk that is back, as only the first lane fails over
  night.stall = 6ms + up_to(night.latency - 35ms);
  night.stall_at = night.change_at - night.stall - 30ms + up_to(night.stall + 60ms);
  return night;
}

class AStall : public testing::TestWithParam<int> {};

TEST_P(AStall, ThatIsShorterThanTheLatencyChangesNoSampleAndNoGap) {
  const char* seeds = std::getenv("CORVANE_SEEDS");  // NOLINT(concurrency-mt-unsafe): no thread sets any
  for (int seed = 0; seed < (seeds != nullptr ? std::stoi(seeds) : 12) && !HasFailure(); ++seed)
    expect_no_difference(draw_night(static_cast<Night::Change>(GetParam()), seed));
}

INSTANTIATE_TEST_SUITE_P(AcrossEachChange, AStall, testing::Range(0, static_cast<int>(count)));

TEST(ALapsedLock, IsMarkedButMutesNothingThatFiresAfterItIsBack) {
  Night night{.latency = 800ms, .length = 2s, .mutes_when_unlocked = true};
  night.stalled = Night::kAll;
  night.stall_at = 400ms;
  night.stall = 600ms;
  expect_no_difference(night);
  EXPECT_TRUE(play(night).is_marked);
}

TEST(ALongStall, IsBlamedOnTheRackAndStartsNoFailover) {
  // The last overflows blue's ring, and red's too if that has the desk.
  for (const Duration stall : {420ms, 650ms, 2000ms, 3000ms}) {
    for (const Night::Change change : {none, red_loses_the_desk}) {
      SCOPED_TRACE(fmt::format("{} ms, change {}", stall / 1ms, static_cast<int>(change)));
      const Outcome got = play({.change = change,
                                .change_at = 100ms,
                                .length = stall + 2s,
                                .stalled = Night::kAll,
                                .stall_at = 400ms,
                                .stall = stall});
      EXPECT_FALSE(got.is_on_backup);
      EXPECT_THAT(got.gap_samples, ElementsAre(Key("0 overrun"), Key("2 overrun"), Key("3 overrun")));
      EXPECT_EQ(got.blamed.blue, 0U);
      EXPECT_EQ(got.blamed.red > 0, change == red_loses_the_desk);
    }
  }
}

// The longer ones overflow the rings, and then the claims.
TEST(ALongStall, OfTheFirstLaneAloneLosesNothingAndReportsNothing) {
  for (const Duration stall : {500ms, 1013ms, 1530ms, 5070ms}) {
    for (const Night::Change change : {none, cue_of_a_shorter_delay, shorter_latency}) {
      expect_no_difference({.lanes = 2,
                            .change = change,
                            .length = stall + 1s,
                            .has_small_rings = stall < 2s,
                            .stalled = Night::kFirstLane,
                            .stall_at = 300ms,
                            .stall = stall});
    }
  }
}

// A standby that looks more often than the first lane rests finds no packet that has waited for long.
TEST(ALongStall, EndsWithNoLossAtAnyLatencyAndInstant) {
  for (const Duration latency : {10ms, 20ms, 30ms, 100ms}) {
    for (Duration stall = 500ms; stall < 506ms; stall += 1700us) {
      expect_no_difference({.latency = latency,
                            .lanes = 2,
                            .length = 1200ms,
                            .has_small_rings = true,
                            .stalled = Night::kFirstLane,
                            .stall_at = 300ms,
                            .stall = stall});
    }
  }
}

TEST(AStalledControl, HoldsNoPacketForLongerThanItCanWait) {
  const Outcome got =
      play({.change = cue_of_another_source, .length = 2s, .stalled = Night::kControl, .stall_at = 400ms, .stall = 1s});
  EXPECT_THAT(got.silent, Each(0ns));
  EXPECT_THAT(got.gap_samples, IsEmpty());
}

TEST(AStalledControl, HoldsNoMorePacketsThanTheRingsHaveRoomFor) {
  for (const std::size_t lanes : {1, 2}) {
    const Outcome got = play({.latency = 800ms,
                              .lanes = lanes,
                              .change = cue_of_another_source,
                              .length = 2500ms,
                              .has_small_rings = true,
                              .stalled = Night::kControl,
                              .stall_at = 400ms,
                              .stall = 700ms});
    EXPECT_THAT(got.silent, Each(0ns));
    EXPECT_THAT(got.gap_samples, IsEmpty());
  }
}

}  // namespace
}  // namespace corvane::lanes
