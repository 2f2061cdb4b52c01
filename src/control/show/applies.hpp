// The requests whose outcomes are in the register: applies, and whatever is refused on the show's word.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/show/apply_checks.hpp"
#include "control/show/apply_progress.hpp"
#include "control/show/other_versions.hpp"
#include "control/show/switch_server.hpp"
#include "control/show/version_timer.hpp"

namespace corvane::control {

/// What the show's side needs from the rest of the leader.
class ShowHost {
 public:
  virtual ~ShowHost() = default;

  virtual const Mirrors& mirrors() const = 0;
  virtual std::optional<ShowTime> show_time(LocalTime now) const = 0;

  /// As in ApplyFacts.
  virtual bool may_have_rival() const = 0;

  /// Whether any mirror has a receipt, or a request waits for a receiver that has reported to this store.
  virtual bool has_requests() const = 0;

  /// The running version has changed, or has been founded. If it `is_from_nodes`, the store lacked it.
  virtual void on_show_changed(bool is_from_nodes) = 0;

  /// It differs from the last only in its sample, which the boxes must be told before any long work.
  virtual void on_sample_postponed() = 0;

  /// See ControllerApi::run_long_work(), and VersionTimer::Facts.
  virtual void run_long_work(const std::function<void()>& work) = 0;
  virtual bool is_time_stale() const = 0;
  virtual bool is_saving_version() const = 0;

  /// A request that was `pending` here has its final outcome, or is `unavailable` because its write was lost.
  /// `reply` has no id. The key may be one that the log does not have.
  virtual void on_outcome(RequestKey request, std::uint64_t digest, Reply reply) = 0;
};

/// Makes the keepers of `show` those of `version`.
void set_keepers(proto::ShowVersion& version, const CompiledShow& show, bool every_host = false);

class Applies {
 public:
  struct Context {
    const CompiledShow& show;
    const ShowCompiler& compiler;
    Uid own_uid = 0;
    ShowHost& host;
    Outlet& outlet;
    Register& shared;
    const BoxDirectory& boxes;
    const OtherVersions& others;
    const Distributor& distributor;
    const SwitchServer& switches;
    VersionTimer& timer;
  };

  Applies(const Context& context, Random random) : context_(context), random_(random) {}

  /// How the request stands, if the register has its id. The reply has no id. If an apply has that id with another
  /// digest, it is a refusal for Refusal::id_reused.
  std::optional<Reply> lookup(RequestKey request, std::uint64_t digest, LocalTime now) const;
  /// Of every request that lookup() could find.
  std::vector<RequestKey> sorted_keys() const;
  /// Whether the register has it as carried out by its receivers alone, with no version of the show.
  bool has_succeeded(RequestKey request, std::uint64_t digest) const;

  /// For an ApplyShow, and for each retry of one that is pending, since that renews its `switched_off`.
  Reply submit(const Request& request, std::uint64_t digest, LocalTime now);

  /// Commits a final outcome, which must have its id. Until then it is `pending`; or `unavailable` if not attached.
  Reply record(Reply outcome, std::uint64_t digest);
  bool can_record() const;
  bool has_most_keepers() const;

  Result<std::vector<Loss>> losses(const ApplyShow& apply, LocalTime now) const;

  /// See ControllerApi::check(). One that has a `base` is about to be sent, with its `purpose` as the request's id.
  /// It fails for as long as it would have to wait, too.
  Result<std::vector<Loss>> check(const ApplyShow& apply, LocalTime now) const;

  /// What the running show waits for until every box in reach has saved it, and every removed receiver is silent.
  /// A restore is not over until this is empty, whichever request made that version.
  std::optional<Progress> unsettled(LocalTime now) const;

  /// Whether a version that has yet to commit removes or narrows this stream or device.
  bool is_being_removed(Uid uid) const { return being_removed_.contains(uid); }

  /// What such a version is to patch at one receiver.
  struct Patching {
    std::set<std::uint32_t> outputs;
    Streams streams;          ///< of its routes in the file
    bool is_weighed = false;  ///< the running show knows how much room those take
  };
  const std::map<Uid, Patching>& being_patched() const { return being_patched_; }

