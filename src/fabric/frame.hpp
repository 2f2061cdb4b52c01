// Frames in transit: packed side by side in slabs, and shared rather than copied when a switch fans one out.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/bytes.hpp"
#include "fabric/frame_ref.hpp"
#include "wire/ethernet.hpp"

namespace corvane::fabric {

struct Slab;

/// What the slabs of one pool have in common.
struct Shelf {
  Slab* free = nullptr;  ///< the last to be let go. Slabs that cross threads are not listed
  const FrameRefResolver* office = nullptr;
  wire::FrameBuffer fetched;  ///< the last frame that was had from the office
};

/// Frames that were made together die together, so they have one count. A node then writes and reads its frames in
/// order of address, which the processor can foresee (journal/cold-turns.md).
struct alignas(64) Slab {
  static constexpr std::size_t kRoom = 8192 - 64;

  std::atomic<std::uint32_t> holders = 0;
  Shelf* shelf = nullptr;
  Slab* next_free = nullptr;
  alignas(64) std::array<std::uint8_t, kRoom> room{};

  /// For a slab that stays on one thread.
  void count(std::uint32_t change) {
    const std::uint32_t left = holders.load(std::memory_order_relaxed) + change;
    holders.store(left, std::memory_order_relaxed);
    if (left == 0) next_free = std::exchange(shelf->free, this);
  }
};

/// Goes before a frame's bytes in its slab. One cache line holds it and every header up to UDP's.
struct FrameLabel {
  FrameRef ref;  ///< if there is one, only the outline is here
  std::uint16_t size;
  wire::Traffic traffic;
  bool is_stream;
  bool crosses_threads;
  bool is_bulk : 1;
  bool plain_udp : 1;
  std::uint16_t into_slab;  ///< in bytes

  Slab& slab() { return *reinterpret_cast<Slab*>(reinterpret_cast<std::uint8_t*>(this) - into_slab); }
  std::uint8_t* bytes() { return reinterpret_cast<std::uint8_t*>(this + 1); }
};

/// While one lasts, its thread counts its shares in slabs that cross threads late, and many at once. A main feed has
/// hundreds of holders on many cores, and they would all queue for its count. It must end before another thread is
/// given a share that was made under it.
class LateCounts {
 public:
  LateCounts() { present_ = this; }
  LateCounts(const LateCounts&) = delete;
  ~LateCounts();

  static void count(Slab& slab, std::uint32_t change);

 private:
  struct Owed {
    Slab* slab = nullptr;
    std::uint32_t change = 0;

    void pay() const {
      if (change != 0) slab->holders.fetch_add(change, std::memory_order_acq_rel);
    }
  };

  static constexpr std::size_t kPlaces = 127;

  static inline thread_local LateCounts* present_ = nullptr;
  std::array<Owed, kPlaces> owed_;
};

/// A share in a frame, whose bytes never change. It must not outlive its pool.
class Frame {
 public:
  Frame() = default;
  Frame(const Frame& other) : label_(other.label_) {
    if (label_ != nullptr) count(+1);
  }
  Frame(Frame&& other) noexcept : label_(std::exchange(other.label_, nullptr)) {}
  Frame& operator=(Frame other) noexcept {
    std::swap(label_, other.label_);
    return *this;
  }
  ~Frame() {
    if (label_ != nullptr) count(-1);
  }

  explicit operator bool() const { return label_ != nullptr; }

  /// With a FrameRef, which only the rig's switches meet, they last until the next call on any frame of the pool, and
  /// are empty if they have been lost.
  Bytes bytes() const { return ref() ? fetch() : outline(); }

  /// As long as bytes(), but only the first kOutlineBytes are sure to be right.
  Bytes outline() const { return {label_->bytes(), label_->size}; }

  std::size_t size() const { return label_->size; }
  wire::Traffic traffic() const { return label_->traffic; }
  bool is_bulk() const { return label_->is_bulk; }
  bool is_media() const { return wire::is_media(traffic()); }

  /// The bytes never change, so they are checked once, when they are copied in, and not by each node that they reach.
  bool is_plain_udp() const { return label_->plain_udp; }

  /// Plain UDP that is marked as media, for a group that only its members get.
  bool is_stream() const { return label_->is_stream; }

  /// Where its bytes can be had by another process, if anywhere.
  FrameRef ref() const { return label_->ref; }

  /// For a frame that is about to be read, and may have been written on another core.
  void prefetch_headers() const { __builtin_prefetch(label_); }

 private:
  friend class FanOut;
  friend class FramePool;
  explicit Frame(FrameLabel* counted) : label_(counted) {}

  Bytes fetch() const;

  void count(std::uint32_t change) {
    label_->crosses_threads ? LateCounts::count(label_->slab(), change) : label_->slab().count(change);
  }

  FrameLabel* label_ = nullptr;
};

/// Makes one share into many, and changes the count once, as it ends. None of them may be let go before that.
class FanOut {
 public:
  explicit FanOut(Frame&& frame) : frame_(std::move(frame)) {}
  FanOut(const FanOut&) = delete;
  ~FanOut() {
    if (shares_ > 1) frame_.count(shares_ - 1);
    if (shares_ > 0) frame_.label_ = nullptr;
  }

  const Frame& frame() const { return frame_; }
  Frame share() {
    ++shares_;
    return Frame(frame_.label_);
  }

 private:
  Frame frame_;
  std::uint32_t shares_ = 0;
};

}  // namespace corvane::fabric
