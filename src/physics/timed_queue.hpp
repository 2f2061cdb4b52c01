// A queue in order of time, for things that mostly come in that order.
#pragma once

#include <boost/circular_buffer.hpp>
#include <utility>

#include "evidence/true_time.hpp"

namespace corvane::physics {

/// `Item` has a TrueTime `at`. Equals keep their order. It allocates only when it is longer than ever before.
template <class Item>
class TimedQueue {
 public:
  void reserve(std::size_t items) { items_.set_capacity(std::max(items, items_.capacity())); }

  void push(Item&& item) {
    if (items_.full()) [[unlikely]]
      reserve(2 * items_.capacity() + 4);
    if (items_.empty() || items_.back().at <= item.at) [[likely]] {
      items_.push_back(std::move(item));
    } else {
      items_.insert(std::ranges::upper_bound(items_, item.at, {}, &Item::at), std::move(item));
    }
  }

  Item pop() {
    Item item = std::move(items_.front());
    items_.pop_front();
    return item;
  }

  TrueTime next() const { return items_.empty() ? TrueTime::never() : items_.front().at; }
  std::size_t size() const { return items_.size(); }

 private:
  boost::circular_buffer<Item> items_;
};

}  // namespace corvane::physics