  Leaving leaving() const;

  /// See ControllerApi::pending_removals().
  std::vector<Progress> pending_removals(LocalTime now) const;

  /// The parts of the pending applies, with their versions, by receiver. They last until the running value changes.
  using PendingParts = std::multimap<Uid, std::pair<ShowVersion, const proto::ApplyPart*>>;
  PendingParts pending_parts(std::optional<Uid> only = {}) const;

  /// Tells `version` which requests came before each pending apply, of those that follow the version `after`.
  static void add_precedences(const PendingParts& parts, Uid receiver, std::uint64_t after, proto::Op& version);

  // ---- For the ShowLeader

  bool is_attached() const;
  /// Null for the leader's own.
  Result<const OtherVersion*> side_to_keep(const ApplyShow& apply, LocalTime now) const;
  std::string why_behind(LocalTime now) const;
  /// Whether the crew has said that this keeper is off, for the write in hand.
  bool excuses(const proto::Keeper& keeper) const;
  /// The crew has asked to keep or reset a show that an empty store cannot fetch.
  bool insists() const { return insists_; }
  /// Brings is_being_removed() and being_patched() up to date.
  void note_changes();
  /// The version that has just committed. It was compiled when it was written, as a rule.
  Result<CompiledShow> take_compiled(const proto::ShowVersion& version);
  /// Closes the applies that are through, and tells the host of the outcomes that have committed.
  LocalTime run(LocalTime now);

 private:
  using Key = std::pair<RequestKey, std::uint64_t>;

  /// A receipt that is not final in the running value.
  struct Waiting {
    ApplyProgress progress;
    std::optional<Reply> outcome;  ///< in full, while its receipt is being closed
    ShowVersion version = 0;
    LocalTime next_look;
    std::vector<std::string> switched_off;  ///< as this leader was told. Only that excuses a keeper
  };

  struct Proposal {
    CompiledShow next;
    proto::ShowVersion version;
    ApplyPlan plan;
    const OtherVersion* kept = nullptr;  ///< the side of a fork, unless it is the leader's
  };

  void mark_as_forced(const std::vector<std::string>& switched_off);
  Verdict check_ready(const ApplyShow& apply, LocalTime now);
  Verdict check_every_keeper(const ApplyShow& apply, LocalTime now) const;
  Verdict check_keepers(const proto::ShowVersion& version, bool is_merge) const;
  Result<Proposal> propose(const ApplyShow& apply, std::uint64_t random, LocalTime now) const;
  tl::expected<Proposal, Reply> judge(const Request& request, LocalTime now);
  void write(const Request& request, std::uint64_t digest, Proposal proposal, LocalTime now);
  void merge_receipts(const OtherVersion* kept);
  ApplyFacts facts(LocalTime now) const;
  LocalTime first_asked(const std::string& id, LocalTime now) const;
  const proto::ShowReceipt* find(RequestKey request, std::uint64_t digest) const;
  Reply while_committing(Reply outcome) const;
  Reply progress_of(const proto::ShowReceipt& receipt, LocalTime now) const;
  std::string show_waits_for(const proto::ShowReceipt& receipt, LocalTime now) const;
  void review_learnt_version();

  Context context_;
  Random random_;
  mutable std::map<Key, Waiting> waiting_;
  mutable std::map<RequestKey, LocalTime> first_asked_;
  std::set<Uid> being_removed_;
  std::map<Uid, Patching> being_patched_;
  ShowId changes_of_;
  std::optional<CompiledShow> coming_;  ///< that version, compiled
  ShowId reviewed_;
  /// The `switched_off` that counts while a request is being judged, or while is_attached() is.
  mutable const std::vector<std::string>* judged_off_ = nullptr;
  std::vector<std::string> forced_off_;  ///< that of a request which waits for the open write
  bool insists_ = false;
  bool has_applied_ = false;
  bool has_read_store_ = false;
};

}  // namespace corvane::control
