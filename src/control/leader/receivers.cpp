#include "control/leader/receivers.hpp"

#include <algorithm>

#include "base/progress.hpp"
#include "control/table/edit.hpp"
#include "control/table/settings.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

/// The bound on show time gives way by half a millisecond meanwhile.
constexpr Duration kBetweenTimeChecks = 5s;
/// A table that is further ahead of show time than this was changed before that went back.
constexpr Duration kLeastJump = 5s;
/// A receiver can take no scene until it has a new version of the show, so a scene's sample waits this long for that.
constexpr Duration kLeastWaitForVersion = 300ms;

bool brings_foreign_source(const Mailbox& mailbox) {
  return std::ranges::any_of(mailbox.entries(), [](const auto& each) {
    return std::ranges::any_of(each.second.op.sources(),
                               [](const auto& it) { return media::is_foreign(it.stream().id()); });
  });
}

/// Those that this leader has accepted. They hold under any show.
std::vector<Mailbox::Entry> own_mutes_in(const Mailbox& mailbox) {
  std::vector<Mailbox::Entry> mutes;
  for (const auto& [number, entry] : mailbox.entries()) {
    if (!entry.inherited && is_of_mutes(entry.op) && std::ranges::all_of(entry.op.patch().edits(), &proto::Edit::value))
      mutes.push_back(entry);
  }
  return mutes;
}

}  // namespace

Receivers::Receivers(const Plant& plant, KeyServer& sender, std::vector<Event>& events, Listener& listener, Life life)
    : plant_(plant), sender_(sender), events_(events), listener_(listener), life_(life), random_(life) {}

Result<std::size_t> Receivers::load(const Contents& store, LocalTime now) {
  asked_time_ = now;
  freshness_.note_opened(now);
  dispatcher_.start(now);
  std::size_t damaged = 0;
  std::set<std::string, std::less<>> prefixes;
  for (const Plant::Device& device : plant_.devices) {
    Mirror& mirror = mirrors_.try_emplace(device.uid, device, life_, Random(random_.next())).first->second;
    Result<std::size_t> loaded = mirror.load(store, now);
    if (!loaded) return loaded;
    damaged += *loaded;
    requests_.add(mirror);
    prefixes.insert(Mirror::prefix_of(device.uid));
    for (const auto& [number, entry] : mirror.mailbox().entries()) {
      if (entry.awaits_timer) timer_.add(device.uid, entry.op, true);
    }
  }
  const std::string first = Mirror::prefix_of(0);
  for (auto each = store.lower_bound(first); each != store.lower_bound(Mirror::prefix_of(~Uid{}) + '~'); ++each) {
    if (!prefixes.contains(std::string_view(each->first).substr(0, first.size()))) unclaimed_.insert(*each);
  }
  return damaged;
}

void Receivers::follow(const StoredShow& show, bool is_founded, bool is_from_nodes, LocalTime now) {
  const bool ends_a_fork = version_.would_end_fork(show);
  version_.follow(show, is_founded);
  version_sent_by_ = LocalTime::never();  // until the time is fresh
  if (is_from_nodes) freshness_.note_fetched_show();
  dispatcher_.note_new_plant();
  bool has_forgotten = false;
  std::map<Uid, std::vector<Mailbox::Entry>> to_queue_again;
  for (const Plant::Device& device : plant_.devices) {
    const auto [place, is_new] = mirrors_.try_emplace(device.uid, device, life_, Random(random_.next()));
    Mirror& mirror = place->second;
    if (is_new) {
      std::ignore = mirror.load(unclaimed_, now);
      requests_.add(mirror);
    }
    // A table from the other side of a fork would pass over the versions by which these entries were read.
    const bool may_have_forked = ends_a_fork && !mirror.is_live();
    const bool is_stale = is_new || is_from_nodes || version_.is_of_another_file(mirror.mailbox());
    if (may_have_forked && !is_stale)
      to_queue_again[device.uid] = mirror.mailbox().entries_for_any_show(mirror.table().outputs());
    if (is_stale) to_queue_again[device.uid] = own_mutes_in(mirror.mailbox());
    if (is_stale || may_have_forked) has_forgotten |= mirror.forget_all();
    links_.note_device(mirror, device);
    mirror.follow(device);
    // The other side's leader may have patched it.
    if (is_from_nodes || (may_have_forked && mirror.has_served())) mirror.note_old_store();
    if (is_new && !is_from_nodes) mirror.note_new();
    learn_sources(mirror);
    note_progress();
  }
  links_.reset();
  freshness_.unsettle_all();
  // A receiver's table may prove to have streams that its mirror lacks, and its queued versions then name those as the
  // plant has them. So each must name now what the plant no longer has as it did.
  const ServedVersion::Former former = version_.take_former();
  for (auto& [uid, mirror] : mirrors_) {
    if (!former.reshaped.empty()) mirror.name_in_versions(former.reshaped);
    // Few tables are in doubt, so their queues can hold these for a later leader, too.
    if (!former.removed.empty() && mirror.is_in_doubt()) mirror.name_in_versions(former.removed);
    queue_version(mirror, now);
    for (Mailbox::Entry& entry : to_queue_again[uid]) mirror.push(std::move(entry));
    requests_.note_mail(mirror);
    links_.claim(mirror);
    touch(uid);
  }
  if (has_forgotten) listener_.on_forgotten();
}

