#include "control/show/show_leader.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/show/feed_senders.hpp"
#include "control/show/file_places.hpp"
#include "control/stored.hpp"
#include "control/table/edit.hpp"

namespace corvane::control {
namespace {

constexpr Duration kReviewInterval = 100ms;
/// A review reads every box, so a large plant's routine news is gathered for this long for each 250 boxes, and
/// for longer while the leader is behind with its reading.
constexpr Duration kGathering = 500us;
/// A leader that is alone begins a round for each keeper with a higher promise, and for each version that it fetches.
constexpr int kMostRoundsAlone = 16;
constexpr Duration kRivalsTurn = 1s;
constexpr Duration kLeastLeadOfPostponement = 700ms;

proto::RegisterRecord record_in(const Contents& store) {
  const auto found = store.find(ShowLeader::kRegisterKey);
  return (found == store.end() ? std::nullopt : from_stored<proto::RegisterRecord>(found->second))
      .value_or(proto::RegisterRecord{});
}

/// What tells whether a report brings anything new.
auto state_of(const proto::ShowReport& it) {
  return std::tuple(it.life(), it.node(), it.runs().digest(), it.answered(), it.stands_by(), it.saved(),
                    it.disk_works(), it.copy().digest(), it.receiving(), it.received(), it.keeper().promise().nonce(),
                    rank_of(it.keeper().stamp()), it.withholds_vote());
}

StoredShow stored_show(const proto::ShowVersion& version) {
  const ShowId id = id_of(version.id());
  return {id.uid,
          id.version,
          {version.document().begin(), version.document().end()},
          id.digest,
          version.request(),
          {version.ancestors().begin(), version.ancestors().end()},
          version.has_accepted() ? std::optional(media::SampleTime{version.accepted()}) : std::nullopt,
          senders_in(version.feed_senders())};
}

/// Whether most boxes in reach have another show, by their files or else by their disks. Those that `show` does not
/// name count only if no other is heard, since they may be a neighbour's.
bool is_outvoted(Uid show, const BoxDirectory& boxes, LocalTime now) {
  std::optional<int> members;
  std::optional<int> strangers;
  int blank = 0;
  int used = 0;
  for (const auto& [holder, box] : boxes.all()) {
    if (!box.is_in_reach(now)) continue;
    std::optional<int>& lead = box.member ? members : strangers;
    const Uid its = box.report.file_show() != 0 ? box.report.file_show() : box.runs().uid;
    lead = lead.value_or(0) + (its == 0 ? 0 : its == show ? 1 : -1);
    if (box.member && box.report.file_show() == 0 && its != show) ++(its == 0 ? blank : used);
  }
  // A blank box says nothing against a file, but it offsets a used disk. A tie leaves the disks their show.
  if (members) *members += std::clamp(blank - 1, 0, used);
  return members.value_or(strangers.value_or(0)) < 0;
}

/// A forked receiver is not attached, so only its status tells of its routes.
void list_playing(const Mirrors& mirrors, const Plant& plant, Fork& fork) {
  for (const auto& [uid, mirror] : mirrors) {
    const std::optional<Status>& status = mirror.link().status();
    if (!status || status->show != fork.show.id() || (status->playing.empty() && !status->confirmed)) continue;
    Feeds& feeds = fork.playing[uid];
    for (const Playing& each : status->playing) {
      const Feed& feed = feeds.emplace_back(each.feed);
      for (const StreamId id : {feed.stream, feed.backup ? feed.backup->stream : feed.stream}) {
        if (media::is_foreign(id) && plant.knows(id)) fork.foreign[id] = plant.stream(id).source;
      }
    }
  }
}

bool is_forced_and_open(const proto::ShowReceipt& apply) { return is_open(apply) && !apply.switched_off().empty(); }

bool is_made_by_force(const proto::RegisterValue& value) {
  return std::ranges::any_of(value.receipts(), [&](const proto::ShowReceipt& it) {
    return has_document_of(value.version(), it.version()) && is_forced_and_open(it);
  });
}

}  // namespace

Result<CompiledShow> ShowLeader::open(const Contents& store, const ShowCompiler& compiler, const StoredShow& file,
                                      const std::string& file_name) {
  const proto::RegisterRecord record = record_in(store);
  Result<CompiledShow> show =
      compiler.compile(record.has_running() ? bytes_in(record.running().version().document()) : Bytes(file.document));
  if (show && show->uid != file.uid && show->name != file_name) {
    return fail("it holds the show \"{}\", and the controller's file is of \"{}\"; give each show a store of its own",
                show->name, file_name);
  }
  return show;
}

ShowLeader::ShowLeader(const Context& context, Host& host, const Contents& store, std::uint64_t entropy, LocalTime now)
    : context_(context),
      host_(host),
      now_(now),
      random_(entropy),
      boxes_(context.show, now),
      register_(
          record_in(store), [this](const proto::Keeper& it) { return view_of(it); }, context.outlet.keys(),
          Random(entropy).fork(1)),
      distributor_(context.show, boxes_, register_, context.transport, context.outlet.keys()),
      switches_(context.show, context.key_server),
      others_(context.show, boxes_, register_),
      applies_({context.show, context.compiler, context.own_uid, host, context.outlet, register_, boxes_, others_,
                distributor_, switches_, timer_},
               Random(entropy).fork(2)),
      duplicates_(Random(entropy).fork(3)),
      duplicates_by_node_(Random(entropy).fork(4)),
      latest_(context.show, boxes_, context.transport, Random(entropy).fork(5)),
      first_{
          context.file.uid, kFirstShowVersion,
          Random(context.compiler.digest(context.file.document)).fork(context.outlet.keys().ring().plant_id).next()} {
  index();
  applies_.note_changes();
  for (const Uid uid : register_.record().own_switches()) context_.key_server.note_own_switch(uid);
  // A retired key must not be believed for even a moment.
  if (is_founded()) serve_keys();
  context_.key_server.stop_serving();
}

void ShowLeader::serve_keys() {
  const proto::ShowVersion& version = register_.running().version();
  context_.key_server.serve({version.key_generation(), version.oldest_key_generation(), version.key_mark()});
}

// ---- Following the running version

void ShowLeader::note_running_version() {
  const proto::ShowVersion& version = register_.running().version();
  StoredShow stored = is_founded() ? stored_show(version) : StoredShow{first_.uid, 0, context_.file.document};
  if (stored.document == context_.show.document) stored.model = context_.show.model;
  stored_ = std::make_shared<const StoredShow>(std::move(stored));
  published_ = {};
  read_values_.clear();
  is_stirred_ = true;
}

void ShowLeader::index() {
  note_running_version();
  boxes_.index_members();
  context_.key_server.set_members(context_.show, context_.own_uid, context_.has_foreign_switches);
  context_.key_server.stop_serving();
}

void ShowLeader::follow_postponement() {
  context_.show.follow(timer_.take_postponed());
  note_running_version();
  host_.on_sample_postponed();
}

void ShowLeader::follow(CompiledShow next, bool is_from_nodes) {
  context_.show.follow(std::move(next));
  index();
  host_.on_show_changed(is_from_nodes);
}

/// Runs a value that needs no commit. Where it lacks something here, the same is made of it by any controller.
void ShowLeader::start_from(proto::RegisterValue value, bool is_from_nodes) {
  proto::ShowVersion& version = *value.mutable_version();
  Result<CompiledShow> show = context_.compiler.compile(bytes_in(version.document()));
  // A rehearsal's addresses and latency must not reach real gear. Routes and scenes stay as they are.
  if (show && show->is_from_elsewhere) {
    const ShowVersion number = version.id().number() + 1;
    show = context_.compiler.settle(show->document, {number});
    if (show) version = child_of(version, number, show->document, 0);
  }
  if (!show) return register_.dispute(id_of(value));
  // Before there were keepers, half of the hosts held each version.
  if (version.keepers().empty()) set_keepers(version, *show, id_of(value) != first_);
  register_.start_from(std::move(value));
  has_read_keepers_ = false;
  follow(std::move(*show), is_from_nodes);
}

void ShowLeader::found() {
  proto::RegisterValue first;
  *first.mutable_version()->mutable_id() = to_proto(first_);
  first.mutable_version()->set_document(field_of(context_.file.document));
  first.mutable_version()->set_key_generation(context_.outlet.keys().ring().oldest().number);
  start_from(std::move(first), false);
}

/// An empty store takes the show that the boxes run. It founds its file's only if none of them has any.
void ShowLeader::find_a_show(LocalTime now) {
  const OtherVersion* preferred = others_.preferred(now);
  const auto own = others_.all().find(first_.digest);
  const bool has_listened = boxes_.has_listened(now);
  if (own != others_.all().end() && others_.all().size() == 1) return found();
  // A box may hold the copy of a version that it has since left. Blank boxes must not be given the routes of that.
  const auto is_later = [&](const auto& each) {
    return !each.second.boxes.empty() && each.second.id.version > preferred->id.version;
  };
  if (preferred && preferred->boxes.empty() && std::ranges::any_of(others_.all(), is_later) && !applies_.insists())
    return;
  if (preferred && (has_listened || 2 * others_.followers(preferred->value->version(), {}, now) > boxes_.places()))
    return start_from(*preferred->value, preferred->id != first_);

  bool has_blank = false;
  for (const auto& [holder, box] : boxes_.all()) {
    if (!box.is_in_reach(now)) continue;
    has_blank = true;
    // The controller may have been started with the wrong file.
    if (box.member && box.report.answered() && box.runs().uid != first_.uid && box.report.file_show() != first_.uid)
      return;
  }
  // A node of an earlier build cannot say which show it has.
  const std::vector<Trouble> troubles = context_.troubles.list({}, now);
  const bool may_have_a_show =
      !others_.all().empty() || std::ranges::count(troubles, Trouble::Kind::other_protocol, &Trouble::kind) > 0;
  if (applies_.insists() || (has_blank && has_listened && !may_have_a_show && !is_outvoted(first_.uid, boxes_, now)))
    found();
}

/// Whether the running version has more than `other` only by forced applies that are pending, and that no box is known
/// to have. Nothing that was acknowledged then rests on those.
bool ShowLeader::is_only_in_store(const proto::RegisterValue& other) const {
  const proto::RegisterValue& own = register_.running();
  const auto is_only_own = [&](const ShowId& it) {
    return includes(own.version(), it) && !includes(other.version(), it);
  };
  const auto may_go = [&](const proto::ShowReceipt& it) {
    return find_receipt(other, it.request(), it.digest()) || it.version() == 0 || is_forced_and_open(it);
  };
  const auto box_has_it = [&](const auto& each) {
    const proto::ShowReport& report = each.second.report;
    return is_only_own(each.second.runs()) || is_only_own(id_of(report.copy().version())) ||
           is_only_own(id_of(report.keeper().value().version()));
  };
  const auto table_has_it = [&](const auto& each) { return is_only_own({.digest = each.second.table().show().id()}); };
  return is_made_by_force(own) && std::ranges::none_of(boxes_.all(), box_has_it) &&
         std::ranges::none_of(host_.mirrors(), table_has_it) && std::ranges::all_of(own.receipts(), may_go) &&
         own.version().key_generation() <= other.version().key_generation() &&
         own.version().oldest_key_generation() <= other.version().oldest_key_generation();
}

/// Whether the running version was forced, and no box is known to have taken it.
bool ShowLeader::is_untried() const {
  const auto runs_it = [&](const auto& each) { return each.second.runs() == id(); };
  const auto has_taken_it = [&](const auto& each) { return each.second.table().show().id() == id().digest; };
  return is_made_by_force(register_.running()) && std::ranges::none_of(boxes_.all(), runs_it) &&
         std::ranges::none_of(host_.mirrors(), has_taken_it);
}

/// Another store may have refused a forced apply that no box has. Only the keepers would know.
std::optional<Register::Fetch> ShowLeader::unread_value(LocalTime now) const {
  const auto keeps_it = [&](const auto& each) { return id_of(each.second.report.keeper().value().version()) == id(); };
  if (!is_untried() || std::ranges::any_of(boxes_.all(), keeps_it)) return std::nullopt;
  for (const auto& [holder, box] : boxes_.all()) {
    const proto::CopyId& value = box.report.keeper().value();
    const ShowId version = id_of(value.version());
    if (box.is_in_reach(now) && version.version > 0 && relation(version) == Relation::behind &&
        !read_values_.contains(value.digest()))
      return Register::Fetch{holder, value};
  }
  return std::nullopt;
}

/// Goes back to a keeper's version, if its value has the end of a forced apply that only the store has.
void ShowLeader::drop_ended_applies(proto::RegisterValue theirs) {
  const proto::RegisterValue& own = register_.running();
  const auto is_later = [&](const proto::ShowReceipt& it) { return it.version() > id_of(theirs).version; };
  const auto has_ended = [&](const proto::ShowReceipt& it) {
    const proto::ShowReceipt* same = is_later(it) ? find_receipt(theirs, it.request(), it.digest()) : nullptr;
    return same && is_open(it) && !is_open(*same);
  };
  if (!includes(own.version(), id_of(theirs)) || std::ranges::none_of(own.receipts(), has_ended) ||
      !is_only_in_store(theirs))
    return;
  // The keeper's receipts may not have committed, so the next round reads them.
  theirs.clear_receipts();
  for (const proto::ShowReceipt& receipt : own.receipts()) {
    if (!is_later(receipt) || !is_open(receipt)) *theirs.add_receipts() = receipt;
  }
  register_.forget_writes();
  start_from(std::move(theirs), true);
}

/// To give one box a version that only the store has would make a fork, if the store is old. So all are heard first.
bool ShowLeader::must_listen_first(LocalTime now) const {
  const auto is_coming = [&](const auto& each) { return each.second.is_being_fetched(now); };
  return is_untried() && (!boxes_.has_listened_since_silence(now) || std::ranges::any_of(others_.all(), is_coming) ||
                          unread_value(now));
}

/// Whether a descendant of the running version would remove routes that its apply knew nothing of.
bool ShowLeader::needs_consent(const proto::ShowVersion& version, LocalTime now) const {
  if (!host_.has_requests()) return false;
  const Result<CompiledShow> next = context_.compiler.compile(bytes_in(version.document()));
  if (!next) return false;
  // Most keepers know nothing of it, so it was forced, or is from before every disk was emptied.
  if (is_vouched_for()) return !plan_apply({context_.show, host_.mirrors(), boxes_, {}, now}, *next).losses.empty();
  return std::ranges::any_of(host_.mirrors(), [&](const auto& each) {
    const Mirror& mirror = each.second;
    const Version since = std::max(mirror.first_reported_version(), version_at({version.accepted()}));
    return removes_later_work(mirror.device(), mirror.table(), since, next->plant);
  });
}

/// Follows a descendant of the running version, if that is safe.
void ShowLeader::weigh(LocalTime now) {
  const ShowId running = id_of(register_.running());
  for (const auto& [digest, other] : others_.all()) {
    if (!other.value || !includes(other.value->version(), running)) continue;
    const proto::ShowVersion& version = other.value->version();
    const auto is_its = [&](std::uint64_t disputed) {
      return includes(version, {.digest = disputed}) && !includes(register_.running().version(), {.digest = disputed});
    };
    if (std::ranges::any_of(register_.record().disputed(), is_its)) continue;
    if (needs_consent(version, now)) {
      register_.dispute(other.id);
      continue;
    }
    was_vouched_for_ = false;
    return start_from(*other.value, true);
  }
  const OtherVersion* preferred = others_.preferred(now);
  if (!preferred || std::ranges::count(register_.record().disputed(), preferred->id.digest) > 0) return;
  if (!is_vouched_for() && !includes(preferred->value->version(), running) && is_only_in_store(*preferred->value)) {
    register_.forget_writes();
    was_vouched_for_ = false;
    return start_from(*preferred->value, true);
  }
  // A store that has neither committed nor served anything is as good as empty, and may choose again.
  if (register_.record().was_committed() || host_.has_requests()) return;
  if (running.version == kFirstShowVersion) register_.abandon_first_version();
  start_from(*preferred->value, true);
}

/// Commits what the leader changes by itself: the generations of keys, the senders of feeds, and the keepers of a
/// converted version.
void ShowLeader::maintain(LocalTime now) {
  if (!register_.may_write() || register_.is_changing_version() || !applies_.is_attached() || timer_.is_running() ||
      !why_no_requests(now).empty())
    return;
  const proto::ShowVersion& running = register_.running().version();
  const std::optional<KeyServer::Generations> keys = context_.key_server.wanted(now);
  const auto keeps = [](const Member& it) { return it.is_keeper && !it.removed; };
  const ShowId abandoned{.digest = register_.record().abandoned()};
  const bool has_abandoned = abandoned.digest != 0 && !includes(running, abandoned);
  const std::optional<FeedSenders> senders = newly_learnt_senders(running, context_.show, boxes_);
  if (!keys && !senders && !has_abandoned &&
      running.keepers_size() == std::ranges::count_if(context_.show.members, keeps))
    return;

  proto::ShowVersion next = own_version(context_.show.document);
  set_keepers(next, context_.show);
  if (has_abandoned) next.add_ancestors(abandoned.digest);
  if (senders) *next.mutable_feed_senders() = list_of(*senders);
  if (keys) {
    next.set_key_generation(keys->in_use);
    next.set_key_mark(keys->mark);
    next.set_oldest_key_generation(keys->oldest_accepted);
  }
  *register_.edit().mutable_version() = std::move(next);
}

proto::ShowVersion ShowLeader::own_version(Bytes document) {
  const proto::ShowVersion& running = register_.running().version();
  proto::ShowVersion next = child_of(running, running.id().number() + 1, document, random_.next());
  next.set_unedited_for(running.unedited_for() + 1);
  return next;
}

/// Lets the settings of a version go only while its sample is far enough ahead.
LocalTime ShowLeader::time_version(LocalTime now) {
  const ShowId latest = id_of(register_.latest());
  const bool is_running = timer_.is_timing(id());
  const bool is_committing = timer_.has_written(latest);
  const bool is_out = distributor_.has_sent_settings_of(id());
  if (!(timer_.is_timing(latest) || is_committing) || (is_running && is_out)) timer_.end();
  if (timer_.is_timing(latest) && is_running && distributor_.waits_for(now).empty()) timer_.end();
  if (!timer_.is_timing(id())) {
    distributor_.hold_settings(false, now);
    return LocalTime::never();
  }
  const VersionTimer::Facts facts{
      .now = now,
      .time = host_.show_time(now),
      .boxes = boxes_.all().size(),
      .lead = context_.show.plant.lead_of_version(kLeastLeadOfPostponement),
      .round_trip = distributor_.round_trip(),
      .can_commit = register_.may_write() && register_.missing_keepers(register_.latest().version()).empty(),
      .is_committing = is_committing,
      .is_time_stale = host_.is_time_stale(),
      .is_saving = host_.is_saving_version()};
  const VersionTimer::Step step = timer_.next_step(facts);
  if (step == VersionTimer::Step::postpone) postpone(whole_millisecond_after(facts.time.value() + facts.lead));
  distributor_.hold_settings(step != VersionTimer::Step::send, now);
  return facts.is_time_stale ? now : LocalTime::never();
}

void ShowLeader::postpone(media::SampleTime to) {
  proto::RegisterValue& value = register_.edit();
  host_.run_long_work([&] { *value.mutable_version() = own_version(timer_.postpone(context_.show, to).document); });
  timer_.note_written(id_of(value));
  for (proto::ShowReceipt& receipt : *value.mutable_receipts()) {
    if (receipt.version() == timer_.apply() && receipt.has_at()) receipt.set_at(to.n);
  }
  register_.update();
}

// ---- The boxes' reports

KeeperView ShowLeader::view_of(const proto::Keeper& keeper) const {
  using enum KeeperView::Standing;
  const Box* box = nullptr;
  for (const std::string& name : keeper.boxes()) {
    const Box* named = boxes_.find(holder_of(name));
    if (named && (!box || named->heard > box->heard)) box = named;
  }
  KeeperView view;
  if (box)
    view = {silent, box->signer.holder,
            box->report.keeper().show() == context_.show.uid ? &box->report.keeper() : nullptr};
  // Every quorum then has most of the keepers that do have disks, so any two still meet.
  if (box && !box->was_given_a_disk()) {
    view.standing = excused;
  } else if (!box || !box->is_in_reach(now_) || !box->report.disk_works()) {
    view.standing = applies_.excuses(keeper) ? excused : silent;
  } else {
    view.standing = may_follow(*box, register_.latest().version()) ? present : forked;
  }
  return view;
}

void ShowLeader::note_troubles(const Box& box, LocalTime now) {
  using enum Trouble::Kind;
  const proto::ShowReport& report = box.report;
  TroubleLog& troubles = context_.troubles;
  if (!box.has_place()) {
    if (boxes_.is_replaced(box) && relation(box.runs()) == Relation::behind)
      troubles.count(duplicate, report.node(), now,
                     fmt::format("It is {}, which was replaced, and is now listed as a spare", report.box()));
    return;
  }
  troubles.note_total(settings_not_understood, box.member->uid, report.not_understood(), now);
  if (!report.disk_trouble().empty()) troubles.count(disk, box.member->uid, now, report.disk_trouble());
  if (!report.recording_trouble().empty()) troubles.count(recording, box.member->uid, now, report.recording_trouble());
  if (!report.card_trouble().empty()) troubles.count(card, box.member->uid, now, report.card_trouble());
  if (!report.take_loss().empty()) troubles.count(take_loss, box.member->uid, now, report.take_loss());
  if (!report.input_trouble().empty()) troubles.count(input, box.member->uid, now, report.input_trouble());
  if (box.member->is_keeper && !box.was_given_a_disk()) troubles.count(keeper, box.member->uid, now);
}

bool ShowLeader::hear(Leg leg, ControlTransport::Signer signer, proto::ShowReport&& report, std::uint64_t digest,
                      LocalTime now) {
  const Member* member = boxes_.member_for(report);
  const Uid node = member && !member->removed ? member->uid : 0;
  DuplicateDetector::Verdict verdict = duplicates_.judge(signer.holder, report, now);
  // A node that has been renamed may be filled under each of its names.
  if (verdict.has_the_place && node != 0 && relation(id_of(report.runs())) <= Relation::behind)
    verdict = duplicates_by_node_.judge(node, report, now);
  // At once, while the address of that name is still this box's.
  if (verdict.answer) context_.transport.send(signer.holder, std::move(*verdict.answer), signer, leg);
  if (verdict.is_duplicate) context_.troubles.count(Trouble::Kind::duplicate, node, now);
  if (!verdict.has_the_place) return false;

  const std::unique_ptr<proto::Copy> chunk(report.release_chunk());
  const Box* box = boxes_.find(signer.holder);
  const bool has_progressed = chunk || !box || !box->is_in_reach(now) || state_of(box->report) != state_of(report);
  box = boxes_.hear(signer, std::move(report), digest, now);
  if (!box) return true;
  const auto is_known = [&](const ShowId& theirs) {
    return theirs.version == 0 || relation(theirs) <= Relation::behind;
  };
  const bool is_routine = !chunk && box->has_place() && !box->member->is_keeper && is_known(box->runs()) &&
                          is_known(id_of(box->report.copy().version()));
  const Duration gathering = is_routine ? std::ssize(boxes_.all()) / 250 * kGathering : 0ns;
  if (has_progressed && gathering > 0ns) review_at_ = std::min(review_at_, std::max(now, now_ + lag_) + gathering);
  is_stirred_ |= has_progressed && gathering == 0ns;
  distributor_.hear(*box, has_progressed, now);
  if (is_founded()) latest_.hear(*box, id());
  note_troubles(*box, now);
  if (auto correction = correct_files(boxes_, *box))
    context_.transport.send(signer.holder, std::move(*correction), signer, leg);
  if (const std::optional<proto::Copy> copy = chunk ? distributor_.take(signer.holder, *chunk, now) : std::nullopt) {
    std::optional<proto::RegisterValue> value =
        decrypt_copy(bytes_in(copy->bytes()), context_.outlet.keys().ring(), context_.compiler.read_old_copy);
    // Only a box's `copy` is known to have committed.
    if (box->report.copy().digest() == copy->id().digest()) others_.take(copy->id(), value);
    if (register_.wanted() && register_.wanted()->copy.digest() == copy->id().digest()) register_.take_wanted(value);
    if (is_untried() && read_values_.insert(copy->id().digest()).second && value) drop_ended_applies(std::move(*value));
  }
  return true;
}

// ---- A turn

void ShowLeader::survey(LocalTime now) {
  others_.survey(context_.key_server.oldest_accepted(), distributor_.source(now), now);
}

LocalTime ShowLeader::stand_by(LocalTime now) {
  now_ = now;
  timer_.end();
  register_.save_edits();
  if (now < review_at_) return review_at_;
  survey(now);
  return review_at_ = now + kReviewInterval;
}

/// Two leaders that cannot hear each other would outbid each other as fast as the disks allow, and neither commit.
void ShowLeader::pace_rounds(LocalTime now) {
  if (std::exchange(paced_promise_, promise()) != promise()) {
    rounds_in_a_row_ = now - round_began_ < 3 * kRivalsTurn ? rounds_in_a_row_ + 1 : 1;
    round_began_ = now;
  }
  register_.hold_back(has_unheard_rival(now) && now - round_began_ < kRivalsTurn);
}

bool ShowLeader::has_unheard_rival(LocalTime now) const {
  return rounds_in_a_row_ > kMostRoundsAlone && now - round_began_ < 3 * kRivalsTurn;
}

void ShowLeader::review(LocalTime now) {
  const bool lacks_keepers = register_.running().version().keepers().empty() && boxes_.places() > 0;
  if (is_founded() && (context_.show.is_from_elsewhere || lacks_keepers)) start_from(register_.running(), false);
  survey(now);
  const std::shared_ptr<const StoredShow> before = stored_;
  is_founded() ? weigh(now) : find_a_show(now);
  if (stored_ != before) survey(now);
  distributor_.hold_back(must_listen_first(now), now);

  register_.update();
  if (is_founded()) {
    for (const Uid uid : context_.key_server.own_switches()) register_.note_own_switch(uid);
  }
  was_vouched_for_ |= others_.all().empty() && is_attached();
  maintain(now);
  review_at_ = std::min(applies_.run(now), now + kReviewInterval);
  register_.update();

  std::optional<Register::Fetch> wanted = register_.wanted() ? register_.wanted() : unread_value(now);
  ShowVersion latest = 0;
  for (const auto& [digest, other] : others_.all()) {
    if (!other.source || other.id.version <= latest) continue;
    wanted = {other.source->signer.holder, other.source->report.copy()};
    latest = other.id.version;
  }
  distributor_.fetch(wanted, now);
}

LocalTime ShowLeader::run(LocalTime now) {
  now_ = now;
  if (std::exchange(is_stirred_, false) || now >= review_at_) review(now);
  pace_rounds(now);
  LocalTime next = std::min(review_at_, time_version(now));
  if (std::exchange(sent_revision_, register_.revision()) != register_.revision()) distributor_.schedule_all(now);

  if (is_founded() && saved_ == id()) {
    // The copies are made again when an apply ends, so that they tell its outcome.
    if (std::exchange(published_, id()) != id() || std::exchange(has_closed_an_apply_, false)) {
      distributor_.publish(now);
      switches_.follow(id().version);
      serve_keys();
    }
    next = std::min({next, switches_.send(now), latest_.run(host_.mirrors(), id(), now)});
  }
  return std::min(next, distributor_.send(now));
}

void ShowLeader::begin_save(Transaction& transaction) {
  if (!register_.is_saved()) transaction[kRegisterKey] = to_stored(register_.record());
  saving_ = id_of(register_.record().running());
  register_.begin_save();
}

void ShowLeader::end_save(LocalTime now) {
  now_ = now;
  saved_ = saving_;
  if (register_.is_saved()) return;
  const auto open_applies = [&] { return std::ranges::count_if(register_.running().receipts(), is_open); };
  const auto open_before = open_applies();
  register_.end_save();
  has_read_keepers_ |= register_.has_committed();
  if (register_.has_committed()) are_keepers_off_ = !is_attached();
  is_stirred_ = true;
  has_closed_an_apply_ |= open_applies() < open_before;
  if (!is_founded() || id_of(register_.running()) == id()) return;
  if (timer_.has_written(id_of(register_.running()))) return follow_postponement();
  Result<CompiledShow> next = applies_.take_compiled(register_.running().version());
  if (next) follow(std::move(*next), !register_.is_own_version());
}

// ---- Views

ShowLeader::Relation ShowLeader::relation(const ShowId& theirs) const {
  if (!is_founded()) return Relation::ahead;
  if (theirs == id()) return Relation::same;
  if (theirs.version == 0 || includes(register_.running().version(), theirs)) return Relation::behind;
  const auto other = others_.all().find(theirs.digest);
  const bool is_known = other != others_.all().end() && other->second.value;
  return theirs.uid == id().uid && theirs.version > id().version && !is_known ? Relation::ahead : Relation::fork;
}

bool ShowLeader::vouches_for_names(Uid sender, LocalTime now) const {
  const Box* box = boxes_.box_of(sender);
  return (was_vouched_for_ || !boxes_.member(sender) || (box && relation(box->runs()) <= Relation::behind) ||
          is_attached()) &&
         why_no_requests(now).empty();
}

bool ShowLeader::may_be_old(LocalTime now) const {
  // A plant that is off can be prepared from the file.
  constexpr Duration kLongestWait = 5s;
  if (!why_no_requests(now).empty()) return true;
  if (!is_founded()) return !boxes_.all().empty() || boxes_.has_just_opened(now - kLongestWait + kListening);
  return !is_attached() && !boxes_.has_listened(now) && (boxes_.has_just_opened(now) || !boxes_.all().empty());
}

ControllerApi::Backing ShowLeader::backing(LocalTime now) const {
  using enum ControllerApi::Backing;
  if (boxes_.all().empty()) return unheard;
  return (was_vouched_for_ || is_attached()) && !may_be_old(now) ? confirmed : partial;
}

std::string ShowLeader::advice(LocalTime now) const {
  const auto is_fork = [&](const auto& each) {
    return !each.second.boxes.empty() && !each.second.is_being_fetched(now) &&
           !includes(register_.latest().version(), each.second.id);
  };
  if (has_unheard_rival(now)) return "another controller is leading the same plant, so stop one of the two";
  if (is_founded())
    return std::ranges::any_of(others_.all(), is_fork) ? "the show has forked, so run `corvane show keep`" : "";
  if (boxes_.has_listened(now) && is_outvoted(first_.uid, boxes_, now))
    return "the boxes have another show's file, so start the controller with that, or run `corvane show keep`";
  const bool is_alone = boxes_.all().empty() && !boxes_.has_just_opened(now);
  return is_alone ? "the store is empty, so switch on a box that has the show, or any box of a new plant" : "";
}

std::vector<Fork> ShowLeader::forks(LocalTime now) const {
  std::vector<Fork> forks;
  const OtherVersion* preferred = others_.preferred(now);
  for (const auto& [digest, other] : others_.all()) {
    if (other.is_being_fetched(now) || (!is_founded() && preferred) || includes(register_.latest().version(), other.id))
      continue;
    Fork& fork = forks.emplace_back(Fork{{other.id.uid, other.id.version, {}, digest}, {}, &other == preferred});
    if (other.value) fork.show = stored_show(other.value->version());
    list_playing(host_.mirrors(), context_.show.plant, fork);
    for (const Box* box : other.boxes) {
      const std::string& name = box->report.box();
      fork.boxes.push_back(box->has_place() ? box->member->name : name);
      if (box->has_place()) fork.sides.push_back(box->member->name);
      // A box's own name may be that of a node which another box fills.
      if ((!box->has_place() || name != box->member->name) && applies_.side_to_keep({.side = name}, now) == &other)
        fork.sides.push_back(name);
    }
  }
  return forks;
}

std::vector<Trouble> ShowLeader::troubles(LocalTime now) const {
  std::vector<Trouble> troubles;
  if (!is_founded() && boxes_.has_listened(now) && is_outvoted(first_.uid, boxes_, now))
    troubles.push_back({Trouble::Kind::wrong_file, {}, 1});
  if (std::string lack = switches_.needs_restart(now); !lack.empty())
    troubles.push_back({Trouble::Kind::restart, {}, 1, "As they run, " + lack});
  const std::vector<Progress> pending = applies_.pending_removals(now);
  for (const auto& [uid, streams] : applies_.leaving()) {
    const Box* box = boxes_.box_of(uid);
    const Member* member = boxes_.member(uid);
    if (!member || !boxes_.has_listened(now) || (box && box->is_in_reach(now)) || pending.empty() ||
        pending.front().receiver != member->name)
      continue;
    troubles.push_back({Trouble::Kind::removed_unheard, {}, 1, "It is " + member->name});
    break;
  }
  for (const Fork& fork : forks(now)) {
    const std::string detail = fork.show.document.empty() ? "No node that has a copy of that version can be reached"
                               : fork.is_preferred        ? "More boxes run that version than the controller's"
                                                          : "";
    if (fork.boxes.empty() && !is_attached()) troubles.push_back({Trouble::Kind::fork, {}, 1, detail});
    for (const Box* box : others_.all().at(fork.show.digest).boxes)
      troubles.push_back(
          {Trouble::Kind::fork, box->has_place() ? std::optional(box->member->node) : std::nullopt, 1, detail});
  }
  return troubles;
}

}  // namespace corvane::control
