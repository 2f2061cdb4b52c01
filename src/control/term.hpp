// One spell of a controller's leadership, from opening the store to losing it: who is attended to, and when.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "control/history.hpp"
#include "control/intake.hpp"
#include "control/leader/cue_batch.hpp"
#include "control/leader/show_time_estimator.hpp"
#include "control/memos.hpp"
#include "control/pencil.hpp"
#include "control/refusals.hpp"
#include "control/roll_call.hpp"
#include "control/show/key_server.hpp"
#include "control/show/show_change.hpp"
#include "control/show/switch_server.hpp"
#include "control/station.hpp"

namespace corvane::control {

/// Devices are positions in Plant::devices. Nothing reaches one before the store has it.
class Term {
 public:
  /// What belongs to the controller, and outlives the term.
  struct Context {
    CompiledShow& show;
    const ShowCompiler& compiler;
    ControlTransport& courier;
    KeyServer& sender;
    Outlet& outlet;
    std::vector<Event>& events;
    Uid own_uid = 0;
  };

  /// The context's show was compiled from `stored`.
  Term(const Context& context, StoredShow stored, ShowServer::Origin origin, Life life, const Contents& store,
       LocalTime now);

  void hear(ControlTransport::Signer signer, ShowReport&& report, LocalTime arrived);
  void hear(Leg leg, std::size_t device, Status&& status, LocalTime arrived, LocalTime now);
  void hear(Uid node, const StatusReport& bulletin, LocalTime arrived);
  void hear(std::size_t device, Handover&& handover, LocalTime now);
  void note_pieces(std::size_t device, bool lacking);
  void on_committed(LocalTime now);
  void on_failed(std::string why, LocalTime now);
  LocalTime run(LocalTime now);

  /// The id by which this term knows a request: another, if a receipt could not tell it from an earlier request's.
  std::string inner_id(std::string_view id) const;

  Reply submit(const Request& request, LocalTime now);
  std::optional<Reply> reply(RequestKey request, LocalTime now) const;

  Result<std::vector<Loss>> losses(const ApplyShow& apply, LocalTime now) const;
  bool may_lack_names(LocalTime now) const;

  /// Whether so many nodes have been heard that one would know of the removal of any other.
  bool has_heard_most() const;
  const ShowServer& show_server() const { return show_server_; }

  void keep_memo(const std::string& name, std::optional<std::string> text, LocalTime now);
  const Memos& memos() const { return memos_; }

  const std::vector<Station>& stations() const { return stations_; }
  const History& history() const { return history_; }
  Leadership leadership() const;
  /// By then every device that is in reach has reported, and so given its address.
  void expect_addresses_by(LocalTime time) { roll_call_.count_from(time); }

  std::optional<ShowTime> show_time(LocalTime now) const { return time_.show_time(now); }
  std::optional<ShowTime> time_despite_slow_reports(LocalTime now) const {
    return time_.time_despite_slow_reports(now);
  }

 private:
  void add_stations();
  void load(const Contents& store);
  void enqueue(std::size_t device, Operation operation, LocalTime now);
  ShowTime date_of(const Operation& undated, LocalTime now) const;
  std::optional<Progress> judge_at(const std::string& receiver, RequestKey request, LocalTime now) const;
  void abandon_orphans();
  void note_earlier_leader(Life life, LocalTime now);
  Ledger::LastLeader last_leader() const;
  void ask_time(Station& station, LocalTime now);
  void note_fork(Station& station);
  void note_old_store(LocalTime now);
  Duration scene_lead() const;
  void save_now(const std::set<std::size_t>& devices, LocalTime now);
  void explain_wait(Reply& reply, LocalTime now) const;
  Session::Wish wish_for(std::size_t device) const;
  void call_the_roll(LocalTime now);
  void attend(std::size_t device, LocalTime now);
  void schedule(std::size_t device, LocalTime when);
  std::string unheard_sender(const Operation& operation) const;
  std::string unsettled_name(std::size_t device, const Operation& operation) const;
  std::string names_wait_for(const Operations& operations, LocalTime now) const;
  bool queue_awaits_show(const Ledger& ledger) const;
  void issue_all(LocalTime now);
  void issue(std::size_t device, const std::set<RequestKey>& held, LocalTime now);
  LocalTime save(LocalTime now);
  void sort_outbox();
  void add_to_batch(const std::map<std::size_t, media::SampleTime>& cued, LocalTime now);
  LocalTime send(LocalTime now);

