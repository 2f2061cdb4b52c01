// Decides which nodes should leave a core that has fallen behind, where they go, and when they come home.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "evidence/true_time.hpp"
#include "rig/core_assignment.hpp"

namespace corvane::rig {

/// What can be seen of a node's process from outside.
struct Sighting {
  int process = 0;       ///< zero unless it has taken its seat
  TrueTime due;          ///< of the turn that it has not finished
  TrueTime ran;          ///< when it last began any work
  bool waiting = false;  ///< for that turn, or for its core
};

/// A host can slow one virtual core tenfold for a second, and the guest's kernel cannot tell. No seating plan can know
/// which core that will be, so the plan is mended as the show goes on (journal/rig-tail.md).
class Reseating {
 public:
  struct Move {
    std::size_t seat;
    os::Core to;
    bool overdue;  ///< then its timer is stuck on the core that it leaves, and it must be roused
  };

  /// A core takes no guests for this long after a node has had to leave it, and its own come back after this long.
  static constexpr Duration kShunnedFor = 20ms;
  static constexpr Duration kAwayFor = 200ms;

  /// A node that has waited for `patience` is moved, within the refuge of its seat.
  Reseating(std::vector<Seat> seats, Duration patience);

  /// `sightings` go with the seats. `answers` says whether a core is running at all. The moves are taken as made.
  std::span<const Move> review(TrueTime now, std::span<const Sighting> sightings,
                               const std::function<bool(os::Core)>& answers);

 private:
  struct Sitter {
    Seat seat;
    os::Core core = 0;
    double most_load = 0;  ///< of a core that it goes to
    int process = 0;
    TrueTime moved_at;
    int idle_moves = 0;  ///< since it last ran
  };
  struct CoreState {
    double load = 0;
    double away = 0;  ///< the load of its own nodes that are elsewhere
    TrueTime left_at = TrueTime{} - kAwayFor;
    bool answers = true;  ///< these three are of the present review
    bool punctual = true;
    bool took_one_home = false;

    /// One that its own nodes have left is empty for a reason.
    double crowding() const { return load + 2 * away; }
  };

  Duration wait_of(const Sitter& sitter, const Sighting& sighting, TrueTime now) const;
  void find_refuge(std::size_t seat, TrueTime now);
  void try_home(std::size_t seat, TrueTime now);
  void put(Sitter& sitter, os::Core core);

  Duration patience_;
  TrueTime reviewed_at_;
  TrueTime resumed_at_;
  std::vector<Sitter> sitters_;
  std::vector<CoreState> cores_;  ///< by Core
  std::vector<Move> moves_;
};

}  // namespace corvane::rig
