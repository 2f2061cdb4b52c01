// A value that one thread writes and others may read, and that says nothing about any other memory.
#pragma once

#include <atomic>

namespace corvane {

template <class T>
class Relaxed {
 public:
  static_assert(std::atomic<T>::is_always_lock_free);

  explicit Relaxed(T value = {}) : value_(value) {}

  T get() const { return value_.load(std::memory_order_relaxed); }
  void set(T value) { value_.store(value, std::memory_order_relaxed); }

  /// Only for the one writer.
  void add(T more) { set(get() + more); }

 private:
  std::atomic<T> value_;
};

}  // namespace corvane
