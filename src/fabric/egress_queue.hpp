// One port's way out: a line rate, a finite buffer, and strict priority between the classes of traffic.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <utility>

#include "base/assert.hpp"
#include "base/time.hpp"
#include "wire/ethernet.hpp"

namespace corvane::fabric {

inline constexpr std::size_t kTrafficClasses = static_cast<std::size_t>(wire::Traffic::other) + 1;

/// Every frame offered is sent, overflowed, flushed, or still waiting.
struct EgressCounters {
  std::uint64_t frames = 0;
  std::uint64_t bytes = 0;
  std::array<std::uint64_t, kTrafficClasses> overflowed{};  ///< refused or pushed out, by wire::Traffic
  std::uint64_t flushed = 0;
};

/// `Frame` is any movable handle, and `Time` any Instant. Before offering a frame at `now`, pop() all those whose
/// next_start() is not after `now`: a frame holds its share of the buffer until it is popped.
template <class Frame, class Time>
class EgressQueue {
 public:
  struct Departure {
    Frame frame;
    Time start;  ///< of its first bit: the instant that PTP stamps
    Time end;    ///< when the line is free again
  };

  EgressQueue(std::uint64_t bits_per_second, std::size_t buffer_bytes)
      : picoseconds_per_byte_((8'000'000'000'000 + bits_per_second - 1) / bits_per_second), room_(buffer_bytes) {}

  /// Makes space now for this many frames of each class. A longer queue than any before it allocates.
  void reserve(std::size_t frames) {
    for (auto& queue : queues_) queue.set_capacity(std::max(frames, queue.capacity()));
  }

  /// The short cut past the buffer: on an idle line, a frame of `size` starts at `now` and ends at free_at().
  bool send_if_idle(std::size_t size, Time now) {
    if (waiting_ != 0 || now < free_at_) return false;
    occupy_line(size, now);
    return true;
  }

  /// A full buffer makes room by pushing out the newest frames of lower classes, or else refuses this one.
  /// `dropped(Frame&&)` is called for each frame that is lost either way.
  template <class Dropped>
  void push(Frame frame, std::size_t size, wire::Traffic traffic, Time now, Dropped&& dropped) {
    const auto rank = static_cast<std::size_t>(traffic);
    if (wire::stored_size(size) > room_ && !make_room(wire::stored_size(size), rank, dropped)) {
      ++counters_.overflowed[rank];
      dropped(std::move(frame));
      return;
    }
    if (waiting_ == 0) free_at_ = std::max(free_at_, now);
    auto& queue = queues_[rank];
    if (queue.full()) queue.set_capacity(std::max<std::size_t>(8, 2 * queue.capacity()));
    queue.push_back({std::move(frame), now, static_cast<std::uint32_t>(size)});
    room_ -= wire::stored_size(size);
    held_[rank] += wire::stored_size(size);
    waiting_ |= 1u << rank;
  }

  bool empty() const { return waiting_ == 0; }
  Time free_at() const { return free_at_; }

  Time next_start() const { return empty() ? Time::never() : std::max(free_at_, queues_[highest()].front().offered); }

  /// Puts the most urgent frame on the line at next_start(). A frame on the line is never interrupted.
  Departure pop() {
    CORVANE_ASSERT(!empty());
    const Time start = next_start();
    const std::size_t rank = highest();
    Waiting next = std::move(queues_[rank].front());
    queues_[rank].pop_front();
    release(rank, next.size);
    occupy_line(next.size, start);
    return {std::move(next.frame), start, free_at_};
  }

  /// Empties the buffer, as the loss of carrier does.
  template <class Dropped>
  void flush(Dropped&& dropped) {
    for (; !empty(); ++counters_.flushed) dropped(take_newest(lowest()));
  }

  /// For a frame that left by another way than this queue.
  void count_sent(std::size_t size) {
    ++counters_.frames;
    counters_.bytes += size;
  }

  const EgressCounters& counters() const { return counters_; }

 private:
  struct Waiting {
    Frame frame;
    Time offered;
    std::uint32_t size;
  };

  std::size_t highest() const { return static_cast<std::size_t>(std::countr_zero(waiting_)); }
  std::size_t lowest() const { return static_cast<std::size_t>(std::bit_width(waiting_)) - 1; }

  void occupy_line(std::size_t size, Time start) {
    free_at_ = start + Duration{(wire::line_size(size) * picoseconds_per_byte_ + 999) / 1000};
    count_sent(size);
  }

  void release(std::size_t rank, std::size_t size) {
    room_ += wire::stored_size(size);
    held_[rank] -= wire::stored_size(size);
    if (queues_[rank].empty()) waiting_ &= ~(1u << rank);
  }

  Frame take_newest(std::size_t rank) {
    Waiting newest = std::move(queues_[rank].back());
    queues_[rank].pop_back();
    release(rank, newest.size);
    return std::move(newest.frame);
  }

  /// Pushes nothing out unless that will be enough.
  template <class Dropped>
  bool make_room(std::size_t needed, std::size_t rank, Dropped& dropped) {
    std::size_t within_reach = room_;
    for (std::size_t lower = rank + 1; lower < kTrafficClasses; ++lower) within_reach += held_[lower];
    if (within_reach < needed) return false;
    while (room_ < needed) {
      ++counters_.overflowed[lowest()];
      dropped(take_newest(lowest()));
    }
    return true;
  }

  std::uint64_t picoseconds_per_byte_;
  std::size_t room_;
  Time free_at_{-Time::never().ns};
  unsigned waiting_ = 0;  ///< a bit for each class that has a frame
  EgressCounters counters_;
  std::array<std::size_t, kTrafficClasses> held_{};
  std::array<boost::circular_buffer<Waiting>, kTrafficClasses> queues_;
};

}  // namespace corvane::fabric
