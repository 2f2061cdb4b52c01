// One port's way out: a line rate, a finite buffer, and strict priority between the classes of traffic.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <functional>
#include <numeric>
#include <span>
#include <utility>

#include "base/assert.hpp"
#include "base/time.hpp"
#include "wire/ethernet.hpp"

namespace corvane::fabric {

inline constexpr std::size_t kTrafficClasses = static_cast<std::size_t>(wire::Traffic::other) + 1;
inline constexpr std::size_t kJunkSize = wire::kMaxFrameSize;

/// A place in the order of service. Each class has one, and bulky control traffic has one between audio and video.
class Rank {
 public:
  static constexpr std::size_t kCount = kTrafficClasses + 1;

  constexpr Rank(wire::Traffic traffic) : index_(static_cast<std::uint8_t>(traffic)) { index_ += index_ >= kBulk; }
  static constexpr Rank bulk() { return Rank(kBulk); }

  constexpr std::size_t index() const { return index_; }
  static constexpr wire::Traffic traffic_at(std::size_t index) {
    return index == kBulk ? wire::Traffic::control : static_cast<wire::Traffic>(index - (index > kBulk));
  }

  auto operator<=>(const Rank&) const = default;

 private:
  static constexpr auto kBulk = static_cast<std::uint8_t>(wire::Traffic::video);

  constexpr explicit Rank(std::uint8_t index) : index_(index) {}

  std::uint8_t index_;
};

/// Every frame offered is sent, overflowed, flushed, or still waiting.
struct EgressCounters {
  std::uint64_t frames = 0;
  std::uint64_t bytes = 0;
  std::array<std::uint64_t, kTrafficClasses> overflowed{};  ///< refused or pushed out, by wire::Traffic
  std::uint64_t flushed = 0;
};

/// `Frame` is any movable handle, and `Time` any Instant. Before offering a frame at `now`, pop() all those whose
/// next_start() is not after `now`: a frame holds its share of the buffer until it is popped.
///
/// Junk is full-sized frames that have no handle. It fares exactly as such frames would, but waits as counted runs,
/// because a flood on one fast line is ten million of them a second.
template <class Frame, class Time>
class EgressQueue {
 public:
  struct Departure {
    Frame frame;
    Time start;  ///< of its first bit: the instant that PTP stamps
    Time end;    ///< when the line is free again
  };

  EgressQueue(std::uint64_t bits_per_second, std::size_t buffer_bytes) { set_line(bits_per_second, buffer_bytes); }

  /// False if it holds more than `buffer_bytes`. It then keeps room for that, and is to be told again.
  bool set_line(std::uint64_t bits_per_second, std::size_t buffer_bytes) {
    picoseconds_per_byte_ = (8'000'000'000'000 + bits_per_second - 1) / bits_per_second;
    const std::size_t held = std::reduce(held_.begin(), held_.end());
    room_ = buffer_bytes - std::min(held, buffer_bytes);
    return held <= buffer_bytes;
  }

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

  /// The same for a frame that would wait, if the caller knows that nothing will overtake it or push it out: nothing
  /// else waits, and it starts at `start`, which is not before free_at().
  void send_at(std::size_t size, Time start) { occupy_line(size, start); }
  std::size_t room() const { return room_; }

  /// A full buffer makes room by pushing out the newest frames of lower classes, or else refuses this one.
  /// `dropped(Frame&&)` is called for each frame that is lost either way.
  template <class Dropped>
  void push(Frame frame, std::size_t size, Rank place, Time now, Dropped&& dropped) {
    const std::size_t rank = place.index();
    if (wire::stored_size(size) > room_ && !make_room(wire::stored_size(size), rank, dropped)) {
      ++overflowed(rank);
      dropped(std::move(frame));
      return;
    }
    append(rank, {std::move(frame), now, static_cast<std::uint32_t>(size)});
    hold(rank, wire::stored_size(size));
  }

  /// As push(), `frames` times. `dropped` hears only of frames that have a handle.
  template <class Dropped>
  void push_junk(std::size_t frames, wire::Traffic traffic, Time now, Dropped&& dropped) {
    const std::size_t rank = Rank(traffic).index();
    const std::size_t admitted = std::min(frames, within_reach(rank) / kJunkStored);
    overflowed(rank) += frames - admitted;
    if (admitted == 0) return;
    make_room(admitted * kJunkStored, rank, dropped);
    if (queues_[rank].empty() || queues_[rank].back().junk == 0) append(rank, {.offered = now});
    queues_[rank].back().junk += static_cast<std::uint32_t>(admitted);
    junk_[rank] += admitted;
    hold(rank, admitted * kJunkStored);
  }

  /// Whether junk of this class, or of a more urgent one, is waiting.
  bool has_junk_ahead_of(Rank place) const {
    return std::ranges::any_of(std::span(junk_).first(place.index() + 1), std::identity{});
  }

  /// Then pop_junk() is called in place of pop().
  bool junk_is_next() const { return queues_[highest()].front().junk > 0; }