  // In term_retries.cpp.
  struct Plan {
    Operations operations;
    bool is_cut_short = false;  ///< a retry that can no longer be given to the receivers that its first try missed
  };
  /// A refusal, or the last word of an apply or a scene, while it waits for the devices' disks.
  struct Refusing {
    UnsaidWord word;
    /// The devices that are to keep its receipt, each with a version of its table that has it, or else zero.
    std::map<std::size_t, Version> keepers{};
    LocalTime until{};           ///< from then on it waits only for its quorums
    LocalTime next_witnesses{};  ///< when more are asked, if too few have saved it
    std::string waits_for{};     ///< a device that holds it up. It is then looked at only at `next_witnesses`
    bool is_of_apply = false;

    bool is_refusal() const { return word.reply.outcome == Outcome::refused; }
  };
  tl::expected<Plan, Rejection> check(const Request& request, LocalTime now) const;
  std::optional<Reply> earlier_answer(const Request& request, std::uint64_t digest, LocalTime now);
  Reply reject(const Request& request, std::uint64_t digest, const Rejection& rejection, LocalTime now);
  Reply refuse_reused_id(const Request& request, std::uint64_t digest, std::string reason, LocalTime now);
  void give_to_keepers(const Request& request, Refusing& refusing, LocalTime now);
  Reply answer_without_receivers(const Request& request, std::uint64_t digest, bool is_cut_short, LocalTime now);
  bool complete(const Ticket& ticket, Progress progress, LocalTime now);
  std::optional<Outcome> outcome_of_apply(RequestKey apply) const;
  bool may_have_been_acknowledged(const Awaited& part) const;
  bool add_witnesses(Refusing& refusing, LocalTime now);
  void choose_keepers(const Request& request, Refusing& refusing, LocalTime now);
  void choose_keepers(const ApplyShow& apply, Refusing& refusing, LocalTime now);
  void add_keeper(Refusing& refusing, std::size_t device, LocalTime now);
  bool add_all_keepers(Refusing& refusing, LocalTime now);
  void hold_word(Refusing refusing);
  bool load_word(Bytes stored);
  std::optional<Reply> earlier_refusal(const Request& request, std::uint64_t digest, LocalTime now);
  bool must_wait(Refusing& refusing, LocalTime now);
  void say_word(const Refusing& refusing, LocalTime now);
  LocalTime attend_refusals(LocalTime now);
  void note(std::size_t device, const Receipt& receipt, LocalTime now);
  void tell_newcomers(const std::string& scene, const Operations& operations, LocalTime now);
  void mark_scene_request(const Request& request, const Operations& operations, LocalTime now);
  void drop_late_copies(std::size_t device, LocalTime now);
  void compare_receipts(std::size_t device, LocalTime now);

  // In term_show.cpp.
  struct Proposal {
    CompiledShow next;
    Operations operations;
    std::vector<Uid> spares;  ///< as in StoredShow
    std::vector<Removal> removals;
  };
  tl::expected<void, Rejection> check_ready(const ApplyShow& apply, LocalTime now) const;
  tl::expected<Proposal, Rejection> propose(const Request& request, LocalTime now);
  bool latency_is_changing(LocalTime now) const;
  LocalTime first_asked(const Request& request, LocalTime now);
  tl::expected<void, Rejection> check_boxes(const CompiledShow& next, const Request& request, LocalTime now);
  tl::expected<void, Rejection> check_latency(const CompiledShow& next, const Request& request, LocalTime now);
  tl::expected<void, Rejection> check_clocks(const CompiledShow& next, const ApplyShow& apply, LocalTime now) const;
  LocalTime serve_switches(LocalTime now);
  Reply apply(const Request& request, std::uint64_t digest, LocalTime now);
  Reply await_apply(const Request& request, std::uint64_t digest, LocalTime now);
  std::vector<Uid> only_given_to_spares(const CompiledShow& next, const media::LatencyChange& when) const;
  StoredShow next_stored(const Request& request, Proposal& proposal, LocalTime now) const;
  bool choose_history(StoredShow& other, LocalTime now);
  bool keep_spares(StoredShow& winner, const StoredShow& loser, LocalTime now) const;
  bool restore_spares(const Result<Blob>& file, LocalTime now);
  void settle_show(LocalTime now);
  void overrule(const StoredShow& other, LocalTime now);
  void catch_up(StoredShow later, LocalTime now);
  void follow(CompiledShow next, StoredShow stored, LocalTime now, bool is_from_nodes = false);
  bool has_acknowledged_apply(RequestKey request, LocalTime now) const;
  bool may_know_name(LocalTime now) const;
  tl::expected<void, Rejection> check_unheard(const Plant& next, const ApplyShow& apply, bool is_for_spares) const;
  void note_misfit(Station& station);
  std::string apply_waits_for(LocalTime now) const;
  std::string acknowledgement_waits_for(LocalTime now) const;
  const History::Entry* acknowledged_apply_lacked_by(const StoredShow& other) const;
  bool lacks_unlogged_apply(const StoredShow& other) const;
  void keep_own_version_latest(LocalTime now);
  void number_show_again(LocalTime now);
  std::vector<Removal> plan_removals(const CompiledShow& next, const Request& request, LocalTime now) const;
  void follow_removals(LocalTime now);
  void attend_removals(LocalTime now);
  void end_removal(std::size_t device, Outcome outcome, std::string reason, LocalTime now);
  void mark_removals_ended(const Removal& last, LocalTime now);
  void read_removal_marks(const Station& station, const std::set<RequestKey>& batches);
  bool may_hear_removal_mark(LocalTime now) const;
  void renew_removal_marks(LocalTime now);
  bool is_removal(const Reply& reply, std::size_t part) const;
  LocalTime attend_apply(LocalTime now);
  void end_apply(Ticket ticket, Outcome outcome, std::string reason, LocalTime now);

