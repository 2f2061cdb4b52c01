// The video test signal: slanted colour bars that drift, under the numbers of the stream and the frame.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "media/raster.hpp"
#include "recording/source.hpp"

namespace corvane::physics {

/// The lowest bits of every row also carry a hash of stream, frame and row, so that each packet shows where it belongs.
class TestPicture final : public recording::Source {
 public:
  /// The caption counts streams from 1, and frames from `first_frame`.
  TestPicture(const media::VideoFormat& format, std::int64_t first_frame);

  void render(StreamId stream, media::PacketNumber packet, media::SampleTime stamp,
              MutableBytes content) const override;

 private:
  void draw_caption(StreamId stream, std::int64_t frame, int row, int first_group, MutableBytes groups) const;
  void watermark(StreamId stream, std::int64_t frame, int row, int first_group, MutableBytes groups) const;

  media::Raster raster_;
  int groups_per_row_;
  int height_;
  std::int64_t first_frame_;
  int dot_groups_;                  ///< the width of one dot of the caption's font
  std::vector<std::uint8_t> bars_;  ///< two rows' width, so that a row may begin anywhere in the first
};

}  // namespace corvane::physics
