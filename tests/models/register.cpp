// The show's register: the store and most keepers, with changes of keepers, forced applies and disks that go back.
//
// Checked: every commit descends from the one before, and no fork is reported. With forced applies only this is
// checked: a leader never leaves the version that it runs for one that does not descend from it.
// Abstracted: one leader runs at a time, and its Prepares to a set of boxes are one step. Any Accept may be lost, and
// with `late_accepts` one at a time may arrive at any later moment, any number of times.
#include <bit>
#include <utility>

#include "search.hpp"

constexpr int kBoxes = 5;
constexpr int kStore = kBoxes;  ///< the store's index among the disks
constexpr int kVersions = 4;    ///< version 0 is the first file's

struct Accepted {
  Byte epoch = 0;
  Byte seq = 0;
  Byte version = 0;
  auto stamp() const { return std::pair(epoch, seq); }
};

struct Disk {
  Byte promise = 0;
  Accepted accepted;
  Byte current = 0;  ///< the committed version that this node runs
};

enum Phase : Byte { kUnattached, kWriting, kAttached };

struct Leader {
  Phase phase = kUnattached;
  Set saved = 0;    ///< the keepers that have saved the open write
  Set excused = 0;  ///< the keepers that the crew has called switched off
};

struct Register {
  // Bounds.
  std::vector<Set> keeper_sets = {0b00111};  ///< an apply keeps its parent's set, or moves to the next
  int attaches = 3;
  int applies = 2;
  int rollbacks = 1;
  bool late_accepts = false;
  bool may_force = false;

  // Rules. Each can be removed, to show that it is needed.
  bool store_counts = true;
  bool promises_are_saved = true;
  bool prepares_the_values_keepers = true;
  bool needs_old_keepers = true;
  bool needs_new_keepers = true;
  bool rewrites_a_keeper_that_is_behind = true;
  bool checks_ancestry = true;

  // The fault model. Each can be widened, to show a limit.
  bool store_and_keeper_go_back_together = false;
  bool former_keepers_are_wiped = false;

  struct State {
    Disk disks[kBoxes + 1];
    Leader leader;
    Byte parent[kVersions] = {};
    Byte keeper_set[kVersions] = {};
    Accepted last_write;  ///< the last commit with its stamp, for a leader that goes by stamps alone
    Disk image;           ///< a copy of one disk, which that disk may go back to
    Byte image_of = 0;
    Accepted late;  ///< an Accept that is still on its way
    Byte late_for = 0;
    Set gone_back = 0;  ///< the disks that have gone back, and have not been rewritten since
    Byte last_commit = 0;
    Byte attaches = 0;
    Byte applies = 0;
    Byte rollbacks = 0;
  };

  State initial() const { return {}; }

  void steps(const State& state, Steps<State>& out) const {
    for (Set heard = 0; heard <= all_boxes() && state.attaches < attaches; ++heard) {
      attach(state, heard, 0, out);
      if (may_force) attach(state, heard, all_boxes() & ~heard, out);
    }
    for (int box = 0; has(all_boxes(), box); ++box) {
      send_accept(state, box, out);
      meet_without_rewriting(state, box, out);
      roll_back(state, box, out);
    }
    roll_back(state, kStore, out);
    deliver_late_accept(state, out);
    apply(state, out);
    fetch(state, out);
  }

  Set all_boxes() const {
    Set all = 0;
    for (const Set set : keeper_sets) all |= set;
    return all;
  }

  Set keepers(const State& state, int version) const { return keeper_sets[state.keeper_set[version]]; }

  static bool descends(const State& state, int version, int ancestor) {
    while (version > ancestor) version = state.parent[version];
    return version == ancestor;
  }

  /// Most of the version's keepers and, until the store knows that it has committed, most of its parent's.
  bool is_quorum(const State& state, int version, Set boxes) const {
    const auto has_most = [&](Set set) {
      set &= ~state.leader.excused;
      return set == 0 || 2 * std::popcount<Set>(set & boxes) > std::popcount(set);
    };
    if (version == state.disks[kStore].current) return has_most(keepers(state, version));
    return (!needs_new_keepers || has_most(keepers(state, version))) &&
           (!needs_old_keepers || has_most(keepers(state, state.parent[version])));
  }

