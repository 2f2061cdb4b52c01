#include "physics/one_cable.hpp"

namespace corvane::physics {
namespace {

using evidence::Harm;
using wire::Traffic;

struct LinkFault : OneCable {
  Duration lateness(const Carried& carried) const {
    return carried.arrives - (TrueTime{} + carried.sequence() * 1ms + kPropagation);
  }
};

TEST_F(LinkFault, ACutTakesEveryFrameUntilItEndsAndNamesEachPacket) {
  stream(5);
  inflict(show::Cut{});
  stream(3);
  chassis_->obey(EndFault{last_fault_}, now_);
  stream(2);
  EXPECT_EQ(carried_.size(), 7);
  ASSERT_EQ(harmed(Harm::dropped), 3);
  EXPECT_EQ(harms_[0].rtp_timestamp, 5 * 48);
}

TEST_F(LinkFault, OnOneClassItSparesTheOthers) {
  inflict(show::Cut{}, show::TrafficSet::only(Traffic::timing));
  stream(4, Traffic::timing);
  stream(3);
  EXPECT_EQ(carried_.size(), 3);
  EXPECT_TRUE(harms_.empty());
}

TEST_F(LinkFault, AFlapBeginsDown) {
  inflict(show::Flap{.down = 2ms, .up = 3ms});
  stream(100);
  EXPECT_EQ(carried_.size(), 60);
  for (const Carried& carried : carried_) EXPECT_GE(carried.sequence() % 5, 2);
}

TEST_F(LinkFault, RandomLossTakesItsShareInBurstsOfItsLength) {
  inflict(show::RandomLoss{.share = 0.2, .burst = 8});
  stream(40'000);
  int bursts = 0;
  for (std::size_t i = 1; i < carried_.size(); ++i) bursts += carried_[i].sequence() != carried_[i - 1].sequence() + 1;
  EXPECT_NEAR(harmed(Harm::dropped), 8000, 800);
  EXPECT_NEAR(static_cast<double>(harmed(Harm::dropped)) / bursts, 8, 0.8);
  EXPECT_EQ(carried_.size() + harmed(Harm::dropped), 40'000);
}

TEST_F(LinkFault, APatternFollowsTheSequenceNumberWheneverItBegins) {
  run_for(1ms);
  inflict(show::PatternLoss{.bits = 0b0101, .length = 4});
  stream(20);
  EXPECT_EQ(carried_.size(), 10);
  for (const Carried& carried : carried_) EXPECT_EQ(carried.sequence() % 2, 1);
}

TEST_F(LinkFault, ADelayRampsAndThenStays) {
  inflict(show::Delay{.from = 1ms, .to = 51ms, .ramp = 100ms});
  stream(200);
  run_for(1s);
  ASSERT_EQ(carried_.size(), 200);
  for (const Carried& carried : carried_) {
    EXPECT_EQ(lateness(carried), 1ms + std::min<int>(carried.sequence(), 100) * 500us);
    EXPECT_EQ(harms_.at(carried.sequence()).delay, lateness(carried));
    EXPECT_LT(carried.handed_over, carried.arrives);
  }
}

TEST_F(LinkFault, TwoDelaysAddUp) {
  inflict(show::Delay{.to = 700us});
  inflict(show::Delay{.to = 600us});
  stream(1);
  EXPECT_EQ(lateness(carried_.at(0)), 1300us);
  EXPECT_EQ(harms_.at(0).delay, 1300us);
}

TEST_F(LinkFault, JitterReordersWithinItsLimit) {
  inflict(show::Jitter{.most = 3ms});
  stream(200);
  EXPECT_FALSE(std::ranges::is_sorted(carried_, {}, &Carried::arrives));
  for (const Carried& carried : carried_) EXPECT_LE(lateness(carried), 3ms);
}

TEST_F(LinkFault, DuplicatesAndReplaysAddCopiesAndExcuseNothing) {
  inflict(show::Duplicate{});
  inflict(show::Replay{.after = 70s});
  stream(1);
  run_for(71s);
  ASSERT_EQ(carried_.size(), 3);
  EXPECT_EQ(lateness(carried_[0]), 0ns);
  EXPECT_LT(lateness(carried_[1]), 100us);
  EXPECT_EQ(lateness(carried_[2]), 70s);
  EXPECT_TRUE(harms_.empty());
}

TEST_F(LinkFault, MakesNoMoreThanEightCopiesOfOneFrame) {
  for (int n = 1; n <= 12; ++n) inflict(show::Replay{.after = n * 1ms});
  stream(3);
  run_for(1s);
  EXPECT_EQ(carried_.size(), 3 * 9);
}

TEST_F(LinkFault, ACorruptedFrameDoesNotParseEvenAfterASecondCorruption) {
  inflict(show::Corrupt{.share = 1});
  stream(5000);
  EXPECT_EQ(harmed(Harm::corrupted), 5000);
  Random random(1);
  for (const Carried& carried : carried_) {
    ASSERT_FALSE(wire::parse_frame(carried.frame.bytes()));
    ASSERT_FALSE(wire::parse_frame(corrupted(carried.frame, random.next(), pool_).bytes()));
  }
}

TEST_F(LinkFault, AFloodOfTheLowestClassDelaysAudioByOneFrameAtMostAndExcusesNothing) {
  inflict(show::Flood{.load = 2});
  stream(100);
  ASSERT_EQ(carried_.size(), 100);
  const Duration worst =
      lateness(std::ranges::max(carried_, {}, [this](const Carried& each) { return lateness(each); }));
  EXPECT_GT(worst, 10us);
  EXPECT_LE(worst, wire::line_size(wire::kMaxFrameSize) * 8ns);
  EXPECT_TRUE(harms_.empty());
}

TEST_F(LinkFault, AFloodOfAudiosOwnClassDelaysAndDropsItAndTakesTheBlame) {
  inflict(show::Flood{.load = 3}, show::TrafficSet::only(Traffic::audio));
  stream(300);
  run_for(10ms);
  EXPECT_GT(harmed(Harm::flooded_out), 0);
  EXPECT_EQ(harmed(Harm::overflowed), 0);
  EXPECT_EQ(carried_.size() + harmed(Harm::flooded_out), 300);
  EXPECT_GT(lateness(carried_.back()), 3ms);
  EXPECT_GE(harmed(Harm::delayed), carried_.size() - 1);
}

TEST_F(LinkFault, WhatAFloodStillHoldsAtAPowerCutIsRecordedAsDelayedByAsLongAsItWaited) {
  inflict(show::Flood{.load = 0.8}, show::TrafficSet::only(Traffic::audio));
  inflict(show::Flood{.load = 0.8}, show::TrafficSet::only(Traffic::audio));
  run_for(4ms);
  stream(2);
  ASSERT_TRUE(carried_.empty() && harms_.empty());
  chassis_->settle(now_);
  ASSERT_EQ(harmed(Harm::delayed), 2);
  std::ranges::sort(harms_, {}, &evidence::Harmed::delay);
  EXPECT_LT(abs(harms_[0].delay - 1ms), 20us);
  EXPECT_LT(abs(harms_[1].delay - 2ms), 20us);
}

TEST_F(LinkFault, OurOwnBacklogAtAPowerCutIsNotPutDownToAFloodOfTheLowestClass) {
  inflict(show::Flood{.load = 2});
  run_for(1ms);
  for (int packet = 0; packet < 300; ++packet) send(packet);
  run_for(2ms);
  ASSERT_LT(carried_.size(), 300);
  chassis_->settle(now_);
  EXPECT_TRUE(harms_.empty());
}

}  // namespace
}  // namespace corvane::physics
