// In shared memory: when each node wants its next turn, so that others can wake it and it arms no timer.
#pragma once

#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <span>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "evidence/true_time.hpp"
#include "os/scheduling.hpp"

namespace corvane::rig {

/// One node's entry. Whoever wakes it may be killed or stalled at any point, so a waker holds only a claim that lapses.
class alignas(64) Sleeper {
 public:
  /// A node that was woken and has not run, perhaps because it is dead or frozen, is tried again after this long.
  static constexpr Duration kClaimLasts = 100us;

  /// For a neighbour, once the frame is in the cable.
  void expect_frame(TrueTime arrives);

  /// Never, during a turn.
  TrueTime wanted() const { return std::min(timer_.load(), std::max(arrival_.load(), rests_until_.load())); }

  /// True for one caller only, until `lapses` or the node's next turn.
  bool claim(TrueTime now, TrueTime lapses);
  void shorten_claim(TrueTime lapses);

  /// False if it was not asleep.
  bool wake() const;

  /// Where it last went to sleep.
  os::Core core() const { return core_.load(std::memory_order_relaxed); }

  // The rest is for the node itself.

  /// It is to be woken at `timer`, or sooner by a frame, but not for one before `rests_until`. May return early.
  void sleep(os::Core core, TrueTime timer, TrueTime rests_until);

  /// Before it reads its cables. Returns when the turn was wanted.
  TrueTime begin_turn();

 private:
  std::atomic<TrueTime> timer_ = TrueTime::never();
  std::atomic<TrueTime> arrival_ = TrueTime::never();
  std::atomic<TrueTime> rests_until_ = TrueTime::never();
  std::atomic<TrueTime> claimed_until_;
  std::atomic<os::Core> core_;
  std::uint32_t futex_ = 0;  ///< never changes: a wake that comes too soon is repeated when its claim lapses
};

class WakeTable {
 public:
  static std::size_t footprint(std::size_t nodes);

  /// `memory` was all zeros before anybody used it.
  WakeTable(MutableBytes memory, std::size_t nodes);

  /// For the launcher, once for each core, before any node starts. The most urgent comes first.
  void enrol(os::Core core, std::span<const NodeId> nodes) const;

  /// Null for a node that wakes by its own timer.
  Sleeper* find(NodeId node) const { return places_[node] == 0 ? nullptr : &sleepers_[places_[node] - 1]; }

  std::span<Sleeper> at_home_on(os::Core core) const {
    return {sleepers_ + head_->homes[core].first, head_->homes[core].count};
  }

  /// For a node that is about to leave `core`: wakes the most urgent that is due and asleep there, if any.
  void wake_next(os::Core core, TrueTime now) const;

 private:
  struct Home {
    std::uint32_t first;
    std::uint32_t count;
  };
  struct alignas(64) Head {
    std::uint32_t enrolled;
    std::array<Home, CPU_SETSIZE> homes;
  };

  Head* head_;
  Sleeper* sleepers_;      ///< those of one core lie together
  std::uint32_t* places_;  ///< by NodeId, counted from 1
};

}  // namespace corvane::rig
