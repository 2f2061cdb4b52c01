// The last few pictures of a stream or a display, packet by packet, between a device's lanes and another thread.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/bytes.hpp"
#include "media/route.hpp"

namespace corvane::native {

/// Any threads may put and get at once. None waits, and none gets a torn packet or another picture's.
class PictureRing {
 public:
  struct Picture {
    media::SampleTime shown;
    media::SampleTime captured;
    media::VideoFormat format;
    std::size_t place = 0;   ///< in the ring
    std::size_t depth = 0;   ///< how many places such pictures go round
    std::size_t output = 0;  ///< that shows it

    std::size_t bytes() const;
  };

  /// A large ring holds any picture through the longest delay.
  static constexpr std::size_t kLargeBytes = std::size_t{4} << 30;
  static constexpr std::size_t kSmallBytes = std::size_t{128} << 20;

  /// It reserves addresses, and takes memory only as far as it is used.
  explicit PictureRing(std::size_t bytes = kLargeBytes);
  ~PictureRing();
  PictureRing(const PictureRing&) = delete;
  PictureRing& operator=(const PictureRing&) = delete;

  /// The picture that has `packet`. Nothing if the ring cannot hold it until it is shown.
  static std::optional<Picture> picture_of(const media::VideoFormat& format, media::PacketNumber packet,
                                           media::SampleTime shown);

  /// The part of a whole picture that the packet at `position` carries.
  static std::pair<std::size_t, std::size_t> offset_and_size(const media::VideoFormat& format, int position);

  /// Whether it is large enough for such pictures.
  bool holds(const Picture& picture) const;

  /// False if another thread is writing the same place.
  bool put(const Picture& picture, int position, Bytes content);

  /// False, with `content` unchanged, unless that packet is there.
  bool get(const Picture& picture, int position, MutableBytes content) const;

  /// The output's first of which some packet has been put, and that is shown later than `after`.
  std::optional<Picture> first_after(media::SampleTime after, std::size_t output = 0) const;

 private:
  static constexpr std::size_t kMostPictures = 1024;

  /// A sequence lock whose count is a digest of what it holds.
  template <std::size_t kBytes>
  struct Slot {
    bool put(std::uint64_t digest, Bytes content);
    bool get(std::uint64_t digest, MutableBytes content) const;

    std::atomic<std::uint64_t> key;
    std::array<std::atomic<std::uint64_t>, (kBytes + 7) / 8> words;
  };
  using PacketSlot = Slot<1400>;

  using PictureSlots = std::array<Slot<sizeof(Picture)>, kMostPictures>;

  static bool fits_in(std::size_t bytes, const Picture& picture);

  std::size_t bytes_;
  PictureSlots* pictures_;  ///< at the start of its memory
  PacketSlot* packets_;     ///< the rest
};

}  // namespace corvane::native
