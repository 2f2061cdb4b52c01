// What every stream of a show carries.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/result.hpp"
#include "evidence/stream_numbers.hpp"
#include "media/cadence.hpp"
#include "recording/known_content.hpp"
#include "recording/source.hpp"
#include "show/show.hpp"

namespace corvane::physics {

/// Read once at start-up and never changed, so one serves every node of a process.
class Sources final : public recording::KnownContent {
 public:
  /// Fails when a stream's WAV file cannot be used. `plant_id` is that of the plant's keys.
  static Result<Sources> load(const show::Show& show, std::uint32_t plant_id = 0);

  std::size_t count() const { return kind_of_.size(); }
  const media::Format& format(StreamId stream) const { return kind(stream).format; }

  const evidence::StreamNumbers& numbers() const { return numbers_; }

  /// For an SSRC as it is in a packet.
  StreamId stream_sent_as(wire::Ipv4 group, std::uint32_t ssrc, wire::Ipv4 source) const {
    return numbers_.sent_to(group, ssrc ^ plant_id_, source);
  }

  void render(StreamId stream, media::PacketNumber packet, media::SampleTime stamp, MutableBytes content) const {
    kind(stream).source->render(stream, packet, stamp, content);
  }

  /// A stream that the show does not list has the test signal, or a black picture.
  void render(StreamId stream, const media::Format& format, media::PacketNumber packet, media::SampleTime stamp,
              MutableBytes content) const override;

  bool gives(StreamId stream, const media::Format& format, media::PacketNumber packet, media::SampleTime stamp,
             Bytes content) const override {
    return media::is_foreign(stream) ? KnownContent::gives(stream, format, packet, stamp, content)
                                     : kind(stream).source->gives(stream, packet, stamp, content);
  }

  void forecast(Forecast& forecast, StreamId stream) const override {
    if (stream >= count()) return;
    forecast.will_use(*this, kCacheLineBytes);
    forecast.will_read(&kind_of_[stream]);
    forecast.will_read(&kind(stream).source);
    forecast.will_use(*kind(stream).source);
  }

  /// From now on the feeds from other clocks carry the tones that the simulator sends.
  void model_feeds(const show::Show& show);
  evidence::Outcome judge_feed(StreamId stream, Bytes content) const override;

 private:
  explicit Sources(const show::Show& show) : numbers_(show) {}

  /// Streams that differ only in their ids share one. Any stream may be routed to any node, so each process of the rig
  /// must know them all, and this keeps that to a few bytes for each.
  struct Kind {
    media::Format format;
    std::filesystem::path wav;
    std::shared_ptr<const recording::Source> source;
  };

  const Kind& kind(StreamId stream) const { return kinds_[kind_of_.at(stream)]; }

  std::vector<Kind> kinds_;
  std::vector<std::uint32_t> kind_of_;  ///< by StreamId
  std::map<StreamId, bool> feeds_;      ///< whether each is modelled
  evidence::StreamNumbers numbers_;
  std::uint32_t plant_id_ = 0;
};

}  // namespace corvane::physics
