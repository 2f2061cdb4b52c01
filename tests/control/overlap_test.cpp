#include "control/table/dual_leg_proof.hpp"

#include <gtest/gtest.h>

namespace corvane::control {
namespace {

const media::Stream kAudio{.format = media::AudioFormat{}};
constexpr LocalTime kStart = LocalTime{} + 1s;

TEST(DualLegProof, IsSeenThoughTheHostHandsOneLegOverLate) {
  for (const Duration turn : {1ms, 2ms, 4ms}) {
    for (const Duration lag : {3ms, 7ms, 60ms}) {
      DualLegProof overlap(kAudio);
      std::optional<LocalTime> both;
      for (LocalTime now = kStart; !both && now < kStart + lag + 4 * turn; now += turn) {
        both = overlap.see({now, now - lag + 300us});
      }
      EXPECT_GE(both, kStart) << turn.count() << " " << lag.count();
    }
  }
}

TEST(DualLegProof, IsSeenBetweenLongPacketsOnSkewedLegsOnlyByTheSamePacket) {
  DualLegProof overlap(kAudio);
  EXPECT_FALSE(overlap.see({kStart, kStart + 1ms}));
  EXPECT_FALSE(overlap.see({kStart + 10ms, kStart + 1ms}));
  EXPECT_EQ(overlap.see({kStart + 10ms, kStart + 11ms}, true), kStart + 10ms);
}

TEST(DualLegProof, IsSeenAtTheFirstLookAfterALongRestIfTheLaterLegNeverPaused) {
  const PerLeg<std::optional<LocalTime>> last{kStart + 8ms, kStart + 8300us};
  EXPECT_EQ(DualLegProof(kAudio).see(last, false, {kStart, kStart}), kStart + 8ms);
  EXPECT_FALSE(DualLegProof(kAudio).see(last, false, {kStart, kStart + 8300us}));
}

TEST(DualLegProof, IsNotSeenWhenBlueBeginsOnlyAfterRedHasDied) {
  DualLegProof overlap(kAudio);
  const LocalTime change = kStart + 20ms;
  for (LocalTime now = kStart; now < kStart + 60ms; now += 1ms) {
    const LocalTime blue = now - 7ms > change ? now - 7ms : kStart - 500ms;
    EXPECT_FALSE(overlap.see({std::min(now, change), blue}));
  }
}

}  // namespace
}  // namespace corvane::control
