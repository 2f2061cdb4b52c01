#include "rig/wake_table.hpp"

#include "rig/futex.hpp"

namespace corvane::rig {

// It writes even what is there already. Then either begin_turn() comes later and sees the frame, or this stands.
void Sleeper::expect_frame(TrueTime arrives) {
  for (TrueTime known = TrueTime::never(); !arrival_.compare_exchange_weak(known, std::min(known, arrives));) {
  }
}

bool Sleeper::claim(TrueTime now, TrueTime lapses) {
  TrueTime held = claimed_until_.load();
  return held <= now && claimed_until_.compare_exchange_strong(held, lapses);
}

void Sleeper::shorten_claim(TrueTime lapses) {
  if (TrueTime held = claimed_until_.load(); held > lapses) claimed_until_.compare_exchange_strong(held, lapses);
}

bool Sleeper::wake() const { return futex_wake(&futex_); }

void Sleeper::sleep(os::Core core, TrueTime timer, TrueTime rests_until) {
  core_.store(core, std::memory_order_relaxed);
  claimed_until_.store({}, std::memory_order_relaxed);
  rests_until_.store(rests_until, std::memory_order_release);
  timer_.store(timer, std::memory_order_release);
  futex_wait(&futex_, 0);
}

TrueTime Sleeper::begin_turn() {
  const TrueTime was_wanted = wanted();
  timer_.store(TrueTime::never(), std::memory_order_relaxed);
  rests_until_.store(TrueTime::never(), std::memory_order_relaxed);
  arrival_.exchange(TrueTime::never());
  return was_wanted;
}

std::size_t WakeTable::footprint(std::size_t nodes) {
  const std::size_t lines_of_places = nodes * sizeof(std::uint32_t) / alignof(Head) + 1;
  return sizeof(Head) + nodes * sizeof(Sleeper) + lines_of_places * alignof(Head);
}

WakeTable::WakeTable(MutableBytes memory, std::size_t nodes)
    : head_(reinterpret_cast<Head*>(memory.data())),
      sleepers_(reinterpret_cast<Sleeper*>(head_ + 1)),
      places_(reinterpret_cast<std::uint32_t*>(sleepers_ + nodes)) {}

void WakeTable::enrol(os::Core core, std::span<const NodeId> nodes) const {
  head_->homes[core] = {head_->enrolled, static_cast<std::uint32_t>(nodes.size())};
  for (const NodeId node : nodes) {
    new (&sleepers_[head_->enrolled]) Sleeper;
    places_[node] = ++head_->enrolled;
  }
}

void WakeTable::wake_next(os::Core core, TrueTime now) const {
  for (Sleeper& next : at_home_on(core)) {
    if (next.wanted() > now) continue;
    if (next.core() != core) return;  // only the dispatcher can bring it home
    if (next.claim(now, now + Sleeper::kClaimLasts) && next.wake()) return;
  }
}

}  // namespace corvane::rig
