#include "rig/lockstep.hpp"

#include <algorithm>

#include "rig/futex.hpp"

namespace corvane::rig {
namespace {

/// Waking a process takes microseconds, and a big plant has hundreds due at once. So each that wakes helps.
constexpr int kWokenByEachNode = 2;

}  // namespace

std::size_t Lockstep::footprint(std::size_t nodes) { return sizeof(Head) + nodes * sizeof(Slot); }

Lockstep::Lockstep(MutableBytes memory)
    : head_(reinterpret_cast<Head*>(memory.data())), slots_(reinterpret_cast<Slot*>(head_ + 1)) {}

void Lockstep::request_turn(NodeId node, TrueTime time) const {
  std::atomic<TrueTime>& requested = slots_[node].requested;
  for (TrueTime known = requested.load(); time < known && !requested.compare_exchange_weak(known, time);) {
  }
}

void Lockstep::await_turn(NodeId node, TrueTime due) const {
  Slot& slot = slots_[node];
  slot.due = due;
  slot.state = kIdle;
  if (--head_->unfinished <= 0) futex_wake(&head_->unfinished);
  for (std::uint32_t state; (state = slot.state) != kRunning;) futex_wait(&slot.state, state);
  for (int woken = 0; woken < kWokenByEachNode && wake_next();) ++woken;
}

void Lockstep::expect_boot(NodeId node) const { slots_[node].state = kRunning; }

TrueTime Lockstep::next_turn(NodeId node) const {
  return std::min(slots_[node].due.load(), slots_[node].requested.load());
}

void Lockstep::start_turns(std::span<const NodeId> nodes) const {
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    slots_[i].queue_entry.store(nodes[i], std::memory_order_relaxed);
    slots_[nodes[i]].requested.store(TrueTime::never(), std::memory_order_relaxed);
    slots_[nodes[i]].state.store(kQueued, std::memory_order_relaxed);
  }
  head_->unfinished = static_cast<std::int32_t>(nodes.size());
  head_->unwoken = static_cast<std::int32_t>(nodes.size());
  while (wake_next()) {
  }
}

bool Lockstep::wake_next() const {
  if (head_->unwoken <= 0) return false;
  const std::int32_t entry = --head_->unwoken;
  if (entry >= 0) wake(slots_[entry].queue_entry);
  return entry >= 0;
}

void Lockstep::wake(NodeId node) const {
  std::uint32_t queued = kQueued;
  slots_[node].state.compare_exchange_strong(queued, kRunning);
  futex_wake(&slots_[node].state);
}

bool Lockstep::await_turns(std::span<const NodeId> nodes, Duration timeout) const {
  const std::int32_t unfinished = head_->unfinished;
  if (std::ranges::none_of(nodes, [this](NodeId node) { return is_in_turn(node); })) return true;
  const timespec longest{timeout / 1s, (timeout % 1s).count()};
  return futex_wait(&head_->unfinished, static_cast<std::uint32_t>(unfinished), &longest);
}

}  // namespace corvane::rig
