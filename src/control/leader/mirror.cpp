#include "control/leader/mirror.hpp"

#include <algorithm>

#include "base/progress.hpp"
#include "control/leader/needless_entries.hpp"
#include "control/stored.hpp"
#include "control/table/settings.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

constexpr char kTablePrefix[] = "table/";
constexpr char kSessionsKey[] = "sessions";

/// Of the entries in one message, but for the last. A longer mailbox follows as the receiver reports.
constexpr std::size_t kWindowBytes = 8000;
/// A Grant is given up after this long, since the receiver may have attached to another leader meanwhile.
constexpr Duration kLongestGrant = 5s;
/// So that a large table can be sent three times over a link of 100 Mb/s.
constexpr Duration kLongerForEachByte = 2us;
/// A receiver gets the mirror this soon however slow the store, or it would play its file's routes with no mutes.
constexpr Duration kFirstOffer = 100ms;
/// A receiver that has taken no entry for this long counts as silent.
constexpr Duration kLongestAnswer = 190ms;
/// Two copies of a report that come further apart may be of different sendings.
constexpr Duration kLongestSkew = 10ms;
/// With no more entries than this, the outlook is worked out afresh after each report.
constexpr std::size_t kFewEntries = 16;

/// Each operation is compared with every open receipt, so an outlook keeps none that has only set settings.
void extend(Table& outlook, const proto::Op& op) {
  foresee(outlook, op);
  const proto::Receipt* receipt = outlook.receipt(op.request());
  if (receipt && receipt->settings() != 0 && receipt->outputs().empty() && !receipt->has_at())
    outlook.erase(Table::Kind::kReceipt, op.request());
}

}  // namespace

void foresee(Table& draft, const proto::Op& op) {
  if (op.has_at() && !op.scheduled()) fire_cues(draft, {op.at()});
  if (op.has_accepted()) fire_cues(draft, {op.accepted()});
  step(draft, op);
  fire_imminent_cues(draft);
  note_progress();
}

proto::Op without_scenes(const proto::Op& op) {
  proto::Op copy = op;
  if (copy.has_patch()) copy.mutable_patch()->clear_scenes();
  return copy;
}

Mirror::Mirror(Plant::Device device, Life leader, Random random)
    : device_(std::move(device)),
      leader_(leader),
      random_(random),
      mailbox_(prefix_of(device_.uid) + "mail/"),
      link_(leader),
      nonce_(random_.next() | 1) {}

std::string Mirror::prefix_of(Uid receiver) { return fmt::format("receiver/{:08x}/", receiver); }

Result<std::size_t> Mirror::load(const Contents& store, LocalTime now) {
  const std::string prefix = prefix_of(device_.uid);
  const Result<bool> is_whole = table_.load(store, prefix + kTablePrefix);
  if (!is_whole) return tl::unexpected(is_whole.error());
  saved_version_ = table_.head().version();
  std::size_t damaged = *is_whole ? 0 : 1;
  if (const auto record = store.find(prefix + kSessionsKey); record != store.end()) {
    const auto stored = from_stored<proto::SessionsRecord>(record->second);
    sessions_ = stored.value_or(sessions_);
    damaged += stored ? 0 : 1;
  }
  if (damaged > 0) note_old_store();
  return mailbox_.load(store, device_.outputs, now).map([&](std::size_t entries) { return damaged + entries; });
}

void Mirror::follow(Plant::Device device) {
  if (device.placed != device_.placed) detach();
  device_ = std::move(device);
  if (const bool is_final = device_.removed && has_been_live(); is_final != sessions_.is_final()) {
    sessions_.set_is_final(is_final);
    ++revision_;
  }
}

void Mirror::note_old_store() {
  if (has_been_live() || sessions_.may_be_old() || (device_.outputs == 0 && !device_.removed)) return;
  sessions_.set_may_be_old(true);
  ++revision_;
}

const proto::Receipt* Mirror::receipt(RequestKey request, std::uint64_t digest) const {
  const proto::Receipt* found = table_.receipt(request, digest);
  return found && is_for(*found, digest) ? found : nullptr;
}

