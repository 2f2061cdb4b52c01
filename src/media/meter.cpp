#include "media/meter.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/assert.hpp"
#include "media/packetiser.hpp"
#include "media/raster.hpp"

namespace corvane::media {
namespace {

void listen(const Block& block, const AudioFormat& format, std::vector<std::uint16_t>& peaks) {
  peaks.resize(block.route.channels);
  const std::size_t stride = format.channels * kSampleBytes;
  const std::size_t frames = block.content.size() / stride;
  const std::uint8_t* channel = block.content.data() + block.route.first_channel * kSampleBytes;
  for (std::uint16_t& peak : peaks) {
    int most = peak;
    for (std::size_t frame = 0; frame < frames; ++frame)
      most = std::max(most, std::abs(static_cast<std::int16_t>(load_be<std::uint16_t>(channel + frame * stride))));
    peak = static_cast<std::uint16_t>(most);
    channel += kSampleBytes;
  }
}

/// Takes the top eight bits of each of a pixel group's four components.
void paint(const std::uint8_t* group, bool second, std::uint8_t* pixel) {
  const auto bits = load_be<std::uint64_t, kGroupBytes>(group);
  pixel[0] = static_cast<std::uint8_t>(bits >> (second ? 2 : 22));
  pixel[1] = static_cast<std::uint8_t>(bits >> 32);
  pixel[2] = static_cast<std::uint8_t>(bits >> 12);
}

void look(const Block& block, const VideoFormat& format, Thumbnail& picture) {
  const int step = 1 + std::max((format.width - 1) / Thumbnail::kWidest, (format.height - 1) / Thumbnail::kTallest);
  picture.width = static_cast<std::uint16_t>((format.width + step - 1) / step);
  picture.height = static_cast<std::uint16_t>((format.height + step - 1) / step);
  picture.pixels.resize(3u * picture.width * picture.height);

  const Raster raster(format);
  const std::uint8_t* groups = block.content.data();
  for (const wire::RowSegment& segment : raster.segments(static_cast<int>(block.packet % raster.packets()))) {
    const int end = segment.row % step == 0 ? segment.first_pixel + segment.bytes / kGroupBytes * kGroupPixels : 0;
    for (int x = (segment.first_pixel + step - 1) / step * step; x < end; x += step) {
      paint(groups + (x - segment.first_pixel) / kGroupPixels * kGroupBytes, x % kGroupPixels != 0,
            &picture.pixels[3 * (segment.row / step * picture.width + x / step)]);
    }
    groups += segment.bytes;
  }
}

}  // namespace

Meter::Needle* Meter::needle_on(OutputId output) {
  const auto found = std::ranges::find(needles_, output, [](const Needle& it) { return it.reading.output; });
  return found == needles_.end() ? nullptr : &*found;
}

// Room only ever grows, because an output's old route and its new one both play for a moment.
void Meter::fit(const Route& route) {
  if (!needle_on(route.output)) needles_.push_back({{route.output}});
  Reading& reading = needle_on(route.output)->reading;
  if (std::holds_alternative<AudioFormat>(route.stream.format)) {
    reading.peaks.reserve(route.channels);
  } else {
    reading.picture.pixels.reserve(3 * Thumbnail::kWidest * Thumbnail::kTallest);
  }
}

void Meter::measure(const Block& block) {
  Needle* needle = needle_on(block.route.output);
  CORVANE_ASSERT(needle);
  needle->moved = true;
  if (const auto* audio = std::get_if<AudioFormat>(&block.route.stream.format)) {
    listen(block, *audio, needle->reading.peaks);
  } else {
    look(block, std::get<VideoFormat>(block.route.stream.format), needle->reading.picture);
  }
}

void Meter::take(std::vector<Reading>& readings, bool with_pictures) {
  readings.resize(std::ranges::count(needles_, true, &Needle::moved));
  auto taken = readings.begin();
  for (Needle& needle : needles_) {
    if (!std::exchange(needle.moved, false)) continue;
    *taken = needle.reading;
    if (!with_pictures) taken->picture.pixels.clear();
    ++taken;
    std::ranges::fill(needle.reading.peaks, 0);
  }
}

}  // namespace corvane::media
