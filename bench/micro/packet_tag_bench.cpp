// What a packet's tag costs its sender, and a receiver.
#include <benchmark/benchmark.h>

#include "base/assert.hpp"
#include "media/sender.hpp"

namespace corvane::media {
namespace {

constexpr TagKeys kKeys{.count = 1};

void tag(benchmark::State& state, Format format, bool is_checked) {
  Sender sender({0, format}, 4ms);
  sender.set_tag_keys(kKeys);
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
  PacketNumber packet = 0;
  for (auto _ : state) {
    const auto blank = sender.packetiser().begin(++packet, buffer, {}, sender.info());
    sender.sign(packet, MutableBytes(buffer).first(blank.packet.size()));
    CORVANE_ASSERT(!is_checked || find_good_tag(kKeys, blank.packet));
  }
}

BENCHMARK_CAPTURE(tag, stereo_signed, audio_format(2), false);
BENCHMARK_CAPTURE(tag, stereo_signed_and_checked, audio_format(2), true);
BENCHMARK_CAPTURE(tag, wide_signed, audio_format(64), false);
BENCHMARK_CAPTURE(tag, wide_signed_and_checked, audio_format(64), true);

}  // namespace
}  // namespace corvane::media
