#include "control/table/route_client.hpp"

#include <algorithm>
#include <limits>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr char kTableKey[] = "table";
constexpr char kLeaderKey[] = "leader";
constexpr char kFiredKey[] = "fired";
/// A Table of the old routes that play until their successors come, and of the requests that were open. Each request's
/// cue clears the outputs that it may be about.
constexpr char kOutgoingKey[] = "outgoing";
/// A Table of all such old routes, whether or not a request is open. They are not played from here.
constexpr char kWaitsKey[] = "waits";
constexpr char kEditsKey[] = "edits";
constexpr char kGapsKey[] = "gaps";
/// A gap that no controller has taken in this time is saved, so that a power cut does not take it out of the show's
/// log.
constexpr Duration kSaveGapsAfter = 250ms;
/// The first pieces of an outage are saved sooner: as soon as a controller's answer is this overdue.
constexpr Duration kAnswerTime = 20ms;
/// While no controller takes them, each further piece is saved at once. That would wear a disk out if a sender were off
/// all night, so there are only so many such saves, and then one a second.
constexpr int kMostQuickSaves = 1000;
constexpr Duration kQuickSaveCosts = 1s;
constexpr Duration kHealthInterval = 1s;
/// While it is unconfirmed, or has incidents that no controller has taken.
constexpr Duration kReminderInterval = 200ms;
constexpr Duration kSaveRetry = 500ms;

std::vector<RequestKey> open_requests(const Table& table) {
  std::vector<RequestKey> requests;
  for (const Receipt& open : open_receipts(table.recent)) requests.push_back(open.request);
  return requests;
}

/// The parts of `feeds` on whose outputs `others` have the same stream.
Feeds still_in(const Feeds& others, const Feeds& feeds) {
  Feeds parts;
  for (const Feed& other : others) {
    for (const Feed& part : within(feeds, other.outputs)) {
      if (part.stream == other.stream) parts.push_back(part);
    }
  }
  return parts;
}

Feeds without_outputs_of(const Feeds& others, Feeds feeds) {
  for (const Feed& other : others) apply({{other.outputs}, {}}, feeds);
  return feeds;
}

}  // namespace

RouteClient::RouteClient(const RouteClientSettings& settings, std::uint64_t entropy, Outlet& outlet, Playout& playout)
    : controllers_(settings.controllers),
      random_(entropy),
      outlet_(outlet),
      transport_(settings.node, outlet, settings.show.uid),
      switcher_(playout),
      logbook_(settings.outputs),
      archive_(settings.first_table.receiver) {
  transport_.pace_long_messages();
  transport_.set_life(status().device = random_.next() | 1);
  reconfigure(settings);
}

std::optional<Table> RouteClient::stored_table(const Contents& disk, const std::string& prefix) {
  const auto found = disk.find(prefix + kTableKey);
  return found == disk.end() ? std::nullopt : from_stored<Table>(found->second);
}

std::vector<RequestKey> RouteClient::stored_fired_cues(const Contents& disk, const std::string& prefix) {
  const auto found = disk.find(prefix + kFiredKey);
  if (found == disk.end()) return {};
  return from_stored<FiredCues>(found->second).value_or(FiredCues{}).requests;
}

void RouteClient::reconfigure(const RouteClientSettings& settings) {
  controllers_ = settings.controllers;
  // Once it is confirmed, every table comes from the controller.
  if (table_.version == 0 && !status().confirmed && settings.first_table.id() != status().table) {
    // The controller that sent these settings is about to send the real table, so the outputs wait for that.
    if (table_followed_) patience_ends_.reset();
    hold(settings.first_table);
  }
  if (std::exchange(has_outputs_, settings.outputs > 0) != has_outputs_) table_followed_ = false;
  status().show = settings.show;
  status().saved_show = settings.saved_show;
  stirred_ = changed_ = true;
}

void RouteClient::hold(Table table, std::optional<EditsMade> edits) {
  note_reach(table);
  edits_ = std::move(edits);
  table_ = std::move(table);
  table_is_new_ = true;
  table_followed_ = false;
  status().table = table_.id();
  check_outgoing();
}

