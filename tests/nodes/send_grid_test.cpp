#include "nodes/send_grid.hpp"

#include <gtest/gtest.h>

#include "nodes/two_lane_device.hpp"

namespace corvane::nodes {
namespace {

struct Lane final : QuietPlatform, media::ReceiverActions {
  bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes /*content*/) override {
    ++sent;
    longest_wait = std::max(longest_wait, ShowTime{now.ns} - media::Cadence(stream.format).send_time(packet));
    return true;
  }
  bool play(const media::Block& /*block*/) override { return true; }
  void join(const media::Stream& /*stream*/) override {}
  void leave(const media::Stream& /*stream*/) override {}
  std::uint64_t missing_channels(const media::Stream& /*stream*/) const override { return lacks; }
  void send(Leg /*leg*/, const wire::Datagram& datagram) override {
    said_to_lack = media::missing_channels_in(datagram.payload, said_to_lack);
  }

  std::uint64_t lacks = 0;
  std::uint64_t said_to_lack = 0;
  LocalTime now = kNoon;
  int sent = 0;
  Duration longest_wait{};
};

/// Unless it is given another format, it sends a picture of 1,200 packets a second.
struct Camera {
  explicit Camera(Duration latency, const media::Format& format = media::VideoFormat{128, 72, 50, 1})
      : engine(latency, first, first, media::Threads::two) {
    media::Stream stream = eight_channels(9);
    stream.format = format;
    media::Sender sender(stream, latency);
    sender.set_device_rate(500e6, {});
    engine.set_senders({{sender}});
    engine.receiver().set_clock({}, kNoon);
  }

  /// Returns how many turns the first lane took. The standby takes one just before each.
  int run_until(LocalTime end) {
    int turns = 0;
    for (; first.now < end; ++turns) {
      take_standbys_turn(first.now - 1us);
      engine.begin_turn(first.now);
      first.now = engine.run();
    }
    return turns;
  }

  void take_standbys_turn(LocalTime at) {
    standby.begin_turn(second.now = at);
    standby.run();
  }

  Lane first;
  Lane second;
  MediaEngine engine;
  StandbyEngine& standby = engine.add_standby(second);
};

TEST(ASmallPicture, LeavesOnceEachMillisecondAndTheStandbyCoversOnlyAStall) {
  Camera camera(10ms);
  camera.run_until(kNoon + 100ms);
  const int before = camera.first.sent;
  EXPECT_EQ(camera.run_until(kNoon + 1100ms), 1000);
  EXPECT_EQ(camera.first.sent - before, 1200);
  EXPECT_LE(camera.first.longest_wait, 1ms);
  EXPECT_EQ(camera.second.sent, 0);

  camera.take_standbys_turn(camera.first.now + 300us);
  EXPECT_GT(camera.second.sent, 0);
}

TEST(ASmallPicture, WaitsForNothingAtAShortLatency) {
  Camera camera(6ms);
  camera.run_until(kNoon + 100ms);
  EXPECT_GE(camera.first.sent, 90);
  EXPECT_LT(camera.first.longest_wait, 1us);
}

TEST(TheStandby, SaysWhichChannelsHaveNoInputAsTheFirstLaneDoes) {
  Camera rack(10ms, media::AudioFormat{8, 48});
  rack.second.lacks = 0b101;
  rack.run_until(kNoon + 100ms);
  rack.take_standbys_turn(rack.first.now + 4ms);
  EXPECT_EQ(rack.second.said_to_lack, 0b101);
}

constexpr platform::WakeGrid kGrid{8ms, kNoon + 3300us};

struct OnAGrid : testing::TestWithParam<media::Format> {
  OnAGrid() {
    device.engine.send_on(kGrid);
    device.standby.send_on(kGrid);
    device.run_until(kNoon + 100ms);
  }

  Camera device{100ms, GetParam()};
};

TEST_P(OnAGrid, AStreamLeavesOnceEachIntervalAndTheStandbyCoversOnlyAStall) {
  const int before = device.first.sent;
  EXPECT_EQ(device.run_until(kNoon + 1100ms), 125);
  EXPECT_EQ(device.first.sent - before, media::Cadence(GetParam()).packets_per_second());
  EXPECT_LE(device.first.longest_wait, 8ms);
  EXPECT_LT(device.first.now - kGrid.last_until(device.first.now), 1us);
  EXPECT_EQ(device.second.sent, 0);

  device.take_standbys_turn(device.first.now + 300us);
  EXPECT_GE(device.second.sent, 8);
}

TEST_P(OnAGrid, AStreamCatchesUpOnAStallWithoutWaitingForTheGrid) {
  device.first.now += 40ms;
  device.engine.begin_turn(device.first.now);
  EXPECT_LT(device.engine.run() - device.first.now, 2ms);
}

INSTANTIATE_TEST_SUITE_P(, OnAGrid,
                         testing::Values(eight_channels(9).format, media::AudioFormat{64, 6},
                                         media::VideoFormat{128, 72, 50, 1}));

}  // namespace
}  // namespace corvane::nodes
