// One receiver's table, its mirror in the store, and two requests with tickets.
//
// Checked: an acknowledged change is never lost or reordered, and a request that its client gave up never overwrites
// one that was acknowledged later. Any message may be lost. With `replays`, one at a time may arrive at any later
// moment, any number of times. The receiver may say Hello at any moment, which covers every Invite.
#include <tuple>

#include "search.hpp"

/// Up to two request ids, 1 and 2, in order.
struct Ids {
  Byte first = 0;
  Byte second = 0;

  bool contains(int id) const { return first == id || second == id; }
  bool is_prefix_of(Ids other) const { return !first || (first == other.first && (!second || second == other.second)); }
  void append(Byte id) { (first ? second : first) = id; }
  void remove(int id) {
    if (first == id) first = std::exchange(second, 0);
    if (second == id) second = 0;
  }
};

struct Table {
  Byte epoch = 0;
  Byte seq = 0;
  Byte minor = 0;
  Byte session = 0;
  Ids receipts;
};

struct Store {
  Table mirror;
  Byte granted = 0;
  Set sessions = 0;
  Ids mailbox;
};

enum Type : Byte { kNoMessage, kHello, kGrant, kReport, kOp };

struct Message {
  Type type = kNoMessage;
  Byte challenge = 0;
  Byte epoch = 0;
  Byte session = 0;
  Byte request = 0;
  Table table;
};

struct Leader {
  Byte session = 0;
  bool live = false;
  Set accepted = 0;  ///< the requests that it took in this life
  Set tickets = 0;   ///< the requests that have been sent under this life's ticket
};

struct Tables {
  // Bounds.
  int grants = 3;
  int restarts = 2;
  int rollbacks = 2;
  bool replays = false;

  // Rules.
  bool stamps_have_epochs = true;
  bool own_events_are_minor = true;
  bool old_stores_forget = true;
  bool sessions_show_an_old_store = true;
  bool checks_tickets = true;
  bool forgetting_draws_a_ticket = true;
  bool checks_challenges = true;
  bool checks_an_ops_session = true;

  // The fault model.
  bool both_go_back_together = false;

  struct State {
    Table table;
    bool attached = false;
    Byte challenge = 0;
    Store store;
    Leader leader;
    Table table_image;
    Store store_image;
    Message late;
    bool table_gone_back = false;
    bool store_gone_back = false;
    bool cue_fired = false;
    Set sent = 0;
    bool first_is_given_up = false;  ///< request 2 was sent, and request 1 has not been retried since
    Ids acknowledged;
    Byte grants = 0;
    Byte restarts = 0;
    Byte rollbacks = 0;
  };

  State initial() const { return {}; }

  void steps(const State& state, Steps<State>& out) const {
    send(state, {kHello, state.challenge, state.table.epoch, state.table.session}, out);
    if (state.attached) send(state, {.type = kReport, .table = state.table}, out);
    if (state.leader.live && state.store.mailbox.first) {
      send(state, {.type = kOp, .session = state.leader.session, .request = state.store.mailbox.first}, out);
    }
    receive(state, state.late, out);
    fire_cue(state, out);
    request(state, 1, out);
    if (has(state.sent, 1)) request(state, 2, out);
    restart_receiver(state, out);
    restart_controller(state, out);
  }

  auto stamp(const Table& table) const {
    return std::tuple(stamps_have_epochs ? table.epoch : 0, table.seq, table.minor);
  }

  void send(State next, const Message& message, Steps<State>& out) const {
    static constexpr const char* kHeldUp[] = {"", "a Hello is held up", "a Grant is held up", "a Report is held up",
                                              "an Op is held up"};
    if (message.type == kGrant) out.add(next, {"the Grant of epoch # is lost", message.epoch});
    receive(next, message, out);
    next.late = message;
    if (replays) out.add(next, {kHeldUp[message.type]});
  }

  void receive(const State& state, const Message& message, Steps<State>& out) const {
    if (message.type == kHello) on_hello(state, message, out);
    if (message.type == kGrant) on_grant(state, message, out);
    if (message.type == kReport) on_report(state, message.table, out);
    if (message.type == kOp) on_op(state, message, out);
  }

  void on_hello(State next, const Message& hello, Steps<State>& out) const {
    if (next.grants == grants) return;
    Store& store = next.store;
    const bool is_old = sessions_show_an_old_store
                            ? hello.epoch > store.mirror.epoch && !has(store.sessions, hello.session)
                            : hello.epoch > store.granted;
    for (const int id : {1, 2}) {
      if (is_old && old_stores_forget && !has(next.leader.accepted, id)) store.mailbox.remove(id);
    }
    if (is_old && forgetting_draws_a_ticket) next.leader.tickets = 0;
    store.granted = std::max(store.granted, hello.epoch) + 1;
    next.leader.session = ++next.grants;
    next.leader.live = false;
    store.sessions |= only(next.leader.session);
    send(next, {kGrant, hello.challenge, store.granted, next.leader.session, 0, store.mirror}, out);
  }

  static const char* check_table(const State& state) {
    return state.acknowledged.is_prefix_of(state.table.receipts) ? nullptr : "an acknowledged change was lost";
  }

  void on_grant(State next, const Message& grant, Steps<State>& out) const {
    if (checks_challenges && grant.challenge != next.challenge) return;
    Table& table = next.table;
    if (stamp(grant.table) > stamp(table)) table = grant.table;
    table = {grant.epoch, stamps_have_epochs ? Byte{0} : table.seq, 0, grant.session, table.receipts};
    next.attached = true;
    ++next.challenge;
    out.add(next, {"the receiver attaches in epoch #", grant.epoch}, check_table(next));
  }

