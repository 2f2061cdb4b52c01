#include "recording/picture_recorder.hpp"

#include <fmt/core.h>
#include <png.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "base/log.hpp"
#include "media/raster.hpp"

namespace corvane::recording {
namespace {

using media::kGroupBytes;
using media::kGroupPixels;

constexpr std::size_t kRgbBytes = 3;
static_assert(sizeof(evidence::Tapped::bytes) % kGroupBytes == 0, "a piece holds whole pixel groups");

/// One pixel group, from BT.709's narrow range to two pixels of 8-bit RGB.
void to_rgb(const std::uint8_t* group, std::uint8_t* rgb) {
  const auto bits = load_be<std::uint64_t, kGroupBytes>(group);
  const auto code = [&](int shift) { return static_cast<double>(bits >> shift & 0x3ff); };
  const double cb = (code(30) - 512) / 896;
  const double cr = (code(10) - 512) / 896;
  for (const int shift : {20, 0}) {
    const double luma = (code(shift) - 64) / 876;
    for (const double level : {luma + 1.5748 * cr, luma - 0.1873 * cb - 0.4681 * cr, luma + 1.8556 * cb}) {
      *rgb++ = static_cast<std::uint8_t>(std::lround(255 * std::clamp(level, 0.0, 1.0)));
    }
  }
}

}  // namespace

void PictureRecorder::load(const evidence::Tapped& piece) {
  Picture& picture = loaded_[{piece.fire, piece.output}];
  picture.width = piece.width;
  picture.height = piece.height;
  picture.groups.resize(std::size_t{piece.width} / kGroupPixels * kGroupBytes * piece.height);
  picture.rgb.resize(kRgbBytes * piece.width * piece.height);
  for (std::size_t at = 0; at < piece.size; at += kGroupBytes) {
    to_rgb(&piece.bytes[at], &picture.rgb.at((piece.offset + at) / kGroupBytes * kGroupPixels * kRgbBytes));
    std::copy_n(&piece.bytes[at], kGroupBytes, &picture.groups[piece.offset + at]);
  }
}

void PictureRecorder::fire(const ClockSpan& span) {
  for (; !loaded_.empty(); loaded_.erase(loaded_.begin())) {
    const auto& [fire, display] = loaded_.begin()->first;
    if (media::time_of(fire) > span.last) return;
    save(loaded_.begin()->second, display, span.when(media::time_of(fire)));
  }
}

void PictureRecorder::save(const Picture& picture, media::OutputId display, TrueTime shown) const {
  std::error_code reported_below;
  std::filesystem::create_directories(folder_, reported_below);
  const auto file = folder_ / fmt::format("display{}-{:010.3f}s.png", display + 1, seconds(shown - TrueTime{}));
  png_image image{
      .version = PNG_IMAGE_VERSION, .width = picture.width, .height = picture.height, .format = PNG_FORMAT_RGB};
  // Each file gets its name only when it is whole, so that a kill leaves no half of a picture.
  const auto unfinished = folder_ / ".unfinished";
  if (!png_image_write_to_file(&image, unfinished.c_str(), 0, picture.rgb.data(), 0, nullptr))
    return print_log("corvane: cannot write {}: {}\n", file.string(), image.message);
  std::error_code ignored;
  rename(unfinished, file, ignored);
  std::ofstream groups(unfinished, std::ios::binary);
  if (groups.write(reinterpret_cast<const char*>(picture.groups.data()), std::ssize(picture.groups)).flush())
    rename(unfinished, std::filesystem::path(file).replace_extension("uyvp"), ignored);
}

}  // namespace corvane::recording
