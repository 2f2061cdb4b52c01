// A queue of messages from one thread to another, which may be in another process. Neither side ever waits for the
// other.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstring>

#include "base/bytes.hpp"
#include "base/forecast.hpp"

namespace corvane {

/// One writer and one reader. A message is published whole or not at all, so the writer may be killed at any instant.
///
/// A ring is sized for its worst backlog and is nearly always empty, so it starts afresh whenever it empties. That
/// keeps it to a few cached pages, where going round would make every byte a miss (journal/rig-full-size.md).
class MessageRing {
 public:
  /// The memory that a ring with room for `bytes` of messages takes.
  static std::size_t footprint(std::size_t bytes);

  /// `memory` was all zeros before either side first used it.
  explicit MessageRing(MutableBytes memory);

  /// Writes `head` and then `body` as one message. When there is no room it is counted as lost.
  bool write(Bytes head, Bytes body = {});

  /// Calls `each(Bytes)` for the messages written so far, oldest first. True if it left some, having read `most_bytes`.
  template <class Each>
  bool read(Each&& each, std::size_t most_bytes = ~0u) {
    const std::uint64_t written = shared_->written.load(std::memory_order_acquire);
    std::uint64_t position = shared_->read.load(std::memory_order_relaxed);
    if (position == written) return false;
    position = std::max(position, shared_->fresh_start.load(std::memory_order_relaxed));
    std::uint64_t fetched = position;
    for (const std::uint64_t end = std::min(written, position + most_bytes); position < end; each(take(position))) {
      fetched = prefetch(fetched, std::min(end, position + kReadAhead));
    }
    shared_->read.store(position, std::memory_order_release);
    return position != written;
  }

  /// For a side that comes each turn, and will mostly find that the ring has started afresh. With no `bytes`, it only
  /// looks, and takes no line away from the other side.
  void foresee_reading(Forecast& forecast, std::size_t bytes) const;
  void foresee_writing(Forecast& forecast, std::size_t bytes) const;

  /// For a writer whose reader comes only now and then.
  void foresee_appending(Forecast& forecast, std::size_t bytes) const;

  std::size_t capacity() const { return space_.size(); }

  /// For the writer: the bytes that the reader has not taken yet.
  std::size_t backlog() const {
    const std::uint64_t read = shared_->read.load(std::memory_order_relaxed);
    return shared_->written.load(std::memory_order_relaxed) -
           std::max(read, shared_->fresh_start.load(std::memory_order_relaxed));
  }

  /// For the writer: a count that grows with each message, in the same instant as that is published.
  std::uint64_t written() const { return shared_->written.load(std::memory_order_relaxed); }

  /// For a writer that drops a message itself.
  void count_lost() { shared_->lost.fetch_add(1, std::memory_order_release); }

  /// Messages that found no room, ever.
  std::uint64_t lost() const { return shared_->lost.load(std::memory_order_acquire); }

 private:
  using Length = std::uint32_t;
  static constexpr Length kSkipToStart = ~Length{0};

  /// What another core wrote is slow to come, but many lines can be on their way at once.
  static constexpr std::size_t kReadAhead = 4096;

  /// Counts of bytes since the beginning, apart so that the two sides do not fight over a cache line.
  struct Shared {
    alignas(64) std::atomic<std::uint64_t> written;
    std::atomic<std::uint64_t> fresh_start;  ///< nothing lies between `read` and here
    std::atomic<std::uint64_t> lost;
    alignas(64) std::atomic<std::uint64_t> read;
  };

  static constexpr std::size_t slot_bytes(std::size_t length) { return (sizeof(Length) + length + 7) / 8 * 8; }

  /// The message at `position`, which moves on to the next.
  Bytes take(std::uint64_t& position) const;

  /// Returns how far it got.
  std::uint64_t prefetch(std::uint64_t from, std::uint64_t until) const;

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

}  // namespace corvane
