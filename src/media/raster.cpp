#include "media/raster.hpp"

#include <algorithm>

namespace corvane::media {

Raster::Raster(const VideoFormat& format)
    : height_(format.height),
      groups_per_row_(format.width / kGroupPixels),
      rows_per_packet_(std::clamp<int>(kMostGroupsInPacket / groups_per_row_, 1, wire::RowSegments::kMost)),
      parts_per_row_((groups_per_row_ + kMostGroupsInPacket - 1) / kMostGroupsInPacket),
      groups_per_part_((groups_per_row_ + parts_per_row_ - 1) / parts_per_row_) {}

wire::RowSegments Raster::segments(int position) const {
  const int first_row = position / parts_per_row_ * rows_per_packet_;
  const int first_group = position % parts_per_row_ * groups_per_part_;
  const int groups = std::min(groups_per_part_, groups_per_row_ - first_group);

  wire::RowSegments carried;
  for (int row = first_row; row < std::min(first_row + rows_per_packet_, height_); ++row) {
    carried.list[carried.count++] = {static_cast<std::uint16_t>(groups * kGroupBytes), static_cast<std::uint16_t>(row),
                                     static_cast<std::uint16_t>(first_group * kGroupPixels)};
  }
  return carried;
}

std::optional<int> Raster::position_of(const wire::RowSegments& carried) const {
  const wire::RowSegment& first = carried.list[0];
  const int position = position_at(first.row, first.first_pixel);
  if (position >= packets() || segments(position) != carried) return std::nullopt;
  return position;
}

}  // namespace corvane::media
