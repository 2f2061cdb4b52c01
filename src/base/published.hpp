// The latest of a series of values, passed from one thread to one other: a triple buffer.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/shared.hpp"

namespace corvane {

/// Neither thread ever waits. Only the writer copies, assigns or destroys a value, so the reader frees no memory.
template <class T>
class Published {
 public:
  /// For the writer.
  void publish(T value) {
    slots_[back_] = std::move(value);
    note_shared_access();
    back_ = middle_.exchange(back_ | kUnread, std::memory_order_acq_rel) & kSlot;
  }

  /// For the reader. Moves get() on to the newest value, and returns false if it had that already.
  bool update() {
    note_shared_access();
    if ((middle_.load(std::memory_order_relaxed) & kUnread) == 0) return false;
    front_ = middle_.exchange(front_, std::memory_order_acq_rel) & kSlot;
    return true;
  }

  /// For the reader. Valid until its next update().
  const T& get() const { return slots_[front_]; }

  /// What update() reads, for a Forecast.
  const void* news() const { return &middle_; }

 private:
  static constexpr std::uint8_t kSlot = 3;
  static constexpr std::uint8_t kUnread = 4;

  std::array<T, 3> slots_{};
  std::uint8_t front_ = 0;
  std::atomic<std::uint8_t> middle_ = 1;
  std::uint8_t back_ = 2;
};

}  // namespace corvane
