// For spells in which a host makes sleeping a hundred times as dear: the nodes then wait for their turns awake.
#pragma once

#include <atomic>

#include "evidence/true_time.hpp"

namespace corvane::rig {

/// For a thread that has just woken `late`. It asks the host only if that gives it cause to.
bool timers_are_dear(Duration late);

/// One for a machine, in memory that all its processes share. A frequent sleeper would keep its core to itself in such
/// a spell, since each alarm is due before it is set (journal/rig-stalls.md).
class Vigil {
 public:
  /// After the last sign, since many calls in a spell are cheap.
  static constexpr Duration kLasts = 40ms;

  /// A host on which timers are always dear must not have its cores kept from ordinary tasks for ever.
  static constexpr Duration kLongest = 300ms;

  /// For threads that only watch, between their looks.
  static constexpr Duration kRest = 12ms;

  /// Until then, nobody looks for a spell.
  void allow() { allowed_ = true; }
  bool is_allowed() const { return allowed_; }

  void note_dear_timers(TrueTime now);
  bool is_kept(TrueTime now) const { return now < until_.load(std::memory_order_relaxed); }

 private:
  bool allowed_ = false;
  std::atomic<TrueTime> until_;
  std::atomic<TrueTime> first_sign_;
  std::atomic<TrueTime> last_sign_;
};

}  // namespace corvane::rig
