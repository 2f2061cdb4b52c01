// A request for several receivers, and its withdrawal, across lives of the leader and a store that goes back.
//
// Checked: a final outcome never changes; nothing takes effect after its final outcome; a withdrawal and its target are
// never both acknowledged; and once a withdrawal is acknowledged, no receiver holds or plays its target.
// Abstracted: each table is safe (table.cpp), so only the store goes back here. The leader may accept or refuse any
// try, since the plant may have changed between tries.
#include "search.hpp"

constexpr int kReceivers = 3;

enum Id { kChange, kWithdrawal, kIds };
enum Result : Byte { kNone, kRefused, kNoPart, kDone, kOvertaken, kArmed, kFired };  ///< the last two are still open
enum Outcome : Byte { kOpen, kSaidRefused, kSaidAcknowledged, kSaidSuperseded };
enum Order : Byte { kNoOrder, kRun, kRefuse };

struct Receipt {
  Result result = kNone;
  Set receivers = 0;
};

struct Entry {
  Order order = kNoOrder;
  Set receivers = 0;
  bool is_inherited = false;  ///< from an earlier life of the leader
};

struct Table {
  Receipt receipts[kIds];
  bool has_share = false;
};

struct Store {
  Table mirrors[kReceivers];
  Entry mailboxes[kReceivers][kIds];
  Outcome log[kIds] = {};
  Set would_prove_old = 0;  ///< the receivers that have had a session which this store does not know
};

enum class Kind { patch, recall, armed_patch };

struct Requests {
  Kind kind = Kind::patch;
  int receivers = 3;
  int rollbacks = 2;
  bool has_ticket = false;

  // Rules.
  bool receipts_list_the_receivers = true;
  bool bare_recalls_go_to_every_live_receiver = true;
  bool recalls_wait_for_unheard_receivers = true;
  bool outcomes_wait_for_entries = true;
  bool refusals_wait_for_all = true;
  bool withdrawals_follow_the_targets_list = true;
  bool withdrawals_leave_a_receipt_for_the_target = true;
  bool the_leader_closes_cues = true;

  // The fault model. A recall may be sent again to a leader that has lost it, and hears only those that were left out.
  bool only_those_left_out_are_heard = false;

  struct State {
    Table tables[kReceivers];
    Store store;
    Store image;
    Set live = 0;      ///< at some time in this life of the leader
    Set were_off = 0;  ///< the receivers that were left out of the recall because they were silent
    Outcome said[kIds] = {};
    bool was_sent = false;
    Byte rollbacks = 0;
  };

  State initial() const {
    State state;
    state.tables[0].has_share = kind == Kind::recall;
    return state;
  }

  Set all() const { return only(receivers) - 1; }

  void steps(const State& state, Steps<State>& out) const {
    for (const Id id : {kChange, kWithdrawal}) {
      if (id == kWithdrawal && (kind != Kind::armed_patch || !state.was_sent)) continue;
      for (const Order order : {kRun, kRefuse}) {
        for (Set silent = 0; silent <= (kind == Kind::recall ? all() : 0); ++silent)
          take(state, id, order, silent, out);
      }
      answer(state, id, out);
    }
    for (int receiver = 0; receiver < receivers; ++receiver) {
      report(state, receiver, out);
      deliver(state, receiver, out);
      fire_or_close(state, receiver, out);
      save_scene(state, receiver, out);
    }
    restart(state, out);
  }

  /// The receivers that this id's receipts list. If the store has no receipt, those that its entries list.
  Set listed(const Store& store, Id id) const {
    Set by_receipts = 0;
    Set by_entries = 0;
    for (int each = 0; each < receivers; ++each) {
      if (receipts_list_the_receivers) by_receipts |= store.mirrors[each].receipts[id].receivers;
      by_entries |= store.mailboxes[each][id].receivers;
    }
    return by_receipts ? by_receipts : by_entries;
  }

  /// The receivers of a request that the store does not know.
  Set choose(const State& state, Id id, Set silent) const {
    if (id == kWithdrawal && withdrawals_follow_the_targets_list) {
      return listed(state.store, kChange) ? listed(state.store, kChange) : all();
    }
    Set set = all();
    for (int each = 0; each < receivers; ++each) {
      const Table& mirror = state.store.mirrors[each];
      const bool is_known = has(state.live, each) || !recalls_wait_for_unheard_receivers;
      const bool may_skip = has_ticket || has(silent, each) || !bare_recalls_go_to_every_live_receiver;
      if (kind == Kind::recall && is_known && may_skip && !mirror.has_share) set &= ~only(each);
      const bool has_cue = mirror.receipts[kChange].result || state.store.mailboxes[each][kChange].order;
      if (id == kWithdrawal && is_known && !has_cue) set &= ~only(each);
    }
    return set;
  }

