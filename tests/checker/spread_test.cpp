// The pruned search for the widest spread finds what looking at every instant would.
#include "checker/spread.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace corvane::checker {
namespace {

constexpr Duration kTick = 1ms;
constexpr int kTicks = 300;

/// Wanders about a drift that all share, with its corners on whole ticks.
ClockTrack random_clock(Random& random) {
  ClockTrack clock;
  for (std::int64_t tick = -50; tick < kTicks + 100; tick += 1 + static_cast<std::int64_t>(random.below(50))) {
    clock.add({TrueTime{} + tick * kTick, 57 * 365 * 24h + tick * 20ns + Duration{random.below(900)}});
  }
  return clock;
}

TEST(Spread, AgreesWithBruteForce) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    std::vector<ClockTrack> clocks;
    Spread spread;
    for (NodeId node = 0; node < 2 + seed % 9; ++node) {
      spread.add(node, clocks.emplace_back(random_clock(random)), {}, TrueTime{} + kTicks * kTick);
    }
    Duration widest{};
    for (int tick = 0; tick <= kTicks; ++tick) {
      std::vector<Duration> offsets;
      for (const ClockTrack& clock : clocks) offsets.push_back(clock.offset_at(TrueTime{} + tick * kTick).value());
      widest = std::max(widest, std::ranges::max(offsets) - std::ranges::min(offsets));
    }
    EXPECT_LE(abs(spread.widest(widest - 5ns).value().distance - widest), 2ns) << "seed " << seed;
    EXPECT_FALSE(spread.widest(widest + 2ns)) << "seed " << seed;
  }
}

TEST(Spread, ClocksThatNeverRunTogetherAreNotCompared) {
  ClockTrack early;
  ClockTrack late;
  for (const TrueTime at : {TrueTime{}, TrueTime{} + 2s}) {
    early.add({at, 0us});
    late.add({at, 9us});
  }
  Spread spread;
  spread.add(0, early, {}, TrueTime{} + 1s);
  spread.add(1, late, TrueTime{} + 1s, TrueTime{} + 2s);
  EXPECT_FALSE(spread.widest(0ns));
}

}  // namespace
}  // namespace corvane::checker
