// The payload header of uncompressed progressive video (RFC 4175, 4.2, as narrowed by ST 2110-20).
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/bytes.hpp"

namespace corvane::wire {

/// A run of pixels within one row.
struct RowSegment {
  std::uint16_t bytes = 0;
  std::uint16_t row = 0;
  std::uint16_t first_pixel = 0;

  bool operator==(const RowSegment&) const = default;
};

/// The segments whose pixels follow one another in one packet.
struct RowSegments {
  static constexpr std::size_t kMost = 3;

  std::array<RowSegment, kMost> list{};
  std::uint8_t count = 0;

  const RowSegment* begin() const { return list.data(); }
  const RowSegment* end() const { return list.data() + count; }
  std::size_t header_bytes() const { return 2 + 6u * count; }
  std::size_t pixel_bytes() const { return std::size_t{list[0].bytes} + list[1].bytes + list[2].bytes; }
  bool operator==(const RowSegments&) const = default;
};

struct RawVideo {
  std::uint16_t sequence_high = 0;  ///< extends RTP's sequence number to 32 bits
  RowSegments segments;
  Bytes pixels;
};

std::optional<RawVideo> parse_raw_video(Bytes payload);

/// RFC 4175 itself allows any number of segments. False if the payload is unsound, or as soon as `visit` is.
bool for_each_segment(Bytes payload, const std::function<bool(RowSegment, Bytes pixels)>& visit);

/// Returns the part of `payload` where the pixels go.
MutableBytes write_raw_video(std::uint16_t sequence_high, const RowSegments& segments, MutableBytes payload);

}  // namespace corvane::wire