void Receivers::touch(Uid receiver) {
  dispatcher_.wake(receiver);
  touched_.insert(receiver);
}

void Receivers::learn_sources(const Mirror& mirror) const {
  for (const Table* table :
       {&mirror.table(), brings_foreign_source(mirror.mailbox()) ? &mirror.outlook() : &mirror.table()}) {
    for (auto each = table->sources().rbegin(); each != table->sources().rend() && is_foreign_key(each->first); ++each)
      plant_.learn({*each->second});
  }
}

LocalTime Receivers::run(bool may_lead, LocalTime now) {
  const auto sending = [this](const std::vector<Uid>& receivers) { return dispatcher_.sending_time(receivers); };
  if (version_sent_by_ == LocalTime::never() && !timer_.is_time_stale())
    version_sent_by_ = now + plant_.lead_of_version(kLeastWaitForVersion);
  const auto is_held_up = [&](Uid receiver) {
    const Mirror& mirror = at(receiver);
    const bool awaits_version =
        now < version_sent_by_ && mirror.is_live() && mirror.link().reachable(now) && !version_.is_run_by(mirror);
    // Later the others go ahead, and a receiver that still waits for the keepers switches late.
    return awaits_version || (freshness_.has_just_opened(now) && gate_.awaits_keepers(mirror.mailbox()));
  };
  for (const SceneTimer::Started& scene :
       timer_.run(version_.is_founded() && may_lead ? time_.show_time(now) : std::nullopt, now, sending, is_held_up)) {
    for (const Uid receiver : scene.receivers) touch(receiver);
    if (scene.moved_to) listener_.on_moved(scene.request, scene.digest, *scene.moved_to);
  }
  const LocalTime next = dispatcher_.run(may_lead, now);
  return timer_.is_put_off() ? now : now < version_sent_by_ ? std::min(next, version_sent_by_) : next;
}

const proto::Receipt* Receivers::inherited_receipt(const Mirror& removed, RequestKey request,
                                                   std::uint64_t digest) const {
  if (!removed.device().removed) return nullptr;
  for (const Uid uid : may_know(request, digest)) {
    const proto::Receipt* receipt = at(uid).receipt(request, digest);
    if (receipt && receipt->is_inherited() && at(uid).device().name == removed.device().name) return receipt;
  }
  return nullptr;
}

// ---- Mailboxes

void Receivers::enqueue(Uid receiver, proto::Op op, bool admitted, LocalTime now, Version first_tried,
                        std::optional<Given> given) {
  const std::optional<ShowTime> time = time_.time_despite_slow_reports(now);
  if (time) op.set_accepted(media::sample_at(*time).n);
  if (time && op.has_show() && version_.accepted()) op.set_accepted(std::min(op.accepted(), version_.accepted()->n));
  const bool is_timed = Mailbox::is_timed(op);
  if (is_timed) timer_.add(receiver, op, false);
  if (is_of_mutes(op)) dispatcher_.review_mutes(receiver);
  const bool may_join = (op.has_patch() && !is_of_mutes(op)) || op.has_recall();
  Mirror& mirror = mirrors_.at(receiver);
  mirror.push({.op = std::move(op),
               .admitted = admitted || !may_join,
               .awaits_timer = is_timed,
               .undated = time ? std::nullopt : std::optional(now),
               .first_tried = first_tried,
               .given = given});
  requests_.note_mail(mirror);
  if (may_join) links_.claim(mirror);
  touch(receiver);
}

void Receivers::cancel(Uid receiver, RequestKey request, std::uint64_t digest, const proto::Op::End& ending) {
  Mirror& mirror = mirrors_.at(receiver);
  if (Mailbox::Entry* entry = mirror.edit_unsent(request, digest)) {
    set_ending(entry->op, ending);
    mirror.save_entry(request, digest);
  }
  links_.claim(mirror);
  touch(receiver);
}

