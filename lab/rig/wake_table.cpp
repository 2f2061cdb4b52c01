#include "rig/wake_table.hpp"

#include "rig/futex.hpp"

namespace corvane::rig {
namespace {

std::size_t index_of(Lane lane) { return static_cast<std::size_t>(lane); }

}  // namespace

// It writes even what is there already. Then either begin_turn() comes later and sees the frame, or this stands.
void Sleeper::expect_frame(TrueTime arrives) {
  for (TrueTime known = TrueTime::never(); !arrival_.compare_exchange_weak(known, std::min(known, arrives));) {
  }
}

bool Sleeper::claim(Lane lane, TrueTime now, TrueTime lapses) {
  std::atomic<TrueTime>& until = claimed_until_[index_of(lane)];
  TrueTime held = until.load();
  return held <= now && until.compare_exchange_strong(held, lapses);
}

void Sleeper::shorten_claim(Lane lane, TrueTime lapses) {
  std::atomic<TrueTime>& until = claimed_until_[index_of(lane)];
  if (TrueTime held = until.load(); held > lapses) until.compare_exchange_strong(held, lapses);
}

bool Sleeper::is_claimed(Lane lane, TrueTime now) const { return claimed_until_[index_of(lane)].load() > now; }

bool Sleeper::wake(Lane lane) {
  woken_[index_of(lane)] = 1;
  return futex_wake(&woken_[index_of(lane)]);
}

void Sleeper::begin_life() {
  in_turn_ = true;
  timer_ = rests_until_ = TrueTime::never();
}

void Sleeper::sleep(Lane lane, TrueTime undisturbed_until) {
  claimed_until_[index_of(lane)].store(undisturbed_until, std::memory_order_release);
  futex_wait(&woken_[index_of(lane)], 0);
  claimed_until_[index_of(lane)].store(TrueTime::never(), std::memory_order_relaxed);
  woken_[index_of(lane)] = 0;
}

bool Sleeper::begin_turn(TrueTime now) {
  if (in_turn_.exchange(true)) return false;
  timer_.store(now + kLongTurn, std::memory_order_relaxed);
  rests_until_.store(TrueTime::never(), std::memory_order_relaxed);
  arrival_.exchange(TrueTime::never());
  return true;
}

void Sleeper::end_turn(TrueTime timer, TrueTime rests_until) {
  rests_until_.store(rests_until, std::memory_order_relaxed);
  timer_.store(timer, std::memory_order_relaxed);
  in_turn_.store(false, std::memory_order_release);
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

bool WakeTable::wake_next(os::Core core, TrueTime now) const {
  for (;;) {
    Sleeper* next = nullptr;
    TrueTime earliest = TrueTime::never();
    for (Sleeper& each : at_home_on(core)) {
      const TrueTime wanted = each.wanted();
      if (wanted > now || wanted + each.gives_way_for >= earliest || each.is_claimed(Lane::first, now)) continue;
      earliest = wanted + each.gives_way_for;
      next = &each;
    }
    if (!next) return false;
    if (next->claim(Lane::first, now, now + Sleeper::kClaimLasts) && next->wake(Lane::first)) return true;
  }
}

}  // namespace corvane::rig
