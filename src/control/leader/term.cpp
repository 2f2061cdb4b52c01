#include "control/leader/term.hpp"

#include <algorithm>

#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

constexpr Duration kSaveRetry = 500ms;
constexpr Duration kLongestCommit = 10s;

}  // namespace

Term::Term(const ShowLeader::Context& context, const NodeStatuses& statuses, std::vector<Event>& events,
           const Contents& store, Random random, LocalTime now, LongWorkRunner run_long_work)
    : events_(events),
      run_long_work_(std::move(run_long_work)),
      now_(now),
      show_(context, *this, store, random.next(), now),
      outcomes_(receivers_, show_, events, Random(random.next())),
      receivers_(context.show.plant, context.key_server, events, outcomes_, random.next() | 1),
      requests_(context.show, receivers_, statuses, show_, outcomes_),
      held_mutes_(receivers_, outcomes_, context.key_server, Random(random.next())),
      retry_at_(now) {
  receivers_.gate().set_name_check([this](Uid sender) { return show_.vouches_for_names(sender, now_); });
  receivers_.set_apply_check([this](Uid receiver) {
    const Applies& applies = std::as_const(show_).applies();
    return applies.is_being_removed(receiver) || applies.being_patched().contains(receiver);
  });
  receivers_.version().set_precedences([this](Uid receiver, std::uint64_t after, proto::Op& version) {
    if (pending_parts_) return Applies::add_precedences(*pending_parts_, receiver, after, version);
    Applies::add_precedences(std::as_const(show_).applies().pending_parts(receiver), receiver, after, version);
  });
}

Result<> Term::load(const Contents& store, LocalTime now) {
  Result<std::size_t> damaged = receivers_.load(store, now);
  if (!damaged) return tl::unexpected(damaged.error());
  *damaged += outcomes_.load(store, now) + memos_.load(store);
  const auto record = store.find(ShowLeader::kRegisterKey);
  *damaged += record != store.end() && !format_of(record->second) ? 1 : 0;
  if (*damaged > 0)
    damage_ = fmt::format("{} of the store's records were corrupt: routes and scenes come from the devices", *damaged);
  receivers_.follow(*show_.stored(), show_.is_founded(), false, now);
  requests_.follow_show();
  return {};
}

Leadership Term::leadership() const {
  const std::string of_tables = receivers_.freshness().trouble();
  const std::string& damage = of_tables.empty() ? damage_ : of_tables;
  if (commit_began_ && now_ - *commit_began_ > kLongestCommit)
    return {true, show_.promise(), "the store has stopped answering"};
  return {true, show_.promise(), failure_.empty() ? damage : failure_};
}

bool Term::has_requests() const {
  const auto is_request = [](const auto& each) { return each.second.op.request() != 0; };
  return std::ranges::any_of(mirrors(), [&](const auto& each) {
    return each.second.table().has_rows(Table::Kind::kReceipt) ||
           (each.second.has_served() && std::ranges::any_of(each.second.mailbox().entries(), is_request));
  });
}

void Term::queue_version(bool is_from_nodes) {
  owes_version_ = false;
  run_long_work_([&] {
    pending_parts_ = std::as_const(show_).applies().pending_parts();
    receivers_.follow(*show_.stored(), show_.is_founded(), is_from_nodes, now_);
    pending_parts_.reset();
    requests_.follow_show();
  });
  has_queued_version_ = true;
  outcomes_.review_all();
}

void Term::on_show_changed(bool is_from_nodes) {
  queue_version(is_from_nodes);
  events_.emplace_back(ShowChanged{show_.id().version});
}

void Term::on_sample_postponed() {
  owes_version_ = true;
  receivers_.version().note_descendant(show_.id());
  events_.emplace_back(ShowChanged{show_.id().version});
}

bool Term::is_saving_version() const {
  return commit_began_ ? is_committing_version_ || has_queued_version_
                       : has_queued_version_ && receivers_.has_unsaved();
}

void Term::on_outcome(RequestKey request, std::uint64_t digest, Reply reply) {
  outcomes_.on_recorded(request, digest, std::move(reply));
}

