// What the laboratory attaches to a device's converters, so that content can be checked. A rack has none.
#pragma once

#include "base/bytes.hpp"
#include "base/forecast.hpp"
#include "evidence/records.hpp"
#include "media/route.hpp"
#include "media/sample_time.hpp"
#include "recording/source.hpp"

namespace corvane::recording {

/// Every stream's content as a function of its stamp. Senders capture it, and outputs are compared with it.
class KnownContent {
 public:
  virtual ~KnownContent() = default;

  /// Safe in real time.
  virtual void render(StreamId stream, const media::Format& format, media::PacketNumber packet, media::SampleTime stamp,
                      MutableBytes content) const = 0;

  /// Whether render() gives `content`, which fits a datagram. Safe in real time.
  virtual bool gives(StreamId stream, const media::Format& format, media::PacketNumber packet, media::SampleTime stamp,
                     Bytes content) const {
    return is_rendered_by(content, [&](MutableBytes expected) { render(stream, format, packet, stamp, expected); });
  }

  /// For a turn that renders `stream`.
  virtual void forecast(Forecast& /*forecast*/, StreamId /*stream*/) const {}

  /// For audio that is not what render() gives. A resampled feed's content is no function of its stamps, so it is
  /// judged by its sound. Any other stream's is wrong.
  virtual evidence::Outcome judge_feed(StreamId /*stream*/, Bytes /*content*/) const {
    return evidence::Outcome::wrong;
  }
};

}  // namespace corvane::recording
