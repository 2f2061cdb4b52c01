// Records what really went into a device's inputs and came out of its outputs, and when.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/forecast.hpp"
#include "evidence/records.hpp"
#include "evidence/stream_numbers.hpp"
#include "platform/converters.hpp"
#include "recording/known_content.hpp"
#include "show/meaning.hpp"

namespace corvane::recording {

/// The steered clock as the converters feel it.
class WordClock {
 public:
  struct Tick {
    TrueTime at;
    ShowTime reading;
    Duration renumbering{};
  };

  virtual ~WordClock() = default;

  /// This very instant, which in real time is later than the start of the node's turn.
  virtual Tick tick() = 0;
};

/// Safe in real time, but for set_level().
class Converters final : public platform::Converters {
 public:
  /// When `tapped`, what the outputs were given goes into the evidence too, for a Listener.
  /// Without `known`, capture() gives zeros, for the caller to replace, and what is played is compared with nothing.
  Converters(const evidence::StreamNumbers& numbers, const KnownContent* known, WordClock& clock,
             evidence::Sink& evidence, bool tapped = false)
      : numbers_(numbers), known_(known), clock_(clock), evidence_(evidence), tapped_(tapped) {}

  bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) override;
  bool play(const media::Block& block) override;
  bool takes_groups() const override { return true; }
  media::SampleTime set_muted(bool muted, media::SampleTime from) override;
  void set_level(media::OutputId output, media::OutputLevel level, bool is_ramped) override;
  void set_tone(media::OutputId output, const media::Tone& tone) override;
  std::optional<ShowTime> read_clock() override { return clock_.tick().reading; }

  /// For a turn like the last.
  void forecast(Forecast& forecast) const {
    forecast.will_use(*this, 2 * kCacheLineBytes);
    forecast.will_use(clock_, 1);
    forecast.will_use(evidence_, 1);
    for (const Numbered& each : recent_) {
      if (known_ != nullptr && each.ssrc != 0) known_->forecast(forecast, each.number);
    }
    forecast.will_use(recent_);
  }

  /// For a sink that reads no record of a packet. Before the first.
  void omit_packets() { records_packets_ = false; }

  /// While the node goes by a file alone, its inputs and outputs are for the streams that the file's author meant.
  void set_meanings(std::vector<show::Meaning> meanings) { meanings_ = std::move(meanings); }

 private:
  struct Numbered {
    std::uint32_t ssrc = 0;
    StreamId number = 0;
  };

  /// Most devices have few streams, and then need not look into the manifest's cold table.
  StreamId number_of(const media::Stream& stream) {
    const std::uint32_t ssrc = media::ssrc_of(stream);
    if (ssrc == 0 || media::is_foreign(stream.id)) return numbers_.of(stream);
    for (const Numbered& each : recent_) {
      if (each.ssrc == ssrc) return each.number;
    }
    return (recent_[replaced_++ % recent_.size()] = {ssrc, numbers_.of(ssrc)}).number;
  }
  StreamId meant_by(StreamId stream) const;
  void note_test_signal(StreamId stream, TrueTime at);
  evidence::Outcome judge(const media::Block& block, StreamId stream);
  evidence::Outcome judge_feed(const media::Block& block, StreamId stream);
  void record_group(const media::Block& block, evidence::Played played, TrueTime at);
  bool is_intact(const media::Block& block, StreamId stream);
  void tap_audio(const media::Block& block, const media::AudioFormat& format, TrueTime at);
  void tap_video(const media::Block& block, const media::VideoFormat& format, TrueTime at);

  const evidence::StreamNumbers& numbers_;
  const KnownContent* known_;
  WordClock& clock_;
  evidence::Sink& evidence_;
  bool tapped_;
  bool records_packets_ = true;
  bool muted_ = false;
  std::uint8_t replaced_ = 0;
  std::array<Numbered, 4> recent_{};
  ShowTime last_reading_;  ///< for a block
  std::vector<media::OutputLevel> levels_;
  std::vector<show::Meaning> meanings_;
  std::array<StreamId, 64> with_test_signal_{};  ///< the first streams that the manifest lacks and that were given it

  /// The end of the last block that judge_feed() had. `until` is in its sender's count.
  struct FeedEnd {
    StreamId stream = 0;
    media::SampleTime until;
    boost::container::static_vector<std::uint8_t, 2 * media::kMaxChannels * media::kSampleBytes> frames;
  };
  FeedEnd feed_end_;
};

}  // namespace corvane::recording
