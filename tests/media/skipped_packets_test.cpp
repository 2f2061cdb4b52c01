// A sender whose receivers have different latencies sends new packets first, and fills in those that it skipped.
#include <gtest/gtest.h>

#include <set>

#include "media/sender.hpp"

namespace corvane::media {
namespace {

TEST(SkippedPackets, AllReachALongLatencyThoughEveryTurnIsLate) {
  Sender sender({.format = audio_format(2)}, 4ms);
  sender.set_latency(4ms, {4ms}, false, 0, {1ms, 50ms});
  sender.set_device_rate(3e6, {});
  const Cadence& cadence = sender.packetiser().cadence();
  std::set<PacketNumber> in_time;
  for (ShowTime now = ShowTime{} + 1h; now < ShowTime{} + 1h + 1s; now += 20ms) {
    for (; const auto packet = sender.due(now); sender.sent()) in_time.insert(*packet);
    while (const auto packet = sender.take_skipped(now)) {
      if (now < cadence.deadline(*packet, 50ms)) in_time.insert(*packet);
    }
  }
  ASSERT_GT(in_time.size(), 900u);
  EXPECT_EQ(*in_time.rbegin() - *in_time.begin() + 1, std::ssize(in_time));
}

}  // namespace
}  // namespace corvane::media