bool Receivers::forget_needless(Uid receiver) {
  if (!mirrors_.at(receiver).forget_needless()) return false;
  links_.claim(at(receiver));
  touch(receiver);
  listener_.on_forgotten();
  return true;
}

/// A version reaches a table through its mailbox, ahead of any edit that is read by it.
void Receivers::queue_version(const Mirror& mirror, LocalTime now) {
  if (std::optional<proto::Op> op = version_.op_for(mirror)) enqueue(mirror.device().uid, std::move(*op), true, now);
}

/// Through the mailbox, and so behind any withdrawal.
void Receivers::queue_closings(Mirror& mirror, LocalTime now) {
  if (awaits_apply_(mirror.device().uid)) return;
  for (const std::uint64_t id : mirror.table().open_receipts()) {
    const proto::Receipt& receipt = mirror.table().find(Table::Kind::kReceipt, id)->receipt();
    const proto::Cue* cue = receipt.revocable() ? mirror.table().cue(id) : nullptr;
    if (!receipt.revocable() || (cue && cue->fired() == 0) || mirror.mailbox().is_closing(receipt.request())) continue;
    if (receipt.withdrawn_by() != 0) continue;
    const std::optional<ShowTime> time = time_.time_despite_slow_reports(now);
    if (cue && time && has_fired_early(*cue, media::sample_at(*time))) continue;
    proto::Op op;
    op.set_request(receipt.request());
    op.set_digest(receipt.digest());
    op.set_close(true);
    enqueue(mirror.device().uid, std::move(op), true, now);
  }
}

// ---- Hearing

bool Receivers::has_status(Uid receiver, std::uint64_t digest) const {
  const auto found = mirrors_.find(receiver);
  return found != mirrors_.end() && found->second.link().has_digest(digest);
}

void Receivers::hear_status_again(Leg leg, Uid receiver, LocalTime arrived) {
  mirrors_.at(receiver).link().hear_again(leg, arrived);
}

void Receivers::note_missing_pieces(Uid receiver) {
  mirrors_.at(receiver).link().note_missing_pieces();
  dispatcher_.wake(receiver);
}

void Receivers::hear(Leg leg, Uid receiver, Message&& message, std::uint64_t digest, LocalTime arrived, LocalTime now) {
  Mirror& mirror = mirrors_.at(receiver);
  touch(receiver);
  if (auto* status = std::get_if<Status>(&message)) return hear(leg, mirror, std::move(*status), digest, arrived, now);
  if (const auto* report = std::get_if<proto::TableReport>(&message)) return hear(leg, mirror, *report, arrived, now);
  if (const auto* hello = std::get_if<proto::Hello>(&message)) hear(mirror, *hello, now);
}

void Receivers::hear(Mirror& mirror, const proto::Hello& hello, LocalTime now) {
  const Uid receiver = mirror.device().uid;
  if (!version_.may_attach(mirror) || !mirror.has_invited(hello)) return;
  if (!version_.is_run_by(mirror) && hello.head().ByteSizeLong() > 0) return;
  // A fork goes by whether the store is old, which only the other devices can show.
  // A box that is put back has a table from before its stand-in's, which says nothing against the store.
  const proto::TableStamp& ours = mirror.table().stamp();
  const bool is_put_back = hello.head().stamp().placed() < ours.placed() &&
                           hello.head().stamp().epoch() < ours.epoch() &&
                           hello.head().version() <= mirror.table().head().version();
  const bool is_fork = ours.epoch() > 0 && !is_put_back && may_have_forked(hello.head(), mirror.table().head());
  if (is_fork && freshness_.is_store_untested(now)) {
    if (freshness_.count_fork(receiver) == 1) return;
    note_old_store();
  }
  const bool is_old = mirror.hear(hello, now);
  if (is_old && !is_fork) note_old_store();
  if (!is_old && !is_fork) return;
  // Times say nothing across a jump back. An empty store then takes its entry for the later, but only if the show has
  // no other controller that could have worked since. A store that has served this receiver knows that one has.
  const std::optional<ShowTime> present = time_.time_despite_slow_reports(now);
  const bool predates_a_jump =
      present && version_at(media::sample_at(*present + kLeastJump)) < hello.head().version() && !mirror.has_served() &&
      mirror.first_reported_version() == ~Version{} && !freshness_.may_have_rival();
  // What an old store has queued may have run long ago, or come before what another leader has done since.
  const auto is_earlier = [&](const Mailbox::Entry& entry) {
    if (!entry.undated) return is_old && !predates_a_jump && version_at({entry.op.accepted()}) < hello.head().version();
    const std::optional<ShowTime> time = time_.show_time(*entry.undated);
    return is_old && time && version_at(media::sample_at(*time)) < hello.head().version();
  };
  const bool has_forgotten = mirror.forget_stale(is_earlier);
  links_.claim(mirror);
  if (has_forgotten) listener_.on_forgotten();
}

