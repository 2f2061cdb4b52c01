#include "media/feed_buffer.hpp"

#include <bit>
#include <cmath>

#include "base/assert.hpp"
#include "media/foreign_feed.hpp"
#include "media/packetiser.hpp"

namespace corvane::media {

FeedBuffer::FeedBuffer(std::uint16_t channels, std::size_t sample_bytes)
    : channels_(channels),
      sample_bytes_(sample_bytes),
      tags_(std::bit_ceil(static_cast<std::size_t>(samples_in(kMostEarly + kLongestFeedBuffer + kMostLate)))),
      samples_(tags_.size() * channels) {}

void FeedBuffer::write(Place first, Bytes payload) {
  constexpr float kFullScale = 1U << 31;
  for (Place place = first; !payload.empty(); place = place + 1, payload = payload.subspan(frame_bytes())) {
    if (has(place)) continue;
    Relaxed<float>* const frame = &samples_[slot_of(place) * channels_];
    for (std::size_t channel = 0; channel < channels_; ++channel) {
      const std::uint8_t* const bytes = &payload[channel * sample_bytes_];
      const std::uint32_t level = sample_bytes_ == kSampleBytes ? load_be<std::uint32_t, kSampleBytes>(bytes) << 8
                                                                : load_be<std::uint32_t, 2>(bytes) << 16;
      frame[channel].set(static_cast<float>(static_cast<std::int32_t>(level)) / kFullScale);
    }
    tags_[slot_of(place)].store(tag_of(place), std::memory_order_release);
  }
}

void FeedBuffer::erase(Place first, std::size_t frames) {
  for (Place place = first; frames-- > 0; place = place + 1) {
    if (has(place)) tags_[slot_of(place)].store(0, std::memory_order_relaxed);
  }
}

void FeedBuffer::plan(std::int64_t number, const Segment& segment, SampleTime from) {
  Planned& planned = segments_[static_cast<std::size_t>(number) % segments_.size()];
  planned.number.set(-1);
  planned.from.set(from.n);
  planned.start.set(segment.start);
  planned.fraction.set(segment.fraction);
  planned.step.set(segment.step);
  planned.bend.set(segment.bend);
  planned.number.set(number);
}

// A lane that stalls here until the segment is used again makes a packet whose deadline is long past.
std::optional<FeedBuffer::Window> FeedBuffer::window_for(SampleTime stamp, std::size_t samples,
                                                         std::size_t reach) const {
  const std::int64_t number = stamp.n / kSegmentSamples;
  const Planned& planned = segments_[static_cast<std::size_t>(number) % segments_.size()];
  if (planned.number.get() != number || stamp.n < planned.from.get()) return std::nullopt;
  const auto n = static_cast<double>(stamp.n % kSegmentSamples);
  const auto length = static_cast<double>(samples);
  const double position = planned.fraction.get() + (planned.step.get() + planned.bend.get() * n) * n;
  const double step = planned.step.get() + planned.bend.get() * (2 * n + length);
  const double first = std::floor(position) + 1 - static_cast<double>(reach);
  // The resampler may round the last place up to a whole sample.
  const double last = std::floor(position + step * (length - 1) + 1e-6) + static_cast<double>(reach);
  return Window{planned.start.get() + static_cast<std::int64_t>(first), static_cast<std::size_t>(last + 1 - first),
                position - first, step};
}

std::optional<FeedBuffer::Place> FeedBuffer::first_missing(const Window& window) const {
  Place place = window.first;
  for (std::size_t frame = 0; frame < window.frames; ++frame, place = place + 1) {
    if (!has(place)) return place;
  }
  return std::nullopt;
}

void FeedBuffer::copy(const Window& window, std::size_t channel, float* samples) const {
  const std::size_t last_slot = tags_.size() - 1;
  const Relaxed<float>* const first = &samples_[channel];
  for (std::size_t frame = 0; frame < window.frames; ++frame)
    samples[frame] = first[((window.first.timestamp + frame) & last_slot) * channels_].get();
}

bool FeedReader::read(SampleTime stamp, MutableBytes content) {
  const std::size_t stride = buffer_.channels() * kSampleBytes;
  const std::size_t samples = content.size() / stride;
  const std::optional<FeedBuffer::Window> window = window_for(stamp, samples);
  if (!window || buffer_.first_missing(*window)) return false;
  resampler_.restart(window->position);
  const Resampler::Pass pass = resampler_.plan(window->step, window->frames, samples);
  CORVANE_ASSERT(pass.written == samples);
  std::array<float, Resampler::kMostIn> in;
  std::array<float, Resampler::kMostOut> out{};
  std::array<std::uint32_t, Resampler::kMostOut> levels;
  for (std::size_t channel = 0; channel < buffer_.channels(); ++channel) {
    buffer_.copy(*window, channel, in.data());
    resampler_.run(history_, in.data(), out.data());
    to_levels(out.data(), levels.data(), samples);
    for (std::size_t sample = 0; sample < samples; ++sample)
      store_be<std::uint32_t, kSampleBytes>(&content[sample * stride + channel * kSampleBytes], levels[sample]);
  }
  return true;
}

}  // namespace corvane::media
