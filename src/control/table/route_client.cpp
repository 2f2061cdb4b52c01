#include "control/table/route_client.hpp"

#include <algorithm>
#include <limits>

#include "base/overloaded.hpp"
#include "control/stored.hpp"
#include "control/table/backup_edit.hpp"
#include "control/table/edit.hpp"
#include "control/table/settings.hpp"
#include "control/table/step.hpp"
#include "control/table/take_show.hpp"

namespace corvane::control {
namespace {

using Kind = Table::Kind;

constexpr char kSetAsideKey[] = "set-aside";
constexpr Duration kSaveRetry = 500ms;
/// An edit gives one that it would overwrite this long to be proved, so a burst is acknowledged edit by edit.
constexpr Duration kProofWait = 150ms;
/// How long after its first show time a rack waits for the rest of what it has missed.
constexpr Duration kBacklogWait = 200ms;
constexpr Duration kTimeToAskKeepers = 400ms;
/// When so many reports in a row have missed a network, no proof is likely.
constexpr std::uint64_t kMostReportsOnOneLeg = 8;
/// How far the leader's idea of show time may be ahead of a receiver's.
constexpr Duration kClockDoubt = 1s;
/// The leader answers each report, so the same held operations are not reported again within this.
constexpr Duration kHeldRepeat = 10ms;

bool is_blank(const Table& table) { return table.find(Kind::kShow, 0) == nullptr; }

Table table_of(const RouteClientSettings& settings) {
  proto::Op op;
  proto::ShowPart& show = *op.mutable_show();
  show.set_id(1);
  show.set_outputs(settings.outputs);
  Table table;
  step(table, op);
  Outputs outputs(settings.outputs);
  for (const auto& [name, route, backup_name] : settings.file_routes) {
    if (!table.source(stream_key(route.stream))) table.put(Source{name, route.stream});
    if (route.backup) table.put(Source{backup_name, route.backup->stream});
    for (int each = 0; each < route.channels && route.output + each < settings.outputs; ++each) {
      OutputState& output = outputs[route.output + each];
      output.set_stream(stream_key(route.stream));
      output.set_channel(route.first_channel + each);
      output.set_continues(each > 0);
      output.set_delay(route.delay_samples);
      if (route.backup) set_backup(output, stream_key(route.backup->stream), route.backup->first_channel + each);
    }
  }
  table.put_pages(Kind::kOutputs, outputs);
  return table;
}

std::vector<RequestKey> scheduled_cues(const Table& table) {
  std::vector<RequestKey> requests;
  for (const proto::Cue* cue : table.cues()) {
    if (cue->scheduled()) requests.push_back(cue->request());
  }
  return requests;
}

/// A rack that is starting cannot tell a stream that has yet to come from one that came and has stopped. So it keeps no
/// old route under a swap that it has missed.
void end_swaps_since(const Outputs& before, Table& table) {
  const Outputs after = table.outputs();
  Outputs outgoing = table.outgoing();
  const auto is_same = [](const OutputState& one, const OutputState& other) { return one.stream() == other.stream(); };
  for (const auto [first, count] : route_spans(after)) {
    const bool is_unchanged = first + count <= std::ssize(before) &&
                              std::equal(&after[first], &after[first] + count, &before[first], is_same);
    if (!is_unchanged) std::fill_n(outgoing.begin() + first, count, OutputState{});
  }
  table.put_pages(Kind::kOutgoing, outgoing);
}

}  // namespace

RouteClient::RouteClient(const RouteClientSettings& settings, std::uint64_t entropy, Outlet& outlet, Playout& playout,
                         Observer* observer)
    : random_(entropy),
      outlet_(outlet),
      playout_(playout),
      observer_(observer),
      transport_(settings.node, outlet, settings.show.uid),
      attachment_(table_, random_.next()),
      switcher_(playout),
      wait_(playout),
      driver_(playout),
      prover_(switcher_, driver_),
      health_(settings.node, settings.outputs, random_.uniform(), transport_, switcher_) {
  status().patches_by_output = true;
  transport_.pace_long_messages();
  transport_.set_life(status().device = random_.next() | 1);
  reconfigure(settings);
}

std::optional<Table> RouteClient::stored_table(const Contents& disk, const std::string& prefix) {
  Table table;
  if (!table.load(disk, prefix + kTablePrefix) || is_blank(table)) return std::nullopt;
  return table;
}

void RouteClient::reconfigure(const RouteClientSettings& settings) {
  health_.controllers = settings.controllers;
  if (Table file = table_of(settings); file.head().checksum() != file_table_.head().checksum()) {
    file_table_ = std::move(file);
    driver_.note_change();
    // The controller that sent these settings is about to send the real table, so the outputs wait for that.
    if (is_blank(table_) && !std::exchange(must_follow_, true)) patience_ends_.reset();
  }
  must_follow_ |= std::exchange(has_outputs_, settings.outputs > 0) != has_outputs_;
  status().show = settings.show;
  status().saved_show = settings.saved_show;
  health_.hurry();
  stirred_ = true;
}

// ---- Messages

bool RouteClient::on_datagram(Leg leg, Bytes datagram) {
  ControlTransport::Delivery delivery = transport_.receive_once(leg, datagram);
  const Uid from = delivery.from;
  if (!delivery.authentic || std::ranges::count(health_.controllers, from) == 0) return false;
  if (delivery.dropped == Drop::not_understood) ++status().not_understood;
  // To answer before it has read its disk would be to deny holding what may be the only current copy.
  if (!delivery.message || disk_ == Disk::opening) return true;
  stirred_ = true;
  std::visit(Overloaded{
                 [&](Glance&) { glanced_ = true; },
                 [&](Order& order) { order_ = order; },
                 [&](Poll& poll) { health_.hear(from, poll); },
                 [&](proto::Invite& invite) { hear(from, invite); },
                 [&](proto::Grant& grant) { hear(from, grant); },
                 [&](proto::Ops& ops) { hear(std::move(ops)); },
                 [&](proto::EarlyMutes& early) { driver_.hear(early, status(), table_); },
                 [&](proto::Release& release) {
                   if (release.leader() == inbox_.leader) inbox_.released = std::max(inbox_.released, release.batch());
                 },
                 [](auto&) {},
             },
             *delivery.message);
  return true;
}

void RouteClient::hear(Uid controller, const proto::Invite& invite) {
  const std::optional<proto::Hello> hello = attachment_.answer(invite);
  if (!hello) return;
  transport_.send(controller, *hello);
  driver_.note_invitation();
}

void RouteClient::hear(Uid controller, const proto::Grant& grant) {
  if (!grant.has_stamp() && attachment_.take_offer(grant)) note_new_table(TableCause::restored);
  const Attachment::Verdict verdict = attachment_.consider(grant);
  if (verdict == Attachment::Verdict::ignored) return;
  if (verdict == Attachment::Verdict::took_mirror) note_new_table(TableCause::restored);
  attachment_.attach(grant);
  driver_.note_grant(status());
  tell({.cause = TableCause::other, .key = controller});
  if (lacks_table_) patience_ends_.reset();  // the mailbox follows
  inbox_ = {.leader = grant.leader(), .heard_on_both = inbox_.heard_on_both};
  health_.leader = controller;
  status().session = attachment_.session();
  health_.hurry();
}

void RouteClient::hear(proto::Ops&& ops) {
  if (ops.session() == 0 || ops.session() != attachment_.session()) return;
  attachment_.note_mirrored(ops.mirrored());
  must_prove_ |= ops.heard_on_both() > inbox_.heard_on_both && prover_.wants_report();
  inbox_.heard_on_both = std::max(inbox_.heard_on_both, ops.heard_on_both());
  if (ops.sequence() < inbox_.sequence) return;
  inbox_.sequence = ops.sequence();
  inbox_.released = std::max(inbox_.released, ops.released());
  inbox_.is_new = true;
  inbox_.has_more = ops.has_more();
  inbox_.ops.clear();
  for (proto::Op& op : *ops.mutable_ops()) {
    if (!is_valid(op)) {
      ++status().not_understood;
      break;
    }
    if (op.batch() > 0) attachment_.set_held(op.batch());
    inbox_.ops.push_back(std::move(op));
  }
}

// ---- Changing the table

void RouteClient::tell(TableChange change) const {
  if (!observer_) return;
  const bool is_empty = table_.stamp().ByteSizeLong() == 0;
  change.table = is_empty ? 0 : digest_of(encode(table_.stamp()));
  observer_->table_changed(change);
}

void RouteClient::name_streams(const Table& table) const {
  if (!observer_) return;
  for (const auto& [key, source] : table.sources()) observer_->stream_named(*source);
}

void RouteClient::note_new_table(TableCause cause) {
  tell({cause});
  prover_.reset();
  wait_.note_new_table();
  driver_.note_change();
  unsaved_receipts_.clear();
  must_follow_ = must_name_ = true;
  if (lacks_table_) patience_ends_.reset();  // a grant may follow
}

/// Follows every change of the table's rows.
void RouteClient::note_change(TableChange change) {
  table_.collect_garbage();
  const std::set<Table::Key> keys = attachment_.stamp_changes();
  for (const auto& [kind, id] : keys) {
    if (kind == Kind::kReceipt) unsaved_receipts_[id] = false;
    if (kind == Kind::kReceipt && !table_.find(kind, id)) unsaved_receipts_.erase(id);
    must_name_ |= kind == Kind::kSource;
    if (kind == Kind::kOutputs || kind == Kind::kCue || kind == Kind::kShow) driver_.note_change();
  }
  if (!keys.empty()) tell(change);
}

/// The same, for a change whose save may wait for the proof.
void RouteClient::note_step_of_edit(TableChange change, LocalTime now) {
  const bool was_holding = window_.holds(table_, now);
  const bool may_hold = was_holding || (attachment_.is_as_at_snapshot() && is_proving(now));
  note_change(change);
  if (may_hold) window_.hold(table_, was_holding);
}

/// Settings come first, since they bring the latency.
bool RouteClient::has_settings_of(const proto::ShowPart& show) const {
  return health_.status().show.version >= show.number() || health_.status().show.digest == show.id();
}

LocalTime RouteClient::run_ops(LocalTime now, std::optional<media::SampleTime> sample) {
  for (const proto::Op& op : inbox_.ops) {
    if (!op.patch().edits().empty() && op.patch().edits(0).has_tone())
      inbox_.tones_heard.try_emplace(op.request(), now);
  }
  while (!inbox_.ops.empty()) {
    const proto::Op& first = inbox_.ops.front();
    // A receiver that was away must fire its cues in the order of their samples, as the others did.
    const bool is_cue = first.has_at() && first.has_accepted();
    if (sample && !is_cue) fire_cues_until(*sample);
    const LocalTime ready = has_run(table_, first) ? now : ready_at(first, now, sample);
    // Nothing that only waits may make a withdrawal late.
    const auto is_urgent = [&](const proto::Op& op) {
      return op.has_withdraw() && op.batch() <= inbox_.released && table_.cue(op.withdraw().request()) &&
             ready_at(op, now, sample) <= now;
    };
    const auto next = ready <= now ? inbox_.ops.begin() : std::ranges::find_if(inbox_.ops, is_urgent);
    if (next == inbox_.ops.end()) return ready;
    take(std::move(*next), now, sample);
    inbox_.ops.erase(next);
  }
  return LocalTime::never();
}

/// never() if it waits for a message, or for show time.
LocalTime RouteClient::ready_at(const proto::Op& op, LocalTime now, std::optional<media::SampleTime> sample) const {
  const bool lacks_list = op.receivers() != 0 && !op.has_list() && !table_.find(Kind::kReceivers, op.receivers());
  if (op.batch() > inbox_.released || lacks_list || !has_settings_of(op.show())) return LocalTime::never();
  const std::vector<bool> outputs = outputs_set_by(table_, op);
  for (const proto::Cue* cue : table_.cues()) {
    if (cue->fired() > 0 || op.has_withdraw()) continue;
    if (!sample) return LocalTime::never();
    const Duration ahead = media::time_of({cue->at()}) - media::time_of(*sample);
    // Requests take effect in the order of the log, except that one with a given time takes effect at that time.
    const bool would_overtake =
        cue->scheduled()
            ? !op.has_at() && op.has_accepted() && cue->at() <= op.accepted() && ahead < kLongestLead
            : !op.scheduled() && (!op.has_at() || cue->at() > op.at()) && must_follow(table_, op, outputs, *cue);
    if (would_overtake) return now + std::max<Duration>(ahead, 1ms);
  }
  const bool is_patient = attachment_.reports_sent() <= inbox_.heard_on_both + kMostReportsOnOneLeg &&
                          std::ranges::none_of(inbox_.ops, &proto::Op::has_at);
  const std::optional<LocalTime> unproved = prover_.last_unproved(table_, outputs, now);
  return is_patient && unproved && sample && table_status_ && is_table_confirmed_ ? *unproved + kProofWait : now;
}

void RouteClient::take(proto::Op op, LocalTime now, std::optional<media::SampleTime> sample) {
  const auto heard = inbox_.tones_heard.extract(op.request());
  if (has_run(table_, op)) return;
  const LocalTime accepted =
      sample && op.has_accepted() ? now - (media::time_of(*sample) - media::time_of({op.accepted()})) : now;
  if (!op.has_end() && driver_.is_overtaken(op, accepted)) {
    op.mutable_end()->set_result(proto::Receipt::SUPERSEDED);
    op.mutable_end()->set_reason("a later mute, which is not saved, overtook it");
  } else if (!driver_.shorten_tones(op, sample, heard ? now - heard.mapped() : 0ns)) {
    op.mutable_end()->set_result(proto::Receipt::SUPERSEDED);
    op.mutable_end()->set_reason("the tone could not be sounded within its time");
  } else if (const Result<> audible = driver_.check_tones(table_, op); !audible) {
    op.mutable_end()->set_result(proto::Receipt::REFUSED);
    op.mutable_end()->set_refusal(static_cast<std::uint32_t>(Refusal::invalid));
    op.mutable_end()->set_reason(audible.error().message);
  }
  // What fired before show time went back came before this, whatever its sample.
  for (const proto::Cue* cue : table_.cues()) {
    const bool is_ahead = sample && cue->fired() > 0 && cue->at() > sample->n;
    if (is_ahead && op.accepted() <= sample->n + media::samples_in(kClockDoubt)) op.clear_accepted();
  }
  std::vector<RequestKey> cues = scheduled_cues(table_);
  std::erase(cues, op.withdraw().request());
  const OutputsGivenWay gave_way = gives_way_at(table_, op);
  if (switcher_.last().serial == 0 && std::exchange(must_name_, false)) name_streams(table_);
  wait_.before_change(table_);
  driver_.before_change(table_, op);
  const Outputs before = switcher_.held().serial == 0 || lacks_table_ ? table_.outputs() : Outputs{};
  step(table_, op);
  if (!before.empty()) end_swaps_since(before, table_);

  TableChange change{op.has_show() ? TableCause::took_show : op.has_close() ? TableCause::other : TableCause::took};
  const proto::Receipt* receipt = table_.receipt(op.request(), op.digest());
  change.key = op.has_show() ? op.show().id() : op.request();
  change.done = op.has_show() || (receipt && !op.has_end() && receipt->result() != proto::Receipt::REFUSED &&
                                  receipt->result() != proto::Receipt::NO_PART);
  if (change.done && op.has_at() && table_.cue(op.request())) change.cue = op.at();
  if (change.done) driver_.note_done(table_, op, accepted);
  if (op.has_accepted()) change.accepted = op.accepted();
  must_follow_ |= change.done && !op.has_save() && !op.has_erase() && !op.has_close();
  if (!gave_way.empty() || keeps_routes(op)) change.done = false;
  change.gave_way = gave_way;
  const bool awaits_proof = EditWindow::is_plain(op) && receipt && receipt->result() == proto::Receipt::PENDING;
  if (awaits_proof) window_.open(now);
  awaits_proof ? note_step_of_edit(change, now) : note_change(change);
  tell_folded(cues);
}

void RouteClient::tell_folded(const std::vector<RequestKey>& cues) const {
  for (const RequestKey request : cues) {
    if (!table_.cue(request)) tell({.cause = TableCause::folded, .key = request, .done = true});
  }
}

void RouteClient::fire_cues_until(media::SampleTime sample) {
  while (table_.has_rows(Kind::kCue)) {
    if (switcher_.last().serial == 0 && std::exchange(must_name_, false)) name_streams(table_);
    wait_.before_cue(table_, sample);
    const std::optional<RequestKey> request = fire_next_cue(table_, sample);
    if (!request) return;
    note_change({.cause = TableCause::fired, .key = *request, .done = true});
    const proto::Receipt* receipt = table_.receipt(*request);
    must_follow_ |= !receipt || receipt->at() > switcher_.last().cues_until.n;
    must_prove_ = true;
  }
}

/// A cue that is now past fires late, and one that the outputs have been given stays so.
void RouteClient::renumber(Duration by) {
  if (by < 0ns && switcher_.last().cues_until != media::SampleTime{} && table_.has_rows(Kind::kCue)) {
    fire_cues_until(switcher_.last().cues_until);
    must_follow_ = true;
  }
  switcher_.renumber(media::samples_in(by));
  health_.hurry();
  stirred_ = true;
}

void RouteClient::note_failovers(const std::vector<media::Route>& routes) {
  must_follow_ = stirred_ = true;
  if (is_blank(table_)) return;
  fail_over(table_, routes);
  note_change();
}

// ---- Turns

LocalTime RouteClient::run(LocalTime now, const std::optional<Timeline>& clock) {
  next_run_ = std::min(next_run_, health_.watch_gaps(now));
  if (!stirred_ && now < next_run_ && clock.has_value() == had_time_) return next_run_;
  stirred_ = false;
  had_time_ = clock.has_value();
  if (clock) wait_.note_time(now);
  if (disk_ == Disk::opening) return next_run_ = LocalTime::never();

  const auto sample = clock ? std::optional(media::sample_at(clock->show_time(now))) : std::nullopt;
  attachment_.time_answers(now);
  next_run_ = run_ops(now, sample);
  next_run_ = std::min(next_run_, follow_table(now, sample));
  next_run_ = std::min(next_run_, drive_outputs(now));
  next_run_ = std::min(next_run_, switcher_.run(now, clock));
  wait_.run(switcher_, clock);
  note_switches(now, sample);
  next_run_ = std::min(next_run_, save(now));
  if (!window_.holds(table_, now)) {
    if (switcher_.take_leave()) health_.hurry();
    if (switcher_.take_change()) health_.note_switch(now);
    if (inbox_.is_new && !table_.open_receipts().empty()) health_.refresh(now);
  }
  next_run_ = std::min(next_run_, health_.run(now, clock));
  next_run_ = std::min(next_run_, report(now));
  if (stirred_) next_run_ = std::min(next_run_, now + 100us);
  return next_run_ = std::min(next_run_, transport_.run(now));
}

/// A stored table may be stale, so it plays unconfirmed only when no controller answers.
LocalTime RouteClient::follow_table(LocalTime now, std::optional<media::SampleTime> sample) {
  if (sample) backlog_wait_ends_ = std::min(backlog_wait_ends_, now + kBacklogWait);
  // With show time, what is left in the inbox waits for a cue that no receiver has switched to yet.
  const bool has_missed_more = inbox_.has_more && (!sample || inbox_.ops.empty()) && now < backlog_wait_ends_;
  const bool is_current = !is_table_confirmed_ && inbox_.sequence && !has_missed_more &&
                          !has_version_that_matters(table_, inbox_.ops) && (!is_blank(table_) || !has_outputs_) &&
                          has_settings_of(table_.show());
  is_table_confirmed_ |= is_current;
  update_confirmed();
  // The operations ahead of the version that would confirm the table may wait for a cue that is past.
  if (sample && !is_table_confirmed_ && !inbox_.ops.empty() && inbox_.ops.front().batch() <= inbox_.released)
    fire_cues_until(*sample);
  if (sample && !patience_ends_) patience_ends_ = now + kPatience;
  // A device with no table has not asked the keepers, and the mirror that it has been offered may be old.
  if (std::exchange(was_blank_, is_blank(table_)) && !was_blank_ && patience_ends_)
    patience_ends_ = std::max(*patience_ends_, now + kTimeToAskKeepers);
  if (has_missed_more && !is_table_confirmed_) return backlog_wait_ends_;
  if (!is_table_confirmed_ && !(patience_ends_ && now >= *patience_ends_))
    return patience_ends_.value_or(LocalTime::never());

  if (sample) fire_cues_until(*sample);
  if (!std::exchange(must_follow_, false)) return LocalTime::never();
  // A new leader does not call a device that has left the show, so that device falls silent by its settings alone.
  const Table& played = is_blank(table_) || !has_outputs_ ? file_table_ : table_;
  if (&played == &file_table_ || std::exchange(must_name_, false)) name_streams(played);
  if (std::exchange(lacks_table_, &played == &file_table_ || is_outdated_) && !lacks_table_) driver_.forget_levels();
  playout_.set_lacks_table(lacks_table_);
  switcher_.follow(played);
  must_prove_ = true;
  return LocalTime::never();
}

LocalTime RouteClient::drive_outputs(LocalTime now) {
  // The levels of a table that is about to end a silence are set as it does, with no ramp.
  if (switcher_.revision() == 0 || (lacks_table_ && must_follow_)) return LocalTime::never();
  const LocalTime next = driver_.run(is_blank(table_) ? file_table_ : table_, switcher_, now);
  must_prove_ |= driver_.take_news();
  if (auto held = driver_.take_held_mutes()) {
    status().held_mutes = std::move(*held);
    health_.hurry();
  }
  if (auto tones = driver_.take_tones()) {
    logbook().line_check().tones = std::move(*tones);
    health_.hurry();
  }
  return next;
}

void RouteClient::note_switches(LocalTime now, std::optional<media::SampleTime> sample) {
  const std::vector<Span> takeovers = switcher_.take_takeovers();
  if (must_follow_) return;
  if (!takeovers.empty()) {
    Outputs outgoing = table_.outgoing();
    for (const Span span : takeovers) std::fill_n(outgoing.begin() + span.first, span.count, OutputState{});
    table_.put_pages(Kind::kOutgoing, outgoing);
    note_step_of_edit({TableCause::other}, now);
  }
  must_prove_ |= switcher_.take_news();
  if (sample && std::exchange(must_prove_, false)) {
    prover_.run(table_, {attachment_.reports_sent(), inbox_.heard_on_both}, now, *sample);
    note_change();
    if (prover_.wanted_report() > attachment_.reports_sent()) attachment_.hurry();
    stirred_ |= !inbox_.ops.empty();
  }

  // Routes that were played unconfirmed keep that mark until the outputs have left them.
  if (!is_table_confirmed_) {
    stale_until_ = std::numeric_limits<std::uint64_t>::max();
  } else if (stale_until_) {
    stale_until_ = std::min(*stale_until_, switcher_.revision());
    if (switcher_.held().revision >= *stale_until_) stale_until_.reset();
  }
  table_status_ = {table_.head().version(), !stale_until_};
  update_confirmed();
}

/// The leader exports what a confirmed receiver plays.
void RouteClient::update_confirmed() {
  if (is_table_confirmed_ && !stale_until_ && !std::exchange(status().confirmed, true)) health_.hurry();
}

LocalTime RouteClient::report(LocalTime now) {
  // A leader that has yet to found the show has no use for a report.
  if (status().show.version == 0) return LocalTime::never();
  const auto is_held = [&](const proto::Op& op) { return op.batch() > inbox_.released; };
  if (std::exchange(inbox_.is_new, false) && now >= held_told_at_ + kHeldRepeat &&
      std::ranges::any_of(inbox_.ops, is_held)) {
    held_told_at_ = now;
    attachment_.hurry();
  }
  const LocalTime due = attachment_.report_due(prover_.wants_report());
  // Once a second a short one goes ahead of audio even on a crowded trunk, so that no flood hides it.
  const bool is_regular = due != LocalTime::never() && health_.was_regular(now);
  if (now >= due || is_regular) {
    using enum ControlTransport::Place;
    transport_.send(health_.leader, attachment_.report(now),
                    attachment_.is_long() ? behind
                    : is_regular          ? ahead
                                          : health_.place());
  }
  return attachment_.report_due(prover_.wants_report());
}

// ---- The disk

void RouteClient::on_opened(const Contents& contents) {
  Table stored;
  if (const Result<bool> loaded = stored.load(contents, kTablePrefix); !loaded)
    return on_failed("its disk: " + loaded.error().message);
  // A disk that opens late may be behind what the leader has given meanwhile.
  const bool is_behind = compare(stored.stamp(), table_.stamp()) < 0 && stored.merge(table_.whole());
  table_ = std::move(stored);
  if (!is_behind) {
    attachment_.detach();
    inbox_ = {};
    status().session = 0;
    status().confirmed = is_table_confirmed_ = false;
    note_new_table(TableCause::loaded);
  }
  health_.load(contents);
  disk_ = Disk::open;
  status().disk_trouble.clear();
  health_.hurry();
  stirred_ = true;
}

void RouteClient::on_committed() {
  is_saving_ = false;
  save_after_.reset();
  table_.end_save();
  health_.end_save(true);
  attachment_.publish();
  std::erase_if(unsaved_receipts_, [](const auto& each) { return each.second; });
  for (const std::uint64_t id : std::set(table_.open_receipts())) {
    if (!unsaved_receipts_.contains(id)) mark_unsaved(id, false);
  }
  note_change();
  if (!std::exchange(status().disk_trouble, {}).empty()) health_.hurry();
  stirred_ = true;
}

void RouteClient::on_failed(std::string why) {
  if (disk_ == Disk::opening) {
    disk_ = Disk::broken;
    tell({TableCause::loaded});
  }
  save_failed_ = std::exchange(is_saving_, false);
  health_.end_save(false);
  status().disk_trouble = std::move(why);
  health_.hurry();
  stirred_ = true;
}

void RouteClient::mark_unsaved(std::uint64_t id, bool unsaved) {
  const proto::Row* row = table_.find(Kind::kReceipt, id);
  if (!row || row->receipt().unsaved() == unsaved) return;
  proto::Row marked = *row;
  marked.mutable_receipt()->set_unsaved(unsaved);
  table_.put(std::move(marked));
}

LocalTime RouteClient::save(LocalTime now) {
  if (std::exchange(save_failed_, false)) save_after_ = now + kSaveRetry;
  // With no working disk it still takes and plays changes, and the store keeps them, but none gets an outcome.
  if ((disk_ == Disk::broken || save_after_) && attachment_.has_news()) {
    for (const auto& [id, is_being_saved] : unsaved_receipts_) mark_unsaved(id, true);
    note_change();
    attachment_.snapshot();
    attachment_.publish();
  }
  if (window_.holds(table_, now) && now < health_.save_due()) return std::min(window_.held_until(), health_.save_due());
  if (disk_ != Disk::open || is_saving_) return LocalTime::never();
  if (table_.is_saved() && now < health_.save_due()) return health_.save_due();
  if (now < save_after_) return *save_after_;
  Transaction transaction;
  table_.begin_save(transaction, kTablePrefix);
  if (const auto loser = attachment_.take_set_aside()) transaction[kSetAsideKey] = to_stored(*loser);
  health_.begin_save(transaction, now);
  attachment_.snapshot();
  for (auto& [id, is_being_saved] : unsaved_receipts_) is_being_saved = true;
  is_saving_ = true;
  outlet_.commit(std::move(transaction));
  return LocalTime::never();
}

}  // namespace corvane::control
