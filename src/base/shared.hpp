// An atomic value that the media lanes and control share. A test can switch threads at each access to one.
#pragma once

#include <atomic>

namespace corvane {

/// Null, but in a test that schedules the threads itself.
inline void (*before_shared_access)() = nullptr;

inline void note_shared_access() {
  if (before_shared_access != nullptr) [[unlikely]]
    before_shared_access();
}

/// Every access is sequentially consistent.
template <class T>
class Shared {
 public:
  static_assert(std::atomic<T>::is_always_lock_free);

  explicit Shared(T value = {}) : value_(value) {}

  T get() const {
    note_shared_access();
    return value_.load();
  }

  /// Leaves the cache line alone if nothing changes. Only for a value with one writer.
  void set(T value) {
    if (get() != value) value_.store(value);
  }

  /// If the value is not `expected`, this puts the value there and returns false.
  bool replace(T& expected, T value) {
    note_shared_access();
    return value_.compare_exchange_strong(expected, value);
  }

  void raise_to(T least) {
    for (T seen = get(); seen < least && !replace(seen, least);) {
    }
  }

 private:
  std::atomic<T> value_;
};

}  // namespace corvane
