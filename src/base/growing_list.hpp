// A list to which one thread adds, while any others read it.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

namespace corvane {

template <class T, std::size_t kCapacity>
class GrowingList {
 public:
  /// False if it is full.
  bool add(std::unique_ptr<T> item) {
    if (size_ == kCapacity) return false;
    items_[size_] = std::move(item);
    ++size_;
    return true;
  }

  /// Safe in real time.
  std::span<const std::unique_ptr<T>> all() const { return std::span(items_).first(size_); }

 private:
  std::vector<std::unique_ptr<T>> items_{kCapacity};
  std::atomic<std::size_t> size_ = 0;
};

}  // namespace corvane