std::size_t Mirror::unproved() const {
  return std::ranges::count_if(table_.open_receipts(), [&](std::uint64_t id) {
    return table_.find(Table::Kind::kReceipt, id)->receipt().result() == proto::Receipt::PENDING;
  });
}

const Table& Mirror::outlook(bool needs_scenes) const {
  if (mailbox_.empty() && !table_.has_rows(Table::Kind::kCue)) return table_;
  if (outlook_ && !(needs_scenes && outlook_lacks_scenes_)) return *outlook_;
  needs_scenes |= std::ranges::any_of(mailbox_.entries(), [](const auto& it) { return it.second.op.has_recall(); });
  outlook_lacks_scenes_ = false;
  fire_imminent_cues(outlook_.emplace(table_.draft()));
  for (const auto& [number, entry] : mailbox_.entries()) {
    const bool skips_scenes = !needs_scenes && entry.op.patch().restores();
    outlook_lacks_scenes_ |= skips_scenes;
    skips_scenes ? extend(*outlook_, without_scenes(entry.op)) : extend(*outlook_, entry.op);
  }
  return *outlook_;
}

std::function<Table()> Mirror::deferred_outlook() const {
  std::vector<proto::Op> ops;
  if (std::ranges::any_of(mailbox_.entries(), [](const auto& it) { return it.second.op.patch().restores(); })) {
    for (const auto& [number, entry] : mailbox_.entries()) ops.push_back(entry.op);
  }
  const Table& known = ops.empty() ? outlook() : table_;
  return [table = known.draft(), ops = std::move(ops)] {
    Table draft = table.draft();
    if (!ops.empty()) fire_imminent_cues(draft);
    for (const proto::Op& op : ops) extend(draft, op);
    return draft;
  };
}

std::optional<Table> Mirror::routes_at(std::optional<ShowTime> time) const {
  if (!time || !outlook_of_routes().has_rows(Table::Kind::kCue)) return std::nullopt;
  const media::SampleTime sample = media::sample_at(*time);
  const auto is_early = [&](const proto::Cue* it) { return it->scheduled() && it->fired() > 0 && it->at() > sample.n; };
  const bool has_run_ahead = std::ranges::any_of(outlook_of_routes().cues(), is_early);
  Table draft = (has_run_ahead ? table_ : outlook_of_routes()).draft();
  for (auto each = mailbox_.entries().begin(); has_run_ahead && each != mailbox_.entries().end(); ++each) {
    fire_imminent_cues(draft);
    fire_cues(draft, std::min(sample, {each->second.op.accepted()}));
    step(draft, each->second.op);
  }
  fire_imminent_cues(draft);
  fire_cues(draft, sample);
  return draft;
}

Streams Mirror::streams_of(const proto::Op& op) const {
  Streams streams;
  for (const proto::Edit& edit : op.patch().edits()) streams.insert(edit.route().stream());
  const auto& taken_in = table_.show().routes();
  for (const proto::Route& route : op.show().routes()) {
    const auto is_same = [&](const proto::Route& it) {
      return it.stream() == route.stream() && it.backup() == route.backup() && it.output() == route.output();
    };
    if (std::ranges::none_of(taken_in, is_same)) streams.insert({route.stream(), route.backup()});
  }
  // A save that waits in the mailbox may come before the recall, or after it.
  for (const Table* table : {&table_, op.has_recall() ? &outlook() : &table_}) {
    const proto::Share* share = op.has_recall() ? table->share(op.recall()) : nullptr;
    for (int i = 0; share && i < share->routes_size(); ++i)
      streams.insert({share->routes(i).stream(), share->routes(i).backup()});
  }
  streams.erase(0);
  return streams;
}

Streams Mirror::streams() const {
  Streams streams = table_.joined_streams();
  for (const auto& [number, entry] : mailbox_.entries()) {
    if (entry.admitted) streams.merge(streams_of(entry.op));
  }
  return streams;
}

bool Mirror::is_responsive(LocalTime now) const {
  return is_live() && link_.reachable(now) && link_.status()->disk_trouble.empty() &&
         (!has_cleared() || now - progressed_ < kLongestAnswer);
}

// ---- The mailbox

