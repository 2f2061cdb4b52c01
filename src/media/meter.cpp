#include "media/meter.hpp"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <cstring>

#include "media/packetiser.hpp"
#include "media/raster.hpp"
#include "media/route_group.hpp"

namespace corvane::media {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

/// In a packet of 1 ms.
constexpr std::size_t kUsualFrames = 48;

/// Takes the top eight bits of each of a pixel group's four components.
std::uint32_t pixel_of(const std::uint8_t* group, bool second) {
  const auto bits = load_be<std::uint64_t, kGroupBytes>(group);
  const auto byte = [bits](int shift) { return static_cast<std::uint32_t>(bits >> shift & 0xff); };
  return byte(second ? 2 : 22) << 16 | byte(32) << 8 | byte(12);
}

using Eight = std::int16_t __attribute__((vector_size(16)));
using Sixteen = std::uint8_t __attribute__((vector_size(16)));
using FourWide = std::uint32_t __attribute__((vector_size(16)));
using EightUnsigned = std::uint16_t __attribute__((vector_size(16)));

EightUnsigned larger(EightUnsigned one, EightUnsigned other) { return one > other ? one : other; }

/// Negative full scale wraps to 32,768.
EightUnsigned size_of(Eight samples) { return std::bit_cast<EightUnsigned>(samples < 0 ? -samples : samples); }

/// The top 16 bits of eight samples, `step` bytes apart.
Eight eight_at(const std::uint8_t* first, std::size_t step) {
  // One load both begins the vector and clears it. Its second lane is then written over.
  std::uint32_t head = 0;
  std::memcpy(&head, first, sizeof head);
  auto loaded = std::bit_cast<EightUnsigned>(FourWide{head});
#pragma GCC unroll 8
  for (int each = 1; each < 8; ++each) {
    std::uint16_t bytes = 0;
    std::memcpy(&bytes, first + each * step, sizeof bytes);
    loaded[each] = bytes;
  }
  if constexpr (std::endian::native == std::endian::big) return std::bit_cast<Eight>(loaded);
  const auto bytes = std::bit_cast<Sixteen>(loaded);
  return std::bit_cast<Eight>(
      __builtin_shufflevector(bytes, bytes, 1, 0, 3, 2, 5, 4, 7, 6, 9, 8, 11, 10, 13, 12, 15, 14));
}

/// Eight at a time, or the meters of 1,024 outputs would add half to a turn.
[[gnu::always_inline]] inline int peak_of(Bytes content, std::size_t at, std::size_t step) {
  EightUnsigned peaks{};
  const std::uint8_t* sample = content.data() + at;
  const std::uint8_t* const end = content.data() + content.size();
  const auto has_left = [&](std::size_t frames) {
    return end - sample > static_cast<std::ptrdiff_t>((frames - 1) * step);
  };
  for (; has_left(kUsualFrames); sample += kUsualFrames * step) {
#pragma GCC unroll 6
    for (std::size_t frame = 0; frame < kUsualFrames; frame += 8)
      peaks = larger(peaks, size_of(eight_at(sample + frame * step, step)));
  }
  for (; has_left(8); sample += 8 * step) peaks = larger(peaks, size_of(eight_at(sample, step)));
  peaks = larger(peaks, __builtin_shufflevector(peaks, peaks, 4, 5, 6, 7, 4, 5, 6, 7));
  peaks = larger(peaks, __builtin_shufflevector(peaks, peaks, 2, 3, 2, 3, 4, 5, 6, 7));
  peaks = larger(peaks, __builtin_shufflevector(peaks, peaks, 1, 1, 2, 3, 4, 5, 6, 7));
  int most = peaks[0];
  for (; sample < end; sample += step)
    most = std::max(most, std::abs(static_cast<std::int16_t>(load_be<std::uint16_t>(sample))));
  return most;
}

[[gnu::always_inline]] inline void listen(Bytes content, std::size_t channels, std::size_t first_channel,
                                          std::span<std::atomic<std::uint16_t>> peaks) {
  const std::size_t frame_bytes = channels * kSampleBytes;
  std::size_t first = first_channel * kSampleBytes;
  for (auto& peak : peaks) {
    const int most = peak_of(content, first, frame_bytes);
    for (std::uint16_t known = peak.load(kRelaxed); most > known;) {
      if (peak.compare_exchange_weak(known, static_cast<std::uint16_t>(most), kRelaxed)) break;
    }
    first += kSampleBytes;
  }
}

/// With a stream's width as a constant, no register is spent on where its samples lie. Zero stands for any width.
template <std::size_t kChannels>
[[gnu::noinline]] void listen_to_route(const Block& block, std::size_t channels,
                                       std::span<std::atomic<std::uint16_t>> peaks) {
  listen(block.content, kChannels != 0 ? kChannels : channels, block.route.first_channel, peaks);
}

int step_of(const VideoFormat& format) {
  return 1 + std::max((format.width - 1) / Thumbnail::kWidest, (format.height - 1) / Thumbnail::kTallest);
}

}  // namespace

