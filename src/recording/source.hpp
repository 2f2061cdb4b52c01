// Streams' content as a function of the stamp: a sender captures it, and outputs are checked against it.
#pragma once

#include <algorithm>
#include <array>

#include "base/assert.hpp"
#include "base/bytes.hpp"
#include "media/route.hpp"
#include "media/sample_time.hpp"
#include "wire/datagram.hpp"

namespace corvane::recording {

/// Whether `render(MutableBytes)` gives `content`, which fits a datagram.
template <class Render>
bool is_rendered_by(Bytes content, const Render& render) {
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer;
  CORVANE_ASSERT(content.size() <= buffer.size());
  render(MutableBytes(buffer).first(content.size()));
  return std::equal(content.begin(), content.end(), buffer.cbegin());
}

class Source {
 public:
  virtual ~Source() = default;

  /// Audio fills `content` from the sample `stamp` on; video fills it with the pixels of `packet`.
  virtual void render(StreamId stream, media::PacketNumber packet, media::SampleTime stamp,
                      MutableBytes content) const = 0;

  /// Whether render() gives `content`, which fits a datagram.
  virtual bool gives(StreamId stream, media::PacketNumber packet, media::SampleTime stamp, Bytes content) const {
    return is_rendered_by(content, [&](MutableBytes expected) { render(stream, packet, stamp, expected); });
  }
};

}  // namespace corvane::recording