  /// A first try, a retry or a late copy. A late copy's ticket is stale, or else the log still has its outcome.
  void take(State next, Id id, Order order, Set silent, Steps<State>& out) const {
    if (next.store.log[id] || (has_ticket && next.said[id])) return;
    const bool hears_a_witness = !next.were_off || (next.live & ~next.were_off);
    if (!hears_a_witness && !only_those_left_out_are_heard) return;
    Set set = listed(next.store, id);
    if (set == 0) {
      set = choose(next, id, silent);
      if (set == 0) return;
      if (!has_ticket) next.were_off |= silent & ~set;
    }
    for (int each = 0; each < receivers; ++each) {
      Entry& entry = next.store.mailboxes[each][id];
      if (has(set, each) && !entry.order && !next.store.mirrors[each].receipts[id].result) entry = {order, set};
    }
    next.was_sent = true;
    static constexpr const char* kTexts[kIds][2] = {
        {"the change comes, and is accepted for $", "the change comes, and a refusal is queued for $"},
        {"the withdrawal comes, and is accepted for $", "the withdrawal comes, and a refusal is queued for $"}};
    out.add(next, {kTexts[id][order == kRefuse], set});
  }

  void deliver(State next, int receiver, Steps<State>& out) const {
    if (!has(next.live, receiver)) return;
    // Either entry may be the first in the mailbox.
    for (const State before = next; const Id id : {kChange, kWithdrawal}) {
      next = before;
      const Entry entry = next.store.mailboxes[receiver][id];
      Table& table = next.tables[receiver];
      Receipt& receipt = table.receipts[id];
      if (!entry.order || receipt.result) continue;
      receipt = {kDone, entry.receivers};
      const char* too_late = next.said[id] ? "a request took effect after its final outcome" : nullptr;
      Receipt& target = table.receipts[kChange];
      if (entry.order == kRefuse || (id == kWithdrawal && target.result == kDone)) {
        receipt.result = kRefused;
        out.add(next, {id == kChange ? "@ saves the change's refusal" : "@ saves the withdrawal's refusal", receiver});
      } else if (id == kWithdrawal) {
        if (target.result >= kArmed) target.result = kOvertaken;
        if (!target.result && withdrawals_leave_a_receipt_for_the_target) target = {kOvertaken, entry.receivers};
        out.add(next, {"@ takes the withdrawal", receiver}, too_late);
      } else if (kind == Kind::armed_patch) {
        receipt.result = kArmed;
        if (next.said[kWithdrawal] == kSaidAcknowledged) too_late = "a withdrawn change was armed";
        out.add(next, {"@ is armed", receiver}, too_late);
      } else if (kind == Kind::recall && !table.has_share) {
        receipt.result = kNoPart;
        out.add(next, {"@ has no part, and saves a receipt", receiver});
      } else {
        out.add(next, {"@ switches", receiver}, too_late);
        receipt.result = kOvertaken;
        out.add(next, {"@ switches, and is overtaken", receiver}, too_late);
      }
    }
  }

  /// A cue fires by itself. The leader closes its receipt through the mailbox, and so behind any withdrawal.
  void fire_or_close(State next, int receiver, Steps<State>& out) const {
    Result& result = next.tables[receiver].receipts[kChange].result;
    if (result == kArmed) {
      result = kFired;
      return out.add(next, {"@'s cue fires", receiver});
    }
    if (result != kFired || !has(next.live, receiver) || next.store.mailboxes[receiver][kWithdrawal].order) return;
    result = kDone;
    out.add(next, {"the leader closes @'s cue", receiver});
  }

  /// Another request saves the scene again, with or without this receiver. It runs behind any recall in the mailbox.
  void save_scene(State next, int receiver, Steps<State>& out) const {
    if (kind != Kind::recall || !has(next.live, receiver) || next.store.mailboxes[receiver][kChange].order) return;
    const bool joins = !next.tables[receiver].has_share;
    next.tables[receiver].has_share = next.store.mirrors[receiver].has_share = joins;
    out.add(next, {joins ? "a save adds @ to the scene" : "a save drops @ from the scene", receiver});
  }

  void report(State next, int receiver, Steps<State>& out) const {
    const bool attaches = !has(next.live, receiver);
    next.store.mirrors[receiver] = next.tables[receiver];
    for (const Id id : {kChange, kWithdrawal}) {
      Entry& entry = next.store.mailboxes[receiver][id];
      const bool is_forgotten = entry.is_inherited && has(next.store.would_prove_old, receiver);
      if (is_forgotten || next.tables[receiver].receipts[id].result) entry = {};
    }
    next.live |= only(receiver);
    next.store.would_prove_old &= ~only(receiver);
    if (attaches && next.rollbacks < rollbacks) next.image.would_prove_old |= only(receiver);
    out.add(next, {attaches ? "@ attaches" : "@ reports", receiver});
  }

