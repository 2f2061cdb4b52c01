// One receiver as the leader has it: the mirror of its table, its mailbox, and the session that joins them to it.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/random.hpp"
#include "control/leader/mailbox.hpp"
#include "control/leader/status_link.hpp"
#include "control/plant.hpp"

namespace corvane::control {

/// Runs `op` on a draft as its receiver will: after the cues that were due when it was accepted.
void foresee(Table& draft, const proto::Op& op);

/// A copy that, if `op` is a restore, leaves no shares. That is much quicker to run.
proto::Op without_scenes(const proto::Op& op);

class Mirror {
 public:
  Mirror(Plant::Device device, Life leader, Random random);

  /// Of all its keys in the store.
  static std::string prefix_of(Uid receiver);

  /// Returns how many records were damaged. It is an error if a later build wrote one.
  Result<std::size_t> load(const Contents& store, LocalTime now);

  /// In the present version of the show. One that this version has never had is marked removed.
  const Plant::Device& device() const { return device_; }
  void follow(Plant::Device device);

  /// As the receiver last reported it.
  const Table& table() const { return table_; }
  /// Whether the store holds table().
  bool is_saved() const { return table_.is_saved(); }

  /// Of this id with these contents. Null if there is none.
  const proto::Receipt* receipt(RequestKey request, std::uint64_t digest) const;
  /// Whether the receiver has ever reported to this store.
  bool has_served() const { return table_.stamp().epoch() > 0 || table_.stamp().seq() > 0; }
  /// The version of its table when it first reported to this leader. Until then, the highest possible.
  Version first_reported_version() const { return first_reported_version_; }
  /// How many requests it has taken and not carried through, the armed ones among them.
  std::size_t unproved() const;

  /// What the table will be once its mailbox has run. It may lack the closed receipts.
  const Table& outlook() const { return outlook(true); }
  /// The same, but it may lack the shares too.
  const Table& outlook_of_routes() const { return outlook(false); }
  /// Gives a copy of the present outlook() later, on any thread. A restore that is queued is run only then.
  std::function<Table()> deferred_outlook() const;
  /// The outlook, with just those armed changes fired whose time has come. Empty if outlook() will do.
  std::optional<Table> routes_at(std::optional<ShowTime> time) const;

  /// The streams that it takes from the network now, and all that it has been admitted to.
  Streams streams() const;
  /// Those that `op` would have it join.
  Streams streams_of(const proto::Op& op) const;

  const StatusLink& link() const { return link_; }
  StatusLink& link() { return link_; }

  /// Whether the receiver is attached to this leader and has reported, as far as is known. It may be out of reach.
  bool is_live() const { return has_reported_ && is_attached(); }
  /// Whether that has been so since this leader began, and since it last took a version from the nodes.
  bool has_been_live() const { return has_been_live_ || sessions_.is_final(); }
  /// Whether a receipt can be expected on its disk in a moment.
  bool is_responsive(LocalTime now) const;
  /// It has not been heard, and may have routes, cues and scenes that the store is known to have lost.
  bool is_in_doubt() const { return sessions_.may_be_old() && device_.outputs > 0; }
  /// It has left the show unheard, and the store is known to have lost some of its history.
  bool may_lack_receipts() const { return device_.removed && !has_been_live() && sessions_.may_be_old(); }
  void note_old_store();
  /// This leader has not heard it. An old store looks like a current one, so it may hold more than its mirror.
  bool may_have_more() const { return device_.outputs > 0 && !has_been_live() && (!is_new_ || is_in_doubt()); }
  /// The receiver fell silent while this leader was cut off, so the leader of another store may have patched it.
  bool may_have_changed_leader() const { return may_have_changed_leader_; }
  void note_lost_contact() { may_have_changed_leader_ = has_been_live_ && device_.outputs > 0; }
  /// Another leader has proved to have worked meanwhile, so such a receiver counts as never heard.
  void note_other_leader() {
    has_been_live_ = has_been_live_ && !may_have_changed_leader_;
    if (may_have_changed_leader_ && has_reported_) detach();
  }
  /// This leader's own apply added the device, so no store has lost anything of it.
  void note_new() { is_new_ = true; }

  // ---- The mailbox

  const Mailbox& mailbox() const { return mailbox_; }
  void push(Mailbox::Entry entry);

