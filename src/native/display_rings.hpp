// The pictures that a device's displays are to show, in rings that are lent to their routes.
#pragma once

#include "base/growing_list.hpp"
#include "media/block.hpp"
#include "native/picture_ring.hpp"

namespace corvane::native {

/// A picture's place in a ring depends on its format and on how long it waits. So a display takes another ring when a
/// swap or a delay changes either, and the pictures that are still waiting stay whole.
class DisplayRings {
 public:
  /// For control. Until it is called, no pictures are kept.
  void grow_for(std::size_t outputs);

  /// For the lanes. False if the packet could not be kept. Safe in real time.
  bool put(const media::Block& block);

  /// The output's first picture that is shown later than `after`, and its ring. Safe in real time.
  std::pair<const PictureRing*, std::optional<PictureRing::Picture>> first_after(std::size_t output,
                                                                                 media::SampleTime after) const;

 private:
  static constexpr std::size_t kMostRings = 1024;

  /// One word, so that two lanes agree on a ring without waiting for each other.
  struct alignas(8) Lease {
    std::uint32_t layout = 0;  ///< a digest of the format and the depth. Zero if the ring has never been lent
    std::uint16_t output = 0;
    std::uint16_t ends = 0;  ///< in quarters of a second, which wrap
  };

  struct Ring {
    explicit Ring(std::size_t bytes) : pictures(bytes) {}

    PictureRing pictures;
    std::atomic<Lease> lease{};
  };

  PictureRing* ring_for(const PictureRing::Picture& picture, std::uint32_t layout);

  GrowingList<Ring, kMostRings> rings_;
  std::size_t large_rings_ = 0;
};

}  // namespace corvane::native