/// A request that opens in the very next table is about what that changes, and about what it takes over from others.
void RouteClient::note_reach(const Table& next) {
  const std::vector<RequestKey> before = open_requests(table_);
  const std::vector<RequestKey> after = open_requests(next);
  Change reach;
  if (next.parent == table_.id() && after != before) {
    for (const Feed& feed : next.feeds) {
      if (within(table_.feeds, feed.outputs) != Feeds{feed}) reach.cleared.push_back(feed.outputs);
    }
    for (const Feed& feed : table_.feeds) {
      if (within(next.feeds, feed.outputs) != Feeds{feed}) reach.cleared.push_back(feed.outputs);
    }
  }
  const bool is_known = !reach.cleared.empty();
  for (const RequestKey request : before) {
    if (std::ranges::count(after, request) > 0) continue;
    std::ranges::copy(reach_of(request).cleared, std::back_inserter(reach.cleared));
    reach_.erase(request);
  }
  std::ranges::sort(reach.cleared, {}, [](Span it) { return std::pair(it.first, it.count); });
  reach.cleared.erase(std::unique(reach.cleared.begin(), reach.cleared.end()), reach.cleared.end());
  for (const RequestKey request : after) {
    if (is_known && !next.cue(request) && std::ranges::count(before, request) == 0) reach_[request] = reach;
  }
}

Change RouteClient::reach_of(RequestKey request) const {
  const auto known = reach_.find(request);
  return known == reach_.end() ? Change{{kAllOutputs}, {}} : known->second;
}

/// The store may not have heard that a route has given way.
void RouteClient::keep(const Table& outgoing) {
  for (const Feed& feed : without_outputs_of(taken_over_, outgoing.feeds))
    switcher_.keep(route_of(feed, outgoing.source(feed.stream).stream));
}

void RouteClient::restore_outgoing(Bytes record) {
  const std::optional<Table> old = from_stored<Table>(record);
  if (!old || old->receiver != table_.receiver || old->recent.empty()) return;
  keep(*old);
  for (const Cue& cue : old->cues) reach_[cue.request] = cue.change;
  for (const RequestKey request : old->recent) restored_for_[request] = reach_of(request);
  check_outgoing();
}

/// The disk may be an old one, and the change that replaces those routes may have been acknowledged since.
void RouteClient::check_outgoing() {
  if (restored_for_.empty()) return;
  if (table_status_ && !stale_until_) return restored_for_.clear();
  const std::vector<RequestKey> open = open_requests(table_);
  for (const auto& [request, reach] : restored_for_) {
    if (std::ranges::count(open, request) == 0) switcher_.drop_kept(reach);
  }
}

void RouteClient::save_outgoing(Transaction& transaction) {
  const std::vector<media::Route> routes = switcher_.outgoing(table_);
  Table old{.receiver = table_.receiver};
  old.recent = open_requests(table_);
  for (const RequestKey request : old.recent) old.cues.push_back({.request = request, .change = reach_of(request)});
  Table all{.receiver = table_.receiver};
  for (const media::Route& route : routes) {
    all.feeds.push_back(feed_of(route));
    const auto waits = [&](const Cue& cue) { return cue.change.touches(feed_of(route).outputs); };
    if (std::ranges::any_of(old.cues, waits)) old.feeds.push_back(feed_of(route));
  }
  const auto source_of = [&](StreamId id) {
    return Source{{}, std::ranges::find(routes, id, [](const media::Route& it) { return it.stream.id; })->stream};
  };
  old.describe_sources(source_of);
  all.describe_sources(source_of);
  saving_outgoing_ = !all.feeds.empty();
  disk_has_outgoing_ |= saving_outgoing_;
  if (!disk_has_outgoing_) return;
  transaction[kOutgoingKey] = old.feeds.empty() ? std::nullopt : std::optional(to_stored(old));
  transaction[kWaitsKey] = all.feeds.empty() ? std::nullopt : std::optional(to_stored(all));
}

void RouteClient::take_if_released() {
  if (!held_aside_ || held_aside_->batch > released_) return;
  if (held_aside_->table.version > table_.version || table_.version == 0)
    hold(std::move(held_aside_->table), std::move(held_aside_->edits));
  held_aside_.reset();
  changed_ |= std::exchange(status().held_aside, 0) != 0;
  stirred_ = true;
}