  /// Null if the request has no entry, or if that may have been sent.
  Mailbox::Entry* edit_unsent(RequestKey request, std::uint64_t digest);
  /// Has the store take a change that was made through edit_unsent().
  void save_entry(RequestKey request, std::uint64_t digest) {
    mailbox_.save_again(mailbox_.number_of(request, digest).value());
  }
  /// Calls `change` with each queued version of the show.
  void edit_versions(const std::function<void(proto::Op&)>& change);
  /// Each queued version names these too, unless it has its own form of them. The store takes that change.
  void name_in_versions(const std::vector<Source>& sources);
  /// The first entry that has not been cleared for sending, if the store has it and the next message has room.
  const Mailbox::Entry* next_to_clear() const;
  /// Clears that entry, after `complete` has had its last word on it.
  void clear_next(const std::function<void(Mailbox::Entry&)>& complete, LocalTime now);

  /// These return whether any request's entry was forgotten.
  bool forget_all();
  /// The inherited entries. If one of this leader's own `is_earlier` than the table, those go too, but for later mutes.
  bool forget_stale(const std::function<bool(const Mailbox::Entry&)>& is_earlier);
  /// See needless_requests().
  bool forget_needless();

  // ---- The session

  StatusLink::News hear(Leg leg, Status&& status, LocalTime arrived, LocalTime now);
  bool has_invited(const proto::Hello& hello) const { return hello.nonce() == nonce_; }
  /// Only one that it has invited. True if it shows the store to be old.
  bool hear(const proto::Hello& hello, LocalTime now);

  enum class Reported : std::uint8_t { nothing, change, first };
  Reported hear(Leg leg, const proto::TableReport& report, LocalTime arrived);

  /// When next_message() should be sent. Only while the receiver runs the present version of the show.
  LocalTime due(LocalTime now) const;
  /// An Invite, a Grant or an Ops. A repeat is the same bytes, so that its pieces add up.
  Message next_message(std::uint64_t released, LocalTime now, Duration lag);
  /// A Release has just left, and may be lost.
  void repeat_soon(LocalTime now) {
    repeat_.restart();
    repeat_.note_sent(now);
  }

  // ---- Saving

  bool has_unsaved() const { return !table_.is_saved() || mailbox_.has_unsaved() || saved_ != revision_; }
  void begin_save(Transaction& transaction);
  /// The table's version, if the store has gained a new one.
  std::optional<Version> end_save();

 private:
  struct Granting {
    proto::Grant grant;
    std::uint64_t revision = 0;  ///< of the record that has its epoch
    LocalTime since;
    std::uint64_t former_session = 0;
    LocalTime offer_at = LocalTime::never();  ///< when to send the mirror alone, if the store still lacks the epoch
    Duration lasts{};
  };
  struct Copy {
    std::uint64_t sequence = 0;
    LocalTime arrived;
  };

  bool is_attached() const { return session_ != 0 && link_.status() && link_.status()->session == session_; }
  const Table& outlook(bool needs_scenes) const;
  bool is_granting(LocalTime now) const;
  void detach();
  void pair_copies(Leg leg, const proto::TableReport& report, LocalTime arrived);
  void note_erasures();
  bool has_cleared() const { return !mailbox_.empty() && mailbox_.entries().begin()->first < cleared_end_; }
  bool forget(const std::function<bool(const Mailbox::Entry&)>& chosen);

  Plant::Device device_;
  Life leader_;
  Random random_;
  Table table_;
  mutable std::optional<Table> outlook_;
  mutable bool outlook_lacks_scenes_ = false;
  Mailbox mailbox_;
  std::uint64_t cleared_end_ = 0;  ///< the entries before this number may be sent
  std::size_t cleared_bytes_ = 0;
  LocalTime progressed_;  ///< when the receiver last took an entry, or was given one after having none
  StatusLink link_;

  proto::SessionsRecord sessions_;
  std::uint64_t revision_ = 0;  ///< these three count the changes of that record
  std::uint64_t saving_ = 0;
  std::uint64_t saved_ = 0;
  Version saving_version_ = 0;
  Version saved_version_ = 0;
  Version first_reported_version_ = ~Version{};

  std::uint64_t nonce_;
  std::uint64_t session_ = 0;
  std::optional<Granting> granting_;
  bool is_new_ = false;
  bool has_reported_ = false;
  bool has_been_live_ = false;
  bool may_have_changed_leader_ = false;
  PerLeg<std::array<Copy, 16>> copies_;  ///< of the last reports to come that way
  std::uint64_t heard_on_both_ = 0;
  std::uint64_t ops_sequence_ = 0;
  bool owes_answer_ = false;
  LocalTime answered_at_;  ///< when the last Ops was made
  Backoff repeat_;
};

using Mirrors = std::map<Uid, Mirror>;

}  // namespace corvane::control
