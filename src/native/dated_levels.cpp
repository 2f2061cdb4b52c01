#include "native/dated_levels.hpp"

#include <algorithm>

namespace corvane::native {

void DatedLevels::set_level(media::OutputLevel level, bool is_ramped) {
  written_.level = level;
  publish(is_ramped);
}

void DatedLevels::set_tone(const media::Tone& tone) {
  written_.tone = tone;
  written_.tone_from = now_;
  publish(true);
}

void DatedLevels::publish(bool is_ramped) {
  ++written_.serial;
  written_.from = now_;
  written_.is_ramped = is_ramped;
  changes_.push(written_);
  latest_.publish(written_);
}

/// Null if there is none.
const DatedLevels::State* DatedLevels::next_change() {
  latest_.update();
  if (latest_.get().serial <= read_.serial) return nullptr;
  while (changes_.read_available() > 0 && changes_.front().serial <= read_.serial) changes_.pop();
  return changes_.read_available() > 0 ? &changes_.front() : &latest_.get();
}

void DatedLevels::take_up(media::SampleTime sample, bool is_ramped) {
  media::Tone tone = read_.tone;
  const bool has_time_gone_back = read_.tone_from > now_.load();
  const Duration sounded = has_time_gone_back ? tone.length : media::time_of(sample) - media::time_of(read_.tone_from);
  tone.length -= std::clamp(sounded, 0ns, tone.length);
  stage_.set_tone(tone);
  stage_.set_level(read_.level, is_ramped);
}

void DatedLevels::process(media::SampleTime first, std::span<float> samples, std::uint8_t* marks) {
  // Ramps and tones run only as samples are read, so a reader that has been away finds them where they are by now.
  const bool has_jumped = std::abs(first - read_until_) > media::samples_in(media::kLevelRamp);
  if (has_jumped) take_up(first, false);
  if (has_jumped) faded_in_ = {};
  const media::SampleTime began = first;
  while (!samples.empty()) {
    std::int64_t frames = std::ssize(samples);
    if (const State* next = next_change()) {
      // A change is made at once if those before it have been lost, or if time has gone back behind it.
      if (next->from <= first || next->serial > read_.serial + 1 || next->from > now_.load()) {
        if (read_.level.muted) faded_in_ = first + media::samples_in(media::kLevelRamp);
        read_ = *next;
        take_up(first, read_.is_ramped && !(has_jumped && first == began));
        continue;
      }
      frames = std::min(frames, next->from - first);
    }
    stage_.process(samples.first(frames));
    const std::int64_t muted = read_.level.muted ? frames : std::min(frames, faded_in_ - first);
    if (marks != nullptr && muted > 0) {
      std::fill_n(marks + (first - began), muted, 1);
      std::fill_n(samples.begin(), muted, 0);
    }
    samples = samples.subspan(frames);
    first.n += frames;
  }
  read_until_ = first;
}

}  // namespace corvane::native