  /// A leader starts, or tries again. The boxes in `heard` answer its Prepare.
  void attach(State next, Set heard, Set excused, Steps<State>& out) const {
    Disk& store = next.disks[kStore];
    ++next.attaches;
    next.leader = {};
    if (excused && is_quorum(next, store.current, heard)) return;
    next.leader.excused = excused;
    for (int box = 0; box < kBoxes; ++box) {
      if (has(heard, box)) store.promise = std::max(store.promise, next.disks[box].promise);
    }
    ++store.promise;
    Accepted best = store_counts ? store.accepted : Accepted{};
    if (!store_counts) store.current = 0;
    for (int box = 0; box < kBoxes; ++box) {
      if (!has(heard, box)) continue;
      Disk& disk = next.disks[box];
      if (promises_are_saved) disk.promise = store.promise;
      if (disk.accepted.stamp() > best.stamp()) best = disk.accepted;
      if (descends(next, disk.current, store.current)) store.current = disk.current;
    }
    if (checks_ancestry && descends(next, store.current, best.version)) best.version = store.current;

    if (!is_quorum(next, store.current, heard) ||
        (prepares_the_values_keepers && !is_quorum(next, best.version, heard))) {
      next.leader = {};
      return out.add(next, {"a leader prepares $, which is no quorum", heard});
    }
    if (checks_ancestry && !descends(next, best.version, store.current)) {
      next.leader = {};
      return out.add(next, {"a leader prepares $, and finds a fork", heard}, may_force ? nullptr : "the show forked");
    }
    store.accepted = {store.promise, 0, best.version};
    next.leader.phase = kWriting;
    const char* broken = commit_if_saved(next);
    const char* text = excused ? "a leader is forced on with $, and writes v# in epoch #"
                               : "a leader prepares $, and writes v# in epoch #";
    out.add(next, {text, heard, best.version, store.promise}, broken);
  }

  /// Returns the property that the commit breaks, if any.
  const char* commit_if_saved(State& state) const {
    Disk& store = state.disks[kStore];
    const int version = store.accepted.version;
    if (!is_quorum(state, version, state.leader.saved)) return nullptr;
    if (!descends(state, version, store.current)) return "a version that had acted was undone";
    if (!may_force && !descends(state, version, state.last_commit)) return "a committed apply was lost";
    state.last_commit = store.current = version;
    if (!checks_ancestry) state.last_write = store.accepted;
    state.leader.phase = kAttached;
    state.leader.saved = 0;
    if (!state.leader.excused) state.gone_back &= ~only(kStore);
    return nullptr;
  }

  static bool accept(Disk& disk, const Accepted& write) {
    if (write.epoch < disk.promise || write.stamp() < disk.accepted.stamp()) return false;
    disk.promise = write.epoch;
    disk.accepted = write;
    return true;
  }

  /// The leader goes on sending a write after it has committed, so a keeper that has gone back is rewritten.
  void send_accept(const State& state, int box, Steps<State>& out) const {
    const Disk& store = state.disks[kStore];
    const Accepted write = store.accepted;
    Set targets = keepers(state, write.version);
    if (write.version != store.current) targets |= keepers(state, state.parent[write.version]);
    if (state.leader.phase == kUnattached || !has(targets, box)) return;
    if (state.leader.phase == kAttached && !rewrites_a_keeper_that_is_behind) return;
    if (late_accepts) {
      State next = state;
      next.late = write;
      next.late_for = box;
      out.add(next, {"the Accept of v# for @ is held up", write.version, box});
    }
    State next = state;
    if (!accept(next.disks[box], write)) return;
    next.gone_back &= ~only(box);
    if (next.leader.phase == kAttached) return out.add(next, {"@ is brought up to v#", box, write.version});
    next.leader.saved |= only(box);
    const char* broken = commit_if_saved(next);
    const bool commits = broken || next.leader.phase == kAttached;
    out.add(next, {commits ? "@ saves v#, which commits" : "@ saves v#", box, write.version}, broken);
  }

  void deliver_late_accept(State next, Steps<State>& out) const {
    if (next.late.epoch == 0 || !accept(next.disks[next.late_for], next.late)) return;
    out.add(next, {"the late Accept of v# reaches @", next.late.version, next.late_for});
  }

  /// An attached leader hears a box that has gone back, and sends it only its settings, as it does to a former keeper.
  void meet_without_rewriting(State next, int box, Steps<State>& out) const {
    if (next.leader.phase != kAttached || !has(next.gone_back, box)) return;
    const bool is_keeper = has(keepers(next, next.disks[kStore].current), box);
    if (is_keeper && rewrites_a_keeper_that_is_behind) return;
    next.disks[box].current = next.disks[kStore].current;
    next.gone_back &= ~only(box);
    out.add(next, {"@ meets the leader again", box});
  }

  void apply(const State& state, Steps<State>& out) const {
    if (state.leader.phase != kAttached || state.applies == applies) return;
    const int parent = state.disks[kStore].current;
    for (const int set : {+state.keeper_set[parent], state.keeper_set[parent] + 1}) {
      if (set == std::ssize(keeper_sets)) continue;
      State next = state;
      const int version = ++next.applies;
      next.parent[version] = parent;
      next.keeper_set[version] = set;
      ++next.disks[kStore].accepted.seq;
      next.disks[kStore].accepted.version = version;
      next.leader.phase = kWriting;
      const char* broken = commit_if_saved(next);
      out.add(next, {"the crew applies v# on v#, kept by $", version, parent, keeper_sets[set]}, broken);
    }
  }

