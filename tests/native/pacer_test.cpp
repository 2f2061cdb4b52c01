// When a native device rests from its media.
#include "native/pacer.hpp"

#include <gtest/gtest.h>

namespace corvane::native {
namespace {

/// At the point of a millisecond where rests end.
constexpr LocalTime kNow{1'000'700'000};

TEST(Pacer, AtALongLatencyOnePacketBeginsARest) {
  Pacer pacer(96ms, Pacer::Reader::program);
  pacer.note({kNow, 1, true});
  EXPECT_EQ(pacer.rest_ends(kNow), kNow + 6ms);
}

TEST(APacer, NeverHoldsUpADeviceWithFewStreams) {
  Pacer pacer(4ms, Pacer::Reader::none);
  for (LocalTime now = kNow; now < kNow + 20ms; now += 1ms) {
    pacer.note({now, 8, true});
    EXPECT_EQ(pacer.rest_ends(now), LocalTime::never());
  }
}

TEST(APacer, RestsABusyDeviceForASixteenthOfTheLatencyButNotWhilePacketsWait) {
  Pacer pacer(4ms, Pacer::Reader::none);
  pacer.note({kNow, 512, false});
  EXPECT_EQ(pacer.rest_ends(kNow), LocalTime::never());
  pacer.note({kNow + 100us, 3, true});
  EXPECT_EQ(pacer.rest_ends(kNow + 100us), kNow + 250us);
  EXPECT_EQ(pacer.rest_ends(kNow + 250us), LocalTime::never());
}

TEST(APacerWhoseRestGatheredABurst, RestsFromTheNextPacketUntilTheBurstsEnd) {
  Pacer pacer(16ms, Pacer::Reader::sound_card);
  const LocalTime start{1'000'000'000};
  pacer.note({start, 16, true});
  pacer.note({start + 1ms, 6, true});
  EXPECT_EQ(pacer.rest_ends(start + 1ms), LocalTime::never());
  pacer.note({start + 2ms, 1, true});
  EXPECT_EQ(pacer.rest_ends(start + 2ms), start + 3ms);
  pacer.note({start + 3ms, 1, true});
  pacer.note({start + 4ms, 1, true});
  EXPECT_EQ(pacer.rest_ends(start + 4ms), LocalTime::never()) << "that rest gathered too few";
}

TEST(APacerWhoseCardsBurstsComeWhole, TakesNoRestThatWouldGatherNothing) {
  Pacer pacer(5ms, Pacer::Reader::sound_card);
  const auto note = [&](LocalTime now, std::size_t packets) {
    pacer.note({.now = now, .packets = packets, .least_margin = 3500us, .card = {1333us, 3ms, now + 1ms}});
    return pacer.rest_ends(now);
  };
  EXPECT_EQ(note(kNow, 11), LocalTime::never());
  EXPECT_EQ(note(kNow + 20us, 11), LocalTime::never());
  EXPECT_EQ(note(kNow + 1333us, 2), LocalTime::never());
  EXPECT_EQ(note(kNow + 1343us, 2), LocalTime::never());
  EXPECT_NE(note(kNow + 1353us, 2), LocalTime::never()) << "this burst comes packet by packet";
}

TEST(APacerWhoseCardHasTwoPeriodsToSpare, LooksOnceBeforeEachPeriodUntilAPacketComesWithLess) {
  Pacer pacer(12ms, Pacer::Reader::sound_card);
  const auto note = [&](LocalTime now, std::size_t packets, Duration margin, LocalTime last_call) {
    pacer.note({.now = now, .packets = packets, .least_margin = margin, .card = {2ms, 3ms, last_call}});
    return pacer.rest_ends(now);
  };
  EXPECT_EQ(note(kNow, 16, 7ms, kNow + 900us), kNow + 900us);
  EXPECT_EQ(note(kNow + 500us, 0, Duration::max(), kNow + 900us), kNow + 900us) << "a turn for its inputs";
  EXPECT_EQ(note(kNow + 950us, 16, 7ms, kNow + 900us), kNow + 2900us);
  EXPECT_EQ(note(kNow + 2950us, 0, Duration::max(), kNow + 2900us), LocalTime::never()) << "its sender has stalled";
  EXPECT_EQ(note(kNow + 3500us, 1, 6900us, kNow + 4900us), LocalTime::never());
}

TEST(APacerWithLatencyToSpare, RestsForAThirdOfItAgainAndAgainUntilARestGathersNothing) {
  Pacer pacer(10ms, Pacer::Reader::none);
  pacer.note({kNow, 1});
  EXPECT_EQ(pacer.rest_ends(kNow), kNow + 2ms);
  pacer.note({.now = kNow + 2ms, .packets = 4, .has_rested = true});
  EXPECT_EQ(pacer.rest_ends(kNow + 2ms), kNow + 4ms);
  pacer.note({.now = kNow + 4ms, .has_rested = true});
  EXPECT_EQ(pacer.rest_ends(kNow + 4ms), LocalTime::never());
}

TEST(APacerWithLatencyToSpare, EndsEachRestJustAfterAMillisecondsPacketsHaveCome) {
  Pacer pacer(10ms, Pacer::Reader::none);
  const LocalTime began{5'000'123'456};
  pacer.note({.now = began + 250us, .packets = 1, .millisecond_began = began});
  EXPECT_EQ(pacer.rest_ends(began + 250us), began + 1700us);
  pacer.note({.now = began + 1950us, .packets = 3, .has_rested = true, .millisecond_began = began + 1ms});
  EXPECT_EQ(pacer.rest_ends(began + 1950us), began + 3700us) << "a late wake must not move the next";
}

TEST(APacerWithLatencyToSpare, RestsNotWhilePacketsWait) {
  Pacer pacer(10ms, Pacer::Reader::none);
  pacer.note({.now = kNow, .packets = 512, .is_drained = false, .has_rested = true});
  EXPECT_EQ(pacer.rest_ends(kNow), LocalTime::never());
}

TEST(APacerWithLatencyToSpare, TakesNoneOfItFromAProgramOrASoundCard) {
  for (const auto reader : {Pacer::Reader::program, Pacer::Reader::sound_card}) {
    Pacer pacer(30ms, reader);
    pacer.note({kNow, 2});
    EXPECT_EQ(pacer.rest_ends(kNow), LocalTime::never());
  }
}

TEST(APacerWithLatencyToSpare, TakesHalfOfWhatItsSlowestStreamLeavesUntilThatHasRecovered) {
  Pacer pacer(30ms, Pacer::Reader::none);
  pacer.note({.now = kNow, .packets = 2, .least_margin = 4ms});
  EXPECT_EQ(pacer.rest_ends(kNow), kNow + 2ms);
  pacer.note({.now = kNow + 1ms, .packets = 2, .least_margin = 28ms});
  EXPECT_EQ(pacer.rest_ends(kNow + 1ms), kNow + 3ms) << "this turn had no packet of the slow stream";
  pacer.note({.now = kNow + 2ms, .packets = 2, .least_margin = 1ms});
  EXPECT_EQ(pacer.rest_ends(kNow + 2ms), LocalTime::never());
  for (LocalTime now = kNow + 3ms; now <= kNow + 50ms; now += 1ms)
    pacer.note({.now = now, .packets = 2, .least_margin = 28ms});
  EXPECT_EQ(pacer.rest_ends(kNow + 50ms), kNow + 58ms);
}

TEST(APacerWithLatencyToSpare, NeverForgetsAStreamThatStaysSlow) {
  Pacer pacer(30ms, Pacer::Reader::none);
  for (int turn = 0; turn < 200; ++turn) {
    const LocalTime now = kNow + turn * 1ms;
    pacer.note({.now = now, .packets = 2, .least_margin = turn % 3 == 0 ? 1ms + turn * 1ns : 28ms});
    EXPECT_EQ(pacer.rest_ends(now), LocalTime::never()) << turn;
  }
}

TEST(APacerOnAGrid, RestsBetweenBurstsButNotThroughAStallOrWithLittleMargin) {
  const platform::WakeGrid grid{8ms, kNow + 300us};
  Pacer pacer(100ms, Pacer::Reader::none);
  const auto note = [&](Duration since, Duration margin) {
    const LocalTime now = grid.origin + since;
    pacer.note({.now = now, .packets = margin < 1s ? 8U : 0U, .least_margin = margin, .grid = grid});
    return pacer.rest_ends(now);
  };
  constexpr Duration kNothing = Duration::max();
  EXPECT_EQ(note(3ms, 85ms), grid.origin + 8ms);
  EXPECT_EQ(note(8ms - 4us, 85ms), grid.origin + 16ms);
  EXPECT_EQ(note(16ms + 900us, kNothing), grid.origin + 24ms);
  EXPECT_EQ(note(24ms, kNothing), grid.origin + 32ms);
  EXPECT_EQ(note(32ms, kNothing), LocalTime::never());

  EXPECT_EQ(note(40ms, 20ms), grid.origin + 48ms);
  EXPECT_EQ(note(48ms, kNothing), LocalTime::never());
}

}  // namespace
}  // namespace corvane::native
