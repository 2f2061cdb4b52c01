// One stream's name, resolved by a leader whose store may be old and whose keepers may be off.
//
// Checked: once an apply that gives the name to a stream is acknowledged, no later edit gets an earlier stream by that
// name, and none is refused for an unknown name while the name stands.
// Abstracted: the register is right (register.cpp), so an attached leader has the latest version.
#include "search.hpp"

constexpr int kBoxes = 4;  ///< A and B are receivers. C and D are senders, or a sender and its spare.
constexpr Set kReceivers = 0b0011;
constexpr int kFirstSender = 2;
constexpr int kVersions = 4;
constexpr Byte kNothing = 0;

/// What the name means in one version. Streams are numbered from 1, in the order in which they took the name.
struct Meaning {
  Byte stream = kNothing;
  Byte sender = 0;
};

struct Edit {
  Byte stream = kNothing;
  Byte receiver = 0;
  Byte owed = kNothing;  ///< for the check only: the stream that had been acknowledged when the edit came
};

struct Store {
  Byte version = 0;
  Edit queued;
};

/// Who must have saved an apply that moves the name, and so who must be heard before the name is used.
enum class Witness {
  receivers,  ///< the design
  sender,     ///< a rejected rule: the sender of the stream that had the name
  nobody,
};

struct Names {
  // Bounds.
  int boxes = 3;
  int applies = kVersions - 1;
  int rollbacks = 2;

  // Rules.
  Witness witness = Witness::receivers;
  bool waits_until_the_receiver_is_heard = true;
  bool forgets_entries_on_a_later_version = true;
  bool refuses_only_when_attached = true;

  // The fault model.
  bool store_and_box_go_back_together = false;
  bool a_switched_off_receiver_returns = false;

  struct State {
    Meaning meanings[kVersions];
    Byte latest = 0;
    Byte acknowledged = 0;  ///< the latest acknowledged version that gave the name to a new stream
    Byte saved[kBoxes] = {};
    Store store;
    Store image;
    bool attached = false;
    Set heard = 0;  ///< in this life of the leader, and not ahead
    bool store_gone_back = false;
    Set boxes_gone_back = 0;
    Byte rollbacks = 0;
  };

  State initial() const {
    State state;
    state.meanings[0] = {1, kFirstSender};
    return state;
  }

  void steps(const State& state, Steps<State>& out) const {
    attach(state, out);
    apply(state, out);
    acknowledge(state, out);
    run_edit(state, out);
    restart(state, out);
    for (int box = 0; box < boxes; ++box) {
      hear(state, box, out);
      send_settings(state, box, out);
      roll_back_box(state, box, out);
      if (has(kReceivers, box)) take_edit(state, box, out);
    }
  }

  void learn(State& state, int version) const {
    if (version <= state.store.version) return;
    state.store.version = version;
    if (forgets_entries_on_a_later_version) state.store.queued = {};
  }

  void attach(State next, Steps<State>& out) const {
    learn(next, next.latest);
    next.attached = true;
    next.store_gone_back = false;
    out.add(next, {"the leader attaches to the keepers"});
  }

  void hear(State next, int box, Steps<State>& out) const {
    learn(next, next.saved[box]);
    next.heard |= only(box);
    out.add(next, {"the leader hears @, which runs v#", box, next.saved[box]});
  }

  void send_settings(State next, int box, Steps<State>& out) const {
    if (!has(next.heard, box)) return;
    next.saved[box] = next.store.version;
    next.boxes_gone_back &= ~only(box);
    out.add(next, {"@ saves v#", box, next.saved[box]});
  }

  void apply(const State& state, Steps<State>& out) const {
    if (!state.attached || state.latest == applies) return;
    const auto commit = [&](Meaning meaning, const char* text) {
      State next = state;
      next.store.version = ++next.latest;
      next.meanings[next.latest] = meaning;
      out.add(next, {text, next.latest, meaning.sender});
    };
    const Meaning now = state.meanings[state.latest];
    Byte unused = 0;
    for (const Meaning& each : state.meanings) unused = std::max<Byte>(unused, each.stream + 1);
    for (Byte sender = kFirstSender; sender < boxes; ++sender) {
      if (now.stream != kNothing && sender != now.sender) commit({now.stream, sender}, "v# moves the stream to box @");
      commit({unused, sender}, "v# gives the name to a new stream of @");
    }
    if (now.stream != kNothing) commit({}, "v# renames the stream");
  }

