// A queue in order of time, for things that mostly come in that order.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "evidence/true_time.hpp"

namespace corvane::physics {

/// `Item` has a TrueTime `at`. Equals keep their order. It allocates only when it is longer than ever before.
/// It is not a ring, because one that starts afresh whenever it empties stays in the same few cache lines.
template <class Item>
class TimedQueue {
 public:
  void reserve(std::size_t items) {
    const std::size_t used = items_.size();
    items_.resize(std::max(items, used));  // touches the pages
    items_.resize(used);
  }

  void push(Item&& item) {
    if (items_.size() == items_.capacity() && 2 * head_ > items_.size()) [[unlikely]] {
      items_.erase(items_.begin(), items_.begin() + std::exchange(head_, 0));
    }
    if (item.at >= last_) [[likely]] {
      last_ = item.at;
      items_.push_back(std::move(item));
    } else {
      const auto place = std::ranges::upper_bound(items_.begin() + head_, items_.end(), item.at, {}, &Item::at);
      items_.insert(place, std::move(item));
    }
  }

  Item pop() {
    Item item = std::move(items_[head_]);
    if (++head_ == items_.size()) {
      items_.clear();
      head_ = 0;
      last_ = kLongAgo;
    }
    return item;
  }

  const Item* peek() const { return items_.empty() ? nullptr : &items_[head_]; }
  TrueTime next() const { return items_.empty() ? TrueTime::never() : items_[head_].at; }
  std::size_t size() const { return items_.size() - head_; }

 private:
  static constexpr TrueTime kLongAgo{-TrueTime::never().ns};

  std::vector<Item> items_;
  std::size_t head_ = 0;
  TrueTime last_ = kLongAgo;
};

}  // namespace corvane::physics
