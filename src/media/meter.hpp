// What a route's outputs look like to a person: peak levels, or a small picture.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "media/block.hpp"

namespace corvane::media {

struct Thumbnail {
  static constexpr int kWidest = 64;
  static constexpr int kTallest = 36;

  std::uint16_t width = 0;
  std::uint16_t height = 0;
  std::vector<std::uint8_t> pixels;  ///< Y, Cb and Cr for each, row by row
};

/// Of one route, since the last was taken.
struct Reading {
  OutputId output = 0;
  std::vector<std::uint16_t> peaks;  ///< for each channel. Full scale is 32,768
  Thumbnail picture;
};

/// Either lane measures, and control takes the readings.
class Meter {
 public:
  explicit Meter(const Route& route);

  /// A block of the route, of some of its outputs, or of its group, whose other meters then measure too. Safe in real
  /// time.
  void measure(const Block& block);
  /// The same for a packet at its sender. The route must have all the channels of an audio stream.
  void measure_input(Bytes content);

  /// Empty unless it has measured since the last call.
  std::optional<Reading> take(bool with_picture);

 private:
  static void measure_group(const Block& block);
  void look(const Block& block, const VideoFormat& format);

  std::atomic<bool> has_moved_ = false;
  OutputId output_;
  std::uint16_t width_ = 0;
  std::uint16_t height_ = 0;
  std::vector<std::atomic<std::uint16_t>> peaks_;
  std::vector<std::atomic<std::uint32_t>> pixels_;  ///< Y, Cb and Cr in the low three bytes
};

}  // namespace corvane::media