Meter::Meter(const Route& route) : output_(route.output) {
  const auto* format = std::get_if<VideoFormat>(&route.stream.format);
  if (format == nullptr) {
    peaks_ = decltype(peaks_)(route.channels);
    return;
  }
  const int step = step_of(*format);
  width_ = static_cast<std::uint16_t>((format->width + step - 1) / step);
  height_ = static_cast<std::uint16_t>((format->height + step - 1) / step);
  pixels_ = decltype(pixels_)(std::size_t{width_} * height_);
}

void Meter::measure(const Block& block) {
  if (block.group != nullptr) [[unlikely]]
    return measure_group(block);
  if (const auto* audio = std::get_if<AudioFormat>(&block.route.stream.format)) {
    const auto peaks = std::span(peaks_).subspan(block.route.output - output_, block.route.channels);
    if (audio->channels == 8) {
      listen_to_route<8>(block, 8, peaks);
    } else if (audio->channels == 2) {
      listen_to_route<2>(block, 2, peaks);
    } else {
      listen_to_route<0>(block, audio->channels, peaks);
    }
  } else {
    look(block, std::get<VideoFormat>(block.route.stream.format));
  }
  has_moved_.store(true, kRelaxed);
}

[[gnu::noinline]] void Meter::measure_group(const Block& block) {
  const std::size_t channels = std::get<AudioFormat>(block.route.stream.format).channels;
  for (const RouteGroup::Member& member : block.group->members) {
    listen(block.content, channels, member.first_channel, member.meter->peaks_);
    member.meter->has_moved_.store(true, kRelaxed);
  }
}

void Meter::measure_input(Bytes content) {
  listen(content, peaks_.size(), 0, peaks_);
  has_moved_.store(true, kRelaxed);
}

void Meter::look(const Block& block, const VideoFormat& format) {
  const int step = step_of(format);
  const Raster raster(format);
  const std::uint8_t* groups = block.content.data();
  for (const wire::RowSegment& segment : raster.segments(static_cast<int>(block.packet % raster.packets()))) {
    const int end = segment.row % step == 0 ? segment.first_pixel + segment.bytes / kGroupBytes * kGroupPixels : 0;
    for (int x = (segment.first_pixel + step - 1) / step * step; x < end; x += step) {
      const std::uint8_t* group = groups + (x - segment.first_pixel) / kGroupPixels * kGroupBytes;
      pixels_[segment.row / step * width_ + x / step].store(pixel_of(group, x % kGroupPixels != 0), kRelaxed);
    }
    groups += segment.bytes;
  }
}

std::optional<Reading> Meter::take(bool with_picture) {
  if (!has_moved_.load(kRelaxed)) return std::nullopt;
  has_moved_.store(false, kRelaxed);
  Reading reading{output_, {}, {width_, height_, {}}};
  for (auto& peak : peaks_) reading.peaks.push_back(peak.exchange(0, kRelaxed));
  if (!with_picture) return reading;
  reading.picture.pixels.resize(3 * pixels_.size());
  for (std::size_t each = 0; each < pixels_.size(); ++each)
    store_be<std::uint32_t, 3>(&reading.picture.pixels[3 * each], pixels_[each].load(kRelaxed));
  return reading;
}

}  // namespace corvane::media
