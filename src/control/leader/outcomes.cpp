#include "control/leader/outcomes.hpp"

#include <algorithm>

#include "control/table/step.hpp"
#include "control/validate.hpp"

namespace corvane::control {
namespace {

using proto::Receipt;

/// For what no report prompts: a receiver with no part that has fallen silent, or a removed one that has gone.
constexpr Duration kBetweenReviews = 40ms;
/// By then a new leader has heard a removed receiver that is still running.
constexpr Duration kTimeToBeHeard = 3500ms;

constexpr std::string_view kRemoved = "it has been removed from the show";
constexpr char kForgotten[] = "the controller has dropped it, since it may have run long ago: send it again";
constexpr char kAwaitsKeepers[] =
    "the store has gone back, and the show's keepers may have the outcome of an earlier try; switch most of them on, "
    "or run `corvane show apply FILE --switched-off '*'`";

/// The register has it, and no receiver.
bool is_recorded(const RequestLog::Entry& entry) { return entry.receivers.empty() && !entry.awaits_all; }

/// The patch of a restore goes out as soon as its show runs, since outputs may be silent until then.
std::optional<Progress> awaited_show(const RequestLog::Entry& entry, const ShowLeader& show, LocalTime now) {
  const bool restores = entry.recalls == kNoScene && entry.reply.refusal == Refusal::none;
  return restores ? show.applies().unsettled(now) : std::nullopt;
}

/// `unavailable` marks a receiver that had no part, until the request ends.
Outcome outcome_of(const Receipt& receipt) {
  switch (receipt.result()) {
    case Receipt::DONE:
      return receipt.emergency() ? Outcome::unprotected : Outcome::acknowledged;
    case Receipt::UNPROTECTED:
      return Outcome::unprotected;
    case Receipt::REFUSED:
      return Outcome::refused;
    case Receipt::NO_PART:
      return Outcome::unavailable;
    default:
      return Outcome::superseded;
  }
}

Progress progress_of(const Mirror& mirror, const Receipt& receipt) {
  Progress progress{mirror.device().name, is_closed(receipt) ? outcome_of(receipt) : Outcome::pending,
                    receipt.reason()};
  if (receipt.result() == Receipt::REFUSED) return progress;
  progress.version = receipt.version();
  if (receipt.has_from()) progress.from = {receipt.from()};
  progress.late = receipt.late();
  for (const proto::OutputRange& range : receipt.outputs())
    progress.outputs.push_back(
        {static_cast<media::OutputId>(range.first()), static_cast<std::uint16_t>(range.count())});
  return progress;
}

void drop_those_with_no_part(Reply& reply) {
  std::erase_if(reply.receivers, [](const Progress& it) { return it.outcome == Outcome::unavailable; });
}

}  // namespace

Refusal refusal_in(const Receipt& receipt) {
  const auto refusal = static_cast<Refusal>(receipt.refusal());
  return refusal != Refusal::none && makes_sense(refusal) ? refusal : Refusal::invalid;
}

Reply reply_of(const Receipt& receipt) {
  return {.outcome = outcome_of(receipt),
          .refusal = receipt.result() == Receipt::REFUSED ? refusal_in(receipt) : Refusal::none,
          .reason = receipt.reason()};
}

Outcomes::Outcomes(Receivers& receivers, ShowLeader& show, std::vector<Event>& events, Random random)
    : receivers_(receivers), show_(show), events_(events), random_(random), ticket_(random_.next() | 1) {}

std::size_t Outcomes::load(const Contents& store, LocalTime now) {
  opened_ = now_ = review_at_ = now;
  const std::size_t damaged = accepted_.load(store) + refused_.load(store);
  review_all();
  return damaged;
}

// ---- Telling

std::optional<Reply> Outcomes::reply(RequestKey request, std::optional<std::uint64_t> digest, LocalTime now) const {
  const Entry* accepted = accepted_.find(request, digest);
  const Entry* refused = refused_.find(request, digest);
  if (refused && (!accepted || accepted->reply.outcome == Outcome::unavailable)) return tell(refused_, *refused, now);
  return accepted ? std::optional(tell(accepted_, *accepted, now)) : std::nullopt;
}

Reply Outcomes::tell(const RequestLog& log, const Entry& entry, LocalTime now) const {
  Reply reply = log.as_told(entry);
  if (reply.outcome == Outcome::unavailable) reply.receivers.clear();
  if (entry.reply.outcome != Outcome::pending) return reply;
  const RequestKey request = key_of(reply.id);
  if (is_recorded(entry)) {
    const std::optional<Reply> standing = std::as_const(show_).applies().lookup(request, entry.digest, now);
    if (!standing || standing->outcome != Outcome::pending)
      return {reply.id, {}, reply.refusal, "the controller is saving its answer", reply.order};
    return {.id = reply.id,
            .refusal = reply.refusal,
            .reason = standing->reason,
            .order = reply.order,
            .at = standing->at,
            .receivers = standing->receivers,
            .wait = standing->wait};
  }
  for (std::size_t part = 0; part < entry.receivers.size(); ++part) {
    Progress& progress = reply.receivers[part];
    const auto found = receivers_.mirrors().find(entry.receivers[part]);
    if (progress.outcome != Outcome::pending || found == receivers_.mirrors().end()) continue;
    const Mirror& mirror = found->second;
    const Receipt* receipt = mirror.receipt(request, entry.digest);
    progress = receipt ? progress_of(mirror, *receipt) : Progress{mirror.device().name};
    progress.outcome = Outcome::pending;
    progress.reason =
        receipt && mirror.is_live() && mirror.link().reachable(now)
            ? waits_for(mirror.table(), *receipt, *mirror.link().status(), other(mirror.link().last_leg()))
            : receivers_.gate().waits_for(mirror, now);
  }
  drop_those_with_no_part(reply);
  if (const std::optional<Progress> show = awaited_show(entry, show_, now)) reply.receivers.push_back(*show);
  const auto waiting = std::ranges::find(reply.receivers, Outcome::pending, &Progress::outcome);
  const bool lacks_only_keepers = waiting == reply.receivers.end() && awaits_keepers(log, entry);
  const char* of_keepers = entry.awaits_keepers ? kAwaitsKeepers : kAsksKeepers;
  if (reply.order == 0) {
    if (lacks_only_keepers) return {reply.id, {}, reply.refusal, of_keepers};
    const std::string who = waiting == reply.receivers.end() ? "a receiver" : waiting->receiver;
    return {
        reply.id, {}, reply.refusal, fmt::format("it will be refused once {} has saved that: {}", who, reply.reason)};
  }
  reply.refusal = Refusal::none;
  if (waiting != reply.receivers.end()) {
    sum_up(reply);
  } else if (lacks_only_keepers) {
    reply.reason = of_keepers;
  } else {
    const Mirror* unheard = receivers_.freshness().unheard();
    reply.reason = unheard ? unheard->device().name + " has not been heard yet: " + kIfItIsAbsent
                           : "the other receivers are saving its receipt";
  }
  return reply;
}

void Outcomes::note_try(RequestKey request, std::uint64_t digest) const {
  for (const Entry* entry : {accepted_.find(request, digest), refused_.find(request, digest)}) {
    if (entry) RequestLog::note_ticket(*entry, ticket_);
  }
}

std::optional<Reply> Outcomes::evicted_outcome(RequestKey request, std::uint64_t digest) const {
  const std::optional<Reply> accepted = accepted_.evicted_outcome(request, digest);
  return accepted ? accepted : refused_.evicted_outcome(request, digest);
}

bool Outcomes::is_taken(RequestKey request, std::uint64_t digest) const {
  return std::ranges::any_of(std::array{accepted_.find(request), refused_.find(request)}, [&](const Entry* other) {
    return other && other->digest != digest && other->reply.outcome != Outcome::refused;
  });
}

bool Outcomes::may_yet_be_heard(const Mirror& removed, LocalTime now) const {
  return removed.link().reachable(now) || (!removed.is_live() && now - opened_ <= kTimeToBeHeard);
}

bool Outcomes::may_have_ended(RequestKey request) const {
  return is_retry(request) && (receivers_.freshness().store_has_gone_back() || !show_.has_met_keepers());
}

// ---- Adding

void Outcomes::note_retry(RequestKey request) {
  constexpr std::size_t kMostRemembered = 20'000;
  if (!retried_.insert(request).second) return;
  retried_in_order_.push_back(request);
  if (retried_.size() <= kMostRemembered) return;
  retried_.erase(retried_in_order_.front());
  retried_in_order_.pop_front();
}

const RequestLog::Entry& Outcomes::append(RequestLog& log, Entry entry) {
  const Entry& added = log.add(std::move(entry));
  RequestLog::note_ticket(added, ticket_);
  if (log.take_eviction_under(ticket_)) ticket_ = random_.next() | 1;
  return added;
}

Reply Outcomes::add(Entry entry, bool has_ticket, LocalTime now) {
  const Key key{key_of(entry.reply.id), entry.digest};
  // The entry of a try that was forgotten must not be answered too.
  if (const Found earlier = find_open(key); earlier.entry) earlier.edit().receivers.clear();
  RequestLog& log = entry.reply.refusal == Refusal::none ? accepted_ : refused_;
  entry.awaits_keepers = !is_recorded(entry) && is_retry(key.first) && receivers_.freshness().store_has_gone_back();
  const Entry& added = append(log, std::move(entry));
  if (has_ticket) ticketed_.insert(key);
  stirred_.insert(key);
  Reply reply = tell(log, added, now);
  if (&log == &accepted_) events_.emplace_back(reply);
  return reply;
}

Reply Outcomes::add_recorded(Entry entry, Reply reply, LocalTime now) {
  if (entry.is_half_done) supersede_if_refused(reply);
  if (reply.outcome == Outcome::unavailable || reply.outcome == Outcome::refused) return reply;
  reply.id = entry.reply.id;
  reply.wait = Wait::other;
  entry.reply = std::move(reply);
  return add(std::move(entry), false, now);
}

void Outcomes::on_recorded(RequestKey request, std::uint64_t digest, Reply reply) {
  const Found found = find_open({request, digest});
  if (!found.entry) return;
  ticketed_.erase({request, digest});
  if (reply.outcome == Outcome::unavailable) return give_up(found, std::move(reply.reason));
  Entry& entry = found.edit();
  reply.id = entry.reply.id;
  reply.wait = Wait::other;
  reply.order = entry.reply.order;
  if (entry.is_half_done) supersede_if_refused(reply);
  entry.reply = std::move(reply);
  entry.receivers.clear();
  list_if_half_done(found);
}

/// A request that was turned away has changed the show all the same, so it belongs in the crew's log.
void Outcomes::list_if_half_done(const Found& found) {
  const Entry& entry = *found.entry;
  if (found.log != &refused_ || !entry.is_half_done || entry.reply.outcome != Outcome::superseded) return;
  append(accepted_, {entry.reply, entry.time, entry.who, entry.what, entry.digest});
}

Outcomes::Found Outcomes::find_open(Key key) {
  for (RequestLog* log : {&accepted_, &refused_}) {
    const Entry* entry = log->find(key.first, key.second);
    if (entry && (entry->reply.outcome == Outcome::pending || !entry->receivers.empty())) return {log, entry};
  }
  return {};
}

std::vector<Outcomes::Key> Outcomes::open_keys() const {
  std::vector<Key> keys;
  for (const RequestLog* log : {&accepted_, &refused_}) {
    for (const Entry* entry : log->pending()) keys.emplace_back(key_of(entry->reply.id), entry->digest);
  }
  return keys;
}

// ---- Receipts

void Outcomes::on_receipt(const Mirror& mirror, const Receipt& receipt) {
  // The receipt that a withdrawal leaves for its target has no digest, and one from format 3 has a short one.
  const Entry* logged = accepted_.find(receipt.request());
  const bool is_its = logged && is_for(receipt, logged->digest);
  take_receipt({receipt.request(), is_its ? logged->digest : receipt.digest()}, mirror, receipt);
}

void Outcomes::on_live(const Mirror& mirror) {
  for (const Key& key : open_keys()) {
    if (const Receipt* receipt = mirror.receipt(key.first, key.second)) {
      if (const Found found = find_open(key); found.entry) follow_list(key, found, mirror.table(), *receipt);
      take_receipt(key, mirror, *receipt);
    } else if (const Found found = find_open(key); found.entry && !mirror.mailbox().find(key.first, key.second)) {
      if (std::ranges::count(found.entry->receivers, mirror.device().uid) > 0) stirred_.insert(key);
    }
  }
  pass_on_withdrawals(mirror);
  if (!receivers_.freshness().unheard()) stirred_.merge(awaiting_all_);
}

void Outcomes::take_receipt(Key key, const Mirror& mirror, const Receipt& receipt) {
  const Found found = find_open(key);
  if (!found.entry) return;
  const Reply& reply = found.entry->reply;
  const std::vector<Uid>& receivers = found.entry->receivers;
  const auto part = static_cast<std::size_t>(std::ranges::find(receivers, mirror.device().uid) - receivers.begin());
  if (part < receivers.size() && reply.receivers[part].outcome == Outcome::pending) {
    // An earlier try, or an earlier leader, may have armed it for another sample than the log has.
    const bool is_first = std::ranges::none_of(reply.receivers, [](const Progress& it) { return it.version > 0; });
    const media::SampleTime at{receipt.at()};
    if (receipt.has_at() && receipt.withdraws() == 0 && reply.at != at && (is_first || at < reply.at.value_or(at + 1)))
      found.edit().reply.at = at;
    if (is_closed(receipt) || (is_first && receipt.has_at()))
      found.edit().reply.receivers[part] = progress_of(mirror, receipt);
    if (receipt.result() == Receipt::REFUSED && reply.refusal == Refusal::none)
      found.edit().reply.refusal = refusal_in(receipt);
  }
  if (std::ranges::count(reply.receivers, Outcome::pending, &Progress::outcome) == 0) stirred_.insert(key);
}

/// The store may have lost an earlier try, and taken this one for a new request. That try's receivers are the only
/// ones.
void Outcomes::follow_list(Key key, const Found& found, const Table& table, const Receipt& receipt) {
  if (receipt.has_legacy_parts() || is_recorded(*found.entry)) return;
  const std::vector<Uid> list = receivers_.listed_by(table, receipt);
  std::optional<proto::Op::End> ending;
  if (list.empty() && !table.receivers(receipt).runs().empty())
    ending = ending_of(Receipt::SUPERSEDED, kShowChangedFirst);
  if (receipt.result() == Receipt::REFUSED) ending = refusal_of(refusal_in(receipt), receipt.reason());
  if (receipt.withdrawn_by() != 0) ending = ending_of(Receipt::SUPERSEDED, receipt.reason());
  const std::set<Uid> logged(found.entry->receivers.begin(), found.entry->receivers.end());
  for (const Uid uid : logged) {
    const bool is_listed = std::ranges::binary_search(list, uid);
    if (receivers_.mirrors().contains(uid) && (!is_listed || receipt.withdrawn_by() != 0))
      receivers_.cancel(uid, key.first, key.second, ending.value_or(ending_of(Receipt::NO_PART)));
  }
  for (const Uid uid : list) {
    if (logged.contains(uid) || !receivers_.mirrors().contains(uid)) continue;
    // No mailbox has its part, so only a receipt or a retry can end it.
    stirred_.insert(key);
    found.edit().receivers.push_back(uid);
    found.edit().reply.receivers.push_back({.receiver = receivers_.at(uid).device().name});
  }
}

/// The store may have lost a withdrawal that has reached only some of its receivers.
void Outcomes::pass_on_withdrawals(const Mirror& mirror) {
  for (const proto::Row* row : mirror.table().rows(Table::Kind::kReceipt)) {
    const Receipt& receipt = row->receipt();
    if (receipt.withdraws() == 0) continue;
    const auto [place, is_new] = withdrawals_.try_emplace(receipt.withdraws());
    if (!is_new) continue;
    place->second.set_request(receipt.request());
    place->second.set_digest(receipt.digest());
    place->second.set_emergency(receipt.emergency());
    place->second.mutable_withdraw()->set_request(receipt.withdraws());
    const std::vector<Uid> list = receivers_.listed_by(mirror.table(), receipt);
    pack_receivers(place->second, list, receivers_.plant());
    const bool has_lost_list = list.empty() && !mirror.table().receivers(receipt).runs().empty();
    for (const auto& [uid, other] : receivers_.mirrors()) {
      if (has_lost_list || std::ranges::binary_search(list, uid)) disarm(other, receipt.withdraws());
    }
  }
  for (const proto::Cue* cue : mirror.table().cues()) disarm(mirror, cue->request());
}

void Outcomes::disarm(const Mirror& mirror, RequestKey target) {
  const auto withdrawal = withdrawals_.find(target);
  if (withdrawal == withdrawals_.end() || !mirror.outlook().cue(target)) return;
  const proto::Op& op = withdrawal->second;
  if (!mirror.receipt(op.request(), op.digest()) && !mirror.mailbox().find(op.request(), op.digest()))
    receivers_.enqueue(mirror.device().uid, op, true, now_);
}

void Outcomes::on_forgotten() {
  ticket_ = random_.next() | 1;
  // The client of a waiting request may have taken it to the leader that has worked meanwhile.
  for (const Key& key : receivers_.freshness().store_has_gone_back() ? open_keys() : std::vector<Key>{}) {
    if (const Found found = find_open(key); found.entry && !is_recorded(*found.entry))
      found.edit().awaits_keepers = true;
  }
  review_all();
}

void Outcomes::review_all() {
  for (const Key& key : open_keys()) watched_.insert(key);
}

void Outcomes::on_moved(RequestKey request, std::uint64_t digest, media::SampleTime at) {
  const Found found = find_open({request, digest});
  if (found.entry && found.entry->reply.at != at) found.edit().reply.at = at;
}

bool Outcomes::is_asking_keepers() const { return !show_.has_read_keepers(); }

std::optional<proto::Op::End> Outcomes::recorded_refusal(const proto::Op& op, LocalTime now) const {
  const std::optional<Reply> recorded = std::as_const(show_).applies().lookup(op.request(), op.digest(), now);
  if (!recorded || recorded->outcome != Outcome::refused || recorded->refusal == Refusal::id_reused) return {};
  return refusal_of(recorded->refusal, recorded->reason);
}

// ---- Concluding

LocalTime Outcomes::run(LocalTime now) {
  now_ = now;
  if (now >= review_at_) {
    stirred_.merge(std::exchange(watched_, {}));
    review_at_ = now + kBetweenReviews;
    if (const auto time = receivers_.time().show_time(now)) accepted_.date_patches(*time);
  }
  while (!stirred_.empty()) {
    const Key key = *stirred_.begin();
    review(key, now);
    stirred_.erase(key);
  }
  return watched_.empty() ? LocalTime::never() : review_at_;
}

void Outcomes::review(Key key, LocalTime now) {
  const Found found = find_open(key);
  if (!found.entry) return;
  const std::optional<Reply> recorded = std::as_const(show_).applies().lookup(key.first, key.second, now);
  const bool is_its = recorded && (recorded->refusal != Refusal::id_reused || is_recorded(*found.entry));
  // A success that another store recorded is told only once each receiver has the request.
  const bool has_succeeded = found.log == &accepted_ && !is_recorded(*found.entry) &&
                             std::as_const(show_).applies().has_succeeded(key.first, key.second);
  if (is_its && recorded->outcome != Outcome::pending && !has_succeeded)
    return on_recorded(key.first, key.second, *recorded);
  // An outcome that has been learnt from a keeper may have been told, though this leader has yet to commit it.
  if (is_its && !has_succeeded) return void(watched_.insert(key));
  if (is_recorded(*found.entry)) return give_up(found, kForgotten);
  if (std::string lost = review_parts(key, found, now); !lost.empty()) return give_up(found, std::move(lost));
  const Entry& entry = *found.entry;
  if (entry.reply.outcome == Outcome::unavailable) {
    found.edit().reply.outcome = Outcome::pending;
    watched_.insert(key);  // what it waits for may be a removed receiver, which no report tells of
  }
  if (std::ranges::count(entry.reply.receivers, Outcome::pending, &Progress::outcome) > 0) return;
  note_doubts(key, found);
  if (awaits_keepers(*found.log, entry) || awaited_show(entry, show_, now)) return void(watched_.insert(key));
  if (entry.awaits_all && receivers_.freshness().unheard()) return void(awaiting_all_.insert(key));
  awaiting_all_.erase(key);
  if (!entry.awaits_all || !awaits_witness(key, entry, now)) conclude(key, found);
}

/// Returns why the request cannot be answered until it is sent again, if that is so.
std::string Outcomes::review_parts(Key key, const Found& found, LocalTime now) {
  std::string lost;
  for (std::size_t part = 0; part < found.entry->receivers.size(); ++part) {
    const Progress& progress = found.entry->reply.receivers[part];
    if (progress.outcome != Outcome::pending) continue;
    const auto place = receivers_.mirrors().find(found.entry->receivers[part]);
    if (place == receivers_.mirrors().end()) return kForgotten;
    const Mirror& mirror = place->second;
    const Receipt* receipt = mirror.receipt(key.first, key.second);
    if (receipt) take_receipt(key, mirror, *receipt);
    if (const Receipt* inherited = receipt ? nullptr : receivers_.inherited_receipt(mirror, key.first, key.second))
      take_receipt(key, mirror, *inherited);
    if (progress.outcome != Outcome::pending) continue;

    const bool is_near = mirror.link().reachable(now);
    const bool is_missing = !receipt && !mirror.mailbox().find(key.first, key.second);
    if ((is_missing || mirror.device().removed) && found.entry->reply.outcome == Outcome::pending) watched_.insert(key);
    if (is_missing) {
      // The table that is about to be reported may have its receipt.
      if (mirror.is_live() || !is_near || found.entry->reply.outcome == Outcome::unavailable) lost = kForgotten;
    } else if (mirror.device().removed && !may_yet_be_heard(mirror, now)) {
      if (mirror.has_been_live() || (ticketed_.contains(key) && !(mirror.may_lack_receipts() && is_retry(key.first)))) {
        found.edit().reply.receivers[part] = {mirror.device().name, Outcome::superseded, std::string(kRemoved)};
      } else {
        lost = fmt::format("{} {}", mirror.device().name, kRemovedUnheard);
      }
    }
  }
  return lost;
}

/// The doubts are saved, since the next leader will find a store that agrees with the tables.
void Outcomes::note_doubts(Key key, const Found& found) {
  const Entry& entry = *found.entry;
  const auto knew_of_it = [&](Uid uid) {
    const Mirror& mirror = receivers_.at(uid);
    const Receipt* receipt = mirror.receipt(key.first, key.second);
    return receipt && receipt->version() <= mirror.first_reported_version();
  };
  // A store can lack a request without proving old, and whoever ended it may have told that refusal as `superseded`.
  const bool has_lost_a_refusal = entry.reply.refusal != Refusal::none && entry.reply.refusal != Refusal::id_reused &&
                                  !found.log->is_inherited(entry) && std::ranges::any_of(entry.receivers, knew_of_it);
  const bool has_gone_back = receivers_.freshness().store_has_gone_back();
  const bool is_in_doubt = may_have_ended(key.first) || (has_lost_a_refusal && !show_.has_read_keepers()) ||
                           (has_gone_back && found.log->is_inherited(entry));
  if (is_in_doubt && !entry.awaits_keepers) found.edit().awaits_keepers = true;

  if (is_retry(key.first) && has_gone_back && !entry.may_have_run && !entry.receivers.empty() &&
      std::ranges::none_of(entry.receivers, knew_of_it))
    found.edit().may_have_run = true;
}

/// Another store may have ended the request, and left the outcome only with the keepers. It may also have done so
/// since this leader read them.
bool Outcomes::awaits_keepers(const RequestLog& log, const Entry& entry) const {
  if (!entry.awaits_keepers) return log.is_inherited(entry) && is_asking_keepers();
  return !show_.has_read_keepers() || !(std::as_const(show_).applies().can_record() || show_.are_keepers_off());
}

/// The receivers that have no part are waited for until they have a receipt, or fall silent. Some receiver must have
/// one.
bool Outcomes::awaits_witness(Key key, const Entry& entry, LocalTime now) {
  const auto has_saved = [&](const Mirror& mirror) {
    const Receipt* receipt = mirror.receipt(key.first, key.second);
    return receipt && is_closed(*receipt);
  };
  bool is_saved = !entry.receivers.empty();
  bool is_queued = false;
  for (const auto& [uid, mirror] : receivers_.mirrors()) {
    const bool has_entry = mirror.mailbox().find(key.first, key.second) != nullptr;
    // The leader of another store may be running the request at a receiver that has gone over to it.
    const bool may_run_it = entry.reply.order == 0 && receivers_.freshness().may_be_with_a_rival(mirror, now);
    if (has_entry && (mirror.is_responsive(now) || may_run_it)) {
      watched_.insert(key);
      return true;
    }
    is_queued |= has_entry;
    is_saved = is_saved || has_saved(mirror);
  }
  if (!is_saved && !is_queued) give_up(find_open(key), kForgotten);
  return !is_saved;
}

void Outcomes::conclude(Key key, const Found& found) {
  Reply reply = found.entry->reply;
  drop_those_with_no_part(reply);
  if (reply.receivers.empty()) reply.at.reset();
  const auto is_refused = [](const Progress& it) { return it.outcome == Outcome::refused; };
  if (reply.order == 0 && std::ranges::all_of(reply.receivers, is_refused)) {
    reply = {reply.id, Outcome::refused, reply.refusal,
             reply.receivers.empty() ? reply.reason : reply.receivers[0].reason};
  } else {
    sum_up(reply);
    if (reply.outcome != Outcome::refused) reply.refusal = Refusal::none;
  }
  if (found.entry->is_half_done) supersede_if_refused(reply);
  // No table has the outcome at a removed receiver, so the register must.
  bool needs_register = std::ranges::count(reply.receivers, kRemoved, &Progress::reason) > 0;
  if (reply.outcome == Outcome::refused && reply.refusal != Refusal::id_reused && found.entry->may_have_run) {
    const std::string reason = reply.reason + "; an earlier try may have run before the store went back";
    reply = {reply.id, Outcome::superseded, {}, reason, reply.order};
    needs_register = true;
  }
  // Another store may have it open, with receipts that this one lacks, and would come to another outcome.
  const bool may_be_open_elsewhere =
      found.entry->awaits_keepers || (reply.outcome == Outcome::refused && is_retry(key.first));
  needs_register |=
      may_be_open_elsewhere && reply.refusal != Refusal::id_reused && std::as_const(show_).applies().can_record();
  // An outcome that the register has already stands, and is the answer if this one differs.
  const Applies& applies = std::as_const(show_).applies();
  const bool has_succeeded = applies.has_succeeded(key.first, key.second);
  if (has_succeeded) needs_register = applies.lookup(key.first, key.second, now_).value().outcome != reply.outcome;
  if (needs_register) watched_.insert(key);
  if (needs_register && !has_succeeded && show_.applies().record(reply, key.second).outcome == Outcome::unavailable)
    return;
  Entry& entry = found.edit();
  if (!needs_register) entry.reply = std::move(reply);
  entry.receivers.clear();
  entry.awaits_all = entry.awaits_keepers = entry.may_have_run = false;
  ticketed_.erase(key);
  list_if_half_done(found);
}

void Outcomes::give_up(const Found& found, std::string reason) {
  if (found.entry->reply.outcome == Outcome::unavailable) return;
  Reply& reply = found.edit().reply;
  reply.outcome = Outcome::unavailable;
  reply.reason = std::move(reason);
  ticket_ = random_.next() | 1;
}

void Outcomes::begin_save(Transaction& transaction) {
  accepted_.begin_save(transaction);
  refused_.begin_save(transaction);
}

void Outcomes::end_save() {
  for (Reply& reply : accepted_.end_save()) {
    if (reply.outcome == Outcome::unavailable) reply.receivers.clear();
    events_.emplace_back(std::move(reply));
  }
  // Whoever waits under a reused id waits for the other request.
  for (Reply& reply : refused_.end_save()) {
    if (reply.refusal != Refusal::id_reused) events_.emplace_back(std::move(reply));
  }
}

}  // namespace corvane::control
