// Kernel stamps: trains of probes over real sockets, and a wall clock that is stepped through its seam.
#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "rig/arrivals.hpp"
#include "rig/socket_cables.hpp"

namespace corvane::rig {
namespace {

constexpr RunToken kRun = 77;

TEST(WallClock, ItsOriginIsExactlyTheSameAtEveryReading) {
  const WallTime first = wall_time_at({});
  for (int reading = 0; reading < 1'000'000; ++reading) ASSERT_EQ(wall_time_at({}), first);
}

TEST(WallClock, AfterAStepNoStampIsExactUntilTheSocketsHaveBeenEmptied) {
  for (const Duration step : {Duration{1h}, Duration{-1h}, Duration{300ns}, Duration{-300ns}}) {
    WallTime origin = WallTime{} + 1000h;
    WallClock wall([&] { return origin; });
    const auto pass = [&](bool emptied) {
      wall.begin_pass();
      wall.check();
      wall.end_pass(emptied);
    };
    pass(true);
    const WallTime before = origin + 5s;
    EXPECT_EQ(wall.exactly(before), TrueTime{} + 5s);

    origin += step;
    const WallTime after = origin + 6s;
    for (const bool emptied : {true, false, true}) {
      const bool noticed = wall.exactly(before) == std::nullopt;
      pass(emptied);
      if (noticed && emptied) break;
      EXPECT_EQ(wall.exactly(before), std::nullopt);
      EXPECT_LE(abs(wall.roughly(before, TrueTime{} + 7s) - (TrueTime{} + 5s)), 300ns);
      EXPECT_LE(abs(wall.roughly(after, TrueTime{} + 7s) - (TrueTime{} + 6s)), 300ns);
    }
    EXPECT_EQ(wall.exactly(after), TrueTime{} + 6s);
  }
}

TEST(WallClock, AStampMeansTheSameHoweverLateItIsReadWhileTheMachinesAgreeTheirTime) {
  Correction correction;
  const WallTime origin = WallTime{} + 1000h;
  const WallClock wall([&] { return origin; }, RigClock({}, &correction));
  std::vector<TrueTime> when_fresh;
  for (int tenth = 0; tenth < 200; ++tenth) {
    // A triangle of 200 ppm each way.
    const double rate = tenth / 10 % 2 == 0 ? 200e-6 : -200e-6;
    const Duration value = 20us * (rate > 0 ? tenth % 10 : 10 - tenth % 10);
    correction.follow(HostTime{} + tenth * 100ms, value, rate);
    when_fresh.push_back(wall.translate(origin + tenth * 100ms + 50ms));
    EXPECT_LT(abs(correction.at(HostTime{} + tenth * 100ms) - value), 60us);
  }
  for (int tenth = 0; tenth < 200; ++tenth) {
    const WallTime stamp = origin + tenth * 100ms;
    ASSERT_EQ(wall.translate(stamp + 50ms), when_fresh[tenth]);
    ASSERT_LE(abs(wall.translate(stamp + 1us) - wall.translate(stamp - 1us) - 2us), 2ns);
  }
}

/// The two ends count true time from different epochs, so anything of it that crossed the cable would show.
struct KernelStamps : testing::Test {
  static constexpr Duration kFarIsAhead = 1h;

  HostClocks clocks(HostTime from) {
    return {RigClock(from), [this, from] { return wall_time_at(from) + step + Duration{creep * ++readings}; }};
  }

  /// The kernel starts to stamp a moment after it is first asked to.
  void SetUp() override {
    ASSERT_TRUE(socket.stamp_arrivals());
    for (int attempt = 0; attempt < 1000 && !time_one(); ++attempt) std::this_thread::sleep_for(5ms);
  }

  void drain() {
    while (far.receive(arrivals)) {
    }
  }

  /// From the departure's stamp to the arrival's.
  std::optional<Duration> time_one() {
    arrivals.all.clear();
    const std::optional<TrueTime> left = near.send_stamped(0, frame);
    drain();
    if (!left || arrivals.all.empty()) return std::nullopt;
    EXPECT_EQ(arrivals.all.back().frame, frame);
    return arrivals.all.back().at - kFarIsAhead - *left;
  }

  Duration step{};
  std::int64_t creep = 0;  ///< a step at every reading
  std::int64_t readings = 0;
  HostTime epoch = host_now() - 1s;
  CableSocket socket = CableSocket::open(200'000).value();
  CableSocket near_socket = CableSocket::open(200'000).value();
  SocketCables near{{kRun, 600, {near_socket.descriptor()}, {{socket.udp_port(), 0}}}, clocks(epoch)};
  SocketCables far{{kRun, 600, {socket.descriptor()}, {{}}}, clocks(epoch - kFarIsAhead)};
  Buffer frame = Buffer(wire::kMaxFrameSize, 7);
  Arrivals arrivals;
};

TEST_F(KernelStamps, ATimedFrameNeverSeemsToArriveBeforeItLeft) {
  std::vector<Duration> delays;
  for (int i = 0; i < 200; ++i) delays.push_back(time_one().value());
  std::ranges::sort(delays);
  EXPECT_GT(delays.front(), 0ns);
  EXPECT_LT(delays.front(), 1ms);
}

TEST_F(KernelStamps, OtherFramesKeepTheirSpacingAndAreDatedByTheFarEndsOwnClock) {
  const TrueTime sent = RigClock(epoch).now();
  near.send(0, Buffer(100), sent - 300us);
  near.send(0, Buffer(100), sent + 200us);
  near.send(0, frame, sent + 400us);  // in pieces
  near.flush(sent + 1ms);
  const Duration took = RigClock(epoch).now() - sent;
  arrivals.all.clear();
  drain();
  ASSERT_EQ(arrivals.all.size(), 3);
  EXPECT_EQ(arrivals.all[1].at - arrivals.all[0].at, 500us);
  EXPECT_GE(arrivals.all[2].at, sent + kFarIsAhead + 400us);
  EXPECT_LE(arrivals.all[2].at, sent + kFarIsAhead + 400us + took);
}

TEST_F(KernelStamps, AStepWhileFramesWaitInTheSocketCostsTheTimedOneAndNoOther) {
  const TrueTime sent = RigClock(epoch).now();
  ASSERT_TRUE(near.send_stamped(0, frame));
  near.send(0, Buffer(100), sent);
  near.flush(sent + 1ms);
  step = 10min;
  arrivals.all.clear();
  drain();
  ASSERT_EQ(arrivals.all.size(), 1);
  EXPECT_EQ(arrivals.all[0].frame.size(), 100);
  EXPECT_LT(abs(arrivals.all[0].at - kFarIsAhead - sent), 1min);

  step = {};
  drain();
  drain();
  EXPECT_GT(time_one().value(), 0ns);
}

TEST_F(KernelStamps, AStepInMidTrainGivesNoStamp) {
  creep = 1;
  EXPECT_EQ(near.send_stamped(0, frame), std::nullopt);
  EXPECT_GT(near.take_totals().unsent, 0);
}

}  // namespace
}  // namespace corvane::rig
