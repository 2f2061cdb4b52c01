// One direction of one cable, in shared memory. It has one reader, and one writer that never waits.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>

#include "machine.hpp"

namespace floor_plant {

constexpr std::size_t kLongestFrame = 1514;

class Ring {
 public:
  /// The frame follows it. Together they fill whole cache lines.
  struct Entry {
    Ns arrives = 0;
    std::size_t bytes = 0;

    const std::uint8_t* frame() const { return reinterpret_cast<const std::uint8_t*>(this + 1); }
  };

  explicit Ring(std::size_t bytes) : size_(std::bit_ceil(std::max(bytes, kLeast))), head_(shared<Head>(mapped())) {}

  void touch() const { madvise(head_, mapped(), MADV_POPULATE_WRITE); }

  /// A full ring drops the frame, as a port's queue would.
  void write(Entry entry, const std::uint8_t* frame) {
    const std::uint64_t end = place_ + length_of(entry.bytes);
    if (end - known_read_ > size_) known_read_ = head_->read.load(std::memory_order_acquire);
    if (end - known_read_ > size_) return;
    *here() = entry;
    std::memcpy(reinterpret_cast<std::uint8_t*>(here() + 1), frame, entry.bytes);
    place_ = end;
  }
  void prepare_to_write(std::size_t bytes) const {
    for (std::size_t line = 0; line < length_of(bytes); line += kCacheLine)
      __builtin_prefetch(reinterpret_cast<char*>(here()) + line, 1);
    __builtin_prefetch(head_, 1);
  }
  bool is_published() const { return published_ == place_; }
  void publish() { head_->written.store(published_ = place_, std::memory_order_release); }

  void read(auto visit) {
    const std::uint64_t end = head_->written.load(std::memory_order_acquire);
    if (end == place_) return;
    for (; place_ != end; place_ += length_of(here()->bytes)) visit(*here());
    head_->read.store(place_, std::memory_order_release);
  }

  static constexpr std::size_t length_of(std::size_t frame) {
    return (sizeof(Entry) + frame + kCacheLine - 1) / kCacheLine * kCacheLine;
  }

 private:
  static constexpr std::size_t kLeast = 32768;

  struct Head {
    alignas(kCacheLine) std::atomic<std::uint64_t> written;
    alignas(kCacheLine) std::atomic<std::uint64_t> read;
  };

  /// The last entry may overhang.
  std::size_t mapped() const { return sizeof(Head) + size_ + length_of(kLongestFrame); }
  Entry* here() const { return reinterpret_cast<Entry*>(reinterpret_cast<char*>(head_ + 1) + (place_ & (size_ - 1))); }

  std::size_t size_;
  Head* head_;

  // Each process has its own.
  std::uint64_t place_ = 0;
  std::uint64_t known_read_ = 0;
  std::uint64_t published_ = 0;
};

}  // namespace floor_plant
