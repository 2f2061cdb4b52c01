// One life of a leader, from reading the store to losing it or standing by. It joins the parts, and commits for all.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/leader/held_mutes.hpp"
#include "control/leader/memos.hpp"
#include "control/leader/requests.hpp"

namespace corvane::control {

class Term final : private ShowHost {
 public:
  /// `context.show` is what ShowLeader::open() gave. Call load() next.
  Term(const ShowLeader::Context& context, const NodeStatuses& statuses, std::vector<Event>& events,
       const Contents& store, Random random, LocalTime now, LongWorkRunner run_long_work);

  /// Before load().
  void set_log_capacity(RequestLog::Capacity capacity) { outcomes_.set_capacity(capacity); }

  /// It is an error if a later build wrote the store.
  Result<> load(const Contents& store, LocalTime now);

  ShowLeader& show() { return show_; }
  const ShowLeader& show() const { return show_; }
  Receivers& receivers() { return receivers_; }
  const RequestLog& log() const { return outcomes_.log(); }
  const Outcomes& outcomes() const { return outcomes_; }
  HeldMutes& held_mutes() { return held_mutes_; }
  Memos& memos() { return memos_; }
  Ticket ticket() const { return outcomes_.ticket(); }
  Leadership leadership() const;
  std::vector<std::string> unheard_keepers() const {
    const bool has_heard_most = show_.has_read_keepers() || (show_.is_founded() && show_.applies().has_most_keepers());
    return has_heard_most ? std::vector<std::string>{} : show_.boxes().unheard_keepers();
  }

  Reply submit(const Request& request, bool was_sent, LocalTime now);
  std::optional<Reply> reply(std::string_view id, LocalTime now) const;

  /// See ControllerApi::has_deadline().
  bool has_deadline(LocalTime now) const;

  /// Nodes are only asked for their statuses, unless it `may_lead`.
  LocalTime run(bool may_lead, bool may_have_rival, LocalTime now);

  /// One commit at a time, which takes in all that happened during the last. Empty if none is to begin now.
  std::optional<Transaction> begin_commit(bool even_if_empty, LocalTime now);
  void on_committed(LocalTime now);
  void on_failed(std::string why, LocalTime now);

  /// Whether the store is known to hold just what it has been given.
  bool is_settled() const { return !commit_began_ && failure_.empty(); }

 private:
  const Mirrors& mirrors() const override { return receivers_.mirrors(); }
  std::optional<ShowTime> show_time(LocalTime now) const override { return receivers_.time().show_time(now); }
  bool may_have_rival() const override { return may_have_rival_; }
  bool has_requests() const override;
  void on_show_changed(bool is_from_nodes) override;
  void on_sample_postponed() override;
  void run_long_work(const std::function<void()>& work) override { run_long_work_(work); }
  bool is_time_stale() const override { return receivers_.timer().is_time_stale(); }
  bool is_saving_version() const override;
  void on_outcome(RequestKey request, std::uint64_t digest, Reply reply) override;
  void queue_version(bool is_from_nodes);
  bool is_sending_version(LocalTime now) const;
  Reply completed(Reply reply, std::string_view id) const;

  std::vector<Event>& events_;
  LongWorkRunner run_long_work_;
  LocalTime now_;  ///< of the present call
  ShowLeader show_;
  Outcomes outcomes_;
  Receivers receivers_;
  Requests requests_;
  HeldMutes held_mutes_;
  Memos memos_;

  std::optional<LocalTime> commit_began_;
  LocalTime retry_at_;
  std::string failure_;
  std::string damage_;
  bool may_have_rival_ = false;
  std::optional<Applies::PendingParts> pending_parts_;  ///< while a version is queued for every receiver
  LocalTime version_due_;  ///< for a new version to commit, and then for it to reach the boxes
  bool is_changing_version_ = false;
  bool has_old_store_ = false;
  bool has_queued_version_ = false;     ///< since the last commit began
  bool is_committing_version_ = false;  ///< in the commit that has begun
  bool owes_version_ = false;           ///< the mailboxes lack the running one, which is a postponement
};

}  // namespace corvane::control
