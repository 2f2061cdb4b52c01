// A stereo route with two sources, each of which lacks a side.
#include "media/receiver_bench.hpp"

namespace corvane::media {
namespace {

/// The first source lacks its left input.
bool fails_over(bool backup_has_right_side) {
  ReceiverBench bench(AudioFormat{2, 48});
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
  bench.run_until(bench.sent(200));
  return !bench.receiver.take_failovers().empty();
}

// tests/bugs/half-joined-backup-takes-over
TEST(SourcePair, DISABLED_KeepsTheSideThatSoundsIfTheBackupHasOnlyTheOther) {
  CORVANE_ASSERT(fails_over(true));
  EXPECT_FALSE(fails_over(false));
}

}  // namespace
}  // namespace corvane::media
