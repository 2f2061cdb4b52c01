#include "control/leader/leader_role.hpp"

#include <algorithm>

#include "control/leader/term.hpp"
#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr char kRecordKey[] = "store";
constexpr char kStandsBy[] = "another controller leads this plant from another store; stop one of the two";
constexpr char kAwaitsCommand[] =
    "no controller is known to lead, and this one takes over only on command: run `corvane lead` at it";

}  // namespace

LeaderRole::LeaderRole(const ControllerParts& parts, std::vector<Event>& events, std::uint64_t entropy,
                       LongWorkRunner run_long_work, std::optional<RequestLog::Capacity> log_capacity)
    : parts_(parts),
      now_(parts.now),
      events_(events),
      random_(entropy),
      run_long_work_(std::move(run_long_work)),
      log_capacity_(log_capacity) {}

LeaderRole::~LeaderRole() = default;

void LeaderRole::on_opened(const Contents& contents, const Opening& opening) {
  has_store_ = true;
  store_ = contents;
  for (const auto& [key, value] : contents) {
    if (const Result<> readable = check_format(value); !readable) return on_failed(readable.error().message);
  }
  if (const Result<> begun = begin_term(); !begun) return on_failed(begun.error().message);
  record_ = from_stored<proto::StoreRecord>(store_[kRecordKey]).value_or(proto::StoreRecord{});
  has_unsaved_record_ = record_.id() == 0;
  if (record_.id() == 0) record_.set_id(random_.next() | 1);
  const bool is_trusted = record_.lead() == proto::StoreRecord::UNDECIDED
                              ? opening.cluster != 0 || opening.is_first
                              : record_.lead() == proto::StoreRecord::BY_ITSELF;
  rivals_.emplace(random_.next() | 1, record_.id() ^ opening.cluster, opening.is_alone, !is_trusted);
  if (!is_trusted) term_.reset();
}

void LeaderRole::on_committed() {
  // To follow a new version of the show is long work, so the news waits for the scene's release.
  has_unread_commit_ = term_->show().is_changing_version() && term_->receivers().timer().is_sending();
  if (has_unread_commit_) return;
  rivals_->end_commit();
  term_->on_committed(now_());
  follow_term();
}

void LeaderRole::on_failed(std::string why) {
  has_unsaved_record_ = true;
  if (term_) return term_->on_failed(std::move(why), now_());
  trouble_ = std::move(why);
  rivals_.reset();
}

void LeaderRole::on_fenced() {
  has_unread_commit_ = false;
  term_.reset();
  rivals_.reset();
  store_.clear();
  has_store_ = false;
  trouble_.clear();
}

void LeaderRole::remember(proto::StoreRecord::Lead lead) {
  has_unsaved_record_ |= record_.lead() != lead;
  record_.set_lead(lead);
}

Result<> LeaderRole::begin_term() {
  ControllerShow& show = parts_.show;
  if (Result<> opened = show.open(store_); !opened) return opened;
  const ShowLeader::Context context{
      show.compiled(),  show.compiler(),   show.file(),   show.own_uid(), show.has_foreign_switches(),
      parts_.transport, parts_.key_server, parts_.outlet, parts_.troubles};
  auto term =
      std::make_unique<Term>(context, parts_.statuses, events_, store_, Random(random_.next()), now_(), run_long_work_);
  if (log_capacity_) term->set_log_capacity(*log_capacity_);
  if (Result<> loaded = term->load(store_, now_()); !loaded) return loaded;
  term_ = std::move(term);
  trouble_.clear();
  if (term_->show().is_founded()) events_.emplace_back(ShowChanged{term_->show().id().version});
  follow_term();
  heard_ = now_();  // a large store takes a while to load, and nothing is heard meanwhile
  return {};
}

void LeaderRole::follow_term() { parts_.show.follow(term_->show().stored()); }

LocalTime LeaderRole::run(Duration lag) {
  if (!rivals_) return LocalTime::never();
  if (has_unread_commit_) on_committed();
  if (term_) rivals_->note_promise(term_->show().promise());
  LocalTime next = rivals_->run(now_());
  const bool stands_by = rivals_->needs_command();
  remember(stands_by ? proto::StoreRecord::ON_COMMAND : proto::StoreRecord::BY_ITSELF);
  if (stands_by && term_ && term_->is_settled() && !has_unsaved_record_) {
    term_.reset();
  } else if (!stands_by && !term_) {
    // It leads again as a new life, on what may be an old store.
    if (const Result<> begun = begin_term(); !begun) on_failed(begun.error().message);
  }
  if (!term_) return next;

  term_->receivers().dispatcher().set_lag(lag);
  term_->show().set_lag(lag);
  term_->receivers().freshness().note_rival(rivals_->has_rival(now_()) || rivals_->has_just_lost_rival(now_()));
  if (rivals_->has_just_lost_rival(now_())) term_->receivers().freshness().note_lost_rival(now_());
  next = std::min(next, term_->run(rivals_->state() == Rivals::State::working, !rivals_->is_alone(), now_()));
  follow_term();
  commit();
  return has_unread_commit_ && !term_->receivers().timer().is_sending() ? now_() : next;
}

void LeaderRole::commit() {
  std::optional<Transaction> transaction = term_->begin_commit(has_unsaved_record_ || rivals_->wants_commit(), now_());
  if (!transaction) return;
  if (std::exchange(has_unsaved_record_, false)) (*transaction)[kRecordKey] = to_stored(record_);
  rivals_->begin_commit();
  corvane::apply(*transaction, store_);
  parts_.outlet.commit(std::move(*transaction));
}

bool LeaderRole::lead() {
  if (rivals_) rivals_->lead();
  return term_ && rivals_->state() == Rivals::State::working;
}

void LeaderRole::note_node(LocalTime arrived) {
  heard_ = std::max(heard_, arrived);
  if (rivals_) rivals_->note_node(now_());
}

Leadership LeaderRole::leadership() const {
  if (term_) return term_->leadership();
  if (!rivals_ || !rivals_->needs_command()) return {.trouble = trouble_};
  if (rivals_->state() == Rivals::State::waiting)
    return {.trouble = kAwaitsCommand, .standby = Leadership::Standby::awaits_command};
  return {.trouble = kStandsBy, .standby = Leadership::Standby::another_store_leads};
}

std::string LeaderRole::why_unavailable() const {
  if (rivals_) return leadership().trouble;
  return trouble_.empty() ? "this controller does not lead" : "the controller cannot open its store: " + trouble_;
}

}  // namespace corvane::control
