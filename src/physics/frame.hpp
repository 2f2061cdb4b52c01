// Frames in transit: pooled, and shared rather than copied when a switch fans one out.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/bytes.hpp"
#include "physics/docket.hpp"
#include "wire/ethernet.hpp"

namespace corvane::physics {

struct alignas(64) FrameBuffer {
  enum class Body : std::uint8_t { here, left_behind, lost };

  std::atomic<std::uint32_t> holders = 0;
  FrameBuffer** free_list = nullptr;  ///< its pool's; none if it crosses threads
  FrameBuffer* next_free = nullptr;
  Docket docket;
  const DocketOffice* office = nullptr;

  // One cache line holds these and every header, and it is apart from the count, which other cores keep writing.
  alignas(64) std::uint16_t size = 0;
  wire::Traffic traffic = wire::Traffic::other;
  bool plain_udp = false;
  bool crosses_threads = false;
  Body body = Body::here;
  wire::FrameBuffer bytes{};
};

/// While one lasts, its thread lets go of frames that cross threads late, and of many shares in one frame at once.
/// A main feed has hundreds of holders on many cores, and they would all queue for its count.
class LateReleases {
 public:
  LateReleases() { present_ = this; }
  LateReleases(const LateReleases&) = delete;
  ~LateReleases();

  static void release(FrameBuffer& buffer);

 private:
  struct Owed {
    FrameBuffer* buffer = nullptr;
    std::uint32_t shares = 0;

    void pay() const {
      if (shares > 0) buffer->holders.fetch_sub(shares, std::memory_order_release);
    }
  };

  static constexpr std::size_t kPlaces = 61;

  static inline thread_local LateReleases* present_ = nullptr;
  std::array<Owed, kPlaces> owed_;
};

/// A share in a frame, whose bytes never change. It must not outlive its pool.
class Frame {
 public:
  Frame() = default;
  Frame(const Frame& other) : buffer_(other.buffer_) {
    if (buffer_ != nullptr) count(+1);
  }
  Frame(Frame&& other) noexcept : buffer_(std::exchange(other.buffer_, nullptr)) {}
  Frame& operator=(Frame other) noexcept {
    std::swap(buffer_, other.buffer_);
    return *this;
  }
  ~Frame() {
    if (buffer_ != nullptr) buffer_->crosses_threads ? LateReleases::release(*buffer_) : count(-1);
  }

  explicit operator bool() const { return buffer_ != nullptr; }

  /// Empty if they were left behind and have since been lost, which only a switch in the rig can find.
  Bytes bytes() const { return buffer_->body == FrameBuffer::Body::here ? outline() : fetch(); }

  /// As long as bytes(), but only the first kOutlineBytes are sure to be right.
  Bytes outline() const { return {buffer_->bytes.data(), buffer_->size}; }

  std::size_t size() const { return buffer_->size; }
  wire::Traffic traffic() const { return buffer_->traffic; }
  bool is_media() const { return wire::is_media(traffic()); }

  /// The bytes never change, so they are checked once, when they are copied in, and not by each node that they reach.
  bool is_plain_udp() const { return buffer_->plain_udp; }

  /// Where its bytes can be had by another process, if anywhere. All its shares have the same.
  Docket docket() const { return buffer_->docket; }

  /// For a frame that may wait here for longer than its docket is good for.
  void give_up_docket() {
    if (!docket()) return;
    bytes();
    buffer_->docket = {};
  }

  /// For a frame that is about to be read, and may have been written on another core.
  void prefetch_headers() const { __builtin_prefetch(&buffer_->size); }

 private:
  friend class FanOut;
  friend class FramePool;
  explicit Frame(FrameBuffer* counted) : buffer_(counted) {}

  Bytes fetch() const;

  void count(std::uint32_t change) {
    std::atomic<std::uint32_t>& holders = buffer_->holders;
    if (buffer_->crosses_threads) {
      holders.fetch_add(change, std::memory_order_acq_rel);
      return;
    }
    const std::uint32_t left = holders.load(std::memory_order_relaxed) + change;
    holders.store(left, std::memory_order_relaxed);
    if (left == 0) buffer_->next_free = std::exchange(*buffer_->free_list, buffer_);
  }

  FrameBuffer* buffer_ = nullptr;
};

/// Makes one share into many, and changes the count once, as it ends. None of them may be let go before that.
class FanOut {
 public:
  explicit FanOut(Frame&& frame) : frame_(std::move(frame)) {}
  FanOut(const FanOut&) = delete;
  ~FanOut() {
    if (shares_ > 1) frame_.count(shares_ - 1);
    if (shares_ > 0) frame_.buffer_ = nullptr;
  }

  const Frame& frame() const { return frame_; }
  Frame share() {
    ++shares_;
    return Frame(frame_.buffer_);
  }

 private:
  Frame frame_;
  std::uint32_t shares_ = 0;
};

/// The buffers of one node. On one thread, the last to be let go is the next to be used, since it is still in the
/// cache. Across threads there is no free list to lock: a buffer is free when nobody holds it.
class FramePool {
 public:
  /// `reserve` buffers are allocated and touched now. The pool grows only when most of them are held at once.
  explicit FramePool(std::size_t reserve = 0, bool crosses_threads = false);

  /// `bytes` is at most wire::kMaxFrameSize long.
  Frame copy(Bytes bytes);

  /// Of a frame that is_plain_udp(). The rest is fetched from `office` if it is ever wanted.
  Frame copy_outline(Bytes outline, Docket docket, const DocketOffice& office);

  std::size_t capacity() const { return ring_.size(); }

 private:
  FrameBuffer& take_latest();
  FrameBuffer& search();
  void grow(std::size_t buffers);

  std::vector<std::unique_ptr<FrameBuffer[]>> blocks_;
  std::vector<FrameBuffer*> ring_;
  std::size_t next_ = 0;
  std::size_t found_held_ = 0;               ///< in this lap of the ring
  std::unique_ptr<FrameBuffer*> free_list_;  ///< on the heap, so that the pool may move
};

}  // namespace corvane::physics