void RouteClient::on_opened(const Contents& contents) {
  const auto found = contents.find(kTableKey);
  if (const Result<> understood = check_understood<Table>(found == contents.end() ? Blob{} : found->second);
      !understood) {
    return on_failed("its disk: " + understood.error().message);
  }
  auto stored = found == contents.end() ? std::nullopt : from_stored<Table>(found->second);
  const auto edits = contents.find(kEditsKey);
  disk_has_edits_ = edits != contents.end();
  // A spare's disk may come from another rack.
  if (stored && stored->receiver == table_.receiver && stored->version > table_.version) {
    hold(std::move(*stored), disk_has_edits_ ? from_stored<EditsMade>(edits->second) : std::nullopt);
    status().synced = table_.version;
    taken_over_ = table_.feeds;
    // If it has answered with another table, it must be reconciled afresh.
    transport_.set_life(status().device = random_.next() | 1);
    status().confirmed = false;
  }
  if (const auto fired = contents.find(kFiredKey); fired != contents.end()) {
    saved_fired_ = from_stored<FiredCues>(fired->second).value_or(FiredCues{}).requests;
    for (const RequestKey request : saved_fired_) {
      if (table_.cue(request)) switcher_.note_applied(request);
    }
  }
  for (const char* key : {kOutgoingKey, kWaitsKey}) {
    const auto waits = contents.find(key);
    if (waits == contents.end()) continue;
    disk_has_outgoing_ = true;
    taken_over_ = without_outputs_of(from_stored<Table>(waits->second).value_or(table_).feeds, taken_over_);
  }
  if (const auto old = contents.find(kOutgoingKey); old != contents.end()) restore_outgoing(old->second);
  if (const auto leader = contents.find(kLeaderKey); leader != contents.end() && !status().confirmed)
    status().confirmed_under = saved_leader_ = from_stored<Life>(leader->second).value_or(0);
  if (const auto saved = contents.find(kGapsKey); saved != contents.end()) {
    const std::optional<SavedGaps> gaps = from_stored<SavedGaps>(saved->second);
    disk_has_gaps_ = gaps && gaps->receiver == table_.receiver;
    if (disk_has_gaps_) logbook_.restore(gaps->gaps);
  }
  archive_.load(contents);
  status().pages = archive_.end();
  disk_ = Disk::open;
  status().disk_trouble.clear();
  stirred_ = changed_ = true;
}

void RouteClient::on_committed() {
  // In an outage many devices save gaps a hundred times a second, and a status for each save would fill a trunk.
  changed_ |= !saving_gaps_ || status().synced != *saving_ || !status().disk_trouble.empty();
  status().synced = *std::exchange(saving_, std::nullopt);
  saved_leader_ = saving_leader_;
  saved_fired_ = saving_fired_;
  saved_waits_ = saving_waits_;
  disk_has_outgoing_ = saving_outgoing_;
  archive_.end_save();
  saving_gaps_ = false;
  status().disk_trouble.clear();
  stirred_ = true;
}

void RouteClient::on_failed(std::string why) {
  if (disk_ == Disk::opening) disk_ = Disk::broken;
  save_failed_ = saving_.has_value();
  saving_.reset();
  if (std::exchange(saving_gaps_, false)) {
    disk_has_gaps_ = true;
    save_gaps_at_ = {};
  }
  status().disk_trouble = std::move(why);
  stirred_ = changed_ = true;
}

bool RouteClient::on_datagram(Bytes datagram) {
  ControlTransport::Delivery delivery = transport_.receive(datagram);
  if (!delivery.authentic || std::ranges::count(controllers_, delivery.from) == 0) return false;
  if (delivery.dropped == Drop::not_understood) ++status().not_understood;
  // To answer before it has read its disk would be to deny holding what may be the only current copy.
  if (!delivery.message || disk_ == Disk::opening) return true;
  if (std::holds_alternative<Glance>(*delivery.message)) return glanced_ = true;
  if (const auto* order = std::get_if<Order>(&*delivery.message)) {
    order_ = *order;
    return true;
  }
  if (const auto* release = std::get_if<Release>(&*delivery.message)) {
    if (release->leader == status().leader.life) released_ = release->batch;
    take_if_released();
    return true;
  }
  auto* directive = std::get_if<Directive>(&*delivery.message);
  if (!directive) return false;
  is_crowded_ = directive->is_crowded;

  stirred_ = true;
  const Leader& leader = status().leader;
  if (directive->device == status().device && (directive->leader == leader || directive->leader.epoch > leader.epoch)) {
    obey(delivery.from, std::move(*directive));
  } else {
    const Challenge challenge{directive->leader.life, directive->count};
    strangers_[delivery.from] = challenge;
    changed_ |= std::exchange(last_challenge_, challenge) != challenge;
  }
  return true;
}

