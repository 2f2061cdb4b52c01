// The leading controller's end of the show protocol: it gives each node its settings, has some keep a copy of the
// whole show, and fetches such a copy when the store proves to be old.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <unordered_map>

#include "control/controller_api.hpp"
#include "control/show/compiled_show.hpp"
#include "control/transport.hpp"

namespace corvane::control {

/// The show in a copy that a node keeps, if one of these keys opens it.
std::optional<StoredShow> decrypt_copy(Bytes copy, const KeyStore& keys);

/// Nothing of a version reaches a node before the store has it.
class ShowServer {
 public:
  static constexpr char kStoreKey[] = "show";
  static constexpr char kProvisionalKey[] = "show-is-provisional";
  static constexpr char kSeatsKey[] = "added-seats";

  /// A show that came from a controller's file is provisional until most of its nodes run it. Until then, any other
  /// first version that a node has was there before, and replaces it.
  enum class Origin { file, provisional_in_store, store };

  /// `stored` is the version that `show` was compiled from.
  ShowServer(const CompiledShow& show, StoredShow stored, Origin origin, ControlTransport& courier,
             const KeyStore& keys, LocalTime now);

  const ShowId& id() const { return id_; }
  const std::shared_ptr<const StoredShow>& stored() const { return stored_; }

  /// `show` has been compiled afresh, from `stored`.
  void replace(StoredShow stored);

  /// Whether this leader's own apply made the present version. No other history that a node brings back is then later.
  void set_own(bool is_own) {
    is_own_ = is_own;
    overrules_ &= is_own;
  }

  /// This leader has acknowledged an apply of its own, so another history is fetched only for the sake of its spares.
  void set_overrules() { overrules_ = true; }

  /// Returns a newer show than the store's, when this report completes a copy of one.
  std::optional<StoredShow> hear(ControlTransport::Signer signer, ShowReport&& report, LocalTime now);

  /// Until an apply is acknowledged, it gives way to any version that has left its line, whatever their numbers are.
  /// replace() ends that too.
  void set_unacknowledged(bool unacknowledged) { unacknowledged_ = unacknowledged; }

  /// The present version came from a node. Its own nodes must now be heard, since they may know of a later one.
  void count_nodes_again();

  /// This leader's apply has been acknowledged. It may have given places to boxes that were heard before.
  void note_own_acknowledged();

  /// Whether such an apply has settled who is in the show, since it outranks any version that unheard nodes have.
  bool has_final_members() const { return has_final_members_; }

  /// Whether the store is behind a node that has this version.
  bool is_ahead(const ShowId& theirs) const;

  /// A node claims to have that version. `box` is empty if the claim came in a device's status.
  void note(const ShowId& theirs, std::string_view node, LocalTime now, std::optional<Holder> box = {});

  /// Drops a claim whose key has lost its right to make one.
  void review_claim(Generation oldest_accepted, LocalTime now);

  /// Stops waiting for a first file that its controller was lost in handing out. The nodes that run it then count as
  /// having only a file. `is_unedited` says whether a node is known to have no routes but that file's.
  void give_up_uncopied_file(const std::function<bool(Uid)>& is_unedited, LocalTime now);

  /// True while the store's show may be the wrong one: the first nodes are still reporting, or lag() has a reason.
  /// A node that does not run that show already is then given neither settings nor a table.
  bool is_in_doubt() const { return polling_ || newest_ || rival_ || contender_; }
  bool may_be_another_show() const { return rival_.has_value(); }
  bool is_provisional() const { return provisional_; }
  bool is_run_by_most() const { return is_run_by_most(id_, false); }

  /// Whether the nodes that have not been heard could make it so.
  bool may_be_run_by_most() const { return is_run_by_most(id_, true); }

  /// Of the store's first version and another, which the plant had before this leader started. Empty until that is
  /// known.
  std::optional<ShowId> first_version_in_service(const ShowId& other) const;

  /// The show from the controller's file has proved to be the plant's.
  void confirm_provisional();

  /// Returns true if any of those has changed since the last call.
  bool run(LocalTime now);

  /// Why the store is known to be old or wrong, for people. Empty if it is not.
  std::string lag() const;
  bool can_catch_up(LocalTime now) const;

  /// Why the names in a request cannot be resolved just yet. Empty if they can, or if waiting would not help.
  std::string names_wait_for(LocalTime now) const;

