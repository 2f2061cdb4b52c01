// Keeps the copies that `duplicate` and `replay` make from multiplying down a chain of faulty cables.
//
// Both on twelve links would make half a million of each frame. With a limit on each cable, they add up instead.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "evidence/true_time.hpp"
#include "fabric/frame.hpp"

namespace corvane::physics {

class EchoLimit {
 public:
  /// How many of `wanted` further copies the cable may make of `frame`. A frame is known by its headers.
  std::size_t allow(const fabric::Frame& frame, std::size_t wanted, TrueTime now) {
    const std::uint64_t digest = XXH3_64bits(frame.outline().data(), std::min(frame.size(), fabric::kOutlineBytes));
    Tally& tally = tallies_[digest % tallies_.size()];
    if (tally.digest != digest || now - tally.since >= kMemory) tally = {digest, now};
    const std::size_t allowed = std::min(wanted, kMostCopies - tally.copies);
    tally.copies += allowed;
    return allowed;
  }

 private:
  static constexpr std::size_t kMostCopies = 8;
  static constexpr Duration kMemory = 1s;

  struct Tally {
    std::uint64_t digest = 0;
    TrueTime since;
    std::size_t copies = 0;
  };

  /// A frame that loses its place here may be copied a few times more, but copies mostly come close together.
  std::array<Tally, 2048> tallies_{};
};

}  // namespace corvane::physics
