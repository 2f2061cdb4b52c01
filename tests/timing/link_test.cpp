// A link's model of its neighbour, fed by a made-up cable whose truth the test knows.
#include "timing/link.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace corvane::timing {
namespace {

/// The neighbour's oscillator is 40 ppm fast and decades ahead, as a stock clock's would be, and it is show time.
class Cable {
 public:
  explicit Cable(Duration calibration = {}) : link({}, {calibration}) {}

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

  /// Of the model by which a neighbour's course is followed.
  double likeliest_error() const {
    const Timeline course = link.translate({{theirs(now).ns}, {theirs(now).ns}}, link.likeliest(now).fit);
    return std::abs(static_cast<double>(course.show_time(now).ns - theirs(now).ns));
  }

  /// A clock reports a quarter more than this.
  double whole_bound() const { return bound() + estimate().uncertainty.surprise; }

  Link link;
  LocalTime now;
  Duration inward = 10us;
  Duration outward = 10us;
  Duration turn = 1ms;  ///< from a Sync to its answer
  double bad_by = 0;    ///< a bad stamp is out by up to this many ns
  double bad_share = 1;
  Random bad_stamps{0};

 private:
  static PeerTime theirs(LocalTime time) { return {1'800'000'000'000'000'000 + time.ns + time.ns / 25'000}; }
  Duration noise() {
    const double bad = bad_stamps.chance(bad_share) ? bad_stamps.uniform(-bad_by, bad_by) : 0;
    return from_nanoseconds(random_.uniform(-20, 20) + bad);
  }

  Random random_{7};
};

TEST(Link, LearnsOffsetAndRate) {
  Cable cable;
  cable.exchange(200);
  EXPECT_LT(cable.error(), 20);
  EXPECT_NEAR(cable.estimate().timeline.rate, 40e-6, 10e-9);
  EXPECT_LT(cable.bound(), 100);
}

TEST(Link, TakesNoCalibrationThatItsRoundTripIsTooShortFor) {
  for (const Duration calibration : {400ns, -400ns, 6000ns, -6000ns}) {
    for (const Duration one_way : {0ns, 50ns}) {
      Cable cable(calibration);
      cable.inward = cable.outward = one_way;
      cable.turn = 100us;
      for (int each = 0; each < 100; ++each) {
        cable.exchange(1);
        ASSERT_LE(cable.error(), cable.bound()) << calibration.count() << " " << each;
      }
      EXPECT_LT(cable.error(), 20);
    }
  }
}

TEST(Link, IsGoodEnoughToLockByAfterFiveExchanges) {
  Cable cable;
  cable.exchange(5);
  EXPECT_LT(cable.bound(), 150);
}

TEST(Link, DoubtsTheFirstExchangeAfterAGapWhoseBadStampsCancelInTheRoundTrip) {
  for (const Duration gap : {5s, 60s}) {
    Cable cable;
    cable.exchange(40);
    cable.now += gap;
    cable.inward += 1500ns;
    cable.outward -= 1500ns;
    cable.exchange(1);
    EXPECT_GT(cable.error(), 1000);
    EXPECT_GT(1.25 * cable.whole_bound(), cable.error());
  }
}

TEST(Link, CountsTheFarEndsRoundTripByItsOwnMeasure) {
  Cable cable;
  cable.inward = cable.outward = 2ms;
  cable.exchange(100);
  const double before = cable.bound();
  cable.link.recall_from_far_end({.shortest_ns = 4'000'010});  // 160 ns less than the faster oscillator counts
  cable.exchange(100);
  EXPECT_LT(cable.bound(), before + 15);
}

// Software stamps agree only to tens of microseconds, so a line through three of them is no better than that.
TEST(Link, DoesNotTakeSoftwareStampsThatAgreeForAccurate) {
  Cable cable;
  cable.link.set_stamps({.noise = 10us}, {.noise = 10us});
  cable.bad_by = 10'000;
  for (int exchange = 0; exchange < 100; ++exchange) {
    cable.exchange(1);
    ASSERT_LE(cable.likeliest_error(), cable.link.likeliest(cable.now).error) << "at exchange " << exchange;
  }
}

TEST(Link, TakesOutACalibratedAsymmetry) {
  Cable cable(3us);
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

TEST(Link, IsAsGoodAsNewSoonAfterHeavyNoiseEnds) {
  for (const auto& [by, share] : {std::pair(2e3, 1.0), {1e8, 0.17}}) {
    for (int seed = 0; seed < 100; ++seed) {
      Cable cable;
      cable.bad_stamps = Random(seed);
      cable.bad_by = by;
      cable.bad_share = share;
      cable.exchange(80);
      cable.bad_by = 0;
      cable.exchange(48);
      ASSERT_LT(cable.whole_bound(), 150) << "noise of " << by << " ns, seed " << seed;
    }
  }
}

TEST(Link, ClaimsNoFalseLockAsHeavyNoiseBegins) {
  for (const int quiet : {0, 50}) {
    for (int seed = 0; seed < 2000; ++seed) {
      Cable cable;
      cable.inward = cable.outward = 100ns;
      cable.exchange(quiet);
      cable.bad_stamps = Random(seed);
      cable.bad_by = 300;
      for (int noisy = 0; noisy < 6; ++noisy) {
        cable.exchange(1);
        cable.now += 100ms;
        const bool honest = cable.whole_bound() > kLockedNs || cable.error() <= 1.25 * cable.whole_bound();
        ASSERT_TRUE(honest) << quiet << " quiet exchanges, then " << noisy + 1 << ", seed " << seed;
        cable.now += -100ms;
      }
    }
  }
}

TEST(Link, StillAllowsForHeatAfterAMeasurementThatCountsForLittle) {
  Cable cable;
  cable.exchange(50);
  cable.now += 2s;
  cable.inward += 170ns;
  cable.exchange(1);
  EXPECT_GT(cable.bound(), 200);
}

TEST(Link, DoesNotTakeADelayThatCreepsInFromItsFirstExchangeForARate) {
  for (const Duration step : {25ns, 35ns, 45ns, 60ns, 75ns}) {
    Cable cable;
    for (int exchange = 0; exchange < 40; ++exchange) {
      cable.exchange(1);
      cable.inward += step;
      if (exchange < 10) continue;  // until then the delay can hide in the margin of the first shortest round trip
      ASSERT_LE(cable.error(), 1.25 * cable.whole_bound()) << step.count() << " ns at a time, exchange " << exchange;
    }
  }
}

TEST(Link, HasARoundTripToRememberWithinTwoSecondsEvenUnderNoise) {
  for (int seed = 0; seed < 200; ++seed) {
    Cable cable;
    cable.bad_stamps = Random(seed);
    cable.bad_by = 100;
    cable.exchange(14);
    ASSERT_NE(cable.link.round_trip().shortest_ns, RoundTrip::kUnknown) << "seed " << seed;
  }
}

TEST(Link, DoesNotKnowTheRateFromOneExchangeAfterALongGap) {
  Cable cable;
  cable.exchange(50);
  cable.now += 3s;
  cable.inward += 400ns;  // as if heat had moved the offset
  cable.outward -= 400ns;
  cable.inward += 1us;  // and these leave it in doubt, so that a direct exchange is no surprise
  cable.exchange(2);
  cable.inward -= 1us;
  cable.exchange(1);
  EXPECT_GT(cable.link.fit().rate_variance, square(100));
}

TEST(Link, DoesNotTrustOneExchangeWhoseBadStampCancelsADelay) {
  Cable cable;
  cable.link.delay().recall(20'000);
  cable.inward = cable.outward = 18us;
  cable.exchange(50);
  cable.inward -= 16us;
  cable.exchange(1);
  cable.inward += 16us;
  for (int exchange = 0; exchange < 10; ++exchange) {
    ASSERT_LE(cable.error(), cable.whole_bound()) << exchange;
    cable.exchange(1);
  }
}

TEST(Link, DoesNotTrustOneWhoseBadStampCancelsMostOfADelay) {
  for (const Duration left : {500ns, 1000ns, 4000ns}) {
    Cable cable;
    cable.link.delay().recall(20'000);
    cable.inward = cable.outward = 30us;
    cable.exchange(50);
    cable.inward -= 40us - left;
    cable.exchange(1);
    cable.inward = 30us;
    for (int exchange = 0; exchange < 10; ++exchange) {
      ASSERT_LE(cable.error(), cable.whole_bound()) << left.count() << ' ' << exchange;
      cable.exchange(1);
    }
  }
}

TEST(Link, CountsRoundTripsFromBeforeTheRateWasKnownAmongThoseThatAgree) {
  Cable cable;
  cable.turn = 3ms;
  cable.exchange(3);
  cable.inward += 7us;
  cable.exchange(1);
  EXPECT_NEAR(cable.link.round_trip().shortest_ns, 20'000, 300);
}

TEST(Link, WidensItsBoundWhileNothingIsMeasured) {
  Cable cable;
  cable.exchange(50);
  cable.now += 2s;
  EXPECT_GT(cable.bound(), kLockedNs);
}

TEST(Link, TakesNoRoundTripBelowZeroForItsShortest) {
  Cable measured;
  measured.inward = -30us;
  measured.exchange(40);
  measured.inward = 10us;
  Cable told;
  told.link.recall({.shortest_ns = -82'000'000});
  for (Cable* cable : {&measured, &told}) {
    cable->exchange(80);
    EXPECT_NEAR(cable->link.round_trip().shortest_ns, 20'000, 300);
    EXPECT_LT(cable->whole_bound(), 150);
  }
}

// Along a path these add up, where noise would not.
TEST(Link, DoubtsInFullALastingDelayThatIsSmallerThanItsNoise) {
  Cable cable;
  cable.link.set_stamps({.noise = 100ns}, {});
  cable.exchange(100);
  const double before = cable.estimate().uncertainty.doubt;
  for (int exchange = 0; exchange < 300; ++exchange) {
    cable.inward += 1ns;
    cable.exchange(1);
  }
  cable.exchange(50);
  EXPECT_GT(cable.estimate().uncertainty.doubt - before, 0.75 * 300 / 2);
}

TEST(Link, TakesNoRateFromTwoExchangesAMomentApart) {
  Cable cable;
  cable.link.delay().recall(20'000);
  cable.turn = 10us;
  cable.exchange(1);
  cable.now += 1ms - kInterval;
  cable.exchange(1);
  const Fit& fit = cable.link.fit();
  EXPECT_LE(std::abs(fit.rate - 40'000), 5 * std::sqrt(fit.rate_variance));
}

TEST(Link, KeepsTheDoubtOfALongRoundTripThatItForgetsUntilItHasMeasuredAgain) {
  for (const bool moves : {true, false}) {
    Cable cable;
    cable.link.reconfigure({}, {.cabling = {{.round_trip = 100ns}}}, 1);
    cable.outward = 50ns;
    cable.exchange(40);
    cable.inward = 50ns;
    cable.exchange(1);
    moves ? cable.link.change_venue(cable.now) : cable.link.recall({0, 120});
    EXPECT_GT(cable.error(), 4'000);
    EXPECT_GT(cable.whole_bound(), cable.error()) << moves;
  }
}

TEST(Link, ThroughATransparentSwitchDoubtsTheWholeWayToAClockThatTheShowDoesNotPlaceThere) {
  Cable cable;
  cable.link.reconfigure({}, {.switches_between = 1, .cabling = {{.to = 1, .round_trip = 200ns}}}, 2);
  cable.inward = 50us;
  cable.outward = 100ns;
  cable.exchange(40);
  EXPECT_GT(cable.error(), 24'000);
  EXPECT_GT(cable.whole_bound(), cable.error());
}

TEST(AgreeingExchanges, TwoThatCameTogetherDoNotBearOutAThird) {
  for (const Duration middle : {2ms, 998ms}) {
    AgreeingExchanges exchanges;
    exchanges.add({LocalTime{}, middle < 500ms ? 0.0 : 16'000, 500}, 300);
    exchanges.add({LocalTime{} + middle, 0, 500}, 300);
    exchanges.add({LocalTime{} + 1s, middle < 500ms ? 16'000 : 0.0, 500}, 300);
    EXPECT_FALSE(exchanges.line(LocalTime{} + 1s));
  }
}

}  // namespace
}  // namespace corvane::timing
