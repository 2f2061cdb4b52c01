// The controller's copy of one receiver's table, with the operations that wait for a version or for proof.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/key_value.hpp"
#include "control/archive.hpp"
#include "control/messages.hpp"
#include "control/table/admission.hpp"
#include "control/table/operation.hpp"

namespace corvane::control {

/// Counts a ledger's changes, within one spell of leadership.
using Revision = std::uint64_t;

inline constexpr char kOutOfDate[] = "the controller's store was out of date: check the patch, and edit again";

/// An operation that has left the queue, until its outcome is known.
struct Awaited {
  Ticket ticket;
  Change change;
  Version version = 0;
  /// The first version that this leader issued with the change among its feeds: the one to be synced. A cue would be
  /// undone if show time were founded earlier, and an older leader's version could be outranked by a disk's return.
  Version settled = 0;
  ShowTime held_until;                 ///< a later edit of the same outputs gives it this long to be proved
  Outcome verdict = Outcome::pending;  ///< unless it was turned away or overtaken
  std::string reason;
  Revision revision = 0;                        ///< nothing is said of it before this is saved
  std::optional<media::SampleTime> deadline{};  ///< of a withdrawal: the sample of the cue that it takes back
  std::optional<Progress> proved{};             ///< its outcome, which is told once the receiver has saved the receipt
};

/// It is saved whole, so that an operation is in the queue or in the table, and never in both.
class Ledger {
 public:
  static constexpr std::string_view kPrefix = "table/";

  /// The routes and scenes as they would be without an apply that may yet give way, and without those after it.
  struct Undo {
    RequestKey apply = 0;
    ShowVersion show = 0;
    Table table;  ///< of version zero while it is a show file's
  };

  /// The leader under which most devices' disks were last confirmed.
  struct LastLeader {
    std::uint64_t life = 0;  ///< zero if there is none
    bool is_open = false;    ///< devices that have not been heard could make one so
  };

  struct Record {
    Table table;
    std::vector<Operation> queued;
    std::vector<Awaited> awaited;
    std::uint64_t fingerprint = 0;  ///< of the first so many `streams`, which give the two lists their meaning
    std::uint64_t streams = 0;
    std::vector<RequestKey> unacknowledged{};  ///< the table's recent requests that were superseded
    std::vector<Receipt> receipts{};           ///< that go into the next version of the table
    std::uint64_t in_service_under = 0;        ///< the life of the last leader that knew the table to be in service
    std::vector<Undo> undos{};
    std::vector<Source> taken{};  ///< streams that an awaited request took from the table, and the device may yet take
    bool may_be_old = false;      ///< the store has proved old, and the device has not been reconciled since
    Version unedited_since = 0;   ///< later versions took none of the crew's requests. Zero if that is not known
    std::vector<Cue> folded{};    ///< the scheduled cues that were folded since, with only the outputs that they set
    std::vector<RequestKey> fired{};  ///< the last cues that the device said had switched, which it forgets once folded
    std::vector<Prelude> preludes{};  ///< of the applies whose parts have been recovered, while those are queued
    Version listed_since = 0;         ///< `edits` and `folded` have all that later versions set. Zero if they have not
    std::vector<Edited> edits{};
    bool ends_with_removal = false;   ///< it was removed unheard, and its requests wait only as long as that does
    std::optional<Table> outgoing{};  ///< routes that have been replaced, while their successors may not have come
    bool has_all_outgoing = false;    ///< not if an earlier build wrote this, or the table has just been adopted
  };

  Ledger(const Plant& plant, const Plant::Device& device);

  /// Empty if the store has no version of that device's table but its show file's.
  static std::optional<Table> stored_table(const Contents& store, Uid device);

  /// Returns how many of its records were damaged. Each counts as missing.
  std::size_t load(const Contents& store);

  /// Whether a device's table is known to be this ledger's, or one that led to it. Any other must be fetched.
  bool descends_from(TableId theirs) const;

