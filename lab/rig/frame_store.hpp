// Shared memory in which the first switch on a frame's way leaves it for the last, so that none between need copy it.
#pragma once

#include <atomic>
#include <span>

#include "evidence/true_time.hpp"
#include "fabric/frame_ref.hpp"

namespace corvane::rig {

/// The bays that one switch alone may fill.
struct Bays {
  std::uint32_t first = 0;
  std::uint32_t count = 0;
};

/// Nobody holds anything in it, so any process may be killed or frozen at any instant. A bay is used again when its
/// frames are too old to play. A reader copies first and then checks that it was not, so it cannot be misled.
class FrameStore final : public fabric::FrameRefResolver {
 public:
  static constexpr std::size_t kBayBytes = 256 << 10;

  static std::size_t footprint(std::size_t bays) { return bays * (kBayBytes + sizeof(Label)); }

  /// `memory` was all zeros before anyone first used it. What is left here is kept for `keep` at least.
  FrameStore(MutableBytes memory, Bays own, Duration keep);

  /// Empty if all its own bays hold frames that must still be kept.
  fabric::FrameRef leave(Bytes frame, TrueTime now);

  /// For a frame that will soon be redeemed.
  void prefetch(fabric::FrameRef ref, std::size_t size) const;
  bool redeem(fabric::FrameRef ref, MutableBytes frame) const override;

 private:
  static constexpr std::size_t kLineBytes = 64;

  /// Apart, since the one is read by many and the other written all the time.
  struct Label {
    alignas(kLineBytes) std::atomic<std::uint32_t> serial;
    alignas(kLineBytes) TrueTime kept_until;
  };

  bool open_next_bay(TrueTime now);

  MutableBytes space_;
  std::span<Label> labels_;
  Bays own_;
  Duration keep_;
  std::uint32_t bay_ = 0;         ///< that is being filled
  std::size_t used_ = kBayBytes;  ///< of it
};

}  // namespace corvane::rig