  /// Whether every node that is running has had time to say what it holds.
  bool has_listened(LocalTime now) const;

  /// True until a while after the first node has reported, unless most have and the show is not provisional.
  /// An apply would outrank a later version, which nodes that are still out of reach may hold.
  bool awaits_most_nodes(LocalTime now) const;

  /// True while a device in reach runs a build that may send its streams with no tags.
  bool hears_earlier_build(LocalTime now) const;
  bool has_heard_any() const { return !boxes_.empty(); }

  /// Whether this leader has heard so many nodes that one of them knows of every apply that was acknowledged.
  bool has_heard_most() const { return has_heard_most_; }

  /// Whether the plant is known not to be new, and the nodes that have not been heard could hide an acknowledged apply.
  bool may_have_missed_an_apply() const;

  /// Whether the names that this sender's streams have in the store are still theirs, given the version that it runs.
  bool vouches_for_names(Uid sender, const ShowId& runs) const;

  /// True while the store has never held a show that most nodes ran.
  bool is_new_store() const { return is_new_store_ && !has_heard_most_; }
  bool has_just_opened(LocalTime now) const;

  /// Later than any that a node has told of.
  ShowVersion next_version(std::optional<ShowTime> time) const;

  /// What stands between the present version and its acknowledgement. Empty if nothing does.
  std::string waits_for(LocalTime now) const;

  /// Whether enough nodes have saved the present version for it to outlive the store: see StoredShow::quorums.
  bool has_quorum() const { return has_quorum_; }
  void note_acknowledged() { has_quorum_ = true; }
  std::string quorum_waits_for() const;

  /// Whether the present version has altered this stream or device, and could still be lost.
  bool is_unsettled(Uid uid) const { return !has_quorum_ && std::ranges::binary_search(stored_->altered, uid); }

  std::vector<Stranger> strangers(LocalTime now) const;

  /// The node that a box fills. Empty if there is none, or if the show may be the wrong one.
  std::optional<Uid> place_of(const ShowReport& report) const;

  bool has_spare(Uid node) const { return by_uid_.contains(node) && !by_uid_.at(node)->replaced.empty(); }

  /// The last report of the box that fills that node. Null if none has been heard.
  const ShowReport* report_of(Uid node) const;
  bool is_in_reach(Uid node, LocalTime now) const;

  /// Whether that node is out of reach, though the controller has been hearing `witness` for long enough to hear it
  /// too.
  bool is_absent(Uid node, Uid witness, LocalTime now) const;

  /// The names of the boxes that may be filling that node. A box keeps its name when the node's goes to another.
  std::vector<std::string> boxes_of(Uid node) const;

  /// Whether the receiver's box has saved its settings of that version, or of a later one.
  bool has_saved(const Removal& removal) const;

  /// Of the box of that node that was heard last. Zeros if none was.
  PerLeg<std::uint64_t> cards_of(Uid node) const;

  struct Displaced {
    std::string box;
    LocalTime heard;
    std::string successor;
  };

  /// A box in reach whose place `next` gives to one that is not, if there is one.
  std::optional<Displaced> displaced_by(const CompiledShow& next, LocalTime now) const;

  /// Whether the box is a spare that another history of the show put in the place of a box which is still not heard.
  bool is_forgotten_spare(const ShowReport& report, LocalTime now) const;

  /// Whether the box still runs as a node whose place has since been given to a spare.
  bool is_replaced(const ShowReport& report) const;

  bool is_saved() const { return saved_.id == id_; }
  bool has_unsaved_changes() const { return saved_ != Saved{id_, provisional_, seats_revision_}; }

  /// From the store. False if the record is damaged.
  bool load_added_seats(Bytes record);

  /// Adds the show, if it has changed since the last end_save().
  void begin_save(Transaction& transaction);
  void end_save(LocalTime now);

  /// When run() should be called.
  LocalTime poll_ends() const { return polling_ ? poll_ends_ : LocalTime::never(); }

  /// When send_next() should be called.
  LocalTime due() const { return agenda_.empty() ? LocalTime::never() : agenda_.begin()->first; }

  /// Sends at most one directive. Returns its size.
  std::size_t send_next(LocalTime now);