void Mirror::push(Mailbox::Entry entry) {
  if (const Mailbox::Entry* needless = needless_version(mailbox_, cleared_end_, entry.op))
    mailbox_.erase_if([&](const Mailbox::Entry& it) { return &it == needless; });
  if (entry.op.patch().restores() || (entry.op.has_recall() && outlook_lacks_scenes_)) outlook_.reset();
  if (outlook_) extend(*outlook_, entry.op);
  mailbox_.push(std::move(entry), device_.outputs);
}

Mailbox::Entry* Mirror::edit_unsent(RequestKey request, std::uint64_t digest) {
  const std::optional<std::uint64_t> number = mailbox_.number_of(request, digest);
  if (!number || *number < cleared_end_) return nullptr;
  outlook_.reset();
  return &mailbox_.at(*number);
}

void Mirror::edit_versions(const std::function<void(proto::Op&)>& change) {
  for (const auto& [number, entry] : mailbox_.entries()) {
    if (entry.op.has_show()) change(mailbox_.at(number).op);
  }
  outlook_.reset();
}

void Mirror::name_in_versions(const std::vector<Source>& sources) {
  for (const auto& [number, entry] : mailbox_.entries()) {
    if (!entry.op.has_show()) continue;
    for (const Source& source : sources) name_source(mailbox_.at(number).op, source);
    mailbox_.save_again(number);
  }
  note_erasures();
  outlook_.reset();
}

const Mailbox::Entry* Mirror::next_to_clear() const {
  const auto next = mailbox_.entries().lower_bound(cleared_end_);
  if (next == mailbox_.entries().end() || !is_live() || cleared_bytes_ >= kWindowBytes) return nullptr;
  return mailbox_.is_saved(next->first) || next->second.op.has_close() ? &next->second : nullptr;
}

void Mirror::clear_next(const std::function<void(Mailbox::Entry&)>& complete, LocalTime now) {
  if (!has_cleared()) progressed_ = now;
  const std::uint64_t number = mailbox_.entries().lower_bound(cleared_end_)->first;
  Mailbox::Entry& entry = mailbox_.at(number);
  const auto kind = entry.op.kind_case();
  complete(entry);
  if (entry.op.kind_case() != kind) outlook_.reset();
  cleared_end_ = number + 1;
  cleared_bytes_ += entry.op.ByteSizeLong();
  ++ops_sequence_;
  repeat_.restart();
}

void Mirror::note_erasures() {
  ++ops_sequence_;
  cleared_bytes_ = 0;
  for (const auto& [number, entry] : mailbox_.entries()) {
    if (number >= cleared_end_) break;
    cleared_bytes_ += entry.op.ByteSizeLong();
  }
}

bool Mirror::forget(const std::function<bool(const Mailbox::Entry&)>& chosen) {
  bool had_request = false;
  mailbox_.erase_if([&](const Mailbox::Entry& entry) {
    const bool is_chosen = chosen(entry);
    had_request |= is_chosen && entry.op.request() != 0;
    return is_chosen;
  });
  note_erasures();
  outlook_.reset();
  return had_request;
}

/// A version stays, so that it is still ahead of the edits that this leader has read by it.
bool Mirror::forget_stale(const std::function<bool(const Mailbox::Entry&)>& is_earlier) {
  // A later entry may rest on an earlier one, as an unmute does on a patch.
  const bool has_earlier = std::ranges::any_of(mailbox_.entries(), [&](const auto& each) {
    return !each.second.inherited && !each.second.op.has_show() && is_earlier(each.second);
  });
  return forget([&](const Mailbox::Entry& entry) {
    const bool mutes = is_of_mutes(entry.op) && std::ranges::all_of(entry.op.patch().edits(), &proto::Edit::value);
    return !entry.op.has_show() && (entry.inherited || (mutes ? is_earlier(entry) : has_earlier));
  });
}

bool Mirror::forget_all() {
  detach();
  has_been_live_ = false;
  return forget([](const Mailbox::Entry&) { return true; });
}

