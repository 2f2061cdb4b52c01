#include "fabric/multicast.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "fabric/igmp_tree.hpp"

namespace corvane::fabric {
namespace {

using testing::ElementsAre;
using Delays = std::vector<Duration>;

constexpr wire::Membership stream(std::uint32_t n) {
  return {{wire::Ipv4::of(239, 1, 0, 1).bits + n}, wire::Ipv4::of(10, 1, 0, 7)};
}

enum : IgmpTree::Id { kCore, kStage, kDelays, kTower, kFoyer, kBox, kWedge, kAmp, kBar };

class Membership : public testing::Test {
 protected:
  void play_for(Duration span) {
    tree.run_for(span, [&] { missed += 1 - tree.send(kBox, stream(0)).count(kAmp); });
  }

  void start_playing() {
    tree.set(kAmp, stream(0), true);
    play_for(2s);
    missed = 0;
  }

  IgmpTree tree{{kCore, kCore, kDelays, kCore, kStage, kStage, kTower, kFoyer}};
  std::size_t missed = 0;
};

TEST_F(Membership, AStreamThatNobodyWantsStopsAtTheFirstSwitch) {
  tree.run_for(1s);
  EXPECT_THAT(tree.send(kBox, stream(0)), ElementsAre(kStage));
}

TEST_F(Membership, AJoinTakesOneTripToTheSenderAndOpensOnlyThatPath) {
  tree.run_for(1s);
  tree.set(kAmp, stream(0), true);
  tree.run_for(5 * IgmpTree::kHop);
  EXPECT_THAT(tree.send(kBox, stream(0)), ElementsAre(kCore, kStage, kDelays, kTower, kAmp));
  EXPECT_THAT(tree.send(kBox, {stream(0).group, wire::Ipv4::of(10, 9, 9, 9)}), ElementsAre(kStage));
}

TEST_F(Membership, ALeaveClosesThePathWithinAMillisecond) {
  tree.set(kWedge, stream(0), true);
  start_playing();
  tree.set(kAmp, stream(0), false);
  tree.run_for(1ms);
  EXPECT_THAT(tree.send(kBox, stream(0)), ElementsAre(kStage, kWedge));
}

TEST_F(Membership, SwitchesOffThePathForgetAStreamOnceItFlows) {
  start_playing();
  EXPECT_THAT(tree.send(kBar, stream(0)), ElementsAre(kFoyer));
}

TEST_F(Membership, ASenderThatMovesIsFoundAgain) {
  start_playing();
  tree.run_for(1100ms, [&] { tree.send(kBar, stream(0)); });
  EXPECT_TRUE(tree.send(kBar, stream(0)).contains(kAmp));
}

TEST_F(Membership, ASenderThatFallsSilentIsHeardFromItsFirstPacket) {
  start_playing();
  tree.run_for(10s);
  play_for(1s);
  EXPECT_EQ(missed, 0);
}

TEST_F(Membership, AHostGetsItsOwnStreamBackOnlyByAskingForItsSource) {
  tree.set(kBox, stream(0), true);
  tree.set(kBox, {stream(1).group, {}}, true);
  tree.run_for(1ms);
  EXPECT_THAT(tree.send(kBox, stream(0)), ElementsAre(kStage, kBox));
  EXPECT_THAT(tree.send(kBox, stream(1)), ElementsAre(kStage));
}

TEST_F(Membership, AJoinFromAnySourceHearsEverySenderOnce) {
  tree.set(kAmp, {stream(0).group, {}}, true);
  start_playing();
  EXPECT_EQ(tree.send(kBox, stream(0)).count(kAmp), 1);
  EXPECT_EQ(tree.send(kBar, {stream(0).group, wire::Ipv4::of(10, 9, 9, 9)}).count(kAmp), 1);
}

TEST_F(Membership, AWantedStreamOutlastsTheLossOfAllIgmp) {
  start_playing();
  tree.cable = [](const auto&) { return Delays{}; };
  play_for(120s);
  EXPECT_EQ(missed, 0);
}

TEST_F(Membership, WhatChangedDuringACutIsLearnedWithinHalfASecondOfItsEnd) {
  start_playing();
  const auto whole = std::exchange(tree.cable, [](const auto&) { return Delays{}; });
  tree.set(kAmp, stream(0), false);
  tree.set(kBar, stream(0), true);
  play_for(10s);
  tree.cable = whole;
  play_for(501ms);
  EXPECT_THAT(tree.send(kBox, stream(0)), ElementsAre(kCore, kStage, kFoyer, kBar));
}

TEST_F(Membership, ReplayedLeavesAndTheirOldAnswersCostNoPacket) {
  std::vector<IgmpTree::Message> recording;
  tree.cable = [&](const auto& message) { return recording.push_back(message), Delays{IgmpTree::kHop}; };
  start_playing();
  tree.set(kAmp, stream(0), false);
  play_for(1s);
  start_playing();

  tree.cable = [](const auto&) { return Delays{}; };  // so that nobody can ask for the stream again
  for (auto message = recording.rbegin(); message != recording.rend(); ++message) tree.inject(*message), play_for(2ms);
  for (const auto& message : recording) tree.inject(message), play_for(2ms);
  play_for(5s);
  EXPECT_EQ(missed, 0);
}

/// Once with challenges, and once with only the timers of RFC 3376, which is the comparison in journal/multicast.md.
class Replay : public Membership, public testing::WithParamInterface<std::tuple<bool, double>> {};

TEST_P(Replay, OfOldLeavesCostsAPacketOnlyWithoutChallenges) {
  const auto [stock, loss] = GetParam();
  tree.stock = stock;
  std::vector<IgmpTree::Message> recording;
  start_playing();
  tree.cable = [&](const auto& message) { return recording.push_back(message), Delays{IgmpTree::kHop}; };
  tree.set(kAmp, stream(0), false);
  play_for(1s);
  tree.cable = [](const auto&) { return Delays{IgmpTree::kHop}; };
  start_playing();

  Random random(1);
  tree.cable = [&, share = loss](const auto&) { return random.chance(share) ? Delays{} : Delays{IgmpTree::kHop}; };
  for (int round = 0; round < 100; ++round) {
    std::ranges::reverse(recording);
    for (const auto& message : recording) tree.inject(message), play_for(1ms);
    play_for(1s);
  }
  RecordProperty("missed", static_cast<int>(missed));
  EXPECT_EQ(missed > 0, stock) << missed;
}

INSTANTIATE_TEST_SUITE_P(Loss, Replay, testing::Combine(testing::Bool(), testing::Values(0.5, 0.8)));

TEST_F(Membership, ARestartedSwitchRelearnsThousandsOfStreamsInAMillisecond) {
  for (std::uint32_t n = 0; n < 4'700; ++n) tree.set(kAmp, stream(n), true);
  start_playing();
  for (const IgmpTree::Id node : {kCore, kStage, kDelays, kTower}) {
    tree.restart(node);
    tree.run_for(1ms);
    for (std::uint32_t n = 0; n < 4'700; ++n) ASSERT_TRUE(tree.send(kBox, stream(n)).contains(kAmp)) << node;
  }
}

TEST_F(Membership, ARestartedHostStopsGettingWhatItHasForgotten) {
  start_playing();
  tree.restart(kAmp);
  play_for(1100ms);
  EXPECT_THAT(tree.send(kBox, stream(0)), ElementsAre(kStage));
}

TEST_F(Membership, AnUnpluggedHostKeepsItsStreamsForAMinuteAndRegainsThemAfterThat) {
  start_playing();
  tree.carrier(kAmp, false);
  play_for(59s);
  EXPECT_EQ(missed, 0);
  play_for(2s);
  EXPECT_THAT(tree.send(kBox, stream(0)), ElementsAre(kStage));
  tree.carrier(kAmp, true);
  tree.run_for(1ms);
  EXPECT_TRUE(tree.send(kBox, stream(0)).contains(kAmp));
}

TEST_F(Membership, AGuestsLeaveTakesEffectOnceItsQueriesGoUnanswered) {
  const auto guest_says = [&](std::uint8_t type) { tree.inject({kTower, 1, {type, 0, 0, 0, 239, 1, 0, 1}}); };
  tree.carrier(kAmp, true);
  tree.cable = [](const auto& message) { return message.to == kAmp ? Delays{} : Delays{IgmpTree::kHop}; };
  guest_says(0x16);
  play_for(20s);
  EXPECT_LE(missed, 1);
  guest_says(0x17);
  play_for(200ms);
  EXPECT_LE(missed, 1);
  play_for(1s);
  EXPECT_THAT(tree.send(kBox, stream(0)), ElementsAre(kStage));
}

TEST_F(Membership, ANeighboursLeaveCostsAGuestWithIgmpV1NothingAndOnlyItsSilenceEndsTheStream) {
  const auto guest_says = [&](std::uint8_t type) { tree.inject({kTower, 1, {type, 0, 0, 0, 239, 1, 0, 1}}); };
  tree.carrier(kAmp, true);
  tree.cable = [](const auto& message) { return message.to == kAmp ? Delays{} : Delays{IgmpTree::kHop}; };
  guest_says(0x12);
  for (int round = 0; round < 4; ++round) {
    guest_says(0x16);  // which suppresses the old guest's own report
    play_for(10s);
  }
  guest_says(0x17);
  play_for(15s);
  EXPECT_LE(missed, 1);
  play_for(10s);
  EXPECT_THAT(tree.send(kBox, stream(0)), ElementsAre(kStage));
}

/// Loses a share of all messages, delays the rest by up to 5 ms, and replays a third, lost or not, up to 2 s later.
auto hostile_cable(Random& random, double loss) {
  return [&random, loss](const auto&) {
    Delays delays;
    if (random.chance(1 - loss)) delays.push_back(Duration{random.below(5'000'000)});
    if (random.chance(0.3)) delays.push_back(Duration{random.below(2'000'000'000)});
    return delays;
  };
}

/// Packets that a steady listener misses in a random tree, while its neighbours join and leave over hostile cables.
std::size_t missed_through_churn(std::uint64_t seed, double loss) {
  Random random(seed);
  std::vector<IgmpTree::Id> parents;
  for (IgmpTree::Id node = 1; node < 10; ++node) parents.push_back(node - 1 - random.below(std::min(node, 3ul)));
  for (IgmpTree::Id node = 0; node < 20; ++node) parents.push_back(node % 10);
  const auto any_host = [&] { return 10 + random.below(20); };
  IgmpTree tree(parents);
  const IgmpTree::Id sender = any_host();
  const IgmpTree::Id steady = any_host();
  std::size_t missed = 0;
  const auto play = [&] { missed += tree.send(sender, stream(0)).count(steady) == 1 ? 0 : 1; };

  tree.set(steady, stream(0), true);
  tree.run_for(2ms);
  const std::multiset<IgmpTree::Id> path = tree.send(sender, stream(0));
  const auto whole = std::exchange(tree.cable, hostile_cable(random, loss));
  for (int edit = 0; edit < 200; ++edit) {
    const IgmpTree::Id host = any_host();
    if (host != steady) tree.set(host, stream(0), random.chance(0.3));
    tree.run_for(Duration{random.below(50'000'000)}, play);
  }
  for (IgmpTree::Id host = 10; host < 30; ++host) tree.set(host, stream(0), host == steady);
  tree.cable = whole;
  tree.run_for(4s, play);
  EXPECT_EQ(tree.send(sender, stream(0)), path) << "only one path is left open; seed " << seed;
  return missed;
}

TEST(MembershipSwarm, ChurnOnHostileCablesNeverCostsASteadyListenerAPacket) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    for (const double loss : {0.2, 0.5, 0.8}) EXPECT_EQ(missed_through_churn(seed, loss), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace corvane::fabric
