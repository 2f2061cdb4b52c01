// Two measures of a network card's health: whether its stamps come, and how long its clock takes to read.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <optional>

#include "evidence/true_time.hpp"

namespace corvane::native {

/// Whether the stamps of one direction come. A card may miss a few.
class StampWatch {
 public:
  /// A departure counts as missed until its stamp comes.
  void note_missed(TrueTime now) {
    if (missed_++ == 0) first_missed_at_ = now;
    if (missed_ >= kTooMany - 1) sound_since_.reset();
    // The span keeps a backlog that is read after a stall from counting.
    is_failing_ |= missed_ >= kTooMany && now - first_missed_at_ >= 250ms;
  }

  void note_stamp(TrueTime now) {
    missed_ = 0;
    sound_since_ = sound_since_.value_or(now);
    is_failing_ &= now - *sound_since_ < 1s;
  }

  bool is_failing() const { return is_failing_; }
  bool is_recovering() const { return is_failing_ && sound_since_; }

 private:
  static constexpr std::int64_t kTooMany = 4;

  std::int64_t missed_ = 0;
  TrueTime first_missed_at_;
  std::optional<TrueTime> sound_since_;
  bool is_failing_ = false;
};

/// The window to declare for the readings of a card's clock. It widens at once, and narrows only by much and after a
/// while, because each narrowing starts the link's model again.
class WindowWatch {
 public:
  explicit WindowWatch(Duration first = {}) : declared_(first) { latest_.fill(first); }

  void add(Duration window) { latest_[added_++ % latest_.size()] = window; }

  /// `slack` is by how much a reading may exceed what is declared and still be used.
  void review(Duration slack, TrueTime now) {
    auto sorted = latest_;
    std::ranges::sort(sorted, std::greater());
    const Duration usual = sorted[kInterrupted];
    if (usual > declared_ + slack) declared_ = usual;
    const bool is_narrower = usual + slack < declared_ * 3 / 4;
    narrower_since_ = is_narrower ? std::optional(narrower_since_.value_or(now)) : std::nullopt;
    if (is_narrower && now - *narrower_since_ >= 1s) declared_ = usual;
  }

  Duration declared() const { return declared_; }
  Duration last() const { return latest_[(added_ + latest_.size() - 1) % latest_.size()]; }

 private:
  static constexpr std::size_t kInterrupted = 2;  ///< so many of the latest readings may be wider, and are not used

  std::array<Duration, 16> latest_{};
  std::size_t added_ = 0;
  Duration declared_;
  std::optional<TrueTime> narrower_since_;
};

}  // namespace corvane::native
