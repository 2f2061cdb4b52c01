// What a receiver's outputs look like to a person: peak levels, and a small picture.
#pragma once

#include <cstdint>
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

class Meter {
 public:
  /// Makes room for a route's readings, which allocates.
  void fit(const Route& route);

  /// Of a route that has been fitted. Safe in real time.
  void measure(const Block& block);

  /// Gives the routes that have played since the last call. Pictures are large, so they come only if asked for.
  void take(std::vector<Reading>& readings, bool with_pictures);

 private:
  struct Needle {
    Reading reading;
    bool moved = false;
  };

  Needle* needle_on(OutputId output);

  std::vector<Needle> needles_;
};

}  // namespace corvane::media