void RouteClient::obey(Uid controller, Directive&& directive) {
  if (directive.leader != status().leader) last_count_ = 0;
  if (directive.leader.life != status().leader.life) {
    held_aside_.reset();
    status().held_aside = released_ = 0;
  }
  if (directive.count < last_count_) return;
  // The same directive again means that the answer was lost. Obeying it twice changes nothing.
  changed_ |= std::exchange(last_count_, directive.count) != directive.count;
  status().leader = directive.leader;
  leader_node_ = controller;
  owes_status_ = true;
  owes_table_ = directive.wants_table;
  owes_pages_ = directive.wants_pages;
  archive_.merge(directive.pages);
  status().pages = archive_.end();

  // Two show files can disagree about version zero, and then the controller's is right.
  if (directive.table && (directive.table->version > table_.version || table_.version == 0)) {
    taken_over_ = still_in(directive.table->feeds, taken_over_);
    changed_ |= std::exchange(status().held_aside, directive.table->version) != directive.table->version;
    held_aside_ = {std::move(*directive.table), directive.batch, std::move(directive.edits)};
    take_if_released();
  }
  if (!table_followed_ && directive.has_all_outgoing) {
    switcher_.drop_kept({{kAllOutputs}, {}});
    restored_for_.clear();
  }
  if (!table_followed_ && directive.outgoing) keep(*directive.outgoing);
  if (directive.current == status().table) status().confirmed = true;
  if (status().confirmed) status().confirmed_under = directive.leader.life;
  logbook_.taken(directive.incidents_taken);
}

LocalTime RouteClient::run(LocalTime now, const std::optional<Timeline>& clock) {
  if (std::exchange(gaps_revision_, logbook_.gaps_revision()) != logbook_.gaps_revision()) watch_gaps(now);
  if (!stirred_ && now < next_run_ && clock.has_value() == had_time_) return next_run_;
  stirred_ = false;
  had_time_ = clock.has_value();

  next_run_ = release(now, had_time_);
  next_run_ = std::min(next_run_, switcher_.run(now, clock));
  next_run_ = std::min(next_run_, save(now));
  changed_ |= switcher_.take_news();
  mark_table();
  if (disk_ != Disk::opening) next_run_ = std::min(next_run_, report(now, clock));
  return next_run_ = std::min(next_run_, transport_.run(now));
}

void RouteClient::renumber(Duration by) {
  switcher_.renumber(media::samples_in(by));
  stirred_ = changed_ = true;
}

/// A stored table may be stale, so it plays unconfirmed only when no controller answers.
LocalTime RouteClient::release(LocalTime now, bool has_time) {
  if (has_time && !patience_ends_) patience_ends_ = now + kPatience;
  if (!status().confirmed && !(patience_ends_ && now >= *patience_ends_)) {
    return patience_ends_.value_or(LocalTime::never());
  }
  if (disk_ == Disk::opening) return LocalTime::never();
  if (std::exchange(table_followed_, true)) return LocalTime::never();
  // A new leader does not call a device that has left the show, so that device falls silent by its settings alone.
  switcher_.follow(has_outputs_ ? table_ : Table{table_.receiver, table_.version}, stale_until_.has_value());
  return LocalTime::never();
}

/// Routes that were played unconfirmed keep that mark until the outputs have left them.
void RouteClient::mark_table() {
  if (!table_followed_) return;
  if (table_.version == 0 && status().show.version == 0 && !status().confirmed) {
    plays_its_file_ = true;
  } else if (switcher_.has_reached(0)) {
    plays_its_file_ = false;
  }
  if (!status().confirmed) {
    stale_until_ = std::numeric_limits<Version>::max();
  } else if (stale_until_) {
    stale_until_ = std::min(*stale_until_, table_.version);
    if (switcher_.has_reached(*stale_until_)) stale_until_.reset();
  }
  table_status_ = {table_.version, !stale_until_};
}

/// An outage's first piece is told at once, and the later ones ever more seldom.
void RouteClient::watch_gaps(LocalTime now) {
  if (logbook_.has_gaps()) {
    if (!last_gap_ || now - *last_gap_ > kHealthInterval) gaps_since_ = now;
    last_gap_ = now;
    tell_gaps_at_ = std::min(tell_gaps_at_, now + (now - gaps_since_));
    save_gaps_at_ = std::min(save_gaps_at_, now + std::min(now - gaps_since_ + kAnswerTime, kSaveGapsAfter));
    if (disk_has_gaps_ && save_gaps_at_ > now && quick_saves_paid_at_ < now + kMostQuickSaves * kQuickSaveCosts) {
      quick_saves_paid_at_ = std::max(quick_saves_paid_at_, now) + kQuickSaveCosts;
      save_gaps_at_ = now;
    }
  } else {
    tell_gaps_at_ = LocalTime::never();
    save_gaps_at_ = disk_has_gaps_ ? now : LocalTime::never();
  }
  next_run_ = std::min({next_run_, tell_gaps_at_, save_gaps_at_, last_report_ + kReminderInterval});
}

/// Show time may be earlier after a power cut, and then only the disk can tell that these have switched.
std::vector<RequestKey> RouteClient::fired_cues() const {
  std::vector<RequestKey> fired;
  for (const Cue& cue : table_.cues) {
    if (cue.scheduled && switcher_.has_switched(cue)) fired.push_back(cue.request);
  }
  return fired;
}

