#include "physics/oscillator.hpp"

#include <gtest/gtest.h>

#include "physics/steered_clock.hpp"

namespace corvane::physics {
namespace {

constexpr TrueTime kStart = TrueTime{} + 3s;

Oscillator crystal(show::Oscillator spec, std::uint64_t seed = 1, std::uint64_t life = 0) {
  return {spec, Random(seed), Random(seed).fork(life), kStart};
}

double ppm_at(Oscillator& oscillator, TrueTime at, Duration over = 1s) {
  const LocalTime first = oscillator.read(at);
  return (seconds(oscillator.read(at + over) - first) / seconds(over) - 1) * 1e6;
}

TEST(Oscillator, KeepsItsSetErrorToTheNanosecondForThreeDays) {
  Oscillator fast = crystal({.error_ppm = 20, .wander_ppb = 0});
  const LocalTime first = fast.read(kStart);
  EXPECT_NEAR((fast.read(kStart + 72h) - first - 72h).count(), Duration{72h}.count() / 50'000, 1);
}

TEST(Oscillator, DrawsErrorsFromTheWholeRangeAndNoFurther) {
  double lowest = 0;
  double highest = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Oscillator drawn = crystal({.wander_ppb = 500}, seed);
    lowest = std::min(lowest, ppm_at(drawn, kStart + 10s));
    highest = std::max(highest, ppm_at(drawn, kStart + 10s));
  }
  EXPECT_NEAR(lowest, -19.5, 0.502);
  EXPECT_NEAR(highest, 19.5, 0.502);
}

TEST(Oscillator, KeepsItsErrorButNotItsOriginThroughAReboot) {
  Oscillator first = crystal({}, 7, 0);
  Oscillator second = crystal({}, 7, 1);
  EXPECT_NEAR(ppm_at(first, kStart), ppm_at(second, kStart), 0.01);
  EXPECT_GT(abs(first.read(kStart) - second.read(kStart)), 1s);
}

TEST(Oscillator, WandersByTheSquareRootOfTime) {
  constexpr int kSeeds = 400;
  double squares = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    Oscillator wandering = crystal({.error_ppm = 0, .wander_ppb = 10}, seed);
    squares += std::pow(ppm_at(wandering, kStart + 100s) * 1000, 2);
  }
  EXPECT_NEAR(std::sqrt(squares / kSeeds), 100, 12);
}

TEST(Oscillator, ReadsThePastAsItReadItThen) {
  Oscillator early = crystal({.wander_ppb = 100});
  Oscillator late = crystal({.wander_ppb = 100});
  late.read(kStart + 60s);
  for (TrueTime at = kStart; at < kStart + 60s; at += 12'345'678ns) {
    const LocalTime reading = early.read(at);
    ASSERT_EQ(late.read(at), reading);
    ASSERT_LE(abs(late.when(reading) - at), 1ns);
  }
}

TEST(Oscillator, WarmsUpAndCoolsDownAlongItsRamp) {
  Oscillator heated = crystal({.error_ppm = -3, .wander_ppb = 0});
  heated.begin_heat({.id = 4, .since = kStart, .heat = {.ppm = 2, .ramp = 20s}});
  EXPECT_NEAR(ppm_at(heated, kStart + 9500ms), -2, 0.01);
  EXPECT_NEAR(ppm_at(heated, kStart + 29s), -1, 0.01);
  heated.end_heat(4, kStart + 30s);
  EXPECT_NEAR(ppm_at(heated, kStart + 34500ms), -1.5, 0.01);
  EXPECT_NEAR(ppm_at(heated, kStart + 60s), -3, 0.01);
}

struct SteeredClockTest : testing::Test, evidence::Sink {
  void write(const evidence::Record& record) override {
    readings.emplace_back(record.at, std::get<evidence::ClockReading>(record.fact).reading);
  }

  std::vector<std::pair<TrueTime, ShowTime>> readings;
  Oscillator oscillator = crystal({.error_ppm = 10, .wander_ppb = 0});
  recording::Witness witness{*this, kStart};
  Gnss gnss{ShowTime{}, Random(1)};
  SteeredClock clock{oscillator, gnss, witness, ShowTime{}};
};

TEST_F(SteeredClockTest, WritesNothingUntilItIsSet) {
  clock.move_to(kStart + 5s);
  EXPECT_TRUE(readings.empty());
}

TEST_F(SteeredClockTest, FillsInTheReadingsThatAFreezeMissed) {
  clock.steer({clock.now(), ShowTime{}});
  clock.move_to(kStart + 1100ms);
  ASSERT_EQ(readings.size(), 5);
  EXPECT_EQ(readings[3].first, kStart + 750ms);
  EXPECT_NEAR(readings[3].second.ns, 750'007'500, 1);
}

TEST_F(SteeredClockTest, WritesAStepAsTwoReadingsAtOneInstantAndASlewAsOne) {
  const Timeline first{clock.now(), ShowTime{}};
  clock.steer(first);
  clock.move_to(kStart + 10ms);
  clock.steer(first.slewed(clock.now(), 1e-4));
  ASSERT_EQ(readings.size(), 2);
  clock.steer({clock.now(), readings[1].second + 2us});
  ASSERT_EQ(readings.size(), 4);
  EXPECT_EQ(readings[3].first, readings[2].first);
  EXPECT_EQ(readings[3].second - readings[2].second, 2us);
}

}  // namespace
}  // namespace corvane::physics
