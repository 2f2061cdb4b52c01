#include "physics/one_cable.hpp"

namespace corvane::physics {
namespace {

using Ports = OneCable;
using wire::Traffic;

/// Eight channels for a millisecond, with every header, at 1 Gb/s.
constexpr Duration kFrameTime = (8 * 48 * 3 + 12 + 42 + 24) * 8ns;

TEST_F(Ports, FramesWaitForTheLineAndThenCrossTheCable) {
  for (int packet = 0; packet < 3; ++packet) send(packet);
  run_for(1ms);
  ASSERT_EQ(carried_.size(), 3);
  EXPECT_EQ(carried_[0].arrives, TrueTime{} + kPropagation);
  EXPECT_EQ(carried_[2].arrives, TrueTime{} + kPropagation + 2 * kFrameTime);
}

TEST_F(Ports, TimingOvertakesTheQueueButNotTheFrameOnTheLineAndIsStampedAsItLeaves) {
  const LocalTime sent = chassis_->platform().clock.now();
  for (int packet = 0; packet < 5; ++packet) send(packet);
  send(99, Traffic::timing, 1);
  run_for(1ms);
  EXPECT_EQ(carried_.at(1).sequence(), 99);
  ASSERT_EQ(heard_.departures.size(), 1);
  EXPECT_LE(abs(heard_.departures[0] - sent - kFrameTime), show_.stamp_noise + 8ns);
}

TEST_F(Ports, TimingThatIsPassedOnAtALateTurnIsHeldUpByTheQueueAlone) {
  heard_.also = [this](Bytes frame) { chassis_->ports().send(0, frame, platform::kNoStamp); };
  for (const Duration late : {1ms, 3ms}) {
    stream(5);
    const TrueTime in = chassis_->receive(0, frame_of(99, Traffic::timing), now_ - late - 100us);
    run_for(1ms);
    ASSERT_EQ(carried_.back().sequence(), 99);
    EXPECT_GT(carried_.back().arrives, in + kPropagation);
    EXPECT_LE(carried_.back().arrives, in + kPropagation + kFrameTime + 1us);
  }
}

TEST_F(Ports, StampsHaveTicksAndTheShowsNoiseHoweverLateTheyAreRead) {
  const LocalTime origin = chassis_->platform().clock.now();
  for (int frame = 0; frame < 500; ++frame) chassis_->receive(0, frame_of(0, Traffic::timing), now_ + frame * 1ms);
  chassis_->turn(now_ + 10s, now_ + 10s);
  ASSERT_EQ(heard_.arrivals.size(), 500);
  std::vector<Duration> errors;
  for (int frame = 0; frame < 500; ++frame) {
    EXPECT_EQ(heard_.arrivals[frame].ns % 8, 0);
    errors.push_back(heard_.arrivals[frame] - origin - frame * 1ms);
  }
  const auto [least, most] = std::ranges::minmax(errors);
  EXPECT_NEAR((most - least).count(), 2 * show_.stamp_noise.count(), 8);
}

TEST_F(Ports, AFrameIsHeldUntilItsLastBitIsIn) {
  const TrueTime due = chassis_->receive(0, frame_of(0, Traffic::audio), now_ + 5ms);
  EXPECT_EQ(due, now_ + 5ms + kFrameTime - 20 * 8ns);
  EXPECT_EQ(chassis_->turn(due - 1ns, due - 1ns), due);
  EXPECT_TRUE(heard_.arrivals.empty());
  chassis_->turn(due, due);
  EXPECT_EQ(heard_.arrivals.size(), 1);
}

TEST_F(Ports, OnlyMediaThatIsWhollyInIsDeliveredInPlaceAndItOvertakesNothing) {
  const fabric::Frame audio = frame_of(0, Traffic::audio);
  chassis_->receive(0, frame_of(0, Traffic::timing), now_ + 1ms);
  EXPECT_FALSE(chassis_->deliver_in_place(0, frame_of(0, Traffic::control).bytes(), now_ + 2ms, now_ + 3ms));
  EXPECT_FALSE(chassis_->deliver_in_place(0, audio.bytes(), now_ + 2ms, now_ + 2ms + kFrameTime / 2));
  EXPECT_TRUE(heard_.arrivals.empty());
  EXPECT_TRUE(chassis_->deliver_in_place(0, audio.bytes(), now_ + 2ms, now_ + 3ms));
  ASSERT_EQ(heard_.arrivals.size(), 2);
  EXPECT_LE(abs(heard_.arrivals[1] - heard_.arrivals[0] - 1ms), show_.stamp_noise + 8ns);
}

TEST_F(Ports, AFullBufferDropsAndBlamesNoFault) {
  for (int packet = 0; packet < 1000; ++packet) send(packet);
  run_for(20ms);
  EXPECT_GT(harmed(evidence::Harm::overflowed), 0);
  EXPECT_EQ(carried_.size() + harmed(evidence::Harm::overflowed), 1000);
}

TEST_F(Ports, JustAfterAHostsStallAFullBufferDropsNothingUnlessItIsFlooded) {
  const auto overflows_in_a_burst = [&] {
    const auto before = harmed(evidence::Harm::overflowed) + harmed(evidence::Harm::flooded_out);
    for (int packet = 0; packet < 1000; ++packet) send(packet);
    run_for(20ms);
    return harmed(evidence::Harm::overflowed) + harmed(evidence::Harm::flooded_out) > before;
  };
  chassis_->ports().allow_for_stall(now_ + 10ms);
  EXPECT_FALSE(overflows_in_a_burst());
  EXPECT_EQ(carried_.size(), 1000);
  EXPECT_TRUE(overflows_in_a_burst());

  chassis_->ports().allow_for_stall(now_ + 10ms);
  inflict(show::Flood{.load = 2}, show::TrafficSet::only(Traffic::audio));
  EXPECT_TRUE(overflows_in_a_burst());
}

TEST_F(Ports, LosingCarrierEmptiesTheQueueAndTheNodeHearsOfEvenTheShortestLoss) {
  for (int packet = 0; packet < 10; ++packet) send(packet);
  run_for(kFrameTime / 2);
  chassis_->obey(SetCarrier{0, false}, now_);
  chassis_->obey(SetCarrier{0, true}, now_);
  run_for(1ms);
  EXPECT_EQ(carried_.size(), 1);
  EXPECT_EQ(harmed(evidence::Harm::dropped), 9);
  EXPECT_EQ(heard_.carriers, (std::vector{true, false, true}));
}

TEST_F(Ports, AsymmetryIsHowMuchLongerDownTakesThanUp) {
  for (const Duration asymmetry : {50'000ns, -300ns}) {
    const show::Link link{.asymmetry = asymmetry};
    EXPECT_EQ(propagation(link, show::Direction::down) - propagation(link, show::Direction::up), asymmetry);
    EXPECT_GT(std::min(propagation(link, show::Direction::down), propagation(link, show::Direction::up)), 0ns);
  }
}

TEST_F(Ports, WithKernelStampsTheSenderHoldsADelayedFrameAndLeavesTheStampToTheWorld) {
  power_up(Stamps::kernel);
  inflict(show::Delay{.to = 2ms});
  send(0, Traffic::timing, 5);
  run_for(3ms);
  ASSERT_EQ(carried_.size(), 1);
  EXPECT_EQ(carried_[0].handed_over, TrueTime{} + 2ms);
  EXPECT_EQ(carried_[0].tag, 5);
  EXPECT_TRUE(heard_.departures.empty());
}

}  // namespace
}  // namespace corvane::physics