  /// Sends as much of the next run as starts by `until`, which is not before next_start(). Returns its class.
  wire::Traffic pop_junk(Time until) {
    const Time start = next_start();
    const std::size_t rank = highest();
    const Duration each = line_time(kJunkSize);
    Waiting& run = queues_[rank].front();
    const std::int64_t frames = std::min<std::int64_t>(run.junk, (until - start) / each + 1);
    if ((run.junk -= static_cast<std::uint32_t>(frames)) == 0) queues_[rank].pop_front();
    release_junk(rank, static_cast<std::size_t>(frames));
    free_at_ = start + frames * each;
    count_sent(kJunkSize, static_cast<std::size_t>(frames));
    return Rank::traffic_at(rank);
  }

  bool empty() const { return waiting_ == 0; }
  Time free_at() const { return free_at_; }

  Time next_start() const { return empty() ? Time::never() : std::max(free_at_, queues_[highest()].front().offered); }

  /// Puts the most urgent frame on the line at next_start(). A frame on the line is never interrupted.
  Departure pop() {
    CORVANE_ASSERT(!empty() && !junk_is_next());
    const Time start = next_start();
    const std::size_t rank = highest();
    Waiting next = std::move(queues_[rank].front());
    queues_[rank].pop_front();
    release(rank, wire::stored_size(next.size));
    occupy_line(next.size, start);
    return {std::move(next.frame), start, free_at_};
  }

  /// Empties the buffer, as the loss of carrier does.
  template <class Dropped>
  void flush(Dropped&& dropped) {
    while (!empty()) counters_.flushed += drop_newest(lowest(), held_[lowest()], dropped);
  }

  /// For a frame that left by another way than this queue.
  void count_sent(std::size_t size, std::size_t frames = 1) {
    counters_.frames += frames;
    counters_.bytes += frames * size;
  }

  const EgressCounters& counters() const { return counters_; }

 private:
  struct Waiting {
    Frame frame;
    Time offered;
    std::uint32_t size = 0;
    std::uint32_t junk = 0;  ///< how many, if this is a run of junk and not a frame
  };

  static constexpr std::size_t kJunkStored = wire::stored_size(kJunkSize);

  std::uint64_t& overflowed(std::size_t rank) {
    return counters_.overflowed[static_cast<std::size_t>(Rank::traffic_at(rank))];
  }

  std::size_t highest() const { return static_cast<std::size_t>(std::countr_zero(waiting_)); }
  std::size_t lowest() const { return static_cast<std::size_t>(std::bit_width(waiting_)) - 1; }

  Duration line_time(std::size_t size) const {
    return Duration{(wire::line_size(size) * picoseconds_per_byte_ + 999) / 1000};
  }

  void occupy_line(std::size_t size, Time start) {
    free_at_ = start + line_time(size);
    count_sent(size);
  }

  void append(std::size_t rank, Waiting&& waiting) {
    if (waiting_ == 0) free_at_ = std::max(free_at_, waiting.offered);
    auto& queue = queues_[rank];
    if (queue.full()) queue.set_capacity(std::max<std::size_t>(8, 2 * queue.capacity()));
    queue.push_back(std::move(waiting));
  }

  void hold(std::size_t rank, std::size_t bytes) {
    room_ -= bytes;
    held_[rank] += bytes;
    waiting_ |= 1u << rank;
  }

  void release(std::size_t rank, std::size_t bytes) {
    room_ += bytes;
    held_[rank] -= bytes;
    if (queues_[rank].empty()) waiting_ &= ~(1u << rank);
  }

  void release_junk(std::size_t rank, std::size_t frames) {
    junk_[rank] -= frames;
    release(rank, frames * kJunkStored);
  }

  /// One frame, or as much of a run of junk as frees `bytes`. Returns how many went.
  template <class Dropped>
  std::size_t drop_newest(std::size_t rank, std::size_t bytes, Dropped& dropped) {
    Waiting& newest = queues_[rank].back();
    if (newest.junk > 0) {
      const std::size_t frames = std::min<std::size_t>(newest.junk, (bytes + kJunkStored - 1) / kJunkStored);
      if ((newest.junk -= static_cast<std::uint32_t>(frames)) == 0) queues_[rank].pop_back();
      release_junk(rank, frames);
      return frames;
    }
    Waiting lost = std::move(newest);
    queues_[rank].pop_back();
    release(rank, wire::stored_size(lost.size));
    dropped(std::move(lost.frame));
    return 1;
  }

  /// The room that there is, and that lower classes could be made to give up.
  std::size_t within_reach(std::size_t rank) const {
    return std::reduce(held_.begin() + static_cast<std::ptrdiff_t>(rank) + 1, held_.end(), room_);
  }

  /// Pushes nothing out unless that will be enough.
  template <class Dropped>
  bool make_room(std::size_t needed, std::size_t rank, Dropped& dropped) {
    if (within_reach(rank) < needed) return false;
    while (room_ < needed) {
      const std::size_t victim = lowest();
      overflowed(victim) += drop_newest(victim, needed - room_, dropped);
    }
    return true;
  }

  std::uint64_t picoseconds_per_byte_ = 0;
  std::size_t room_ = 0;
  Time free_at_{-Time::never().ns};
  unsigned waiting_ = 0;  ///< a bit for each class that has a frame
  EgressCounters counters_;
  std::array<std::size_t, Rank::kCount> held_{};  ///< bytes
  std::array<std::size_t, Rank::kCount> junk_{};  ///< frames
  std::array<boost::circular_buffer<Waiting>, Rank::kCount> queues_;
};

}  // namespace corvane::fabric
