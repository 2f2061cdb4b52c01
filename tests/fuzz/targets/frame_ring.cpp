// A memory port's ring, whose peer writes anything anywhere between the steps of an honest writer and two readers.
#include "ports/frame_ring.hpp"

#include "fuzz/target.hpp"

namespace corvane::fuzz {
namespace {

using namespace ports;

constexpr std::size_t kBlocks = 3;

struct alignas(64) Memory {
  std::array<std::uint8_t, FrameRing::footprint(kBlocks)> bytes{};
};

enum class Step : std::uint8_t { write, take, take_second, commit, skip, scribble, scribble_on_positions, count };

/// Each step is four bytes: which, a number of two bytes, and a value.
void feed_ring(Bytes input) {
  const auto memory = std::make_unique<Memory>();
  const FrameRing ring(memory->bytes);
  FrameWriter writer(ring);
  FrameReader first(ring);
  FrameReader second(ring, FrameReader::Place::second);
  wire::FrameBuffer buffer;
  bool is_honest = true;
  const auto take = [&](FrameReader& reader) {
    const std::optional<TimedFrame> frame = reader.take(buffer, TrueTime::never());
    if (!frame) return;
    CORVANE_ASSERT(!frame->bytes.empty() && frame->bytes.size() <= buffer.size());
    CORVANE_ASSERT(!is_honest || blob_of(frame->bytes) == Blob(frame->at.ns >> 8, frame->at.ns % 256));
  };
  for (; input.size() >= 4; input = input.subspan(4)) {
    const auto step = static_cast<Step>(input[0] % static_cast<int>(Step::count));
    const std::size_t number = load_be<std::uint16_t>(&input[1]);
    const auto length = static_cast<std::int64_t>(1 + number % wire::kMaxFrameSize);
    if (step == Step::write) writer.write({length << 8 | input[3]}, Blob(length, input[3]));
    if (step == Step::take) take(first);
    if (step == Step::take_second) take(second);
    if (step == Step::commit) (number % 2 == 0 ? first : second).commit();
    if (step == Step::skip) second.skip_committed();
    if (step == Step::scribble) memory->bytes[number % memory->bytes.size()] = input[3];
    if (step == Step::scribble_on_positions) memory->bytes[number % 3 * 64 + number / 3 % 8] = input[3];
    is_honest &= step < Step::scribble;
  }
}

Inputs ring_seeds() {
  Inputs seeds;
  for (const int kinds : {3, 5, 7}) {
    Blob& seed = seeds.emplace_back();
    for (int step = 0; step < 400; ++step) {
      for (const int byte : {step % 2 == 0 ? 0 : step / 2 % kinds, step * 7, step * 31, step})
        seed.push_back(static_cast<std::uint8_t>(byte));
    }
  }
  return seeds;
}

const Enlist frame_ring("frame_ring", {feed_ring, ring_seeds});

}  // namespace
}  // namespace corvane::fuzz