  void on_report(State next, const Table& table, Steps<State>& out) const {
    if (table.session != next.leader.session || stamp(table) < stamp(next.store.mirror)) return;
    next.store.mirror = table;
    next.store.sessions = 0;
    for (const int id : {1, 2}) {
      if (table.receipts.contains(id)) next.store.mailbox.remove(id);
    }
    next.leader.live = true;
    next.store_gone_back = false;
    if (next.attached && next.table.session == next.leader.session) next.table_gone_back = false;
    const char* broken = next.acknowledged.is_prefix_of(table.receipts) ? nullptr : "a final outcome changed";
    next.acknowledged = table.receipts;
    out.add(next, {"the mirror takes a Report"}, broken || !next.attached ? broken : check_table(next));
  }

  void on_op(State next, const Message& op, Steps<State>& out) const {
    if (!next.attached || next.table.receipts.contains(op.request)) return;
    if (checks_an_ops_session && op.session != next.table.session) return;
    next.table.receipts.append(op.request);
    ++next.table.seq;
    const bool overwrites = op.request == 1 && next.first_is_given_up && next.acknowledged.contains(2);
    out.add(next, {"the receiver runs request #", op.request},
            overwrites ? "a request that was given up overwrote a later one" : check_table(next));
  }

  void fire_cue(State next, Steps<State>& out) const {
    if (std::exchange(next.cue_fired, true)) return;
    ++(next.attached || !own_events_are_minor ? next.table.seq : next.table.minor);
    out.add(next, {"a cue fires"});
  }

  /// The client sends the request under the present ticket, or an earlier copy of it arrives.
  void request(const State& state, Byte id, Steps<State>& out) const {
    for (const bool is_late_copy : {false, true}) {
      State next = state;
      if (is_late_copy) {
        if (!has(checks_tickets ? next.leader.tickets : next.sent, id)) continue;
      } else {
        if (next.acknowledged.contains(id)) continue;
        if (id == 1 || !has(next.sent, 2)) next.first_is_given_up = id == 2;
        next.sent |= only(id);
        next.leader.tickets |= only(id);
      }
      if (!next.store.mirror.receipts.contains(id) && !next.store.mailbox.contains(id)) {
        next.store.mailbox.append(id);
        next.leader.accepted |= only(id);
      }
      out.add(next, {is_late_copy ? "a late copy of request # comes" : "request # comes", id});
    }
  }

  void restart_receiver(const State& state, Steps<State>& out) const {
    State restarted = state;
    restarted.attached = false;
    ++restarted.challenge;
    restart(state, restarted, &State::table, &State::table_image, &State::table_gone_back, state.store_gone_back,
            {"the receiver's disk is copied", "the receiver restarts", "the receiver's disk is lost",
             "the receiver's disk goes back to its copy"},
            out);
  }

  void restart_controller(const State& state, Steps<State>& out) const {
    State restarted = state;
    restarted.leader = {};
    restart(state, restarted, &State::store, &State::store_image, &State::store_gone_back, state.table_gone_back,
            {"the store is copied", "the controller restarts", "the store is lost", "the store goes back to its copy"},
            out);
  }

  struct Texts {
    const char* copied;
    const char* kept;
    const char* lost;
    const char* older;
  };

  /// One end restarts with its disk kept, empty, or as any earlier copy. What it held may itself come back later.
  template <class Disk>
  void restart(const State& state, State restarted, Disk State::*disk, Disk State::*image, bool State::*gone_back,
               bool other_has_gone_back, Texts texts, Steps<State>& out) const {
    if (restarted.restarts++ == restarts) return;
    out.add(restarted, {texts.kept});
    if (restarted.rollbacks++ == rollbacks) return;
    State copied = state;
    copied.*image = state.*disk;
    out.add(copied, {texts.copied});
    if (other_has_gone_back && !both_go_back_together) return;
    restarted.*gone_back = true;
    for (const bool is_lost : {true, false}) {
      for (const Disk& next_image : {state.*image, state.*disk}) {
        State next = restarted;
        next.*disk = is_lost ? Disk{} : state.*image;
        next.*image = next_image;
        if (next.rollbacks == rollbacks) {
          next.table_image = {};
          next.store_image = {};
        }
        out.add(next, {is_lost ? texts.lost : texts.older});
      }
    }
  }
};

int main(int argc, char** argv) {
  Cases cases(argc, argv);
  cases.run("quick: design", kHolds, Tables{.grants = 2, .restarts = 1, .rollbacks = 1});
  cases.run("design", kHolds, Tables{});
  cases.run("design, with replays", kHolds, Tables{.grants = 2, .rollbacks = 1, .replays = true});
  cases.run("without epochs", kBreaks, Tables{.stamps_have_epochs = false});
  cases.run("quick: without `minor`", kBreaks, Tables{.own_events_are_minor = false});
  cases.run("without forgetting", kBreaks, Tables{.old_stores_forget = false});
  cases.run("without the list of sessions", kBreaks, Tables{.sessions_show_an_old_store = false});
  cases.run("without tickets", kBreaks, Tables{.checks_tickets = false});
  cases.run("without a new ticket on forgetting", kBreaks, Tables{.forgetting_draws_a_ticket = false});
  cases.run("quick: without the challenge", kBreaks,
            Tables{.grants = 2, .rollbacks = 1, .replays = true, .checks_challenges = false});
  cases.run("without an Op's session", kBreaks,
            Tables{.grants = 2, .rollbacks = 1, .replays = true, .checks_an_ops_session = false});
  cases.run("quick: limit: both disks go back", kBreaks, Tables{.both_go_back_together = true});
  return cases.exit_code();
}
