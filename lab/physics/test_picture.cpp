#include "physics/test_picture.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace corvane::physics {
namespace {

using media::kGroupBytes;
using media::kGroupPixels;
using Group = std::array<std::uint8_t, kGroupBytes>;

constexpr Group group_of(std::uint64_t luma, std::uint64_t cb, std::uint64_t cr) {
  Group group{};
  store_be<std::uint64_t, kGroupBytes>(group.data(), cb << 30 | luma << 20 | cr << 10 | luma);
  return group;
}

constexpr Group kBlack = group_of(64, 512, 512);
constexpr Group kWhite = group_of(940, 512, 512);

/// 75% bars in BT.709: grey, yellow, cyan, green, magenta, red, blue, black.
constexpr std::array kBars{
    group_of(721, 512, 512), group_of(674, 176, 543), group_of(581, 589, 176), group_of(534, 253, 207),
    group_of(251, 771, 817), group_of(204, 435, 848), group_of(111, 848, 481), kBlack};

/// Three dots by five. Each octal digit is a row, from the top.
constexpr std::array<std::uint16_t, 10> kDigits{075557, 026227, 071747, 071717, 055711,
                                                074717, 074757, 071111, 075757, 075717};
constexpr std::uint16_t kLetterS = 034216;
constexpr std::uint16_t kLetterF = 074644;

// The caption is two lines, such as "S00012" over "F04711", with a dot of black around each character.
constexpr int kCharacters = 6;
constexpr int kCellWidth = 4;
constexpr int kCellHeight = 6;
constexpr int kCaptionWidth = kCharacters * kCellWidth + 1;
constexpr int kCaptionHeight = 2 * kCellHeight + 1;

/// One row of the caption's dots, with the leftmost in bit 0.
std::uint32_t caption_dots(int dot_row, std::uint64_t stream, std::uint64_t frame) {
  const int glyph_row = dot_row % kCellHeight - 1;
  if (glyph_row < 0) return 0;
  const bool upper = dot_row < kCellHeight;
  std::uint64_t number = upper ? stream : frame;
  std::uint32_t dots = 0;
  for (int place = kCharacters - 1; place >= 0; --place, number /= 10) {
    const std::uint16_t glyph = place > 0 ? kDigits[number % 10] : upper ? kLetterS : kLetterF;
    const unsigned row = glyph >> 3 * (4 - glyph_row);
    dots = dots << kCellWidth | (row & 1) << 3 | (row & 2) << 1 | (row & 4) >> 1;
  }
  return dots;
}

}  // namespace

TestPicture::TestPicture(const media::VideoFormat& format, std::int64_t first_frame)
    : raster_(format),
      groups_per_row_(format.width / kGroupPixels),
      height_(format.height),
      first_frame_(first_frame),
      dot_groups_(std::max(1, std::min(groups_per_row_ / (2 * kCaptionWidth), height_ / (4 * kCaptionHeight)))) {
  for (int group = 0; group < 2 * groups_per_row_; ++group) {
    const Group& bar = kBars[static_cast<std::size_t>(group % groups_per_row_) * kBars.size() / groups_per_row_];
    bars_.insert(bars_.end(), bar.begin(), bar.end());
  }
}

void TestPicture::render(StreamId stream, media::PacketNumber packet, media::SampleTime, MutableBytes content) const {
  const std::int64_t frame = packet / raster_.packets();
  const auto drift = static_cast<int>(frame % groups_per_row_);
  for (const wire::RowSegment& segment : raster_.segments(static_cast<int>(packet % raster_.packets()))) {
    const MutableBytes groups = content.first(std::min<std::size_t>(segment.bytes, content.size()));
    const int first_group = segment.first_pixel / kGroupPixels;
    const int phase = (drift + segment.row / 4 + first_group) % groups_per_row_;
    std::copy_n(bars_.begin() + phase * kGroupBytes, groups.size(), groups.begin());
    draw_caption(stream, frame, segment.row, first_group, groups);
    watermark(stream, frame, segment.row, first_group, groups);
    content = content.subspan(groups.size());
  }
}

void TestPicture::draw_caption(StreamId stream, std::int64_t frame, int row, int first_group,
                               MutableBytes groups) const {
  const int dot_rows = dot_groups_ * kGroupPixels;
  const int below_top = row - (height_ - kCaptionHeight * dot_rows) / 2;
  if (below_top < 0 || below_top >= kCaptionHeight * dot_rows) return;

  const auto counted = static_cast<std::uint64_t>(std::max<std::int64_t>(frame - first_frame_, 0));
  const std::uint32_t dots = caption_dots(below_top / dot_rows, stream + 1, counted);
  const int left = (groups_per_row_ - kCaptionWidth * dot_groups_) / 2 - first_group;
  const int end = std::min(left + kCaptionWidth * dot_groups_, static_cast<int>(groups.size()) / kGroupBytes);
  for (int group = std::max(left, 0); group < end; ++group) {
    const bool lit = dots >> (group - left) / dot_groups_ & 1;
    copy_bytes(lit ? kWhite : kBlack, &groups[group * kGroupBytes]);
  }
}

// Two bits in the second pixel of each of a segment's first groups: less than one step of an 8-bit display.
void TestPicture::watermark(StreamId stream, std::int64_t frame, int row, int first_group, MutableBytes groups) const {
  constexpr std::size_t kMarkedBytes = 16 * kGroupBytes;
  const auto where = static_cast<std::uint64_t>((frame * height_ + row) * groups_per_row_ + first_group);
  std::uint64_t hash = Random(where).fork(stream).next();
#pragma GCC unroll 16
  for (std::size_t at = kGroupBytes - 1; at < kMarkedBytes; at += kGroupBytes, hash >>= 2) {
    if (at < groups.size()) groups[at] ^= hash & 3;
  }
}

}  // namespace corvane::physics
