// The media engine apart from control: what it plays while control patches it, stalls, or runs on another thread.
#include <gmock/gmock.h>

#include <thread>

#include "nodes/wide_desk.hpp"

namespace corvane::nodes {
namespace {

using testing::Each;
using testing::Field;
using Output = WideDesk::Output;

class AWideDesk : public testing::Test {
 protected:
  AWideDesk() {
    desk.receiver().patch(WideDesk::scene(0));
    desk.run_for(20ms);
  }

  void expect_clean_switch_to(int turned) {
    ASSERT_TRUE(desk.receiver().patched());
    for (int output = 0; output < WideDesk::kOutputs; ++output)
      ASSERT_EQ(desk.outputs[output].source % WideDesk::kOutputs, (output + turned) % WideDesk::kOutputs);
    EXPECT_THAT(desk.outputs, Each(Field(&Output::switched_at, desk.receiver().patch_stamp())));
    EXPECT_THAT(desk.outputs, Each(testing::Property(&Output::has_each_sample_once, true)));
    EXPECT_EQ(desk.gaps, 0u);
  }

  WideDesk desk;
};

TEST_F(AWideDesk, SwitchesEveryOutputOnTheWantedSample) {
  const media::SampleTime cue = desk.in(30ms) + 7;
  desk.receiver().patch(WideDesk::scene(9), cue);
  desk.run_for(100ms);
  EXPECT_EQ(desk.receiver().patch_stamp(), cue);
  expect_clean_switch_to(9);
}

TEST_F(AWideDesk, SwitchesTogetherAndSaysWhenIfControlWasLateWithThePatch) {
  const media::SampleTime cue = desk.in(5ms);
  for (int each = 0; each < 10; ++each) desk.play_a_millisecond();
  desk.receiver().patch(WideDesk::scene(9), cue);
  desk.run_for(100ms);
  EXPECT_GT(desk.receiver().patch_stamp(), cue);
  expect_clean_switch_to(9);
}

TEST_F(AWideDesk, FinishesAPatchAtOnceWhenItsStampComesBeforeItsLastStep) {
  desk.receiver().patch(WideDesk::scene(9));
  for (int each = 0; each < 10; ++each) desk.play_a_millisecond(1);
  desk.run_for(100ms);
  expect_clean_switch_to(9);
}

TEST_F(AWideDesk, LeavesItsOldStreamsOnlyWhenTheEngineHasFinishedWithThem) {
  const auto others = WideDesk::scene(0, WideDesk::kStreams);
  desk.receiver().prepare(others);
  desk.run_for(5ms);
  desk.receiver().patch(others, desk.in(10ms));
  desk.run_for(9ms);
  EXPECT_EQ(desk.memberships, 2 * WideDesk::kStreams);
  desk.run_for(100ms);
  EXPECT_EQ(desk.memberships, WideDesk::kStreams);
  expect_clean_switch_to(0);
}

TEST_F(AWideDesk, ChangesItsLatencyOnTheRecordedStampThoughControlIsBusyThen) {
  const media::SampleTime stamp = desk.in(100ms);
  desk.receiver().set_latency(1s, {2, media::time_of(stamp), 4ms}, 2);
  desk.run_for(50ms);
  for (int each = 0; each < 50; ++each) desk.play_a_millisecond();
  EXPECT_THAT(desk.outputs, Each(Field(&Output::next_fire, stamp + media::samples_in(4ms))));
  desk.play_a_millisecond();
  EXPECT_THAT(desk.outputs, Each(Field(&Output::next_fire, stamp + media::samples_in(1001ms))));
  desk.run_for(100ms);
  EXPECT_EQ(desk.gaps, 0u);
}

TEST_F(AWideDesk, PlaysOnButMarksItsBlocksOnceControlHasStoppedRenewingTheLock) {
  desk.quality.unlocked_from = desk.now() + 10ms;
  desk.run_for(9ms);
  EXPECT_THAT(desk.outputs, Each(Field(&Output::unlocked, false)));
  desk.play_a_millisecond();
  EXPECT_THAT(desk.outputs, Each(Field(&Output::unlocked, true)));
  EXPECT_THAT(desk.outputs, Each(testing::Property(&Output::has_each_sample_once, true)));
}

TEST_F(AWideDesk, MetersAClipOfOneSampleOnEveryOutput) {
  desk.engine.meter_outputs(true);
  desk.fill = [](MutableBytes samples) { std::ranges::fill(samples.first(8 * media::kSampleBytes), 0x7f); };
  desk.run_for(1ms);
  desk.fill = [](MutableBytes samples) { std::ranges::fill(samples, 0); };
  desk.run_for(10ms);
  std::vector<media::Reading> readings;
  desk.receiver().take_readings(readings, false);
  const auto has_clip = [](const media::Reading& it) { return it.peaks.at(0) == 0x7f7f; };
  EXPECT_EQ(std::ranges::count_if(readings, has_clip), WideDesk::kOutputs);
}

// Time passes only as the engine plays, so the outcome is the same however the host runs the two threads.
TEST_F(AWideDesk, LosesNoSampleWhileAnotherThreadPatchesAndMetersIt) {
  std::jthread engine([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) desk.play_a_millisecond();
  });
  desk.engine.meter_outputs(true);
  std::vector<media::Reading> readings;
  for (int turned = 1; turned <= 20; ++turned) {
    desk.receiver().patch(WideDesk::scene(turned));
    desk.engine.set_senders({{media::Sender(eight_channels(1000 + turned / 2), 4ms)}});
    do {
      desk.run_control();
      desk.receiver().take_readings(readings, true);
      desk.receiver().take_stats([](const media::RouteStats& /*stats*/) {});
    } while (turned % 4 == 0 && !desk.receiver().patched());
  }
  engine = {};
  desk.run_for(100ms);
  expect_clean_switch_to(20);
}

}  // namespace
}  // namespace corvane::nodes
