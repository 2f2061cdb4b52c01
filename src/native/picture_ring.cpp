#include "native/picture_ring.hpp"

#include <sys/mman.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "base/assert.hpp"
#include "media/cadence.hpp"
#include "media/raster.hpp"

namespace corvane::native {
namespace {

constexpr std::uint64_t kBeingWritten = 2;  // every digest is odd

/// Beyond the pictures that wait for their time, a ring keeps at least 4 for a late reader, and more if they are small.
constexpr std::size_t kSpareBytes = 48 << 20;

std::uint64_t digest_of(const PictureRing::Picture& picture, int position) {
  const std::array<std::int64_t, 6> facts{
      picture.shown.n,       picture.captured.n, picture.format.width,
      picture.format.height, position,           static_cast<std::int64_t>(picture.output)};
  return XXH3_64bits(facts.data(), sizeof facts) | 1;
}

std::size_t index_of(const PictureRing::Picture& picture, int position) {
  return picture.place * media::Raster(picture.format).packets() + position;
}

}  // namespace

template <std::size_t kBytes>
bool PictureRing::Slot<kBytes>::put(std::uint64_t digest, Bytes content) {
  CORVANE_ASSERT(content.size() <= kBytes);
  if (key.exchange(kBeingWritten) == kBeingWritten) return false;
  std::array<std::uint64_t, (kBytes + 7) / 8> copy{};
  std::memcpy(copy.data(), content.data(), content.size());
  for (std::size_t word = 0; word * 8 < content.size(); ++word)
    words[word].store(copy[word], std::memory_order_release);
  key.store(digest, std::memory_order_release);
  return true;
}

template <std::size_t kBytes>
bool PictureRing::Slot<kBytes>::get(std::uint64_t digest, MutableBytes content) const {
  if (key != digest || content.size() > kBytes) return false;
  std::array<std::uint64_t, (kBytes + 7) / 8> copy;
  for (std::size_t word = 0; word * 8 < content.size(); ++word)
    copy[word] = words[word].load(std::memory_order_acquire);
  if (key != digest) return false;
  std::memcpy(content.data(), copy.data(), content.size());
  return true;
}

std::size_t PictureRing::Picture::bytes() const {
  return std::size_t{format.width} / media::kGroupPixels * media::kGroupBytes * format.height;
}

PictureRing::PictureRing(std::size_t bytes)
    : bytes_(bytes),
      pictures_(static_cast<PictureSlots*>(
          mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  static_assert(sizeof(PacketSlot::words) >= std::size_t{media::Raster::kMostGroupsInPacket} * media::kGroupBytes);
  if (pictures_ == MAP_FAILED) throw std::bad_alloc();
  packets_ = reinterpret_cast<PacketSlot*>(pictures_ + 1);
  // In a program that has called mlockall(), Linux would fill it all as soon as it could be written.
  munlock(pictures_, bytes);
  if (mprotect(pictures_, bytes, PROT_READ | PROT_WRITE) != 0) throw std::bad_alloc();
}

PictureRing::~PictureRing() { munmap(pictures_, bytes_); }

bool PictureRing::fits_in(std::size_t bytes, const Picture& picture) {
  const std::size_t packets = picture.depth * media::Raster(picture.format).packets();
  return picture.depth <= kMostPictures && sizeof(PictureSlots) + packets * sizeof(PacketSlot) <= bytes;
}

bool PictureRing::holds(const Picture& picture) const { return fits_in(bytes_, picture); }

std::optional<PictureRing::Picture> PictureRing::picture_of(const media::VideoFormat& format,
                                                            media::PacketNumber packet, media::SampleTime shown) {
  const media::Cadence cadence(format);
  Picture picture{shown, cadence.stamp(packet), format};
  const std::int64_t wait = std::max<std::int64_t>(shown - picture.captured, 0);
  const auto waiting =
      static_cast<std::size_t>(wait * format.rate_numerator / format.rate_denominator / media::kSampleRate);
  const std::size_t depth = waiting + 1 + std::clamp<std::size_t>(kSpareBytes / picture.bytes(), 4, 256);
  picture.place = static_cast<std::size_t>(packet / cadence.packets_per_frame()) % depth;
  picture.depth = depth;
  return fits_in(kLargeBytes, picture) ? std::optional(picture) : std::nullopt;
}

// A packet's segments are next to each other in the picture.
std::pair<std::size_t, std::size_t> PictureRing::offset_and_size(const media::VideoFormat& format, int position) {
  const wire::RowSegments segments = media::Raster(format).segments(position);
  const std::size_t pixels = std::size_t{segments.list[0].row} * format.width + segments.list[0].first_pixel;
  return {pixels / media::kGroupPixels * media::kGroupBytes, segments.pixel_bytes()};
}

bool PictureRing::put(const Picture& picture, int position, Bytes content) {
  if (const std::uint64_t digest = digest_of(picture, 0); (*pictures_)[picture.place].key != digest) {
    (*pictures_)[picture.place].put(digest, {reinterpret_cast<const std::uint8_t*>(&picture), sizeof picture});
  }
  PacketSlot& slot = packets_[index_of(picture, position)];
  const std::uint64_t digest = digest_of(picture, position);
  return slot.key == digest || slot.put(digest, content);
}

bool PictureRing::get(const Picture& picture, int position, MutableBytes content) const {
  return packets_[index_of(picture, position)].get(digest_of(picture, position), content);
}

std::optional<PictureRing::Picture> PictureRing::first_after(media::SampleTime after, std::size_t output) const {
  std::optional<Picture> first;
  for (const auto& slot : *pictures_) {
    Picture picture;
    const std::uint64_t digest = slot.key;
    if (digest % 2 == 0 || !slot.get(digest, {reinterpret_cast<std::uint8_t*>(&picture), sizeof picture})) continue;
    if (picture.output == output && picture.shown > after && (!first || picture.shown < first->shown)) first = picture;
  }
  return first;
}

}  // namespace corvane::native
