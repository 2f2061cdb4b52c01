// What it costs to make one packet of each test signal, beside the plain way of hashing every sample.
#include <benchmark/benchmark.h>

#include "base/random.hpp"
#include "media/packetiser.hpp"
#include "physics/test_picture.hpp"
#include "physics/test_signal.hpp"

namespace corvane::physics {
namespace {

class HashedSamples final : public recording::Source {
 public:
  explicit HashedSamples(std::uint16_t channels) : channels_(channels) {}

  void render(StreamId stream, media::PacketNumber, media::SampleTime stamp, MutableBytes content) const override {
    std::uint64_t index = static_cast<std::uint64_t>(stamp.n) * channels_ ^ std::uint64_t{stream} << 54;
    for (std::size_t at = 0; at < content.size(); at += media::kSampleBytes) {
      store_be<std::int64_t, media::kSampleBytes>(&content[at],
                                                  static_cast<std::int64_t>(Random(index++).next()) >> 43);
    }
  }

 private:
  std::uint16_t channels_;
};

void render_packets(benchmark::State& state, const recording::Source& source, std::size_t bytes) {
  std::vector<std::uint8_t> content(bytes);
  media::PacketNumber packet = 1'800'000'000'000;
  for (auto _ : state) {
    ++packet;
    source.render(1, packet, {packet * 48}, content);
    benchmark::DoNotOptimize(content.data());
    benchmark::ClobberMemory();
  }
}

template <class Signal>
void audio_packet(benchmark::State& state) {
  const auto channels = static_cast<std::uint16_t>(state.range(0));
  render_packets(state, Signal(channels), 48 * channels * media::kSampleBytes);
}

void video_packet(benchmark::State& state) {
  const media::VideoFormat format{static_cast<std::uint16_t>(state.range(0)),
                                  static_cast<std::uint16_t>(state.range(1))};
  render_packets(state, physics::TestPicture(format, 0), media::Raster(format).segments(0).pixel_bytes());
}

BENCHMARK(audio_packet<physics::TestSignal>)->Arg(2)->Arg(8);
BENCHMARK(audio_packet<HashedSamples>)->Arg(2)->Arg(8);
BENCHMARK(video_packet)->Args({128, 72})->Args({1920, 1080});

}  // namespace
}  // namespace corvane::physics
