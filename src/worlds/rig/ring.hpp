// A queue of messages from one process to another through shared memory. Neither side ever waits for the other.
#pragma once

#include <atomic>
#include <cstdint>
#include <cstring>

#include "base/bytes.hpp"

namespace corvane::rig {

/// One writer and one reader. A message is published whole or not at all, so the writer may be killed at any instant.
class Ring {
 public:
  /// The memory that a ring with room for `bytes` of messages takes.
  static std::size_t footprint(std::size_t bytes);

  /// `memory` was all zeros before either side first used it.
  explicit Ring(MutableBytes memory);

  /// Writes `head` and then `body` as one message. When there is no room it is counted as lost.
  bool write(Bytes head, Bytes body = {});

  /// Calls `each(Bytes)` for the messages written so far, oldest first.
  template <class Each>
  void read(Each&& each) {
    const std::uint64_t written = shared_->written.load(std::memory_order_acquire);
    std::uint64_t position = shared_->read.load(std::memory_order_relaxed);
    if (position == written) return;
    while (position != written) each(take(position));
    shared_->read.store(position, std::memory_order_release);
  }

  /// The same for the oldest alone. False when there is none.
  template <class Each>
  bool read_one(Each&& each) {
    std::uint64_t position = shared_->read.load(std::memory_order_relaxed);
    if (position == shared_->written.load(std::memory_order_acquire)) return false;
    each(take(position));
    shared_->read.store(position, std::memory_order_release);
    return true;
  }

  /// Messages that found no room, ever.
  std::uint64_t lost() const { return shared_->lost.load(std::memory_order_acquire); }

 private:
  using Length = std::uint32_t;
  static constexpr Length kSkipToStart = ~Length{0};

  /// Counts of bytes since the beginning, apart so that the two sides do not fight over a cache line.
  struct Shared {
    alignas(64) std::atomic<std::uint64_t> written;
    std::atomic<std::uint64_t> lost;
    alignas(64) std::atomic<std::uint64_t> read;
  };

  static constexpr std::size_t slot_bytes(std::size_t length) { return (sizeof(Length) + length + 7) / 8 * 8; }

  /// The message at `position`, which moves on to the next.
  Bytes take(std::uint64_t& position) const;

  Shared* shared_;
  MutableBytes space_;
};

template <class T>
Bytes bytes_of(const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof value};
}

/// The value that bytes_of() put at the front of `message`, which is left holding the rest.
template <class T>
T take_value(Bytes& message) {
  T value;
  std::memcpy(static_cast<void*>(&value), message.data(), sizeof value);
  message = message.subspan(sizeof value);
  return value;
}

}  // namespace corvane::rig
