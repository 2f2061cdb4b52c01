// One table and two boxes: box A is replaced by the spare B, and is later switched on again with its disk.
//
// Checked: while its own disk lasts, the spare never loses an edit that was acknowledged at it.
// Abstracted: an attach and an edit are each one step (table.cpp has their messages). Only the store goes back.
#include <tuple>

#include "search.hpp"

constexpr int kSpare = 1;

struct Table {
  Byte placed = 0;  ///< the version of the show that gave the writer its place
  Byte epoch = 0;
  Byte seq = 0;
  Set edits = 0;
};

struct Store {
  Table mirror;
  Byte version = 0;  ///< in version 0 box A has the place, and in version 1 the spare
};

struct Spare {
  int epochs = 5;
  int edits = 3;
  bool stamps_begin_with_placed = true;

  struct State {
    Table tables[2];
    Store store;
    Store image;
    bool live = false;
    Set acknowledged_at_spare = 0;
    Byte edits = 0;
  };

  State initial() const { return {}; }

  auto stamp(const Table& table) const {
    return std::tuple(stamps_begin_with_placed ? table.placed : 0, table.epoch, table.seq);
  }

  void steps(const State& state, Steps<State>& out) const {
    attach(state, out);
    edit(state, out);
    State next = state;
    next.image = state.store;
    out.add(next, {"the store is copied"});
    next = state;
    next.live = false;
    next.store.version = 1;
    out.add(next, {"the leader commits, or learns, that B has replaced A"});
    next.store = state.image;
    out.add(next, {"the store goes back"});
  }

  void attach(State next, Steps<State>& out) const {
    const Byte box = next.store.version;
    Table& table = next.tables[box];
    const Byte epoch = std::max(table.epoch, next.store.mirror.epoch) + 1;
    if (epoch > epochs) return;
    if (stamp(next.store.mirror) > stamp(table)) table = next.store.mirror;
    next.store.mirror = table = {next.store.version, epoch, 0, table.edits};
    next.live = true;
    const bool is_lost = box == kSpare && (next.acknowledged_at_spare & ~table.edits);
    out.add(next, {"@ attaches in epoch #", box, epoch}, is_lost ? "an acknowledged edit was lost" : nullptr);
  }

  void edit(State next, Steps<State>& out) const {
    if (!next.live || next.edits == edits) return;
    const int box = next.store.version;
    const Set edit = only(next.edits++);
    next.tables[box].edits |= edit;
    ++next.tables[box].seq;
    next.store.mirror = next.tables[box];
    if (box == kSpare) next.acknowledged_at_spare |= edit;
    out.add(next, {"an edit is acknowledged at @", box});
  }
};

int main(int argc, char** argv) {
  Cases cases(argc, argv);
  cases.run("quick: design", kHolds, Spare{});
  cases.run("quick: without `placed`", kBreaks, Spare{.stamps_begin_with_placed = false});
  return cases.exit_code();
}
