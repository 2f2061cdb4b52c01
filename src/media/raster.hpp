// How a picture is cut into packets.
#pragma once

#include <cstdint>
#include <optional>

#include "media/stream.hpp"
#include "wire/raw_video.hpp"

namespace corvane::media {

/// Two 4:2:2 10-bit pixels, Cb Y Cr Y, fill five bytes: RFC 4175's pixel group.
inline constexpr int kGroupBytes = 5;
inline constexpr int kGroupPixels = 2;

/// Narrow pictures put up to three whole rows in a packet; wide ones split each row evenly.
class Raster {
 public:
  /// With every header, this stays within ST 2110-10's 1,460 bytes of UDP.
  static constexpr int kMostGroupsInPacket = 280;

  explicit Raster(const VideoFormat& format);

  int packets() const { return (height_ + rows_per_packet_ - 1) / rows_per_packet_ * parts_per_row_; }

  /// What the packet at `position` within a frame carries.
  wire::RowSegments segments(int position) const;

  /// Of the packet that carries this pixel.
  int position_at(int row, int pixel) const {
    return row / rows_per_packet_ * parts_per_row_ + pixel / kGroupPixels / groups_per_part_;
  }

  /// The inverse of segments(). Nothing if the picture was cut in any other way.
  std::optional<int> position_of(const wire::RowSegments& carried) const;

 private:
  int height_;
  int groups_per_row_;
  int rows_per_packet_;
  int parts_per_row_;
  int groups_per_part_;
};

}  // namespace corvane::media