 private:
  struct Box {
    ShowReport report;
    ControlTransport::Signer signer;
    LocalTime heard;
    const Member* member = nullptr;
    ShowId brought{};  ///< what it ran when this leader first heard it
    bool keeps_copy = false;
    std::uint64_t fetched = 0;  ///< the digest of the last copy that it gave
    LocalTime due = LocalTime::never();
    Duration backoff{};
    LocalTime steady_since{};    ///< it has missed no report since then
    std::optional<Uid> place{};  ///< the last that its disk was heard to have from a controller
  };

  struct Saved {
    ShowId id;
    bool provisional = false;
    std::uint32_t seats_revision = 0;

    bool operator==(const Saved&) const = default;
  };

  static bool is_reachable(const Box& box, LocalTime now);
  const Box* box_of(Uid node) const;
  bool offers_newer_copy(const Box& box) const;
  bool may_claim(ControlTransport::Signer signer) const;
  bool has_heard_all() const;
  bool runs_a_lost_place(const ShowReport& report, LocalTime now) const;
  bool remembers(const Box& box) const { return box.brought.uid == id_.uid && box.brought.version > 0; }
  template <class Chosen>
  std::size_t count_nodes(Chosen chosen) const;
  bool is_run_by_most(const ShowId& show, bool with_unheard) const;
  void note_claims_again(LocalTime now);
  void weigh_heard();
  void weigh_fork();
  void weigh_provisional(const Box& box);
  void index_members();
  const Member* member_for(const ShowReport& report) const;
  void choose_keepers(Box& box, LocalTime now);
  bool has_enough_copies() const;
  void encrypt_copy(Generation generation);
  std::optional<StoredShow> take(Box& box, const CopyChunk& chunk);
  std::optional<ShowDirective> directive_for(Holder holder, const Box& box, LocalTime now) const;
  void schedule(Holder holder, Box& box, LocalTime when);
  void schedule_all(LocalTime now);

  const CompiledShow& show_;
  ControlTransport& transport_;
  const KeyStore& keys_;
  LocalTime opened_;
  bool store_was_empty_;
  bool is_new_store_;
  bool has_heard_most_ = false;
  std::optional<LocalTime> heard_most_at_;
  bool has_heard_rest_ = false;  ///< every other node in reach has had time to report since then
  bool has_final_members_ = false;
  bool has_quorum_ = false;
  bool overrules_ = false;
  std::set<std::uint64_t> searched_;  ///< the digests of the versions that were wanted for their spares
  std::set<std::uint64_t> uncopied_;  ///< the digests of the first files that have been given up
  bool is_own_ = false;
  bool must_count_ = true;  ///< the nodes that have saved the present version

  std::shared_ptr<const StoredShow> stored_;
  ShowId id_;
  Saved saving_;
  Saved saved_;
  bool provisional_ = false;
  bool unacknowledged_ = false;
  std::set<Holder> holders_;     ///< of the provisional show
  std::optional<Holder> rival_;  ///< a node of the provisional show that is in service in another
  /// A node whose version has a lower number than the store's, but did not lead to it, and which most nodes may run.
  std::optional<Holder> contender_;
  std::optional<ShowId> chosen_;  ///< such a version, if most nodes do run it
  bool polling_ = true;
  LocalTime poll_ends_ = LocalTime::never();
  std::tuple<bool, bool, bool, bool, bool, std::uint32_t> last_state_;
  timing::AddedSeats added_seats_;
  std::uint32_t seats_revision_ = 0;

  std::unordered_map<Uid, const Member*> by_uid_;
  std::unordered_map<std::string_view, const Member*> by_name_;
  std::vector<const Member*> renamed_;
  std::map<Holder, Box> boxes_;
  std::size_t strangers_ = 0;
  std::size_t expected_ = 0;  ///< nodes that report, and are not removed
  std::set<std::pair<LocalTime, Holder>> agenda_;

  Blob copy_;
  CopyId copy_id_;
  Generation copy_generation_ = 0;
  std::set<Holder> keepers_;
  bool is_copied_ = false;  ///< enough of the keepers have saved the present version

  std::optional<std::pair<ShowId, std::string>> newest_;  ///< that is ahead of the store's, and who runs it
  ControlTransport::Signer claimant_;                     ///< of `newest_`
  Generation oldest_accepted_ = 0;
  LocalTime lagging_since_;
  std::optional<Holder> source_;  ///< of the copy that is being fetched
  CopyId fetching_;
  Blob fetched_;
  LocalTime fetched_at_;  ///< when the source was chosen, or last sent a chunk
};

}  // namespace corvane::control
