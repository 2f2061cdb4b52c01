#include "wire/raw_video.hpp"

#include "base/assert.hpp"

namespace corvane::wire {
namespace {

constexpr std::uint16_t kSecondField = 0x8000;
constexpr std::uint16_t kContinues = 0x8000;

}  // namespace

std::optional<RawVideo> parse_raw_video(Bytes payload) {
  RawVideo video;
  RowSegments& segments = video.segments;
  for (bool more = true; more;) {
    if (segments.count == RowSegments::kMost || payload.size() < segments.header_bytes() + 6) return std::nullopt;
    const std::uint8_t* header = &payload[segments.header_bytes()];
    const auto row = load_be<std::uint16_t>(header + 2);
    const auto offset = load_be<std::uint16_t>(header + 4);
    if (row & kSecondField) return std::nullopt;
    more = offset & kContinues;
    segments.list[segments.count++] = {load_be<std::uint16_t>(header), row,
                                       static_cast<std::uint16_t>(offset & ~kContinues)};
  }
  if (payload.size() < segments.header_bytes() + segments.pixel_bytes()) return std::nullopt;
  video.sequence_high = load_be<std::uint16_t>(payload.data());
  video.pixels = payload.subspan(segments.header_bytes(), segments.pixel_bytes());
  return video;
}

bool for_each_segment(Bytes payload, const std::function<bool(RowSegment, Bytes pixels)>& visit) {
  std::size_t headers_end = 2;
  do {
    headers_end += 6;
    if (payload.size() < headers_end) return false;
  } while (load_be<std::uint16_t>(&payload[headers_end - 2]) & kContinues);

  Bytes pixels = payload.subspan(headers_end);
  for (std::size_t at = 2; at < headers_end; at += 6) {
    const RowSegment segment{load_be<std::uint16_t>(&payload[at]), load_be<std::uint16_t>(&payload[at + 2]),
                             static_cast<std::uint16_t>(load_be<std::uint16_t>(&payload[at + 4]) & ~kContinues)};
    if (segment.row & kSecondField || segment.bytes > pixels.size()) return false;
    if (!visit(segment, pixels.first(segment.bytes))) return false;
    pixels = pixels.subspan(segment.bytes);
  }
  return true;
}

MutableBytes write_raw_video(std::uint16_t sequence_high, const RowSegments& segments, MutableBytes payload) {
  CORVANE_ASSERT(payload.size() >= segments.header_bytes() + segments.pixel_bytes());
  store_be(payload.data(), sequence_high);
  std::uint8_t* header = &payload[2];
  for (const RowSegment& segment : segments) {
    const bool more = &segment + 1 != segments.end();
    store_be(header, segment.bytes);
    store_be(header + 2, segment.row);
    store_be<std::uint16_t>(header + 4, segment.first_pixel | (more ? kContinues : 0));
    header += 6;
  }
  return payload.subspan(segments.header_bytes(), segments.pixel_bytes());
}

}  // namespace corvane::wire