Reply Term::completed(Reply reply, std::string_view id) const {
  reply.id = id;
  reply.ticket = outcomes_.ticket();
  if (reply.outcome == Outcome::pending && !failure_.empty()) reply.reason = kCannotSave + failure_;
  if (reply.outcome == Outcome::pending && reply.order > 0 && reply.wait != Wait::forked_keepers) {
    if (const std::string advice = show_.advice(now_); !advice.empty()) reply.reason += "; " + advice;
  }
  if (reply.outcome == Outcome::pending && reply.order > 0 && !show_.boxes().strangers(now_).empty()) {
    const auto is_away = [&](const auto& it) {
      return !it.second.device().removed && !it.second.link().reachable(now_);
    };
    if (std::ranges::any_of(receivers_.mirrors(), is_away))
      reply.reason += "; if a spare stands in for a dead box, run `corvane box replace NODE SPARE`";
  }
  // The id stands for another request, which `pending` would seem to be about.
  if (reply.outcome == Outcome::pending && reply.refusal == Refusal::id_reused) reply.outcome = Outcome::unavailable;
  return reply;
}

Reply Term::submit(const Request& request, bool was_sent, LocalTime now) {
  now_ = now;
  held_mutes_.note(request, now);
  was_sent |= is_of_mutes(request) && held_mutes_.has_acted(key_of(request.id), digest_of_request(request));
  return completed(requests_.submit(request, was_sent, failure_.empty() ? "" : kCannotSave + failure_, now),
                   request.id);
}

std::optional<Reply> Term::reply(std::string_view id, LocalTime now) const {
  std::optional<Reply> reply = outcomes_.reply(key_of(id), {}, now);
  return reply ? std::optional(completed(std::move(*reply), id)) : std::nullopt;
}

bool Term::is_sending_version(LocalTime now) const {
  return show_.is_timing_version() || (now < version_due_ && show_.is_sending_version(now));
}

bool Term::has_deadline(LocalTime now) const { return receivers_.timer().is_sending() || is_sending_version(now); }

LocalTime Term::run(bool may_lead, bool may_have_rival, LocalTime now) {
  now_ = now;
  may_have_rival_ = may_have_rival;
  const bool was_timing = show_.is_timing_version();
  LocalTime next = may_lead ? show_.run(now) : show_.stand_by(now);
  if (std::exchange(is_changing_version_, show_.is_changing_version()) != show_.is_changing_version() || was_timing)
    version_due_ = now + receivers_.plant().lead_of_version(0ns);
  if (owes_version_ && !has_deadline(now)) queue_version(false);
  if (now < version_due_) next = std::min(next, version_due_);
  // Counting the keepers is costly in a large plant, so only a leader that may have a rival does it.
  const bool is_cut_off = may_have_rival && !(may_lead && show_.is_attached() && !show_.has_unheard_rival(now));
  receivers_.freshness().note_cut_off(may_have_rival, is_cut_off, now);
  receivers_.version().note_first_night(show_.is_first_night());
  receivers_.links().keep_room_of([this] { return std::as_const(show_).applies().leaving(); });
  if (receivers_.freshness().knows_store_is_old() && !std::exchange(has_old_store_, true)) {
    memos_.drop_inherited_schedules();
    outcomes_.forget_inherited_recalls();
    events_.emplace_back(leadership());
  }
  next = std::min(next, outcomes_.run(now));
  next = std::min(next, receivers_.run(may_lead, now));
  if (may_lead) held_mutes_.run(now);
  return now < retry_at_ ? std::min(next, retry_at_) : next;
}

std::optional<Transaction> Term::begin_commit(bool even_if_empty, LocalTime now) {
  if (commit_began_ || now < retry_at_) return std::nullopt;
  const bool has_unsaved =
      show_.has_unsaved() || receivers_.has_unsaved() || outcomes_.has_unsaved() || memos_.has_unsaved();
  if (!has_unsaved && !even_if_empty && failure_.empty()) return std::nullopt;
  commit_began_ = now;
  Transaction transaction;
  const auto save_show_and_receivers = [&] {
    show_.begin_save(transaction);
    receivers_.begin_save(transaction);
  };
  // A new version is in every mailbox.
  is_committing_version_ = std::exchange(has_queued_version_, false);
  is_committing_version_ ? run_long_work_(save_show_and_receivers) : save_show_and_receivers();
  outcomes_.begin_save(transaction);
  memos_.begin_save(transaction);
  return transaction;
}

void Term::on_committed(LocalTime now) {
  now_ = now;
  receivers_.timer().note_commit(now - std::exchange(commit_began_, std::nullopt).value_or(now));
  failure_.clear();
  receivers_.end_save();
  outcomes_.end_save();
  memos_.end_save();
  show_.end_save(now);
}

void Term::on_failed(std::string why, LocalTime now) {
  commit_began_.reset();
  failure_ = std::move(why);
  retry_at_ = now + kSaveRetry;
}

}  // namespace corvane::control
