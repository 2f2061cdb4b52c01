// Either lane, and control, may stall at any access to what they share. Nothing is played twice or torn, no gap goes
// uncounted, and a cue switches on its sample.
#include <gtest/gtest.h>

#include <thread>

#include "nodes/seeded_scheduler.hpp"
#include "nodes/two_lane_device.hpp"

namespace corvane::nodes {
namespace {

struct Night {
  bool stalls_one_at_a_time = false;
  bool with_delays = false;
  Duration lead{};  ///< of each patch
};

/// 400 ms of patches and stalls of up to 50 ms, and then time to report.
void run(TwoLaneDevice& device, std::uint64_t seed, const Night& night) {
  constexpr std::size_t kControl = 2;
  Random random(seed);
  LocalTime calm_until = kNoon + 10ms;
  const auto is_over = [&] { return device.now() > kNoon + 400ms; };
  SeededScheduler scheduler(seed, [&](std::size_t loop) {
    const bool is_spared = is_over() || device.now() < calm_until || (night.stalls_one_at_a_time && loop == kControl);
    if (is_spared || !random.chance(loop == kControl ? 0.02 : 0.005)) return 0ns;
    const Duration stall = TwoLaneDevice::kTick * (1 + static_cast<int>(random.below(1U << random.below(10))));
    if (night.stalls_one_at_a_time) calm_until = device.now() + stall + TwoLaneDevice::kTick;
    return stall;
  });
  for (const std::size_t lane : {0, 1}) scheduler.add_loop([&device, lane] { return device.run_lane(lane); });
  scheduler.add_loop([&] {
    const bool patches = device.now() > kNoon + 10ms && !is_over();
    device.run_control(patches ? std::optional(night.lead) : std::nullopt, night.with_delays);
    return device.now() + 300us;
  });
  for (; device.now() < kNoon + 550ms; device.tick()) scheduler.run_due(device.now());
}

std::uint64_t seeds() {
  const char* asked = std::getenv("CORVANE_LANE_SEEDS");
  return asked != nullptr ? std::stoull(asked) : 240;
}

void expect_no_loss_while_either_stalls(bool shares_ring) {
  for (std::uint64_t seed = 0; seed < seeds(); ++seed) {
    SCOPED_TRACE(seed);
    TwoLaneDevice device(seed);
    if (shares_ring) device.share_one_ring();
    run(device, seed, {.stalls_one_at_a_time = true, .lead = 2ms});
    const TwoLaneDevice::Verdict verdict = device.judge();
    ASSERT_EQ(verdict.fault, "");
    ASSERT_EQ(std::tuple(verdict.silent, verdict.gaps, verdict.unsent), std::tuple(0, 0, 0));
    for (const TwoLaneDevice::Patch& patch : device.patches) ASSERT_EQ(patch.stamp, patch.wanted);
    ASSERT_GT(device.takeovers(), 0u);
  }
}

TEST(SeededLanes, LoseNothingAndKeepEveryCueWhileEitherOneStalls) { expect_no_loss_while_either_stalls(false); }

TEST(SeededLanes, LoseNothingAndKeepEveryCueWhenTheStandbyWorksOnlyForAnOverdueFirstLane) {
  expect_no_loss_while_either_stalls(true);
}

TEST(SeededLanes, LoseNothingAndKeepEveryCueWhenOneSwitchWakesTheStandby) {
  for (std::uint64_t seed = 0; seed < seeds() / 2; ++seed) {
    SCOPED_TRACE(seed);
    TwoLaneDevice device(seed);
    device.is_scattered = seed % 4 < 2;
    device.leave_standby_to_switch(kLegs[seed % 2]);
    run(device, seed, {.stalls_one_at_a_time = true, .lead = 2ms});
    const TwoLaneDevice::Verdict verdict = device.judge();
    ASSERT_EQ(verdict.fault, "");
    ASSERT_EQ(std::tuple(verdict.silent, verdict.gaps, verdict.unsent), std::tuple(0, 0, 0));
    for (const TwoLaneDevice::Patch& patch : device.patches) ASSERT_EQ(patch.stamp, patch.wanted);
    ASSERT_GT(device.takeovers(), 0u);
  }
}

TEST(SeededLanes, PlayNothingWrongAndCountEveryGapWhenASwitchWakesTheStandbyAndAllStall) {
  for (std::uint64_t seed = 0; seed < seeds() / 2; ++seed) {
    TwoLaneDevice device(seed);
    device.leave_standby_to_switch(Leg::blue);
    run(device, seed, {.with_delays = seed % 2 == 0, .lead = -2ms});
    ASSERT_EQ(device.judge().fault, "") << "seed " << seed;
  }
}

TEST(SeededLanes, LoseNothingOfAForeignStreamWhileEitherOneStalls) {
  for (std::uint64_t seed = 0; seed < seeds() / 2; ++seed) {
    SCOPED_TRACE(seed);
    TwoLaneDevice device(seed, std::array{48, 12, 35}[seed % 3]);
    if (seed % 2 == 0) device.share_one_ring();
    run(device, seed, {.stalls_one_at_a_time = true, .lead = 2ms});
    const TwoLaneDevice::Verdict verdict = device.judge();
    ASSERT_EQ(verdict.fault, "");
    ASSERT_EQ(verdict.silent, 0);
  }
}

TEST(SeededLanes, PlayNothingWrongOfAForeignStreamWhileBothAndControlStall) {
  for (std::uint64_t seed = 0; seed < seeds() / 2; ++seed) {
    TwoLaneDevice device(seed, std::array{48, 12, 35}[seed % 3]);
    if (seed % 4 < 2) device.share_one_ring();
    run(device, seed, {.with_delays = seed % 2 == 0, .lead = -2ms});
    ASSERT_EQ(device.judge().fault, "") << "seed " << seed;
  }
}

TEST(SeededLanes, PlayNothingWrongAndCountEveryGapWhileBothAndControlStall) {
  int silent = 0;
  for (std::uint64_t seed = 0; seed < seeds(); ++seed) {
    for (const bool shares_ring : {false, true}) {
      TwoLaneDevice device(seed);
      if (shares_ring) device.share_one_ring();
      run(device, seed, {.with_delays = seed % 2 == 0, .lead = -2ms});
      const TwoLaneDevice::Verdict verdict = device.judge();
      ASSERT_EQ(verdict.fault, "") << "seed " << seed << (shares_ring ? ", one ring" : "");
      silent += verdict.silent;
    }
  }
  EXPECT_GT(silent, 0);
}

TEST(SeededLanes, LoseNothingOfGroupedRoutesAndKeepEveryCueWhileEitherOneStalls) {
  for (std::uint64_t seed = 0; seed < seeds(); ++seed) {
    SCOPED_TRACE(seed);
    TwoLaneDevice device(seed);
    device.is_scattered = true;
    if (seed % 5 < 2) device.share_one_ring();
    run(device, seed, {.stalls_one_at_a_time = true, .lead = 2ms + 3ms * (seed % 3)});
    const TwoLaneDevice::Verdict verdict = device.judge();
    ASSERT_EQ(verdict.fault, "");
    ASSERT_EQ(std::tuple(verdict.silent, verdict.gaps), std::tuple(0, 0));
    for (const TwoLaneDevice::Patch& patch : device.patches) ASSERT_EQ(patch.stamp, patch.wanted);
    ASSERT_GT(device.groups_played, 100);
  }
}

TEST(SeededLanes, PlayNothingWrongOfGroupedRoutesAndCountEveryGapWhileBothAndControlStall) {
  for (std::uint64_t seed = 0; seed < seeds(); ++seed) {
    TwoLaneDevice device(seed);
    device.is_scattered = true;
    if (seed % 5 < 2) device.share_one_ring();
    run(device, seed, {.with_delays = seed % 2 == 0, .lead = seed % 4 < 2 ? -2ms : 6ms});
    ASSERT_EQ(device.judge().fault, "") << "seed " << seed;
  }
}

struct IdleLane final : QuietPlatform, media::ReceiverActions {
  bool play(const media::Block& /*block*/) override { return true; }
  void join(const media::Stream& /*stream*/) override {}
  void leave(const media::Stream& /*stream*/) override {}
};

/// It plays one stream at 10 ms, from kNoon.
void patch_one_stream(MediaEngine& engine) {
  const std::array<media::Route, 1> routes{{{eight_channels(0), 0, 1}}};
  engine.receiver().set_clock({}, kNoon);
  engine.receiver().patch(routes, media::sample_at(ShowTime{kNoon.ns}));
  engine.begin_turn(kNoon);
  engine.run();
}

TEST(ARestingFirstLane, SweepsAsOftenAsEverInTheTurnsThatItTakesAnyway) {
  IdleLane lane;
  MediaEngine engine(10ms, lane, lane, media::Threads::two);
  patch_one_stream(engine);
  engine.expect_rest(3500us);
  for (LocalTime now = kNoon + 700us; now < kNoon + 45ms; now += 3ms) {
    engine.begin_turn(now);
    const LocalTime due = engine.run();
    EXPECT_GT(due, now + 3ms);
    EXPECT_LE(due, now + media::kSweepInterval + 1us);
  }
}

TEST(ARestingFirstLane, IsToldTheMarginWithWhichAPacketArrivedHoweverLongItThenWaited) {
  IdleLane lane;
  MediaEngine engine(10ms, lane, lane, media::Threads::two);
  patch_one_stream(engine);
  const media::Stream stream = eight_channels(0);
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
  const auto blank = media::Packetiser(stream).begin(Duration{kNoon.ns} / 1ms + 2, buffer);
  engine.begin_turn(kNoon + 8ms);
  engine.on_datagram(Leg::red, {{stream.flows.red.source}, stream.flows.red.group, 0, blank.packet}, kNoon + 5ms);
  EXPECT_EQ(engine.take_least_margin(), 7ms);
  EXPECT_EQ(engine.take_least_margin(), Duration::max());
}

TEST(AStandby, LeavesPacketsToARestingFirstLaneAndLooksAfterEverySecondRest) {
  platform::LaneSchedule schedule;
  EXPECT_TRUE(schedule.is_overdue(kNoon, false));
  schedule.note_sleep(kNoon, kNoon + 2ms, true);
  EXPECT_FALSE(schedule.is_overdue(kNoon + 2200us, true));
  EXPECT_TRUE(schedule.is_overdue(kNoon + 2201us, false));
  EXPECT_EQ(schedule.next_look(kNoon + 470us, 2ms), kNoon + 4450us);
  EXPECT_EQ(schedule.next_look(kNoon + 1900us, 2ms), kNoon + 4450us);
  schedule.note_sleep(kNoon + 2ms, kNoon + 10ms, false);
  EXPECT_FALSE(schedule.is_overdue(kNoon + 3ms, false));
  EXPECT_TRUE(schedule.is_overdue(kNoon + 3ms, true));
  EXPECT_EQ(schedule.next_look(kNoon + 3ms, 2ms), kNoon + 4450us);
  EXPECT_EQ(schedule.next_look(kNoon + 3ms, 800us), kNoon + 3800us);
}

TEST(AStandby, MetersWhatItPlaysAndSends) {
  for (const bool is_scattered : {false, true}) {
    TwoLaneDevice device(1);
    device.is_scattered = is_scattered;
    device.engine().meter_outputs(true);
    device.engine().meter_inputs(true);
    std::vector<media::Reading> outputs;
    std::vector<control::InputReading> inputs;
    for (const std::size_t lane : {0, 1}) {
      for (int tick = 0; tick < 1000; ++tick, device.tick()) {
        device.run_control(device.patches.empty() ? std::optional<Duration>(5ms) : std::nullopt, false);
        device.run_lane(lane);
      }
      outputs.clear();
      inputs.clear();
      device.engine().receiver().take_readings(outputs, false);
      device.engine().take_input_readings(inputs);
      ASSERT_EQ(outputs.size(), device.patches.front().routes.size()) << lane;
      EXPECT_GT(outputs.front().peaks.front(), 0) << lane;
      EXPECT_EQ(inputs.size(), 1) << lane;
    }
  }
}

TEST(AFirstLane, MetersOutputsThatAreMutedForWantOfLock) {
  TwoLaneDevice device(1);
  device.engine().meter_outputs(true);
  device.engine().set_mutes_when_unlocked(true);
  std::vector<media::Reading> outputs;
  for (int tick = 0; tick < 1000; ++tick, device.tick()) {
    if (tick < 200) device.run_control(device.patches.empty() ? std::optional<Duration>(5ms) : std::nullopt, false);
    if (tick == 200) device.engine().receiver().set_clock({}, device.now(), {}, {.unlocked_from = kNoon});
    if (tick == 600) device.engine().receiver().take_readings(outputs, false);
    device.run_lane(0);
  }
  outputs.clear();
  device.engine().receiver().take_readings(outputs, false);
  ASSERT_FALSE(outputs.empty());
  EXPECT_GT(outputs.front().peaks.front(), 0);
}

TEST(AStandby, SendsThePacketsThatFollowOneWhoseCaptureWasLost) {
  struct Card final : QuietPlatform, media::ReceiverActions {
    bool capture(const media::Stream& /*stream*/, media::PacketNumber packet, MutableBytes /*content*/) override {
      newest = packet % 1000;
      return !has_lost_capture();
    }
    bool has_lost_capture() const override { return newest == 10; }
    bool play(const media::Block& /*block*/) override { return true; }
    void join(const media::Stream& /*stream*/) override {}
    void leave(const media::Stream& /*stream*/) override {}
    media::PacketNumber newest = 0;
  } card;
  MediaEngine engine(4ms, card, card, media::Threads::two);
  const std::array<platform::MediaTask*, 2> lanes{&engine, &engine.add_standby(card)};
  engine.set_senders({{media::Sender(eight_channels(9), 4ms)}});
  engine.receiver().set_clock({}, kNoon);
  for (int millisecond = 0; millisecond <= 12; ++millisecond) {
    platform::MediaTask& lane = *lanes[millisecond > 5 ? 1 : 0];
    lane.begin_turn(kNoon + 1ms * millisecond + 300us);
    lane.run();
  }
  EXPECT_EQ(card.newest, 11);
}

TEST(AStandby, SendsWhatAStalledLaneHasNotFlushedAndNothingBesideABusyOne) {
  struct Lane final : QuietPlatform, media::ReceiverActions {
    void send(Leg leg, const wire::Datagram& /*datagram*/) override { sent += leg == Leg::red ? 1 : 0; }
    void flush() override { before_flush(); }
    std::optional<ShowTime> read_clock() override { return ShowTime{now.ns}; }
    bool play(const media::Block& /*block*/) override { return true; }
    void join(const media::Stream& /*stream*/) override {}
    void leave(const media::Stream& /*stream*/) override {}
    std::function<void()> before_flush = [] {};
    LocalTime now;
    int sent = 0;
  };
  for (const auto& [pause, covered] : {std::pair{50us, 0}, {300us, 40 - 16}}) {
    Lane first;
    Lane second;
    MediaEngine engine(4ms, first, first, media::Threads::two);
    StandbyEngine& standby = engine.add_standby(second);
    std::vector<Sending> streams;
    for (StreamId stream = 0; stream < 40; ++stream) streams.push_back({{eight_channels(stream), 4ms}});
    engine.set_senders(streams);
    engine.receiver().set_clock({}, kNoon);
    // In its second round of packets, the first lane pauses with one batch gone and the next in hand.
    first.before_flush = [&, wait = pause] {
      if (first.sent != 40 + 32) return;
      standby.begin_turn(first.now + wait);
      standby.run();
    };
    for (first.now = kNoon + 300us; first.now < kNoon + 4ms; first.now += 1ms) {
      engine.begin_turn(first.now);
      engine.run();
    }
    EXPECT_EQ(second.sent, covered);
  }
}

TEST(AStandby, LeavesWhatItSkipsToBeFilledInForARecorder) {
  struct Lanes final : QuietPlatform, media::ReceiverActions {
    bool capture(const media::Stream& /*stream*/, media::PacketNumber packet, MutableBytes /*content*/) override {
      sent.insert(packet);
      return true;
    }
    bool play(const media::Block& /*block*/) override { return true; }
    void join(const media::Stream& /*stream*/) override {}
    void leave(const media::Stream& /*stream*/) override {}
    std::set<media::PacketNumber> sent;
  };
  // Both lanes stall together, and the standby wakes first.
  for (Duration stall = 1ms; stall < 80ms; stall += 1ms) {
    Lanes both;
    MediaEngine engine(20ms, both, both, media::Threads::two);
    const std::array<platform::MediaTask*, 2> lanes{&engine.add_standby(both), &engine};
    media::Sender sender(eight_channels(9), 20ms);
    sender.set_latency(20ms, {}, false, 0, {1s, 1s});
    sender.set_device_rate(10e6, {});
    engine.set_senders({{sender}});
    engine.receiver().set_clock({}, kNoon);
    for (Duration at = 300us; at < 1s; at += at == 10300us ? stall : 1ms) {
      for (platform::MediaTask* lane : lanes) {
        lane->begin_turn(kNoon + at);
        lane->run();
      }
    }
    ASSERT_GT(both.sent.size(), 900u);
    EXPECT_EQ(std::ssize(both.sent), *both.sent.rbegin() - *both.sent.begin() + 1) << stall / 1ms << " ms";
  }
}

// For ThreadSanitizer. The host decides the stalls, and any that it chooses must give a right answer.
void run_on_threads(TwoLaneDevice& device) {
  for (; device.now() < kNoon + 10ms; device.tick()) {
    device.run_control(std::nullopt, true);
    device.run_lane(0);
  }
  std::vector<std::jthread> lanes;
  for (const std::size_t lane : {0, 1}) {
    lanes.emplace_back([&device, lane](const std::stop_token& stop) {
      for (Random random(lane); !stop.stop_requested(); std::this_thread::sleep_for(50us * (1 << random.below(7))))
        device.run_lane(lane);
    });
  }
  for (; device.now() < kNoon + 500ms; device.tick()) {
    device.run_control(1ms, true);
    if (Duration{device.now().ns} % 1ms == 0ns) std::this_thread::sleep_for(500us);
  }
  lanes.clear();
  for (; device.now() < kNoon + 900ms; device.tick()) {
    device.run_control(device.now() < kNoon + 600ms ? std::optional(1ms) : std::nullopt, true);
    device.run_lane(0);
  }
}

TEST(LanesOnThreads, PlayNothingWrongAndCountEveryGap) {
  for (const auto& [foreign, is_scattered] :
       {std::pair<std::optional<int>, bool>{{}, false}, {{}, true}, {35, false}}) {
    TwoLaneDevice device(1, foreign);
    device.is_scattered = is_scattered;
    run_on_threads(device);
    EXPECT_EQ(device.judge().fault, "");
  }
}

TEST(LanesOnThreads, PlayNothingWrongAndCountEveryGapWhenASwitchWakesTheStandby) {
  TwoLaneDevice device(1);
  device.leave_standby_to_switch(Leg::red);
  run_on_threads(device);
  EXPECT_EQ(device.judge().fault, "");
}

TEST(LanesOnThreads, PlayNothingWrongAndCountEveryGapOfOneRing) {
  TwoLaneDevice device(1);
  device.share_one_ring();
  run_on_threads(device);
  EXPECT_EQ(device.judge().fault, "");
}

}  // namespace
}  // namespace corvane::nodes