  CompiledShow& show_;
  const ShowCompiler& compiler_;
  const Plant& plant_;
  KeyServer& sender_;
  Outlet& outlet_;
  std::vector<Event>& events_;
  Uid own_uid_;
  ShowServer show_server_;
  SwitchServer switch_server_{show_, sender_};
  std::vector<Ticket> applying_;  ///< the applies that wait for the show to be stored and handed out
  LocalTime apply_due_;
  std::set<std::size_t> leaving_;        ///< the stations that have a removal
  std::set<RequestKey> ended_removals_;  ///< the batches that the show still lists, though they have ended
  std::optional<StoredShow> fetched_;    ///< a node's copy of another history, until it is known which of the two wins
  struct OwnVersion {
    bool has_time = false;      ///< its number is a show time
    bool acknowledged = false;  ///< it, or an earlier one of this leader's
  };
  std::optional<OwnVersion> own_version_;        ///< if this leader issued the show's present version
  std::map<RequestKey, LocalTime> first_asked_;  ///< of each recent apply that waits to hear from a node
  std::vector<Station> stations_;
  Admission admission_;
  Intake intake_;
  Memos memos_;
  History history_;
  Refusals refusals_;
  std::vector<Refusing> refusing_;  ///< oldest first
  std::deque<Refusing> reused_;     ///< likewise. Only a retry asks after these, and no store holds them
  Pencil pencil_{stations_, history_};
  RollCall roll_call_{stations_, history_, pencil_};
  CueBatch batch_;

  Leader leader_;
  Life earlier_leader_ = 0;         ///< the last other leader that a device was found to obey
  std::uint64_t epoch_wanted_ = 0;  ///< above any other leader's that a device obeys. A commit makes it this one's
  bool has_served_ = false;         ///< the store had served some device before this term
  bool knows_store_is_old_ = false;
  ShowTimeEstimator time_;
  LocalTime asked_time_;  ///< when a device last answered, or was last asked to for the time's sake
  LocalTime opened_;
  std::map<RequestKey, LocalTime> undated_;  ///< when each request came that was accepted before the time was known

  std::set<std::size_t> stirred_;
  std::set<std::pair<LocalTime, std::size_t>> agenda_;
  std::vector<LocalTime> scheduled_;
  std::deque<std::size_t> outbox_;
  std::vector<bool> in_outbox_;
  std::map<std::size_t, media::SampleTime> unsent_cues_;  ///< by device: the first near one in its new table
  bool is_outbox_sorted_ = true;
  LocalTime line_free_;
  bool has_crowded_trunk_ = false;

  struct Commit {
    std::set<std::size_t> devices;
    std::uint64_t epoch = 0;
    LocalTime began;
  };
  std::set<std::size_t> issuable_;
  std::set<std::size_t> unsaved_;
  LocalTime save_at_;
  LocalTime retry_at_;
  std::optional<Commit> commit_;
  Duration commit_took_{};  ///< the slowest of late
  std::string failure_;
  std::string damage_;
};

}  // namespace corvane::control
