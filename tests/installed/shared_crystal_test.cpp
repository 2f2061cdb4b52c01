// A modelled oscillator that several threads read at once.
#include "installed/shared_crystal.hpp"

#include <gtest/gtest.h>

#include <future>

namespace corvane::installed {
namespace {

constexpr TrueTime kPowerUp = TrueTime{} + 5000s;

physics::Oscillator oscillator(double error_ppm) { return {{error_ppm, 1}, Random(1), Random(2), kPowerUp}; }

double ppm_between(const SharedCrystal& crystal, Duration from, Duration until) {
  const LocalTime first = crystal.read(kPowerUp + from);
  return (seconds(crystal.read(kPowerUp + until) - first) / seconds(until - from) - 1) * 1e6;
}

TEST(ASharedCrystal, StaysWithinTwoNanosecondsOfItsOscillator) {
  for (const double ppm : {-20.0, 0.0, 17.3}) {
    const SharedCrystal crystal(oscillator(ppm), kPowerUp);
    physics::Oscillator model = oscillator(ppm);
    for (TrueTime at = kPowerUp; at < kPowerUp + 200s; at += 9'999'991ns)
      ASSERT_LE(abs(crystal.read(at) - model.read(at)), 2ns) << ppm;
  }
}

TEST(ASharedCrystal, NeverGoesBackWhereOneSampleGivesWayToTheNext) {
  const SharedCrystal crystal(oscillator(-20), kPowerUp);
  for (int step = 1; step < 100; ++step) {
    const TrueTime edge = kPowerUp + step * Duration{1 << 26};
    for (TrueTime at = edge - 3ns; at < edge + 3ns; at += 1ns) ASSERT_LE(crystal.read(at), crystal.read(at + 1ns));
  }
}

TEST(ASharedCrystal, SaysWhenItReadOrWillReadATime) {
  const SharedCrystal crystal(oscillator(19), kPowerUp);
  crystal.look_ahead(kPowerUp + 100s);
  for (TrueTime at = kPowerUp + 80s; at < kPowerUp + 100s; at += 77'777'777ns)
    ASSERT_LE(abs(crystal.when(crystal.read(at)) - at), 1ns);
  const LocalTime later = crystal.read(kPowerUp + 100s) + 1s;
  const TrueTime foreseen = crystal.when(later);
  EXPECT_LE(abs(crystal.read(foreseen) - later), 50ns);
}

TEST(ASharedCrystal, TakesOnHeatAndLosesItAgainWithoutChangingAnyEarlierReading) {
  SharedCrystal crystal(oscillator(5), kPowerUp);
  crystal.look_ahead(kPowerUp + 1s);
  const LocalTime before = crystal.read(kPowerUp + 1s);
  crystal.begin_heat({1, kPowerUp + 500ms, {.ppm = 3, .ramp = 1s}});
  EXPECT_NEAR(ppm_between(crystal, 2s, 3s), 8, 0.02);
  crystal.end_heat(1, kPowerUp + 3s);
  EXPECT_NEAR(ppm_between(crystal, 5s, 6s), 5, 0.02);
  EXPECT_EQ(crystal.read(kPowerUp + 1s), before);
}

TEST(ASharedCrystal, GivesEveryThreadTheSameReadingsWhileItIsHeated) {
  SharedCrystal crystal(oscillator(-7), kPowerUp);
  const auto read_all = [&] {
    std::vector<LocalTime> readings;
    for (TrueTime at = kPowerUp; at < kPowerUp + 30s; at += 100us) readings.push_back(crystal.read(at));
    return readings;
  };
  auto first = std::async(std::launch::async, read_all);
  auto second = std::async(std::launch::async, read_all);
  for (evidence::FaultId id = 1; id < 1000; ++id) crystal.begin_heat({id, kPowerUp, {.ppm = 0.001, .ramp = 1s}});
  const std::vector<LocalTime> own = read_all();
  EXPECT_TRUE(first.get() == own);
  EXPECT_TRUE(second.get() == own);
}

}  // namespace
}  // namespace corvane::installed
