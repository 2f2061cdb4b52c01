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

TEST(SkippedPackets, NoneAreSkippedForAProgramThatIsTooLateForTheShortestLatencyAnyway) {
  for (const auto& [shortest, late] :
       {std::pair(60ms, 100ms), std::pair(1ms, 100ms), std::pair(60ms, 50ms), std::pair(4ms, 0ms)}) {
    Sender sender({.format = audio_format(2)}, 400ms);
    sender.set_latency(400ms, {400ms}, false, 0, {shortest, shortest});
    sender.set_device_rate(3e6, {});
    std::set<PacketNumber> sent;
    for (ShowTime now = ShowTime{} + 1h; now < ShowTime{} + 1h + 1s; now += 1ms) {
      const SampleTime written{sample_at(now - late).n / 1024 * 1024};
      const auto send = [&](PacketNumber packet) {
        return sender.packetiser().cadence().stamp(packet + 1) <= written && sent.insert(packet).second;
      };
      sender.note_source(0, written);
      for (auto packet = sender.due(now); packet && send(*packet); packet = sender.due(now)) sender.sent();
      if (const auto packet = sender.take_first_of_skip()) send(*packet);
      while (const auto packet = sender.take_skipped(now)) send(*packet);
    }
    ASSERT_GT(sent.size(), 800u);
    EXPECT_EQ(*std::next(sent.begin(), 800) - *sent.begin(), 800) << shortest.count() << " " << late.count();
  }
}

}  // namespace
}  // namespace corvane::media
