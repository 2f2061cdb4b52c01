// A program that can hand a picture over only once it has captured it.
#include <gtest/gtest.h>

#include <map>

#include "base/random.hpp"
#include "native/program_ports.hpp"
#include "nodes/two_lane_device.hpp"

namespace corvane::native {
namespace {

constexpr media::VideoFormat kFormat{640, 360, 25, 1};
constexpr Duration kFrame = 40ms;

/// The ports' own converters would read the machine's clock, so only their delay is used.
struct Lane final : nodes::QuietPlatform, media::ReceiverActions {
  bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) override {
    captured = ports->inputs.at(0)->capture(packet, content);
    if (captured != ProgramInput::Captured::done) return false;
    ++sent_in[(now - nodes::kNoon) / 4ms];
    late += ShowTime{now.ns} >= media::Cadence(stream.format).deadline(packet, ports->latency) ? 1 : 0;
    return true;
  }
  bool has_lost_capture() const override { return captured == ProgramInput::Captured::lost; }
  Duration capture_delay(const media::Stream& stream) const override { return converters.capture_delay(stream); }
  bool play(const media::Block& /*block*/) override { return true; }
  void join(const media::Stream& /*stream*/) override {}
  void leave(const media::Stream& /*stream*/) override {}

  std::unique_ptr<ProgramPorts> ports = std::make_unique<ProgramPorts>(ProgramPorts::User::program);
  ProgramConverters converters{*this, ports.get()};
  LocalTime now = nodes::kNoon;
  std::map<std::int64_t, std::int64_t> sent_in;  ///< each 4 ms
  int late = 0;
  ProgramInput::Captured captured{};
};

struct Habit {
  Duration latency;
  Duration lateness;
  Duration jitter{};
};

class ALiveCamera : public testing::TestWithParam<Habit> {};

TEST_P(ALiveCamera, SendsEveryPictureInTimeAndAtAnEvenPace) {
  const auto [latency, lateness, jitter] = GetParam();
  media::Stream stream = nodes::eight_channels(9);
  stream.format = kFormat;
  Lane lane;
  lane.ports->follow({.latency = latency, .inputs = {{{"view", stream}}}});
  nodes::MediaEngine engine(latency, lane, lane, media::Threads::two);
  media::Sender sender(stream, latency);
  sender.set_device_rate(120e6, {});
  engine.set_senders({{sender}});
  engine.receiver().set_clock({}, nodes::kNoon);

  constexpr int kPictures = 30;
  const std::vector<std::uint8_t> pixels(std::size_t{640} * 360 * 5 / 2);
  const auto run_until = [&](LocalTime end) {
    while (lane.now < end) {
      engine.begin_turn(lane.now);
      lane.now = std::min(engine.run(), end);
    }
  };
  Random random(1);
  for (int number = 1; number <= kPictures; ++number) {
    const LocalTime captured = nodes::kNoon + number * kFrame;
    run_until(captured + lateness + jitter * static_cast<int>(random.next() % 100) / 100);
    ASSERT_EQ(lane.ports->inputs.at(0)->write_picture(media::sample_at(ShowTime{captured.ns}), pixels,
                                                      media::sample_at(ShowTime{lane.now.ns})),
              ProgramInput::Written::done);
  }
  run_until(lane.now + 200ms);

  const std::int64_t in_a_picture = media::Cadence(kFormat).packets_per_frame();
  std::int64_t sent = 0;
  for (const auto& [step, packets] : lane.sent_in) {
    sent += packets;
    // The first pictures show how late they can be.
    EXPECT_LE(packets, in_a_picture / 10 * (step < 30 ? 9 : 7) / 4) << step;
  }
  EXPECT_EQ(sent, kPictures * in_a_picture);
  EXPECT_EQ(lane.late, 0);
}

INSTANTIATE_TEST_SUITE_P(Each, ALiveCamera,
                         testing::Values(Habit{400ms, 40ms}, Habit{400ms, 130ms, 15ms}, Habit{50ms, 40ms},
                                         Habit{100ms, 10ms, 30ms}, Habit{10ms, -25ms}));

}  // namespace
}  // namespace corvane::native