void Receivers::note_old_store() {
  if (!freshness_.note_old_store()) return;
  for (const auto& [uid, mirror] : mirrors_) touch(uid);
}

void Receivers::hear(Leg leg, Mirror& mirror, Status&& status, std::uint64_t digest, LocalTime arrived, LocalTime now) {
  const std::optional<Status>& last = mirror.link().status();
  const bool plays_the_same = last && last->show == status.show &&
                              std::ranges::equal(last->playing, status.playing, {}, &Playing::feed, &Playing::feed);
  const bool holds_mutes = !status.held_requests.empty() || (last && !last->held_requests.empty());
  const StatusLink::News news = mirror.hear(leg, std::move(status), arrived, now);
  if (news == StatusLink::News::doubtful || news == StatusLink::News::old) return;
  if (!mirror.is_live() && mirror.mailbox().has_changes()) dispatcher_.review_mutes(mirror.device().uid);
  if (holds_mutes) holders_of_mutes_.insert(mirror.device().uid);
  StatusLink& link = mirror.link();
  link.set_digest(digest);
  const Status& latest = *link.status();
  time_.hear(latest, arrived);
  if (const auto asked = link.take_answered()) {
    time_.hear_answer(latest, *asked);
    if (time_.heeds_answer(latest)) asked_time_ = now;
  }
  // Only an answer shows that all reports have turned slow, which dates requests and the reports themselves.
  if (now - asked_time_ >= kBetweenTimeChecks && time_.heeds_answer(latest)) {
    asked_time_ = now;
    link.challenge();
  }
  dispatcher_.pass_on(mirror, link.take_incidents(), now);
  links_.note_status(mirror.device().uid, latest);
  if (!plays_the_same) links_.claim(mirror);
  // No report tells that the time of a cue which fired early has come.
  if (mirror.is_live() && std::ranges::any_of(mirror.table().cues(), &proto::Cue::provisional))
    queue_closings(mirror, now);
}

void Receivers::hear(Leg leg, Mirror& mirror, const proto::TableReport& report, LocalTime arrived, LocalTime now) {
  // See ServedVersion::may_attach(). A device of an earlier build reports at once.
  if (!mirror.is_live() && (!mirror.link().status() || mirror.link().status()->show.version == 0)) return;
  const bool was_in_doubt = mirror.is_in_doubt();
  const Mirror::Reported reported = mirror.hear(leg, report, arrived);
  if (report.session() == mirror.table().stamp().session()) timer_.note_held(mirror.device().uid, report.held());
  if (reported == Mirror::Reported::nothing) return;
  requests_.follow(mirror, report.delta());
  const auto& rows = report.delta().rows();
  if (std::ranges::any_of(rows, &proto::Row::has_source)) learn_sources(mirror);
  if (reported == Mirror::Reported::first) {
    freshness_.note_first_report(mirror, report, was_in_doubt);
    version_.name_sources_in_mailbox(mirror);
    queue_version(mirror, now);
    listener_.on_live(mirror);
    if (mirror.mailbox().has_changes()) dispatcher_.review_mutes(mirror.device().uid);
  } else {
    for (const proto::Row& row : rows) {
      if (row.has_receipt()) listener_.on_receipt(mirror, row.receipt());
    }
  }
  queue_closings(mirror, now);
  links_.claim(mirror);
}

// ---- Saving

bool Receivers::has_unsaved() const {
  while (!touched_.empty() && !at(*touched_.begin()).has_unsaved()) touched_.erase(touched_.begin());
  return !touched_.empty() || !saving_.empty();
}

void Receivers::begin_save(Transaction& transaction) {
  saving_.merge(touched_);
  touched_.clear();
  for (const Uid receiver : saving_) mirrors_.at(receiver).begin_save(transaction);
}

void Receivers::end_save() {
  for (const Uid receiver : std::exchange(saving_, {})) {
    Mirror& mirror = mirrors_.at(receiver);
    const std::optional<Version> version = mirror.end_save();
    if (version && !mirror.device().removed) events_.emplace_back(TableChanged{mirror.device().node, *version});
    dispatcher_.wake(receiver);
  }
}

}  // namespace corvane::control
