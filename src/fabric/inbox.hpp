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
  };

  /// It keeps `next` at the time of its first arrival.
  Inbox(std::uint64_t bits_per_second, TrueTime& next)
      : picoseconds_per_byte_(8'000'000'000'000 / bits_per_second), next_(&next) {}

  void reserve(std::size_t frames) { arrivals_.reserve(frames); }

  /// When a frame will be wholly in.
  TrueTime due(std::size_t size, TrueTime arrives) const {
    return arrives + Duration{wire::stored_size(size) * picoseconds_per_byte_ / 1000};
  }

  TrueTime receive(Frame&& frame, TrueTime arrives) {
    const TrueTime at = due(frame.size(), arrives);
    if (arrivals_.push({at, arrives, std::move(frame)})) *next_ = at;
    return at;
  }

  Arrival take() {
    if (arrivals_.size() > kLookAhead) arrivals_.begin()[kLookAhead].frame.prefetch_headers();
    Arrival arrival = arrivals_.pop();
    *next_ = arrivals_.next();
    ++taken_;
    return arrival;
  }

  /// Before the first take() of a batch that another core may have written.
  void prefetch() const {
    for (std::size_t n = 0; n < std::min(arrivals_.size(), kLookAhead); ++n) {
      arrivals_.begin()[n].frame.prefetch_headers();
    }
  }

  std::size_t waiting() const { return arrivals_.size(); }
  void count_taken() { ++taken_; }
  std::uint64_t taken() const { return taken_; }

 private:
  static constexpr std::size_t kLookAhead = 8;

  TimedQueue<Arrival> arrivals_;
  std::uint64_t picoseconds_per_byte_;
  TrueTime* next_;
  std::uint64_t taken_ = 0;
};

}  // namespace corvane::fabric