  void acknowledge(const State& state, Steps<State>& out) const {
    for (int version = state.acknowledged + 1; version <= state.store.version; ++version) {
      const Meaning before = state.meanings[version - 1];
      if (state.meanings[version].stream <= before.stream) continue;
      Set awaited = witness == Witness::receivers ? kReceivers : 0;
      if (witness == Witness::sender) {
        // Every apply so far that took the name from a stream has reached that stream's sender.
        for (int earlier = 0; earlier < version; ++earlier) {
          const Meaning held = state.meanings[earlier];
          if (held.stream != kNothing && held.stream != state.meanings[earlier + 1].stream)
            awaited |= only(held.sender);
        }
      }
      if (a_switched_off_receiver_returns) awaited &= state.heard;
      for (int box = 0; box < kBoxes; ++box) {
        if (has(state.heard, box) && state.saved[box] >= version) awaited &= ~only(box);
      }
      State next = state;
      next.acknowledged = version;
      if (awaited == 0) out.add(next, {"v# is acknowledged", version});
    }
  }

  void take_edit(State next, Byte receiver, Steps<State>& out) const {
    if (next.store.queued.stream != kNothing) return;
    const Byte stream = next.meanings[next.store.version].stream;
    if (stream != kNothing) {
      next.store.queued = {stream, receiver, next.meanings[next.acknowledged].stream};
      return out.add(next, {"an edit for @ is queued, with the name read by v#", receiver, next.store.version});
    }
    if (refuses_only_when_attached && !next.attached) return;
    const bool name_stands = std::all_of(next.meanings + next.acknowledged, next.meanings + next.latest + 1,
                                         [](Meaning each) { return each.stream != kNothing; });
    out.add(next, {"an edit is refused by v#", next.store.version}, name_stands ? "a good name was refused" : nullptr);
  }

  void run_edit(State next, Steps<State>& out) const {
    const Edit edit = next.store.queued;
    if (edit.stream == kNothing || (waits_until_the_receiver_is_heard && !has(next.heard, edit.receiver))) return;
    const bool sender_is_heard = has(next.heard, next.meanings[next.store.version].sender);
    if (witness == Witness::sender && !next.attached && !sender_is_heard) return;
    next.store.queued = {};
    out.add(next, {"@ runs the edit", edit.receiver},
            edit.stream < edit.owed ? "the wrong stream was routed" : nullptr);
  }

  void restart(const State& state, Steps<State>& out) const {
    State next = state;
    next.attached = false;
    next.heard = 0;
    out.add(next, {"the controller restarts"});
    if (state.rollbacks == rollbacks) return;
    State copied = state;
    copied.image = state.store;
    out.add(copied, {"the store is copied"});
    if (state.boxes_gone_back && !store_and_box_go_back_together) return;
    if (++next.rollbacks == rollbacks) next.image = {};
    next.store_gone_back = true;
    next.store = {};
    out.add(next, {"the store is lost, and the controller starts from the first file"});
    next.store = state.image;
    out.add(next, {"the store goes back to its copy"});
  }

  void roll_back_box(const State& state, int box, Steps<State>& out) const {
    if (state.rollbacks == rollbacks || (state.store_gone_back && !store_and_box_go_back_together)) return;
    for (int version = 0; version < state.saved[box]; ++version) {
      State next = state;
      if (++next.rollbacks == rollbacks) next.image = {};
      next.saved[box] = version;
      next.heard &= ~only(box);
      next.boxes_gone_back |= only(box);
      out.add(next, {"@'s disk goes back to v#", box, version});
    }
  }
};

int main(int argc, char** argv) {
  Cases cases(argc, argv);
  cases.run("quick: design", kHolds, Names{.applies = 2, .rollbacks = 1});
  cases.run("design, one sender", kHolds, Names{});
  cases.run("design, two senders", kHolds, Names{.boxes = 4, .applies = 2, .rollbacks = 1});
  cases.run("rejected: the sender vouches for a name", kBreaks,
            Names{.boxes = 4, .applies = 2, .rollbacks = 1, .witness = Witness::sender});
  cases.run("quick: without the apply's wait", kBreaks, Names{.witness = Witness::nobody});
  cases.run("quick: without hearing the receiver", kBreaks, Names{.waits_until_the_receiver_is_heard = false});
  cases.run("without forgetting entries", kBreaks, Names{.forgets_entries_on_a_later_version = false});
  cases.run("without attaching before a refusal", kBreaks, Names{.refuses_only_when_attached = false});
  cases.run("limit: the store and a receiver go back", kBreaks, Names{.store_and_box_go_back_together = true});
  cases.run("quick: limit: --switched-off", kBreaks, Names{.a_switched_off_receiver_returns = true});
  return cases.exit_code();
}