  /// The device says that it holds this table, and plays these streams.
  void note_held(TableId theirs, Streams playing = {});

  /// The device says that it plays these routes since that switch. Returns whether the store must hear of it soon.
  bool note_outgoing(const Feeds& playing, const Switch& made);

  /// The old routes that are to play until their successors come, for a device that has restarted.
  std::optional<Table> outgoing() const;

  /// Whether those are all. Not so for a table that has just come from the device.
  bool has_all_outgoing() const { return record_.has_all_outgoing; }

  /// The device says that these cues have switched, though their time may be ahead again.
  void note_fired(const std::vector<RequestKey>& fired);
  bool has_fired(RequestKey request) const {
    return std::ranges::count(fired_, request) + std::ranges::count(record_.fired, request) > 0;
  }

  /// Whether the store that it was loaded from had ever served the device.
  bool has_served() const { return record_.in_service_under != 0 || id_.version > 0; }

  /// Whether the device may have routes, cues and scenes that the store has lost.
  bool may_be_old() const { return record_.may_be_old; }
  void set_may_be_old(bool may_be_old) { record_.may_be_old = may_be_old; }

  /// Some device obeyed the leader of this life last. If that leader knew the table to be in service, so does this one.
  /// Returns whether that is news.
  bool note_earlier_leader(std::uint64_t life);

  /// Whether the device is known to have held the table, under this leader or the one before.
  bool is_in_service() const { return in_service_.has_value(); }

  /// Whether the device had a later table than the store.
  bool was_behind() const { return was_behind_; }

  /// Decides between the ledger's table and the device's, which comes with the whole of the device's archive.
  /// Returns false, and does nothing, if that must wait for more devices to be heard.
  bool meet(const Table& theirs, const std::vector<Page>& pages, std::uint64_t confirmed_under = 0,
            const LastLeader& last_leader = {0, false}, const std::optional<EditsMade>& their_edits = {});

  /// False until the table that meet() chose is in the store. The saved one must not be sent meanwhile.
  bool has_saved_choice() const { return saved(chosen_); }

  /// The table that lost, if meet() has found a fork since the last call.
  std::optional<Table> take_fork() { return std::exchange(untold_fork_, std::nullopt); }

  /// The plant has changed. Unless its streams `kept_their_positions`, whatever waits here has lost its meaning.
  /// If the device `was_removed_earlier`, and not by this leader just now, its requests may have ended before that, and
  /// wait for its receipts. Returns whether there is anything to save.
  bool follow_plant(bool kept_their_positions, bool was_removed_earlier = false);

  /// As follow_plant(), where this leader has just removed a device that it has not reconciled. Its requests may have
  /// ended in a history that the store lacks, so they wait for its receipts.
  void remove_unheard();

  /// Whether they stop waiting once it is known to be off. Not so on a store that has proved to be an old copy.
  bool ends_with_removal() const { return record_.ends_with_removal && !record_.queued.empty(); }

  /// Ends the requests of a removed device as its receipts say. True if there were any.
  bool end_by_receipts();

  /// The store's show was not the plant's. If no version has been issued, the table becomes the routes of the plant's
  /// own file. Returns whether it did.
  bool take_first_table(bool was_provisional);

  /// Queues this receiver's part of an apply that a lost store had, in case its table lacks that. True if it did.
  bool recover_part(Operation part, const std::optional<Prelude>& prelude = {});

  /// Of an apply that is about to be queued.
  Prelude prelude_to(RequestKey apply, std::optional<ShowTime> time) const;

  /// Supersedes the queued parts of every apply that is not among `applies`. Returns whether there were any.
  bool keep_only_parts_of(const std::vector<RequestKey>& applies);

  /// Called before an apply changes the table.
  void prepare_undo(RequestKey apply, ShowVersion show);

  /// Takes back what every apply that is not among `applies` did to the table. Returns whether there was anything.
  bool undo_all_but(const std::vector<RequestKey>& applies);

