#include "native/program_outputs.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace corvane::native {

void ProgramOutputs::grow_to(std::size_t outputs, bool pictures) {
  while (size() < std::min(outputs, kMostOutputs)) outputs_.add(std::make_unique<Output>());
  if (pictures) displays_.grow_for(outputs);
}

void ProgramOutputs::set_level(std::size_t output, media::OutputLevel level, bool is_ramped, media::SampleTime now) {
  if (output >= size()) return;
  outputs_.all()[output]->levels.note_time(now);
  outputs_.all()[output]->levels.set_level(level, is_ramped);
}

void ProgramOutputs::set_tone(std::size_t output, const media::Tone& tone, media::SampleTime now) {
  if (output >= size()) return;
  outputs_.all()[output]->levels.note_time(now);
  outputs_.all()[output]->levels.set_tone(tone);
}

void ProgramOutputs::drop_untaken(media::SampleTime now) {
  for (const auto& output : outputs_.all()) output->levels.note_time(now);
  const media::SampleTime until = now - media::samples_in(1min);
  const media::SampleTime last = std::exchange(dropped_until_, until);
  if (last == media::SampleTime{}) return;
  for (const auto& output : outputs_.all()) {
    for (media::SampleTime sample = std::max(last, until - media::samples_in(11s)); sample < until; ++sample.n) {
      if (output->sound.peek(sample)) output->sound.take(sample);
    }
  }
}

bool ProgramOutputs::play(const media::Block& block) {
  const media::Route& route = block.route;
  if (route.output + route.channels > size()) return false;
  if (std::holds_alternative<media::VideoFormat>(route.stream.format)) return displays_.put(block);
  const auto outputs = outputs_.all().subspan(route.output, route.channels);
  const auto is_late = [&] {
    // Further ahead than this, the clock has gone back since the program last looked.
    const std::int64_t furthest = block.fire.n + media::samples_in(10s);
    return std::ranges::any_of(
        outputs, [&](const auto& it) { return block.fire.n < it->taken_until && it->taken_until < furthest; });
  };
  if (is_late()) return false;
  for (std::size_t channel = 0; channel < outputs.size(); ++channel) outputs[channel]->sound.put(block, channel);
  for (const auto& output : outputs) output->taken_until.fetch_add(0);
  return !is_late();
}

void ProgramOutputs::set_muted(bool muted, media::SampleTime from) {
  constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max();
  if (muted == (muted_until_ == kNever)) return;
  if (muted) muted_from_ = from.n;
  muted_until_ = muted ? kNever : from.n;
}

std::size_t ProgramOutputs::take_audio(std::size_t output, media::SampleTime first, std::size_t frames,
                                       std::int32_t* samples, std::size_t stride, std::uint8_t* is_missing) {
  constexpr float kFullScale = 1 << 23;
  Output& own = *outputs_.all()[output];
  own.taken_until.exchange(first.n + static_cast<std::int64_t>(frames));
  const media::SampleSpan muted{{muted_from_}, {muted_until_}};
  const auto is_muted = [&](media::SampleTime sample) { return sample >= muted.from && sample < muted.until; };
  std::size_t missing = 0;
  std::array<float, 256> buffer;
  for (std::size_t done = 0; done < frames;) {
    const std::span<float> piece = std::span(buffer).first(std::min(buffer.size(), frames - done));
    std::uint8_t* const marks = is_missing;
    for (float& level : piece) {
      const std::optional<std::int32_t> held = own.sound.take_late(first);
      const bool sounds = held && !is_muted(first);
      missing += sounds ? 0 : 1;
      if (is_missing != nullptr) *is_missing++ = sounds ? 0 : 1;
      level = sounds ? static_cast<float>(*held) / kFullScale : 0;
      ++first.n;
    }
    media::SampleTime sample = first - std::ssize(piece);
    own.levels.process(sample, piece, marks);
    for (float level : piece) {
      if (is_muted({sample.n++})) level = 0;  // the levels may have added a tone
      samples[done++ * stride] =
          static_cast<std::int32_t>(std::lrint(std::min(level * kFullScale, kFullScale - 1))) * 256;
    }
  }
  return missing;
}

}  // namespace corvane::native
