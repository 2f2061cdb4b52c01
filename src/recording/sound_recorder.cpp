#include "recording/sound_recorder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/bytes.hpp"
#include "base/log.hpp"
#include "media/packetiser.hpp"

namespace corvane::recording {
namespace {

constexpr std::int64_t kSamples = media::samples_in(1ms);

/// Marks a sample that has been loaded, in a bit that libsndfile leaves out: it takes the top 24.
constexpr int kLoaded = 1;

}  // namespace

Result<SoundRecorder> SoundRecorder::open(const std::filesystem::path& stem, std::uint16_t outputs,
                                          std::int64_t bytes_per_file) {
  SoundRecorder recorder;
  recorder.stem_ = stem.string();
  recorder.outputs_ = outputs;
  const std::int64_t bytes_per_millisecond =
      kSamples * std::max<std::int64_t>(outputs, 1) * static_cast<std::int64_t>(media::kSampleBytes);
  recorder.samples_per_file_ = std::max<std::int64_t>(bytes_per_file / bytes_per_millisecond, 1) * kSamples;
  recorder.open_wav(stem.string() + ".wav");
  if (recorder.wav_.error()) return fail("cannot write {}.wav: {}", stem.string(), recorder.wav_.strError());
  recorder.csv_.open(stem.string() + ".csv");
  if (!(recorder.csv_ << "sample,true_ns\n" << std::flush)) return fail("cannot write {}.csv", stem.string());
  return recorder;
}

void SoundRecorder::open_wav(const std::string& path) {
  wav_ = {path, SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_24, static_cast<int>(outputs_), media::kSampleRate};
}

void SoundRecorder::load(const evidence::Tapped& piece) {
  if (piece.output >= outputs_) return;
  media::SampleTime sample = piece.fire;
  for (std::size_t at = 0; at < piece.size; at += media::kSampleBytes, ++sample.n) {
    std::vector<int>& samples = loaded_.try_emplace(sample.n / kSamples, kSamples * outputs_).first->second;
    int& held = samples[static_cast<std::size_t>(sample.n % kSamples) * outputs_ + piece.output];
    if (!piece.is_fallback || held == 0)
      held = static_cast<int>(load_be<std::uint32_t, 3>(&piece.bytes[at]) << 8) | kLoaded;
  }
}

void SoundRecorder::drop(media::SampleSpan samples) {
  if (!dropped_.empty() && dropped_.back().from == samples.from) dropped_.pop_back();
  dropped_.push_back(samples);
}

void SoundRecorder::silence_dropped(Millisecond millisecond, std::vector<int>& samples) {
  const media::SampleTime start{millisecond * kSamples};
  std::erase_if(dropped_, [&](const media::SampleSpan& it) { return it.until <= start; });
  for (const auto& [from, until] : dropped_) {
    for (std::int64_t n = std::max(from, start) - start; n < std::min(until - start, kSamples); ++n)
      std::fill_n(&samples[static_cast<std::size_t>(n) * outputs_], outputs_, 0);
  }
}

// A millisecond is written only when the next begins, since until then a block can still be loaded into its end.
void SoundRecorder::fire(const ClockSpan& span) {
  const auto start_of = [](Millisecond millisecond) { return media::time_of({millisecond * kSamples}); };
  Millisecond next = media::sample_at(span.first).n / kSamples + 1;
  if (firing_) next = std::max(next, firing_->millisecond + 1);
  for (; start_of(next) <= span.last; ++next) {
    if (firing_) write(*firing_);
    firing_ = {next, span.when(start_of(next))};
  }
  flush();
}

void SoundRecorder::flush() {
  if (unwritten_rows_.empty()) return;
  wav_.command(SFC_UPDATE_HEADER_NOW, nullptr, 0);
  csv_ << std::exchange(unwritten_rows_, {}) << std::flush;
}

void SoundRecorder::lose_power() {
  loaded_.clear();
  levels_.clear();
  tones_.clear();
  stages_.clear();
  dropped_.clear();
  has_fired_ = false;
  firing_.reset();
}

void SoundRecorder::apply_levels(Millisecond millisecond, std::vector<int>& samples) {
  constexpr float kFullScale = 1 << 23;
  const auto is_due = [&](const auto& changes) {
    return !changes.empty() && changes.front().from.n / kSamples <= millisecond;
  };
  for (; is_due(levels_); levels_.pop_front())
    stages_[levels_.front().output].set_level(levels_.front().level, has_fired_ && levels_.front().ramp > 0);
  for (; is_due(tones_); tones_.pop_front()) stages_[tones_.front().output].set_tone(tones_.front().tone);
  has_fired_ = true;
  for (auto& [output, stage] : stages_) {
    if (output >= outputs_ || stage.is_transparent()) continue;
    std::array<float, kSamples> own;
    for (std::size_t n = 0; n < own.size(); ++n)
      own[n] = static_cast<float>(samples[n * outputs_ + output] >> 8) / kFullScale;
    stage.process(own);
    for (std::size_t n = 0; n < own.size(); ++n)
      samples[n * outputs_ + output] = static_cast<int>(std::lrint(own[n] * kFullScale)) * 256;
  }
}

void SoundRecorder::write(const Firing& firing) {
  const auto samples = loaded_.try_emplace(firing.millisecond, kSamples * outputs_).first;
  for (int& sample : samples->second) sample &= ~kLoaded;
  apply_levels(firing.millisecond, samples->second);
  silence_dropped(firing.millisecond, samples->second);
  if (!has_failed_ && samples_written_ > 0 && samples_written_ % samples_per_file_ == 0)
    open_wav(fmt::format("{}.{}.wav", stem_, samples_written_ / samples_per_file_ + 1));
  // Nothing is written after a failure, since a hole would put every later sample out of place.
  if (!has_failed_ && (wav_.writef(samples->second.data(), kSamples) != kSamples || !csv_)) {
    has_failed_ = true;
    print_log("corvane: cannot write {}.{}, so the recording ends after {:.1f} s; is the disk full?\n", stem_,
              csv_ ? "wav" : "csv", static_cast<double>(samples_written_) / media::kSampleRate);
  }
  loaded_.erase(loaded_.begin(), std::next(samples));
  if (has_failed_) return;
  fmt::format_to(std::back_inserter(unwritten_rows_), "{},{}\n", samples_written_, firing.began.ns);
  samples_written_ += kSamples;
}

}  // namespace corvane::recording