  /// The applies can give way no more. Returns whether there is anything to save.
  bool forget_undos() { return !std::exchange(record_.undos, {}).empty(); }

  /// Whether a table has lost routes to a plant that it was not checked against, since the last call.
  bool take_misfit() { return std::exchange(misfit_, false); }

  /// Takes pages of the device's archive.
  void adopt(const std::vector<Page>& pages);

  /// Whether a request has gone into the table, now or long ago.
  bool took(RequestKey request) const { return took(request, record_.table); }

  /// What is known here of a request, even if it is not in the table yet.
  std::optional<Receipt> receipt(RequestKey request) const { return receipt(request, record_.table); }

  /// As entries of a table, the latest first.
  std::vector<RequestKey> refusals(Refusal kind) const;

  /// Whether the receipt under this key has proved to be of another id; and whether of that, or of other contents.
  bool took_another_id(RequestKey request) const;
  bool took_another(RequestKey request, std::uint64_t digest) const;

  /// Keeps a request's outcome, which is worth a version of its own.
  void note(const Receipt& receipt);

  /// Whether the table has open receipts that an earlier leader may have left.
  bool has_orphans() const { return has_orphans_; }

  /// The device has saved the whole table and proved all its routes, so those requests have taken effect.
  void acknowledge_orphans();

  void enqueue(Operation operation);

  /// Dates the operations that were accepted before the controller knew the time.
  void date_queue(const std::function<ShowTime(const Operation&)>& time_of);

  /// Lets one request end without waiting for the receiver: one that has failed, or else one that a later one repeats.
  void make_room();

  /// Whether the table or the queue has a scheduled cue of `request`, which is not being withdrawn.
  bool is_armed(RequestKey request) const;

  /// Whether a request is queued or awaited.
  bool is_open(RequestKey request) const;

  /// Moves a request that is to switch `at` a sample, which its receiver must not have been told.
  void postpone(RequestKey request, media::SampleTime at, std::int64_t samples);

  /// Whether issue() may have anything to do, now or soon.
  bool has_work(std::optional<ShowTime> device_time) const;

  /// Whether there is room for a change. Empty if it must wait until that is known.
  using Admit = std::function<std::optional<Result<>>(const Operation&, const Change&)>;

  /// Issues one version for the cues that are due and all the operations that can go now. Only when reconciled. `admit`
  /// vets those that were accepted before that. With `patient`, an edit waits a little for the proof of one that it
  /// would overtake. `playing` is what the device last said that it plays. The queue stops at a request that is `held`.
  bool issue(ShowTime device_time, bool patient, const Admit& admit, const Feeds& playing = {},
             const std::set<RequestKey>& held = {});

  /// True if there were any. The verdict is saved before it is told, or a successor might acknowledge them after all.
  bool supersede(const std::function<bool(const Awaited&)>& overtaken);

  /// Gives a receipt to each operation that `proof` has an outcome for. True if there were any.
  bool note_proofs(const std::function<std::optional<Progress>(const Awaited&)>& proof);

  /// Drops those for which `done` is true.
  void retire(const std::function<bool(const Awaited&)>& done);

  /// Asks for a commit, and says which revision will show that it has happened.
  Revision touch() { return ++revision_; }
  void begin_save(Transaction& transaction, std::uint64_t leader_life);
  void end_save();
  bool saved(Revision revision) const { return revision <= saved_.revision; }

  const Plant::Device& device() const { return device_; }
  const Table& table() const { return record_.table; }
  TableId id() const { return id_; }
  Version oldest_with_same_routes() const {
    return same_routes_.second == id_.version ? same_routes_.first : id_.version;
  }
  const Archive& archive() const { return archive_; }
  const Table& saving_table() const { return saving_.table; }
  const Table& saved_table() const { return saved_.table; }
  TableId saved_id() const { return saved_.id; }
  const std::optional<EditsMade>& saved_edits() const { return saved_.edits; }
  const std::vector<Operation>& queued() const { return record_.queued; }
  const std::vector<Awaited>& awaited() const { return record_.awaited; }

