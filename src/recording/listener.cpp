#include "recording/listener.hpp"

#include <algorithm>
#include <optional>

#include "evidence/sample_readings.hpp"
#include "recording/picture_recorder.hpp"
#include "recording/sound_recorder.hpp"
#include "recording/takes.hpp"

namespace corvane::recording {
namespace {

/// Fires what the outputs were given as the device's clock readings pass it.
class Listener final : public evidence::Sink {
 public:
  Listener(std::optional<SoundRecorder> sound, PictureRecorder pictures)
      : sound_(std::move(sound)), pictures_(std::move(pictures)) {}

  ~Listener() override { end_life(); }

  void write(const evidence::Record& record) override {
    if (std::holds_alternative<evidence::Boot>(record.fact)) end_life();
    alive_at_ = record.at;
    if (const std::optional<ShowTime> reading = readings_.take(record.fact)) advance(record.at, *reading);
    if (const auto* muted = std::get_if<evidence::Muted>(&record.fact)) {
      drop_muted(muted->from);
      muted_from_ = muted->on ? std::optional(muted->from) : std::nullopt;
    }
    if (const auto* level = std::get_if<evidence::LevelSet>(&record.fact); level && sound_) sound_->load(*level);
    if (const auto* tone = std::get_if<evidence::ToneSet>(&record.fact); tone && sound_) sound_->load(*tone);
    if (const auto* piece = std::get_if<evidence::Tapped>(&record.fact)) {
      if (piece->width > 0) {
        pictures_.load(*piece);
      } else if (sound_) {
        sound_->load(*piece);
      }
    }
  }

 private:
  void drop_muted(media::SampleTime until) {
    if (!muted_from_) return;
    if (sound_) sound_->drop({*muted_from_, until});
    pictures_.drop({*muted_from_, until});
  }

  void advance(TrueTime at, ShowTime reading) {
    drop_muted(media::sample_at(reading));
    const bool ran = span_ && at > span_->ended;
    span_ = ran ? ClockSpan{span_->ended, span_->last, at, reading} : ClockSpan{at, reading, at, reading};
    if (!ran) return;
    if (sound_) sound_->fire(*span_);
    pictures_.fire(*span_);
  }

  /// A killed device leaves no last reading, but its clock ran on at least until its last record.
  void end_life() {
    if (span_ && span_->ended > span_->began) {
      const double rate = seconds(span_->last - span_->first) / seconds(span_->ended - span_->began);
      advance(alive_at_, span_->last + from_seconds(seconds(alive_at_ - span_->ended) * rate));
    }
    span_.reset();
    muted_from_.reset();
    if (sound_) sound_->lose_power();
    pictures_.lose_power();
  }

  std::optional<SoundRecorder> sound_;
  PictureRecorder pictures_;
  std::optional<ClockSpan> span_;  ///< between the last two readings
  TrueTime alive_at_;
  std::optional<media::SampleTime> muted_from_;
  evidence::SampleReadings readings_;
};

bool only_shows_pictures(const show::Show& show, NodeId device) {
  const auto plays = [&](bool video) {
    return std::ranges::any_of(show.routes, [&](const show::Route& route) {
      return route.receiver == device && std::holds_alternative<media::VideoFormat>(route.media.stream.format) == video;
    });
  };
  return plays(true) && !plays(false);
}

}  // namespace

Result<std::unique_ptr<evidence::Sink>> open_listener(const show::Show& show, NodeId device,
                                                      const std::filesystem::path& folder) {
  const show::Node& node = show.nodes.at(device);
  if (node.outputs == 0) return fail("\"{}\" has no outputs; listen to a device that plays something", node.name);
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return fail("cannot make {}: {}", folder.string(), error.message());
  if (const Result<> kept = keep_earlier_take(folder, node.name); !kept) return tl::unexpected(kept.error());

  std::optional<SoundRecorder> sound;
  if (!only_shows_pictures(show, device)) {
    auto opened = SoundRecorder::open(folder / node.name, node.outputs);
    if (!opened) return tl::unexpected(opened.error());
    sound = std::move(*opened);
  }
  return std::make_unique<Listener>(std::move(sound), PictureRecorder(folder / node.name));
}

}  // namespace corvane::recording
