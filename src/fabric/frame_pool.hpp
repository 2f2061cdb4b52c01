// The slabs in which one node makes its frames.
#pragma once

#include <memory>
#include <vector>

#include "fabric/frame.hpp"
#include "wire/classify.hpp"

namespace corvane::fabric {

/// On one thread, the last slab to be let go is the next to be used, since it is still in the cache. Across threads
/// there is no free list to lock: a slab is free when nobody holds it.
class FramePool {
 public:
  /// Room for `reserve` frames is allocated and touched now. The pool grows only when most of its slabs are held.
  explicit FramePool(std::size_t reserve = 0, bool crosses_threads = false);

  /// By which frames are put in their classes.
  void set_marks(const wire::Marks& marks) { marks_ = marks; }
  wire::Traffic classify(Bytes frame) const { return wire::classify(frame, marks_); }

  /// `bytes` is at most wire::kMaxFrameSize long.
  Frame copy(Bytes bytes) { return copy(passing_, bytes); }

  /// Where the next frame will lie. copy() of a frame that has been put there, at the start, moves no byte.
  std::span<std::uint8_t, wire::kMaxFrameSize> next_place();

  /// Of a frame that is_plain_udp(). The rest is fetched from `office` if it is ever wanted.
  Frame copy_outline(Bytes outline, FrameRef ref, const FrameRefResolver& office);

  /// For a frame that will wait for long: the same, but with no FrameRef, and holding up no slab of passing frames.
  Frame keep(Frame frame);

  /// In frames of the greatest length.
  std::size_t capacity() const { return slabs_.size() * kFewestInASlab; }

 private:
  /// A slab that is being filled. It is charged with more holders than it can have, so a new frame changes no count.
  struct Filling {
    static constexpr std::uint32_t kCharge = 1u << 30;

    Slab* slab = nullptr;
    std::uint32_t used = 0;  ///< bytes
    std::uint32_t made = 0;  ///< frames
  };

  /// So that a frame which is kept for many ports is copied once.
  struct Kept {
    Frame passing;
    Frame kept;
  };

  static constexpr std::size_t kFewestInASlab = Slab::kRoom / (sizeof(FrameLabel) + wire::kMaxFrameSize);
  static constexpr std::size_t kSlabsInABlock = 32;
  static constexpr std::size_t kRememberedKept = 61;

  Frame copy(Filling& filling, Bytes bytes);
  void make_room(Filling& filling, std::size_t size);
  FrameLabel& place(Filling& filling, std::size_t size, std::size_t stored);
  void change_slab(Filling& filling);
  Slab& take_latest();
  Slab& search();
  void grow(std::size_t slabs);

  Filling passing_;
  bool crosses_threads_;
  wire::Marks marks_;
  std::unique_ptr<Shelf> shelf_;  ///< on the heap, so that the pool may move
  Filling waiting_;
  std::vector<std::unique_ptr<Slab[]>> blocks_;
  std::vector<Slab*> slabs_;
  std::size_t next_ = 0;
  std::size_t found_held_ = 0;  ///< in this lap of the slabs
  std::vector<Kept> kept_;      ///< last, since it holds shares
};

}  // namespace corvane::fabric