  /// The table as it will be once the queue and the cues for the earliest safe sample have passed.
  Table outlook(std::optional<ShowTime> time) const;

  /// The last sample at which it is to switch together with others, leaving out those that the crew scheduled.
  media::SampleTime last_cue() const;

  /// What it plays, and all that it is going to.
  Streams streams(std::optional<ShowTime> time) const;

 private:
  struct Snapshot {
    Table table;
    TableId id;
    Revision revision = 0;
    std::optional<EditsMade> edits{};
  };

  bool load(Bytes stored);
  bool took(RequestKey request, const Table& table) const { return table.took(request) || archive_.has(request); }
  bool counts(RequestKey request) const;
  void adopt(const Table& table, const std::optional<EditsMade>& edits);
  void outrank(Version version);
  std::optional<Receipt> receipt(RequestKey request, const Table& table) const;
  Likeness likeness(RequestKey request, std::uint64_t digest) const;
  bool owes_receipts() const;
  void supersede_a_repeat();
  void write_receipts(Table& next);
  void fold_fired(Table& table, ShowTime device_time, std::optional<ShowTime> accepted) const;
  void fold(Table& next, ShowTime device_time, std::optional<ShowTime> accepted);
  bool take(const Operation& operation, Table& next, ShowTime device_time, bool patient, const Admit& admit,
            const Feeds& playing);
  void keep_in_undos(const Operation& operation, const Change& change);
  Feeds outgoing_feeds() const { return record_.outgoing ? record_.outgoing->feeds : Feeds{}; }
  void set_outgoing(Feeds feeds);
  void add_outgoing(const Change& change, const Feeds& before);
  void refit_queued_saves();
  const Prelude* prelude_of(RequestKey apply) const;
  bool has_taken_nothing_after(const Prelude& prelude) const;
  bool lacks_part(const Ticket& ticket, const Prelude* prelude) const;
  void list_edit(const Ticket& ticket, const Change& change, Version version);
  std::optional<EditsMade> edit_list(TableId table) const;
  std::vector<Span> set_after(const Operation& part, const Table& next) const;
  void enact_recovered(const Operation& part, const Change& change, Table& next);
  void hold(Table table);
  void hold_fitted(const Table& table);
  void abandon(const std::string& reason, bool asks_device);
  void turn_away(const Ticket& ticket, Outcome verdict, std::string reason);
  bool issue_urgent(Table& next, ShowTime device_time);
  void withdraw(const Operation& operation, Table& next, ShowTime device_time);
  void await_again(const Operation& operation, const Table& table, ShowTime device_time);
  bool would_overtake(const Change& change, const Table& table, ShowTime device_time, bool patient) const;

  const Plant& plant_;
  const Plant::Device& device_;
  Record record_;
  Archive archive_;
  TableId id_;
  Revision revision_ = 0;
  bool misfit_ = false;
  std::vector<TableId> ancestors_;     ///< the last few tables that led to this one
  TableId held_;                       ///< the last table of this history, or older than it, that the device had
  bool is_adopted_ = false;            ///< the table came from the device, and nothing has been acknowledged since
  std::optional<Version> in_service_;  ///< the last version that this leader has seen the device hold
  Streams held_streams_;               ///< of the table that the device last said it holds
  Streams taken_;                      ///< those, and what it last said it plays
  std::vector<RequestKey> fired_;
  bool was_behind_ = false;
  Revision chosen_ = 0;
  std::optional<Table> set_aside_;  ///< the table that lost the last fork, until it is saved
  std::optional<Table> untold_fork_;
  bool has_orphans_ = false;
  std::pair<Version, Version> same_routes_;  ///< the first and the last of a run of versions that changed no route
  Snapshot saving_;
  Snapshot saved_;
};

}  // namespace corvane::control
