// Both lanes may send a packet, but never twice in a row, since ffmpeg would play both.
#include <gtest/gtest.h>

#include "nodes/seeded_scheduler.hpp"
#include "nodes/two_lane_device.hpp"

namespace corvane::nodes {
namespace {

struct Wire {
  LocalTime now = kNoon;
  std::map<media::PacketNumber, Duration> lateness;  ///< of each packet's first copy
  media::PacketNumber last = 0;
  int twice_in_a_row = 0;
  int copies = 0;
};

/// It may stall before its packets leave, and after.
struct Lane final : QuietPlatform, media::ReceiverActions {
  explicit Lane(Wire& its) : wire(its) {}

  void send(Leg leg, const wire::Datagram& datagram) override {
    if (leg == Leg::red)
      queued.push_back(cadence.packet_at({wire::rtp_header_of(datagram.payload).timestamp}, {wire.now.ns}).value());
  }
  void flush() override {
    note_shared_access();
    for (const media::PacketNumber packet : std::exchange(queued, {})) {
      const bool is_new = wire.lateness.try_emplace(packet, ShowTime{wire.now.ns} - cadence.send_time(packet)).second;
      wire.copies += is_new ? 0 : 1;
      wire.twice_in_a_row += packet == wire.last ? 1 : 0;
      wire.last = std::max(wire.last, packet);
    }
    note_shared_access();
  }
  bool play(const media::Block& /*block*/) override { return true; }
  void join(const media::Stream& /*stream*/) override {}
  void leave(const media::Stream& /*stream*/) override {}

  Wire& wire;
  media::Cadence cadence{eight_channels(9).format};
  std::vector<media::PacketNumber> queued;
};

TEST(TwoSendingLanes, SendEveryPacketInTimeAndNoneTwiceInARowWhileEitherOneStalls) {
  constexpr Duration kTick = 100us;
  int copies = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    const Duration latency = seed % 2 == 0 ? 10ms : 25ms;
    Wire wire;
    Lane first(wire);
    Lane second(wire);
    MediaEngine engine(latency, first, first, media::Threads::two);
    const std::array<platform::MediaTask*, 2> lanes{&engine, &engine.add_standby(second)};
    engine.set_senders({{media::Sender(eight_channels(9), latency)}});
    engine.receiver().set_clock({}, kNoon);
    Random random(seed);
    LocalTime calm_until = kNoon + 10ms;
    SeededScheduler scheduler(seed, [&](std::size_t /*loop*/) {
      if (wire.now < calm_until || wire.now > kNoon + 300ms || !random.chance(0.05)) return 0ns;
      const Duration stall = kTick * (1 + static_cast<int>(random.below(1U << random.below(9))));
      calm_until = wire.now + stall + kTick;
      return stall;
    });
    for (platform::MediaTask* lane : lanes) {
      scheduler.add_loop([&wire, lane] {
        lane->begin_turn(wire.now);
        return std::min(lane->run(), wire.now + 6ms);
      });
    }
    for (; wire.now < kNoon + 400ms; wire.now += kTick) scheduler.run_due(wire.now);
    ASSERT_EQ(std::ssize(wire.lateness), wire.lateness.rbegin()->first - wire.lateness.begin()->first + 1);
    for (const auto& [packet, lateness] : wire.lateness) ASSERT_LT(lateness, latency / 2);
    ASSERT_EQ(wire.twice_in_a_row, 0);
    copies += wire.copies;
  }
  EXPECT_GT(copies, 0);
}

}  // namespace
}  // namespace corvane::nodes