  /// The leader hears some other node, which runs a later version, and fetches that.
  void fetch(const State& state, Steps<State>& out) const {
    const int current = state.disks[kStore].current;
    for (int version = current + 1; version <= state.applies; ++version) {
      if (!descends(state, state.last_commit, version) || !descends(state, version, current)) continue;
      State next = state;
      Disk& store = next.disks[kStore];
      store.current = version;
      if (!checks_ancestry) {
        if (version != state.last_commit) continue;
        store.accepted = state.last_write;
        store.promise = std::max(store.promise, state.last_write.epoch);
      }
      next.leader = {};
      out.add(next, {"the leader fetches v# from a node that is ahead", version});
    }
  }

  void roll_back(const State& state, int disk, Steps<State>& out) const {
    const bool is_store = disk == kStore;
    if (former_keepers_are_wiped && !is_store && !has(keepers(state, state.last_commit), disk) &&
        has(keeper_sets.front(), disk)) {
      State next = state;
      next.disks[disk] = {};
      out.add(next, {"@, which is no longer a keeper, is wiped", disk});
    }
    if (state.rollbacks == rollbacks) return;
    State copied = state;
    copied.image = state.disks[disk];
    copied.image_of = disk;
    out.add(copied, {is_store ? "the store is copied" : "@'s disk is copied", disk});

    const Set others = is_store ? all_boxes() : only(kStore);
    if ((state.gone_back & others) && !store_and_keeper_go_back_together) return;
    for (const bool to_image : {false, true}) {
      if (to_image && state.image_of != disk) continue;
      State next = state;
      next.disks[disk] = to_image ? state.image : Disk{};
      next.gone_back |= only(disk);
      if (is_store) next.leader = {};
      const Label label{is_store ? (to_image ? "the store goes back to its copy" : "the store is lost")
                                 : (to_image ? "@'s disk goes back to its copy" : "@'s disk is lost"),
                        disk};
      const bool is_last = ++next.rollbacks == rollbacks;
      if (!is_last) out.add(next, label);
      // What the disk held just now may itself come back later.
      next.image = is_last ? Disk{} : state.disks[disk];
      next.image_of = is_last ? 0 : disk;
      out.add(next, label);
    }
  }
};

int main(int argc, char** argv) {
  const std::vector<Set> two_at_once = {0b00111, 0b11100};
  const std::vector<Set> one_by_one = {0b00111, 0b01011, 0b11001};
  const std::vector<Set> lone_keeper = {0b001, 0b010, 0b100};
  Cases cases(argc, argv);

  cases.run("quick: design", kHolds, Register{.attaches = 2});
  cases.run("design, fixed keepers", kHolds, Register{.rollbacks = 2});
  cases.run("design, late Accepts", kHolds, Register{.late_accepts = true});
  cases.run("design, two keepers change at once", kHolds, Register{.keeper_sets = two_at_once});
  cases.run("design, a change of keepers and two rollbacks", kHolds,
            Register{.keeper_sets = two_at_once, .attaches = 2, .rollbacks = 2});
  cases.run("design, keepers change one by one", kHolds,
            Register{.keeper_sets = one_by_one, .attaches = 2, .applies = 3});
  cases.run("design, a lone keeper", kHolds, Register{.keeper_sets = lone_keeper, .applies = 3, .rollbacks = 2});
  cases.run("design, forced applies", kHolds, Register{.attaches = 4, .may_force = true});

  cases.run("quick: without the store in the quorum", kBreaks, Register{.store_counts = false});
  cases.run("without saved promises", kBreaks, Register{.attaches = 4, .rollbacks = 2, .promises_are_saved = false});
  cases.run("without preparing the keepers that a value names", kBreaks,
            Register{.keeper_sets = two_at_once, .attaches = 2, .prepares_the_values_keepers = false});
  cases.run("without most of the old keepers", kBreaks,
            Register{.keeper_sets = two_at_once, .attaches = 2, .needs_old_keepers = false});
  cases.run("without most of the new keepers", kBreaks,
            Register{.keeper_sets = two_at_once, .needs_new_keepers = false});
  cases.run("without rewriting a keeper", kBreaks, Register{.rollbacks = 3, .rewrites_a_keeper_that_is_behind = false});
  cases.run("without ancestry", kBreaks, Register{.attaches = 4, .may_force = true, .checks_ancestry = false});

  cases.run("quick: limit: the store and one keeper go back", kBreaks,
            Register{.attaches = 2, .rollbacks = 2, .store_and_keeper_go_back_together = true});
  cases.run("limit: a former keeper is wiped", kBreaks,
            Register{.keeper_sets = one_by_one, .attaches = 2, .former_keepers_are_wiped = true});
  return cases.exit_code();
}
