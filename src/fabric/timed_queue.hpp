// A queue in order of time, for things that mostly come in that order.
#pragma once

#include <algorithm>
#include <memory>
#include <utility>

#include "base/line_list.hpp"
#include "evidence/true_time.hpp"

namespace corvane::fabric {

/// `Item` has a TrueTime `at`, and holds nothing once it has been moved from. Equals keep their order. It allocates
/// only when it is longer than ever before. It is not a ring, because one that starts afresh whenever it empties stays
/// in the same few cache lines.
template <class Item>
class TimedQueue {
 public:
  /// Touches the pages.
  void reserve(std::size_t items) {
    if (items > capacity()) move_to_room_for(items);
  }

  /// Returns whether it is now the first.
  [[gnu::always_inline]] bool push(Item&& item) {
    if (tail_ == end_) [[unlikely]]
      make_room();
    Item* place = tail_++;
    if (place != head_ && item.at < place[-1].at) [[unlikely]]
      place = open_gap(item.at);
    std::construct_at(place, std::move(item));
    return place == head_;
  }

  Item pop() {
    Item item = std::move(*head_);
    if (++head_ == tail_) head_ = tail_ = slots_.get();
    return item;
  }

  /// Forgets the items before `first`, which have been moved from.
  void drop_before(Item* first) {
    head_ = first;
    if (head_ == tail_) head_ = tail_ = slots_.get();
  }

  /// Where the first few items go.
  void list_lines(LineList& lines) const { lines.add(slots_.get(), 2 * sizeof(Item)); }

  bool empty() const { return head_ == tail_; }
  std::size_t size() const { return static_cast<std::size_t>(tail_ - head_); }
  TrueTime next() const { return empty() ? TrueTime::never() : head_->at; }
  Item* begin() { return head_; }
  Item* end() { return tail_; }
  const Item* begin() const { return head_; }
  const Item* end() const { return tail_; }

 private:
  std::size_t capacity() const { return static_cast<std::size_t>(end_ - slots_.get()); }

  [[gnu::noinline]] Item* open_gap(TrueTime at) {
    Item* place = tail_ - 1;
    for (; place != head_ && at < place[-1].at; --place) std::construct_at(place, std::move(place[-1]));
    return place;
  }

  [[gnu::noinline]] void make_room() {
    if (2 * size() >= capacity()) return move_to_room_for(std::max<std::size_t>(2, 2 * capacity()));
    tail_ = std::move(head_, tail_, slots_.get());
    head_ = slots_.get();
  }

  void move_to_room_for(std::size_t items) {
    auto slots = std::make_unique<Item[]>(items);
    tail_ = std::move(head_, tail_, slots.get());
    head_ = slots.get();
    end_ = head_ + items;
    slots_ = std::move(slots);
  }

  std::unique_ptr<Item[]> slots_;
  Item* head_ = nullptr;
  Item* tail_ = nullptr;
  Item* end_ = nullptr;
};

}  // namespace corvane::fabric
