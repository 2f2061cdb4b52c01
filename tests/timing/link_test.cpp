// A link's model of its neighbour, fed by a made-up cable whose truth the test knows.
#include "timing/link.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace corvane::timing {
namespace {

/// The neighbour's oscillator is 40 ppm fast and decades ahead, as a stock clock's would be, and it is show time.
class Cable {
 public:
  explicit Cable(ServoKind servo = ServoKind::kalman, Duration calibration = {})
      : link({.profile = {.servo = servo}}, {calibration}) {}

  void exchange(int times) {
    for (; times > 0; --times) {
      now += kInterval;
      link.add({theirs(now - inward) + noise(), now + noise(), now + turn + noise(),
                theirs(now + turn + outward) + noise()});
    }
  }

  Estimate estimate() const { return link.translate({.uncertainty = {.as_of = {theirs(now).ns}}}); }
  double error() const { return std::abs(static_cast<double>(estimate().timeline.show_time(now).ns - theirs(now).ns)); }
  double bound() const { return estimate().uncertainty.distance_at(now, Profile{}.drift_ppb); }

  Link link;
  LocalTime now;
  Duration inward = 10us;
  Duration outward = 10us;
  Duration turn = 1ms;  ///< from a Sync to its answer

 private:
  static PeerTime theirs(LocalTime time) { return {1'800'000'000'000'000'000 + time.ns + time.ns / 25'000}; }
  Duration noise() { return from_nanoseconds(random_.uniform(-20, 20)); }

  Random random_{7};
};

TEST(Link, LearnsOffsetAndRateWithEitherServo) {
  for (const ServoKind servo : {ServoKind::kalman, ServoKind::pi}) {
    Cable cable(servo);
    cable.exchange(200);
    EXPECT_LT(cable.error(), 20);
    EXPECT_NEAR(cable.estimate().timeline.rate, 40e-6, 10e-9);
    EXPECT_LT(cable.bound(), 100);
  }
}

TEST(Link, IsGoodEnoughToLockByAfterFiveExchanges) {
  Cable cable;
  cable.exchange(5);
  EXPECT_LT(cable.bound(), 150);
}

TEST(Link, TakesOutACalibratedAsymmetry) {
  Cable cable(ServoKind::kalman, 3us);
  cable.inward += 3us;
  cable.exchange(50);
  EXPECT_LT(cable.error(), 20);
}

TEST(Link, IgnoresOneDelayedExchange) {
  Cable cable;
  cable.exchange(50);
  cable.inward += 50us;
  cable.exchange(1);
  EXPECT_LT(cable.error(), 20);
}

TEST(Link, AllowsForADelayThatHidesWhileTheRateIsUnknown) {
  Cable cable;
  cable.turn = 3ms;
  cable.link.delay().recall(20'000);
  cable.exchange(1);
  cable.inward += 200ns;
  cable.exchange(1);
  cable.now += 250ms;
  EXPECT_LE(cable.error(), cable.estimate().uncertainty.distance(250ms));
}

// The far end has restarted with an empty disk, so only this end can know that the round trip has grown.
TEST(Link, TellsOfItsFirstFewRoundTripsWhenALongerOneFollows) {
  for (int before = 3; before < 8; ++before) {
    for (const Duration delay : {2us, 25'000us}) {
      Cable survivor;
      survivor.exchange(before);
      survivor.link.forget_oscillator();
      Cable restarted;
      survivor.inward = restarted.inward += delay;
      for (int exchange = 0; exchange < 50; ++exchange) {
        restarted.link.recall(survivor.link.round_trip());
        restarted.exchange(1);
        survivor.link.recall(restarted.link.round_trip());
        survivor.exchange(1);
        ASSERT_LE(restarted.error(), restarted.bound()) << before << " exchanges before, " << exchange << " after";
      }
    }
  }
}

TEST(Link, KeepsItsFirstFewRoundTripsWhenTheFarEndRemembersALongerOne) {
  Cable cable;
  cable.exchange(3);
  cable.link.recall({.shortest_ns = 30'000});
  EXPECT_NEAR(cable.link.round_trip().shortest_ns, 20'000, 300);
}

TEST(Link, KeepsItsErrorWithinItsBoundWhateverTheDelayDoes) {
  Random random(1);
  for (int trial = 0; trial < 300; ++trial) {
    Cable cable;
    cable.exchange(30);
    for (int change = 0; change < 6; ++change) {
      Duration& delay = random.chance(0.5) ? cable.inward : cable.outward;
      const Duration from = delay;
      const Duration to = 10us + from_nanoseconds(random.chance(0.3) ? 0 : std::pow(10, random.uniform(1, 6)));
      const int ramp = random.chance(0.5) ? 1 : 1 + static_cast<int>(random.below(60));
      for (int step = 1; step <= ramp + static_cast<int>(random.below(20)); ++step) {
        delay = from + (to - from) * std::min(step, ramp) / ramp;
        cable.exchange(1);
        ASSERT_LE(cable.error(), cable.bound()) << "trial " << trial << ", change " << change << ", step " << step;
      }
    }
  }
}

TEST(Link, WidensItsBoundWhileNothingIsMeasured) {
  Cable cable;
  cable.exchange(50);
  cable.now += 2s;
  EXPECT_GT(cable.bound(), kLockedNs);
}

}  // namespace
}  // namespace corvane::timing