bool Mirror::forget_needless() {
  const std::set<const Mailbox::Entry*> needless = needless_requests(mailbox_, cleared_end_);
  // An edit may have needed a recall's routes. Without the other kinds the outlook is the same.
  for (const Mailbox::Entry* entry : needless) {
    if (entry->op.has_recall()) outlook_.reset();
  }
  return mailbox_.erase_if([&](const Mailbox::Entry& it) { return needless.contains(&it); }) > 0;
}

// ---- The session

void Mirror::detach() {
  session_ = 0;
  has_reported_ = false;
  granting_.reset();
  repeat_.restart();
}

StatusLink::News Mirror::hear(Leg leg, Status&& status, LocalTime arrived, LocalTime now) {
  const StatusLink::News news = link_.hear(leg, std::move(status), arrived, now);
  if (news == StatusLink::News::new_life && !is_attached()) detach();
  // It has taken this Grant, or an earlier leader's that was still on its way.
  const std::uint64_t session = link_.status() ? link_.status()->session : 0;
  if (granting_ && session != 0 && session != granting_->former_session) granting_.reset();
  if (news == StatusLink::News::fresh && !is_live()) repeat_.hurry();
  if (news == StatusLink::News::fresh && is_live()) may_have_changed_leader_ = false;
  return news;
}

bool Mirror::hear(const proto::Hello& hello, LocalTime now) {
  const proto::TableStamp& theirs = hello.head().stamp();
  const bool may_be_fork = may_have_forked(hello.head(), table_.head());
  const bool is_converted = theirs.epoch() == 0 && table_.stamp().epoch() == 0;
  const bool is_old = is_converted ? theirs.seq() > table_.stamp().seq()
                                   : theirs.epoch() > table_.stamp().epoch() &&
                                         std::ranges::count(sessions_.sessions(), theirs.session()) == 0;
  detach();
  nonce_ = random_.next() | 1;
  session_ = random_.next() | 1;
  copies_ = {};
  heard_on_both_ = 0;
  // A box can claim any epoch, but only for its own table.
  const std::uint64_t highest = std::max({sessions_.granted(), theirs.epoch(), table_.stamp().epoch()});
  sessions_.set_granted(std::max(highest, highest + 1));
  sessions_.add_sessions(session_);

  proto::Grant grant;
  grant.set_leader(leader_);
  grant.set_challenge(hello.challenge());
  grant.mutable_stamp()->set_placed(std::max<std::uint64_t>(device_.placed, table_.stamp().placed()));
  grant.mutable_stamp()->set_epoch(sessions_.granted());
  grant.mutable_stamp()->set_session(session_);
  grant.set_wins_a_fork(!is_converted && !sessions_.may_be_old());
  if (may_be_fork || compare(table_.stamp(), theirs) > 0) *grant.mutable_mirror() = table_.whole();
  *grant.mutable_mirror()->mutable_head() = table_.head();
  granting_ = {std::move(grant), ++revision_, now, theirs.session()};
  if (!granting_->grant.mirror().rows().empty()) granting_->offer_at = now + kFirstOffer;
  granting_->lasts = kLongestGrant + static_cast<std::int64_t>(granting_->grant.ByteSizeLong()) * kLongerForEachByte;
  return is_old;
}

void Mirror::pair_copies(Leg leg, const proto::TableReport& report, LocalTime arrived) {
  auto& copies = copies_[leg];
  if (report.sequence() < copies.back().sequence) return;
  if (report.sequence() > copies.back().sequence) std::shift_left(copies.begin(), copies.end(), 1);
  copies.back() = {report.sequence(), arrived};
  const auto twin = std::ranges::find(copies_[other(leg)], report.sequence(), &Copy::sequence);
  if (twin == copies_[other(leg)].end()) return;
  if (report.has_delta() && arrived - twin->arrived > kLongestSkew) return;
  heard_on_both_ = std::max(heard_on_both_, report.sequence());
}