  Outcome outcome(const State& state, Id id) const {
    Set set = listed(state.store, id);
    if (!receipts_list_the_receivers) set |= choose(state, id, all());
    bool any_open = set == 0 || (kind == Kind::recall && recalls_wait_for_unheard_receivers && state.live != all());
    bool any_refused = false;
    bool all_refused = true;
    bool all_good = true;
    for (int each = 0; each < receivers; ++each) {
      any_open |= outcomes_wait_for_entries && state.store.mailboxes[each][id].order;
      if (!has(set, each)) continue;
      Result result = state.store.mirrors[each].receipts[id].result;
      if (result == kFired && !the_leader_closes_cues) result = kDone;
      any_open |= result == kNone || result >= kArmed;
      any_refused |= result == kRefused;
      all_refused &= result == kRefused;
      all_good &= result == kDone || result == kNoPart;
    }
    if (any_refused && !refusals_wait_for_all) return kSaidRefused;
    return any_open ? kOpen : all_refused ? kSaidRefused : all_good ? kSaidAcknowledged : kSaidSuperseded;
  }

  void answer(State next, Id id, Steps<State>& out) const {
    const Outcome now = outcome(next, id);
    if (next.store.log[id] || now == kOpen || (has_ticket && next.said[id])) return;
    const char* broken = next.said[id] && next.said[id] != now ? "a final outcome changed" : nullptr;
    next.said[id] = next.store.log[id] = now;
    if (next.said[kChange] == kSaidAcknowledged && next.said[kWithdrawal] == kSaidAcknowledged) {
      broken = "a change and its withdrawal were both acknowledged";
    }
    for (int each = 0; each < receivers && next.said[kWithdrawal] == kSaidAcknowledged; ++each) {
      const Result result = next.tables[each].receipts[kChange].result;
      if (result == kDone || result >= kArmed) broken = "a withdrawn change stands";
    }
    static constexpr const char* kTexts[kIds][4] = {
        {"", "the change is `refused`", "the change is `acknowledged`", "the change is `superseded`"},
        {"", "the withdrawal is `refused`", "the withdrawal is `acknowledged`", "the withdrawal is `superseded`"}};
    out.add(next, {kTexts[id][now]}, broken);
  }

  static void begin_life(State& state) {
    state.live = 0;
    for (auto& mailbox : state.store.mailboxes) {
      for (Entry& entry : mailbox) entry.is_inherited = entry.order != kNoOrder;
    }
  }

  void restart(const State& state, Steps<State>& out) const {
    State next = state;
    begin_life(next);
    out.add(next, {"the controller restarts"});
    if (state.rollbacks == rollbacks) return;
    next = state;
    begin_life(next);
    next.image = next.store;
    next.store = state.store;
    next.live = state.live;
    out.add(next, {"the store is copied"});
    for (const bool to_image : {false, true}) {
      next = state;
      next.store = to_image ? state.image : Store{};
      begin_life(next);
      if (++next.rollbacks == rollbacks) next.image = Store{};
      out.add(next, {to_image ? "the store goes back to its copy" : "the store is lost"});
    }
  }
};

int main(int argc, char** argv) {
  Cases cases(argc, argv);
  const Requests patch{.kind = Kind::patch, .receivers = 3};
  const Requests recall{.kind = Kind::recall, .receivers = 2, .rollbacks = 3};
  const Requests armed{.kind = Kind::armed_patch, .receivers = 2};
  const auto with = [](Requests model, bool Requests::*flag) {
    model.*flag = true;
    return model;
  };
  const auto without = [](Requests model, bool Requests::*rule) {
    model.*rule = false;
    return model;
  };

  cases.run("quick: design, a patch", kHolds, Requests{.kind = Kind::patch, .receivers = 2, .rollbacks = 1});
  cases.run("quick: design, a recall", kHolds, Requests{.kind = Kind::recall, .receivers = 2, .rollbacks = 1});
  cases.run("design, a patch", kHolds, patch);
  cases.run("design, a recall", kHolds, recall);
  cases.run("design, a recall at three receivers", kHolds, Requests{.kind = Kind::recall, .rollbacks = 1});
  cases.run("design, a recall with a ticket", kHolds, with(recall, &Requests::has_ticket));
  cases.run("design, a withdrawal", kHolds, armed);

  cases.run("without the list in a receipt", kBreaks, without(recall, &Requests::receipts_list_the_receivers));
  cases.run("without receipts at those with no part", kBreaks,
            without(recall, &Requests::bare_recalls_go_to_every_live_receiver));
  cases.run("without waiting for the unheard", kBreaks,
            without(with(recall, &Requests::has_ticket), &Requests::recalls_wait_for_unheard_receivers));
  cases.run("quick: without waiting for entries", kBreaks,
            without(with(recall, &Requests::has_ticket), &Requests::outcomes_wait_for_entries));
  cases.run("quick: without a refusal's wait", kBreaks, without(patch, &Requests::refusals_wait_for_all));
  cases.run("quick: without the target's list", kBreaks,
            without(armed, &Requests::withdrawals_follow_the_targets_list));
  cases.run("quick: without a receipt for the target", kBreaks,
            without(armed, &Requests::withdrawals_leave_a_receipt_for_the_target));
  cases.run("without the leader closing cues", kBreaks, without(armed, &Requests::the_leader_closes_cues));

  cases.run("limit: no ticket, and only those left out are heard", kBreaks,
            with(recall, &Requests::only_those_left_out_are_heard));
  return cases.exit_code();
}
