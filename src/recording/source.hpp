// Streams' content as a function of the stamp: a sender captures it, and outputs are checked against it.
#pragma once

#include "base/bytes.hpp"
#include "media/route.hpp"
#include "media/sample_time.hpp"

namespace corvane::recording {

class Source {
 public:
  virtual ~Source() = default;

  /// Audio fills `content` from the sample `stamp` on; video fills it with the pixels of `packet`.
  virtual void render(StreamId stream, media::PacketNumber packet, media::SampleTime stamp,
                      MutableBytes content) const = 0;
};

}  // namespace corvane::recording
