// One packet's content on its way to a route's outputs.
#pragma once

#include "base/bytes.hpp"
#include "media/route.hpp"
#include "media/sample_time.hpp"

namespace corvane::media {

struct Block {
  const Route& route;
  PacketNumber packet = 0;
  SampleTime stamp;       ///< when the first sample, or the picture, was captured
  SampleTime fire;        ///< when it is to be heard or seen
  Bytes content;          ///< L24 with all the stream's channels, or pixel groups. Audio is cut at a route's ends
  bool unlocked = false;  ///< the output's mark
};

}  // namespace corvane::media
