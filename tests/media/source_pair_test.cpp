// A stereo route with two sources, each of which lacks a side.
#include "media/receiver_bench.hpp"

namespace corvane::media {
namespace {

/// Patches the route, and sends 200 packets of each source. The first lacks its left input.
Route feed(ReceiverBench& bench, bool backup_has_right_side) {
  const Route route{.stream = bench.route.stream, .channels = 2, .backup = {{stream_of(1, AudioFormat{2, 48})}}};
  bench.receiver.patch({&route, 1}, bench.cadence.stamp(bench.origin + 10));
  for (int n = 0; n < 200; ++n) {
    for (const Stream& stream : {route.stream, route.backup->stream}) {
      std::vector<std::uint8_t> bytes(wire::kMaxDatagramPayload);
      const auto blank = Packetiser(stream).begin(bench.origin + n, bytes, {}, {.missing_channels = stream.id == 0});
      for (std::size_t at = 0; at < blank.content.size(); at += 6) {
        blank.content[at] = stream.id == 1;
        blank.content[at + 3] = stream.id == 0 || backup_has_right_side;
      }
      bytes.resize(blank.packet.size());
      bench.deliver(bench.sent(n) + kTransit, Leg::red, stream, bytes);
    }
  }
  return route;
}

bool fails_over(bool backup_has_right_side) {
  ReceiverBench bench(AudioFormat{2, 48});
  feed(bench, backup_has_right_side);
  bench.run_until(bench.sent(200));
  return !bench.receiver.take_failovers().empty();
}

/// How many packets of the left side are silent, with no gap reported, after it is reverted.
std::size_t silent_after_revert(bool right_side_too, std::int32_t delay = 0) {
  ReceiverBench bench(AudioFormat{2, 48});
  std::vector routes{feed(bench, true)};
  bench.run_until(bench.sent(80));
  CORVANE_ASSERT(!bench.receiver.take_failovers().empty());
  if (!right_side_too) {
    routes[0].channels = 1;
    Route right = routes[0];
    right.output = right.first_channel = right.backup->first_channel = 1;
    right.backup->is_selected = true;
    routes.push_back(right);
  }
  routes[0].delay_samples = delay;
  bench.receiver.patch(routes, bench.cadence.stamp(bench.origin + 100));
  routes[0].backup->is_selected = true;
  EXPECT_THAT(bench.receiver.take_failovers(), testing::ElementsAre(routes[0]));
  bench.run_until(bench.sent(190));
  bench.finish(200);

  std::vector<std::int64_t> silent = range(100, 200);
  for (const ReceiverBench::Handed& block : bench.handed) {
    if (block.route.output == 0 && block.precedence == Precedence::selected && block.content.at(0) != 0)
      std::erase(silent, block.packet - bench.origin);
  }
  for (const Missed& gap : bench.missed())
    std::erase_if(silent, [&](std::int64_t n) { return gap.first <= n && n < gap.first + gap.packets; });
  return silent.size();
}

TEST(SourcePair, PlaysOnThroughARevertOfOnlyTheSideThatIsMissing) {
  EXPECT_EQ(silent_after_revert(true), 0);
  EXPECT_EQ(silent_after_revert(false), 0);
}

TEST(SourcePair, PlaysOnThroughARevertThatComesWithANewDelay) { EXPECT_EQ(silent_after_revert(true, 48), 0); }

TEST(SourcePair, KeepsTheSideThatSoundsIfTheBackupHasOnlyTheOther) {
  EXPECT_TRUE(fails_over(true));
  EXPECT_FALSE(fails_over(false));
}

/// At a latency of 50 ms, the first source stalls from packet 50 to packet 75. Any backlog comes just behind packet 75.
/// Returns the first packet from which the backup is selected.
std::optional<std::int64_t> failover_after_a_stall(bool has_backlog) {
  ReceiverBench bench(AudioFormat{2, 48});
  const Route route{.stream = bench.route.stream, .channels = 2, .backup = {{stream_of(1, AudioFormat{2, 48})}}};
  bench.receiver.set_latency(50ms, {}, 1);
  bench.receiver.patch({&route, 1}, bench.cadence.stamp(bench.origin + 10));
  for (int n = 0; n < 200; ++n) {
    const Stream& backup = route.backup->stream;
    bench.deliver(bench.sent(n) + kTransit, Leg::red, backup, ReceiverBench::bytes_of(backup, bench.origin + n));
    if (n < 50 || n >= 75) bench.arrive(n, Leg::red, bench.sent(n) + kTransit);
    if (n >= 50 && n < 75 && has_backlog) bench.arrive(n, Leg::red, bench.sent(77));
  }
  bench.run_until(bench.sent(200));
  if (bench.receiver.take_failovers().empty()) return std::nullopt;
  const std::int64_t from = bench.cadence.first_from(bench.started.at(0)) - bench.origin;
  for (const ReceiverBench::Handed& block : bench.handed)
    EXPECT_FALSE(block.route.stream.id == 0 && block.packet - bench.origin >= from &&
                 block.precedence == Precedence::selected);
  return from;
}

TEST(SourcePair, DoesNotFailOverIfANewPacketOnlyOvertookABacklogThatIsInTime) {
  EXPECT_EQ(failover_after_a_stall(true), std::nullopt);
  EXPECT_EQ(failover_after_a_stall(false), 70);
}

}  // namespace
}  // namespace corvane::media
