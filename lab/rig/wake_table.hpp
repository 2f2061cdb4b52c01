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

/// A node has two threads, on different cores, and either can take its next turn.
enum class Lane : std::uint8_t { first, second };

/// One node's entry. Whoever wakes a lane may be killed or stalled at any point, so a waker holds only a claim that
/// lapses. The turn is taken by the lane itself, once it is running.
class alignas(64) Sleeper {
 public:
  /// A lane that was woken and has not run, perhaps because it is dead or frozen, is tried again after this long.
  static constexpr Duration kClaimLasts = 100us;

  /// After this long in one turn the node is wanted again, so that its other lane can see what holds the turn up.
  static constexpr Duration kLongTurn = 500us;

  /// For a neighbour, once the frame is in the cable.
  void expect_frame(TrueTime arrives);

  TrueTime wanted() const { return std::min(timer_.load(), std::max(arrival_.load(), rests_until_.load())); }

  /// True for one caller only, until `lapses` or until the lane has woken and gone to sleep again.
  bool claim(Lane lane, TrueTime now, TrueTime lapses);
  void shorten_claim(Lane lane, TrueTime lapses);

  bool is_claimed(Lane lane, TrueTime now) const;

  /// False if the lane was not asleep. Its next sleep then ends at once.
  bool wake(Lane lane);

  /// The first lane stays at home. The second is moved, while it sleeps, to whichever core has time for it.
  std::atomic<int> second_thread;
  std::atomic<os::Core> second_core;

  /// Nodes that came due up to so much later go first. Set before the node starts.
  std::chrono::duration<std::int16_t, std::micro> gives_way_for{};

  // The rest is for the node itself.

  /// Forgets what an earlier life left here. The first lane then holds the turn.
  void begin_life();

  /// Nobody can claim the lane before `undisturbed_until`, nor once it has woken. May return early.
  void sleep(Lane lane, TrueTime undisturbed_until = {});

  /// To be called before the cables are read. False if the other lane holds the turn.
  bool begin_turn(TrueTime now);

  /// The next turn is wanted at `timer`, or sooner for a frame, but not for a frame before `rests_until`.
  void end_turn(TrueTime timer, TrueTime rests_until);

 private:
  std::atomic<bool> in_turn_;
  std::atomic<TrueTime> timer_ = TrueTime::never();
  std::atomic<TrueTime> arrival_ = TrueTime::never();
  std::atomic<TrueTime> rests_until_ = TrueTime::never();
  std::array<std::atomic<TrueTime>, 2> claimed_until_;
  std::array<std::atomic<std::uint32_t>, 2> woken_;  ///< futexes
};

static_assert(sizeof(Sleeper) == 64);

class WakeTable {
 public:
  static std::size_t footprint(std::size_t nodes);

  /// `memory` was all zeros before anybody used it.
  WakeTable(MutableBytes memory, std::size_t nodes);

  /// For the launcher, once for each core, before any node starts.
  void enrol(os::Core core, std::span<const NodeId> nodes) const;

  /// Null for a node that wakes by its own timer.
  Sleeper* find(NodeId node) const { return places_[node] == 0 ? nullptr : &sleepers_[places_[node] - 1]; }

  std::span<Sleeper> at_home_on(os::Core core) const {
    return {sleepers_ + head_->homes[core].first, head_->homes[core].count};
  }

  /// Wakes the first lane of the node of `core` that has waited longest. False if none is due and asleep.
  bool wake_next(os::Core core, TrueTime now) const;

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