LocalTime RouteClient::save(LocalTime now) {
  if (std::exchange(save_failed_, false)) save_after_ = now + kSaveRetry;
  const bool lacks_leader = saved_leader_ != status().confirmed_under;
  const bool lacks_waits =
      saved_waits_ != switcher_.last_change_of_waits() && (disk_has_outgoing_ || !switcher_.outgoing(table_).empty());
  const bool is_saved = status().synced == table_.version && archive_.is_saved() && !lacks_leader && !lacks_waits;
  if (disk_ != Disk::open || saving_) return LocalTime::never();
  saving_fired_ = fired_cues();
  if (is_saved && saving_fired_ == saved_fired_ && now < save_gaps_at_) return save_gaps_at_;
  if (save_after_ && now < *save_after_) return *save_after_;
  saving_ = table_.version;
  saving_leader_ = status().confirmed_under;
  Transaction transaction;
  if (status().synced != table_.version) {
    transaction[kTableKey] = to_stored(table_);
    // A list names its table, so one that outlasts a failed write does no harm.
    if (std::exchange(disk_has_edits_, edits_.has_value()) || edits_)
      transaction[kEditsKey] = edits_ ? std::optional(to_stored(*edits_)) : std::nullopt;
  }
  if (lacks_leader) transaction[kLeaderKey] = to_stored(saving_leader_);
  if (saving_fired_ != saved_fired_)
    transaction[kFiredKey] = saving_fired_.empty() ? std::nullopt : std::optional(to_stored(FiredCues{saving_fired_}));
  saving_waits_ = switcher_.last_change_of_waits();
  save_outgoing(transaction);
  archive_.begin_save(transaction);
  if (now >= save_gaps_at_) {
    const SavedGaps saved{table_.receiver, logbook_.gaps()};
    transaction[kGapsKey] = saved.gaps.empty() ? std::nullopt : std::optional(to_stored(saved));
    disk_has_gaps_ = !saved.gaps.empty();
    saving_gaps_ = true;
    save_gaps_at_ = LocalTime::never();
  }
  outlet_.commit(std::move(transaction));
  return LocalTime::never();
}

LocalTime RouteClient::report(LocalTime now, const std::optional<Timeline>& clock) {
  // A plant powers up all at once, and must not report all at once.
  if (!next_health_) next_health_ = now + from_seconds(random_.uniform() * seconds(kHealthInterval));
  const auto next_report = [&] {
    const bool reminds = !status().confirmed || logbook_.has_incidents();
    return reminds ? std::min({*next_health_, last_report_ + kReminderInterval, tell_gaps_at_}) : *next_health_;
  };
  changed_ |= now >= tell_gaps_at_;
  owes_status_ |= changed_ || now >= next_report();
  if (!owes_status_ && strangers_.empty()) return next_report();

  if (std::exchange(changed_, false) || now >= *next_health_ || !status().is_large()) {
    status().time = clock ? std::optional(clock->show_time(now)) : std::nullopt;
    ++status().sequence;
    switcher_.describe(status(), now);
    logbook_.describe(status());
    tell_gaps_at_ = LocalTime::never();
  }
  // What many devices send at one instant waits behind audio. Their regular reports do not, so a flood hides none.
  const bool is_regular = now >= *next_health_;
  place_ = is_crowded_ && !is_regular ? ControlTransport::Place::behind : ControlTransport::Place::ahead;
  if (is_regular) next_health_ = now + kHealthInterval;
  for (const auto& [controller, challenge] : std::exchange(strangers_, {})) send_status(controller, challenge);
  if (std::exchange(owes_status_, false)) {
    last_report_ = now;
    tell_controllers();
  }
  return next_report();
}

/// Its leader, and until it is confirmed any other that may lead by now.
void RouteClient::tell_controllers() {
  for (const Uid controller : controllers_) {
    const bool leads = status().leader.life != 0 && controller == leader_node_;
    if (leads) send_status(controller, {status().leader.life, last_count_});
    if (!leads && !status().confirmed) send_status(controller, {});
  }
  if (std::exchange(owes_table_, false)) {
    transport_.send(
        leader_node_,
        Handover{status().leader.life, status().device, table_, archive_.pages(owes_pages_, archive_.end()), edits_},
        ControlTransport::Place::behind);
  }
}

void RouteClient::send_status(Uid controller, Challenge echo) {
  status().echo = echo;
  transport_.send(controller, status_, place_);
}

}  // namespace corvane::control
