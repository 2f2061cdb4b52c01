// Where media enters and leaves a device. Converters run on the steered clock, whether or not the node is awake.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"
#include "media/route.hpp"
#include "media/sample_time.hpp"

namespace corvane::platform {

/// Samples on their way to a route's outputs.
struct AudioBlock {
  const media::Route& route;
  media::SampleTime stamp;  ///< when the first was captured
  media::SampleTime fire;   ///< when the first is to be heard
  Bytes samples;            ///< L24, interleaved, with all the stream's channels
  bool unlocked = false;    ///< the output's mark
};

class AudioConverter {
 public:
  virtual ~AudioConverter() = default;

  /// Fills `samples` from `first` on. False when they are not all captured yet, or have been overwritten.
  virtual bool capture(StreamId stream, media::SampleTime first, MutableBytes samples) = 0;

  /// Writes into the outputs' ring, in any order. False when the block's time has come already: it is not played.
  virtual bool play(const AudioBlock& block) = 0;
};

}  // namespace corvane::platform