Mirror::Reported Mirror::hear(Leg leg, const proto::TableReport& report, LocalTime arrived) {
  if (session_ == 0 || report.session() != session_) return Reported::nothing;
  const std::uint64_t heard_before = heard_on_both_;
  pair_copies(leg, report, arrived);
  // The last answer also serves a repeat that was waiting to be read as that answer left.
  owes_answer_ |= arrived >= answered_at_ || (heard_on_both_ > heard_before && !table_.open_receipts().empty());
  const proto::TableStamp& stamp = report.delta().head().stamp();
  if (stamp.session() != session_ || std::is_lt(compare(stamp, table_.stamp()))) return Reported::nothing;
  if (has_reported_ && std::is_eq(compare(stamp, table_.stamp()))) return Reported::nothing;
  if (!table_.merge(report.delta())) {
    detach();
    return Reported::nothing;
  }
  owes_answer_ = true;
  const bool is_first = !std::exchange(has_reported_, true);
  if (is_first) {
    if (!std::exchange(has_been_live_, true)) first_reported_version_ = table_.head().version();
    may_have_changed_leader_ = false;
    granting_.reset();
    sessions_.clear_sessions();
    sessions_.clear_may_be_old();
    sessions_.set_is_final(device_.removed);
    ++revision_;
  }
  const auto is_done = [&](const Mailbox::Entry& entry) { return has_run(table_, entry.op); };
  if (mailbox_.erase_if(is_done, is_first ? ~std::uint64_t{} : cleared_end_) > 0 || is_first) {
    note_erasures();
    progressed_ = arrived;
    repeat_.restart();
  }
  if (is_first || mailbox_.entries().size() <= kFewEntries) outlook_.reset();
  return is_first ? Reported::first : Reported::change;
}

bool Mirror::is_granting(LocalTime now) const {
  return granting_ && (granting_->revision > saved_ || now - granting_->since < granting_->lasts);
}

LocalTime Mirror::due(LocalTime now) const {
  if (is_live()) return owes_answer_ ? Backoff::kAtOnce : has_cleared() ? repeat_.due() : LocalTime::never();
  if (is_attached() || !link_.reachable(now)) return LocalTime::never();
  // An epoch is in the store before anything is written under it.
  return granting_ && granting_->revision > saved_ ? granting_->offer_at : repeat_.due();
}

Message Mirror::next_message(std::uint64_t released, LocalTime now, Duration lag) {
  if (granting_ && granting_->revision > saved_ && now >= granting_->offer_at) {
    granting_->offer_at = now + std::min(now - granting_->since, kLongestGrant);
    proto::Grant offer = granting_->grant;
    offer.clear_stamp();
    return offer;
  }
  if (!std::exchange(owes_answer_, false) || repeat_.due() <= now) repeat_.note_sent(now, lag);
  if (!is_live()) {
    owes_answer_ = true;
    if (is_granting(now)) return granting_->grant;
    proto::Invite invite;
    invite.set_nonce(nonce_);
    invite.set_session(session_);
    return invite;
  }
  answered_at_ = now;
  proto::Ops ops;
  ops.set_session(session_);
  ops.set_sequence(ops_sequence_);
  ops.set_mirrored(table_.stamp().seq());
  ops.set_heard_on_both(heard_on_both_);
  ops.set_released(released);
  for (const auto& [number, entry] : mailbox_.entries()) {
    if (number >= cleared_end_) {
      ops.set_has_more(cleared_bytes_ >= kWindowBytes);
      break;
    }
    proto::Op& op = *ops.add_ops() = entry.op;
    if (table_.find(Table::Kind::kReceivers, op.receivers())) op.clear_list();
    if (link_.status() && !link_.status()->patches_by_output) op.clear_file_patching();
  }
  return ops;
}

// ---- Saving

void Mirror::begin_save(Transaction& transaction) {
  const std::string prefix = prefix_of(device_.uid);
  table_.begin_save(transaction, prefix + kTablePrefix);
  mailbox_.begin_save(transaction);
  if (saved_ != revision_) transaction[prefix + kSessionsKey] = to_stored(sessions_);
  saving_ = revision_;
  saving_version_ = table_.head().version();
}

std::optional<Version> Mirror::end_save() {
  table_.end_save();
  mailbox_.end_save();
  saved_ = saving_;
  if (std::exchange(saved_version_, saving_version_) == saving_version_) return std::nullopt;
  return saved_version_;
}

}  // namespace corvane::control
