// The frames that are on their way in to one port. It is all that the far end of a cable touches.
#pragma once

#include "fabric/frame.hpp"
#include "fabric/timed_queue.hpp"

namespace corvane::fabric {

/// Different inboxes may be filled on different threads at once.
class alignas(64) Inbox {
 public:
  struct Arrival {
    TrueTime at;  ///< of its last bit
    TrueTime first_bit;
    Frame frame;
    std::uint32_t tag = 0;  ///< only on the way to a port that stamps its own departures
  };

  /// It keeps `next` at the time of its first arrival.
  Inbox(std::uint64_t bits_per_second, TrueTime& next)
      : picoseconds_per_byte_(8'000'000'000'000 / bits_per_second), next_(&next) {}

  /// For one at the far end of an outward port. A frame is due there when its line is free again, or at once if it has
  /// yet to cross a real one.
  static Inbox outward(std::uint64_t bits_per_second, bool is_on_real_line, TrueTime& next) {
    Inbox inbox(bits_per_second, next);
    inbox.gap_bytes_ = wire::line_size(0) - wire::stored_size(0);
    if (is_on_real_line) inbox.picoseconds_per_byte_ = 0;
    return inbox;
  }

  /// It does nothing to one that is outward on a real line.
  void set_rate(std::uint64_t bits_per_second) {
    if (picoseconds_per_byte_ != 0) picoseconds_per_byte_ = 8'000'000'000'000 / bits_per_second;
  }

  void reserve(std::size_t frames) { arrivals_.reserve(frames); }

  /// When a frame will be wholly in.
  TrueTime due(std::size_t size, TrueTime arrives) const {
    return arrives + Duration{(wire::stored_size(size) + gap_bytes_) * picoseconds_per_byte_ / 1000};
  }

  TrueTime receive(Frame&& frame, TrueTime arrives, std::uint32_t tag = 0) {
    const TrueTime at = due(frame.size(), arrives);
    if (arrivals_.push({at, arrives, std::move(frame), tag})) *next_ = at;
    return at;
  }

  Arrival take() {
    if (arrivals_.size() > kLookAhead) arrivals_.begin()[kLookAhead].frame.prefetch_headers();
    Arrival arrival = arrivals_.pop();
    *next_ = arrivals_.next();
    ++taken_;
    return arrival;
  }

  /// In order of time.
  std::span<const Arrival> waiting() const { return {arrivals_.begin(), arrivals_.end()}; }

  /// In place of so many take()s.
  void drop(std::size_t frames) {
    for (Arrival& arrival : std::span(arrivals_.begin(), frames)) Frame(std::move(arrival.frame));
    arrivals_.drop_before(arrivals_.begin() + frames);
    *next_ = arrivals_.next();
  }

  /// Before the first take() of a batch that another core may have written.
  void prefetch() const {
    for (std::size_t n = 0; n < std::min(arrivals_.size(), kLookAhead); ++n) {
      arrivals_.begin()[n].frame.prefetch_headers();
    }
  }

  void list_lines(LineList& lines) const {
    lines.add(this);
    arrivals_.list_lines(lines);
  }

  void count_taken() { ++taken_; }
  std::uint64_t taken() const { return taken_; }

 private:
  static constexpr std::size_t kLookAhead = 8;

  TimedQueue<Arrival> arrivals_;
  std::uint64_t picoseconds_per_byte_;
  std::size_t gap_bytes_ = 0;
  TrueTime* next_;
  std::uint64_t taken_ = 0;
};

}  // namespace corvane::fabric
