// The audio test signal: white noise that no other stream, channel or instant shares, at -18 dBFS peak.
#pragma once

#include <cstdint>

#include "recording/source.hpp"

namespace corvane::physics {

/// Each millisecond is the exclusive-or of two stretches of a noise table, picked by a hash of the stream and the
/// millisecond. That is as cheap as a copy, and a block from anywhere else matches once in 16 million.
class TestSignal final : public recording::Source {
 public:
  explicit TestSignal(std::uint16_t channels) : channels_(channels) {}

  void render(StreamId stream, media::PacketNumber packet, media::SampleTime stamp,
              MutableBytes content) const override;
  bool gives(StreamId stream, media::PacketNumber packet, media::SampleTime stamp, Bytes content) const override;

 private:
  std::uint16_t channels_;
};

}  // namespace corvane::physics
