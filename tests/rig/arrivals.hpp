// Frames to put on a cable, and a far end that keeps what comes.
#pragma once

#include <vector>

#include "base/random.hpp"
#include "rig/bundle.hpp"

namespace corvane::rig {

using Buffer = std::vector<std::uint8_t>;

struct Arrival {
  PortId port = 0;
  Buffer frame;
  TrueTime at;

  bool operator==(const Arrival&) const = default;
};

struct Arrivals final : FrameSink {
  void arrive(PortId port, Bytes frame, TrueTime at) override {
    all.push_back({port, {frame.begin(), frame.end()}, at});
  }

  std::vector<Arrival> all;
};

inline std::vector<Arrival> random_frames(PortId port, int count, std::uint64_t seed) {
  Random random(seed);
  std::vector<Arrival> frames;
  for (int i = 0; i < count; ++i) {
    Buffer frame(random.chance(0.2) ? wire::kMaxFrameSize : 1 + random.below(wire::kMaxFrameSize));
    for (std::uint8_t& byte : frame) byte = static_cast<std::uint8_t>(random.next());
    frames.push_back({port, frame, {static_cast<std::int64_t>(random.below(1ull << 50))}});
  }
  return frames;
}

}  // namespace corvane::rig
