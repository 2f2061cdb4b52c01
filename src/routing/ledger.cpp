#include "routing/ledger.hpp"

#include <fmt/format.h>
#include <algorithm>

#include "routing/stored.hpp"

namespace corvane::routing {
namespace {

/// Several times what a proof takes while both networks are whole.
constexpr Duration kHold = 150ms;

/// A device that is further behind than this is asked for its table, which costs a round trip.
constexpr std::size_t kMostAncestors = 16;

constexpr char kOutOfDate[] = "the controller's store was out of date: check the patch, and edit again";

std::string store_key(const Plant::Device& device) { return fmt::format("{}{:08x}", Ledger::kPrefix, device.uid); }

/// Withdrawals name no stream and can safely be repeated, so they survive any change of the store or the show.
bool is_withdrawal(const Operation& operation) { return std::holds_alternative<Withdrawal>(operation.deed); }

/// A leader that has lost its store chooses a sample without knowing of the cues that a receiver holds.
bool would_switch_too_soon(const Ticket& ticket, const Change& change, const Table& table) {
  return ticket.at && !ticket.scheduled && std::ranges::any_of(table.cues, [&](const Cue& cue) {
           return !cue.scheduled && cue.at > *ticket.at && cue.change.touches(change);
         });
}

/// A route that an apply drops may be gone from the table and yet sound: until a cue switches, or until the stream that
/// replaces it comes. One that it adds may be there and not sound yet. So the apply takes on what is under way on those
/// outputs, as it stands in `table`.
Change with_unproved_changes(Change change, const Operation& operation, const Table& table,
                             const std::vector<Awaited>& awaited, const Feeds& playing) {
  const auto* steps = std::get_if<Steps>(&operation.deed);
  if (!steps || operation.ticket.show == 0) return change;
  std::vector<Step> list;
  for (const Step& step : steps->list) {
    const std::vector<Step> each =
        step.feed.outputs == kAllOutputs ? unconditional(step, table.feeds_soon()) : std::vector{step};
    list.insert(list.end(), each.begin(), each.end());
  }
  for (const Step& step : list) {
    const Span outputs = step.feed.outputs;
    // It may be in no table any more, and yet play until the stream of whatever comes next has arrived.
    const auto is_dropped = [&](const Feed& feed) {
      return step.verb == Verb::remove && feed.outputs.overlaps(outputs) && feed.stream == step.feed.stream;
    };
    const auto is_unproved = [&](const Awaited& it) {
      return it.verdict == Outcome::pending && !it.ticket.scheduled && it.change.touches(outputs);
    };
    const auto is_imminent = [&](const Cue& cue) { return !cue.scheduled && cue.change.touches(outputs); };
    if (std::ranges::none_of(awaited, is_unproved) && std::ranges::none_of(table.cues, is_imminent) &&
        std::ranges::none_of(playing, is_dropped))
      continue;
    Feeds after = table.feeds;
    routing::apply(change, after);
    routing::apply({{outputs}, within(after, outputs)}, change.added);
    if (std::ranges::count(change.cleared, outputs) == 0) change.cleared.push_back(outputs);
  }
  return change;
}

bool can_settle(const Awaited& awaited, const Table& table) {
  return awaited.verdict == Outcome::pending && awaited.settled == 0 && !table.cue(awaited.ticket.request);
}

}  // namespace

Ledger::Ledger(const Plant& plant, const Plant::Device& device) : plant_(plant), device_(device), archive_(device.uid) {
  hold(first_table(device.uid, device.feeds, plant.source_of()));
  saved_ = {record_.table, id_};
}

void Ledger::hold(Table table) {
  record_.table = std::move(table);
  id_ = record_.table.id();
  if (!ancestors_.empty() && ancestors_.back() == record_.table.parent) return;
  if (ancestors_.size() == kMostAncestors) ancestors_.erase(ancestors_.begin());
  ancestors_.push_back(record_.table.parent);
}

void Ledger::hold_fitted(const Table& table) {
  const auto outputs_in = [](Table whole) {
    int outputs = 0;
    whole.for_each_list([&](const Feeds& feeds) {
      for (const Feed& feed : feeds) outputs += feed.outputs.count;
    });
    return outputs;
  };
  const std::optional<Table> fitted = plant_.refit(table, device_);
  misfit_ |= fitted && outputs_in(*fitted) < outputs_in(table);
  hold(fitted.value_or(table));
}

bool Ledger::follow_plant(bool kept_their_positions) {
  const auto before = std::pair(id_, revision_);
  hold_fitted(Table(record_.table));
  if (device_.removed) abandon("it has been removed from the show");
  if (!kept_their_positions) abandon(kOutOfDate);
  if (std::pair(id_, revision_) == before) return false;
  touch();
  return true;
}

bool Ledger::take_first_table(bool was_provisional) {
  // What an old store had queued keeps the table that it was queued on, unless that was never the plant's.
  const bool has_old_queue = std::ranges::any_of(record_.queued, &Operation::inherited);
  if (record_.table.version > 0 || (has_old_queue && !was_provisional)) return false;
  hold(first_table(device_.uid, device_.feeds, plant_.source_of()));
  // The device has this table from its settings, so the old one must not be offered while this is being saved.
  for (Snapshot* each : {&saving_, &saved_}) *each = {record_.table, id_, each->revision};
  misfit_ = false;
  touch();
  return true;
}

void Ledger::abandon(const std::string& reason) {
  const auto may_be_armed = [&](const Ticket& ticket) { return ticket.at && !device_.removed; };
  const auto queue_as_lost = [&](Ticket ticket) {
    ticket.at.reset();
    enqueue({Lost{}, ticket});
  };
  for (const Operation& operation : std::exchange(record_.queued, {})) {
    if (may_be_armed(operation.ticket)) {
      queue_as_lost(operation.ticket);
    } else if (!device_.removed && (is_withdrawal(operation) || std::holds_alternative<Lost>(operation.deed))) {
      enqueue(operation);
    } else {
      turn_away(operation.ticket, Outcome::superseded, reason);
    }
  }
  std::erase_if(record_.awaited, [&](const Awaited& awaited) {
    if (awaited.verdict != Outcome::pending || !may_be_armed(awaited.ticket)) return false;
    queue_as_lost(awaited.ticket);
    return true;
  });
  for (Awaited& awaited : record_.awaited) {
    awaited.change = {};
    if (awaited.verdict != Outcome::pending) continue;
    awaited.verdict = Outcome::superseded;
    awaited.reason = reason;
    awaited.revision = touch();
  }
}

std::size_t Ledger::load(const Contents& store) {
  const auto record = store.find(store_key(device_));
  return archive_.load(store) + (record != store.end() && !load(record->second));
}

bool Ledger::load(Bytes stored) {
  std::optional<Record> found = from_stored<Record>(stored);
  if (!found || found->table.receiver != device_.uid) return false;
  // Version zero follows the show, unless requests are queued on it: an apply among them must keep its place.
  if (found->table.version > 0 || !found->queued.empty()) {
    const Table first = record_.table;
    hold_fitted(found->table);
    // The show is stored with its tables, so the store has lost the show that this one fits. The device has both.
    if (take_misfit()) {
      hold(first);
      return false;
    }
    saved_ = {found->table, found->table.id()};
    record_.unacknowledged = std::move(found->unacknowledged);
  }
  if (found->fingerprint != plant_.fingerprint(found->streams)) return true;

  record_.queued = std::move(found->queued);
  record_.awaited = std::move(found->awaited);
  for (Operation& operation : record_.queued) {
    operation.inherited = true;
    plant_.learn(operation.foreign);
  }
  for (Awaited& awaited : record_.awaited) awaited.settled = awaited.revision = 0;
  return true;
}

bool Ledger::descends_from(TableId theirs) const {
  return theirs.version == 0 || theirs == id_ || theirs == held_ || std::ranges::count(ancestors_, theirs) > 0;
}

void Ledger::note_held(TableId theirs) {
  if (descends_from(theirs)) held_ = theirs;
  if (theirs == id_) in_service_ = id_.version;
}

/// Whether a request of the table may have been acknowledged, or has been seen to reach the device.
bool Ledger::counts(RequestKey request) const {
  const auto is_its = [&](const Awaited& awaited) {
    return awaited.ticket.request == request && awaited.version > in_service_.value_or(0);
  };
  return std::ranges::none_of(record_.awaited, is_its) && std::ranges::count(record_.unacknowledged, request) == 0;
}

/// Show time can go back, so the two are ordered by the requests that each has taken in. Their versions decide only
/// where those cannot.
void Ledger::meet(const Table& theirs, const std::vector<Page>& pages) {
  Archive their_archive(device_.uid);
  their_archive.merge(pages);
  const bool they_have_more = std::ranges::any_of(theirs.recent, [&](RequestKey it) { return !took(it); });
  const bool we_have_more = std::ranges::any_of(
      record_.table.recent, [&](RequestKey it) { return !theirs.took(it) && !their_archive.has(it) && counts(it); });
  // An archive forgets, so a table that is very far behind looks like a fork.
  const auto [fewer, more] = std::minmax({archive_.end(), their_archive.end()});
  const bool can_tell = more - fewer < Archive::kMostPages;
  const bool is_fork = they_have_more && we_have_more;

  // The store's copy may never have been acknowledged, so a tie goes to the device.
  bool theirs_wins = theirs.version >= id_.version;
  if (can_tell && they_have_more != we_have_more) theirs_wins = they_have_more;
  if (is_fork && in_service_ && !is_adopted_) theirs_wins = false;
  if (is_fork && can_tell) set_aside_ = untold_fork_ = theirs_wins ? record_.table : theirs;

  archive_.merge(pages);
  const Revision met = touch();
  const Version ours = id_.version;
  if (theirs_wins) adopt(theirs);
  if (is_fork) chosen_ = met;
  held_ = theirs.id();
  if (theirs_wins && theirs.version < ours) outrank(ours);
  if (!theirs_wins && (they_have_more || theirs.version >= ours)) outrank(theirs.version);
}

/// Numbers the table again, above one of another history. What the device says of that one then proves nothing.
void Ledger::outrank(Version version) {
  Table next = record_.table;
  next.parent = id_;
  next.version = std::max(version, id_.version) + 1;
  hold(std::move(next));
  chosen_ = touch();
  for (Awaited& awaited : record_.awaited) {
    if (awaited.version > 0) awaited.version = id_.version;
    awaited.settled = 0;
    awaited.revision = revision_;
  }
}

void Ledger::adopt(const Table& table) {
  ancestors_.clear();
  record_.unacknowledged.clear();
  is_adopted_ = true;
  hold_fitted(table);
  touch();
  for (Awaited& awaited : record_.awaited) {
    awaited.revision = revision_;
    if (took(awaited.ticket.request)) {
      awaited.version = id_.version;
      awaited.settled = 0;
      if (record_.table.cue(awaited.ticket.request)) awaited.verdict = Outcome::pending;
    } else if (awaited.verdict == Outcome::pending) {
      awaited.verdict = Outcome::superseded;
      awaited.reason = kOutOfDate;
    }
  }
  // A queue from an old store may have been applied and overwritten so long ago that even the archive has forgotten it.
  std::erase_if(record_.queued, [&](const Operation& operation) {
    if (!operation.inherited || is_withdrawal(operation) || took(operation.ticket.request)) return false;
    turn_away(operation.ticket, Outcome::superseded, kOutOfDate);
    return true;
  });
}

void Ledger::adopt(const std::vector<Page>& pages) {
  archive_.merge(pages);
  touch();
}

void Ledger::enqueue(Operation operation) {
  record_.queued.push_back(std::move(operation));
  touch();
}

bool Ledger::is_open(RequestKey request) const {
  const auto is_its = [&](const auto& each) { return each.ticket.request == request; };
  return std::ranges::any_of(record_.queued, is_its) || std::ranges::any_of(record_.awaited, is_its);
}

void Ledger::postpone(RequestKey request, media::SampleTime at, std::int64_t samples) {
  const auto moves = [&](Ticket& ticket) {
    const bool is_its = ticket.request == request && ticket.at == at;
    if (is_its) ticket.at = at + samples;
    return is_its;
  };
  for (Operation& operation : record_.queued) moves(operation.ticket);
  for (Awaited& awaited : record_.awaited) {
    if (moves(awaited.ticket)) awaited.held_until = media::time_of(at + samples) + kHold;
  }
  touch();
  Table next = record_.table;
  const auto cue = std::ranges::find(next.cues, request, &Cue::request);
  if (cue == next.cues.end() || cue->at != at) return;
  cue->at = at + samples;
  std::ranges::stable_sort(next.cues, {}, &Cue::at);
  next.parent = id_;
  ++next.version;
  hold(std::move(next));
}

void Ledger::turn_away(const Ticket& ticket, Outcome verdict, std::string reason) {
  record_.awaited.push_back({.ticket = ticket, .verdict = verdict, .reason = std::move(reason), .revision = touch()});
}

/// A retry of something that the table has taken in, though the store has forgotten it: prove it, but do not redo it.
void Ledger::await_again(const Operation& operation, const Table& table, ShowTime device_time) {
  Awaited awaited{.ticket = operation.ticket, .version = table.version, .held_until = device_time + kHold};
  awaited.ticket.at.reset();
  awaited.ticket.scheduled = false;
  if (const Cue* cue = table.cue(operation.ticket.request)) {
    awaited.ticket.at = cue->at;
    awaited.ticket.scheduled = cue->scheduled;
    awaited.change = cue->change;
  } else if (std::holds_alternative<Lost>(operation.deed)) {
    return turn_away(operation.ticket, Outcome::superseded, "the store lost track of it");
  } else if (operation.inherited && is_relative(operation) &&
             (table.recent.empty() || table.recent.back() != operation.ticket.request)) {
    // The table that it met is gone, so there is no telling what would prove it.
    return turn_away(operation.ticket, Outcome::superseded, kOutOfDate);
  } else if (auto change = resolve({operation.deed}, table, device_, plant_); change && holds(*change, table.feeds)) {
    awaited.change = std::move(*change);
  } else {
    return turn_away(operation.ticket, Outcome::superseded, "it was applied once, and has been changed since");
  }
  awaited.revision = touch();
  record_.awaited.push_back(std::move(awaited));
}

void Ledger::withdraw(const Operation& operation, Table& next, ShowTime device_time) {
  const auto& [request, at] = std::get<Withdrawal>(operation.deed);
  if (!took(operation.ticket.request, next)) {
    // An empty change has no cue, so only the time tells a cue that has been folded from one that never was.
    const bool folded =
        took(request, next) && !next.cue(request) && !next.withdrawal(request) && media::time_of(at) <= device_time;
    if (folded) return turn_away(operation.ticket, Outcome::refused, "it has switched already");
    enact(operation, {}, next);
  }
  record_.awaited.push_back({.ticket = operation.ticket, .version = next.version, .revision = touch(), .deadline = at});
}

/// Takes from the queue all that concerns a cue, before that cue can be folded. True if there was anything to do.
bool Ledger::issue_urgent(Table& next, ShowTime device_time) {
  const Revision before = revision_;
  for (const Operation& operation : record_.queued) {
    if (is_withdrawal(operation)) withdraw(operation, next, device_time);
  }
  std::erase_if(record_.queued, [&](const Operation& operation) {
    if (next.withdrawal(operation.ticket.request)) {
      record_.awaited.push_back({.ticket = operation.ticket});
    } else if (std::holds_alternative<Lost>(operation.deed)) {
      await_again(operation, next, device_time);
    } else {
      return is_withdrawal(operation);
    }
    return true;
  });
  for (Awaited& awaited : record_.awaited) {
    if (awaited.verdict != Outcome::pending || !next.withdrawal(awaited.ticket.request)) continue;
    awaited = {.ticket = awaited.ticket,
               .version = next.version,
               .verdict = Outcome::superseded,
               .reason = "it was withdrawn",
               .revision = touch()};
  }
  return revision_ != before;
}

bool Ledger::would_overtake(const Change& change, const Table& table, ShowTime device_time, bool patient) const {
  const auto imminent = [&](const Cue& cue) { return !cue.scheduled && cue.change.touches(change); };
  const auto unproved = [&](const Awaited& awaited) {
    return device_time < awaited.held_until && awaited.held_until < device_time + kLongestLead &&
           !awaited.ticket.scheduled && awaited.change.touches(change);
  };
  return std::ranges::any_of(table.cues, imminent) || (patient && std::ranges::any_of(record_.awaited, unproved));
}

bool Ledger::has_work(std::optional<ShowTime> device_time) const {
  const auto is_due = [&](const Cue& cue) { return device_time && cue.is_due(media::sample_at(*device_time)); };
  return !record_.queued.empty() || std::ranges::any_of(record_.table.cues, is_due) ||
         std::ranges::any_of(record_.awaited,
                             [&](const Awaited& awaited) { return can_settle(awaited, record_.table); });
}

bool Ledger::supersede(const std::function<bool(const Awaited&)>& overtaken) {
  bool any = false;
  for (Awaited& awaited : record_.awaited) {
    if (awaited.verdict != Outcome::pending || !overtaken(awaited)) continue;
    awaited.verdict = Outcome::superseded;
    awaited.reason = "a later change overtook it";
    awaited.revision = touch();
    any = true;
  }
  return any;
}

bool Ledger::issue(ShowTime device_time, bool patient, const std::function<Result<>(const Change&)>& admit,
                   const Feeds& playing) {
  Table next = record_.table;
  next.parent = id_;
  next.version = std::max(id_.version + 1, static_cast<Version>(std::max<std::int64_t>(device_time.ns, 0) / 1000));
  const bool urgent = issue_urgent(next, device_time);
  next.fold_cues(media::sample_at(device_time));
  // Before the queue can happen to restore one, and so lend it a proof from when it was not in force.
  const bool dismissed = supersede(
      [&](const Awaited& awaited) { return can_settle(awaited, next) && !holds(awaited.change, next.feeds); });

  auto operation = record_.queued.begin();
  for (; operation != record_.queued.end(); ++operation) {
    const Ticket& ticket = operation->ticket;
    if (took(ticket.request, next)) {
      await_again(*operation, next, device_time);
      continue;
    }
    const Result<Change> change = resolve(*operation, next, device_, plant_);
    const Result<> allowed =
        change.and_then([&](const Change& it) { return operation->admitted ? Result<>() : admit(it); });
    if (!allowed) {
      // A refusal says that nothing changes, but any copy of the store that has the operation queued may run it.
      const bool was_stored = operation->inherited || queued_in_store_.contains(ticket.request);
      turn_away(ticket, was_stored ? Outcome::superseded : Outcome::refused, allowed.error().message);
      continue;
    }
    if (would_switch_too_soon(ticket, *change, next)) break;
    const Change to_prove = with_unproved_changes(*change, *operation, next, record_.awaited, playing);
    if (!ticket.at && would_overtake(to_prove, next, device_time, patient)) break;
    enact(*operation, *change, next);
    next.fold_cues(media::sample_at(device_time));
    const ShowTime due = std::max(device_time, media::time_of(ticket.at.value_or(media::SampleTime{})));
    record_.awaited.push_back({.ticket = ticket,
                               .change = to_prove,
                               .version = next.version,
                               .held_until = due + kHold,
                               .revision = touch()});
  }
  const bool moved = urgent || operation != record_.queued.begin();
  record_.queued.erase(record_.queued.begin(), operation);
  const auto settles = [&](const Awaited& awaited) { return can_settle(awaited, next); };
  if (!moved && !dismissed && next.cues.size() == record_.table.cues.size() &&
      std::ranges::none_of(record_.awaited, settles))
    return false;

  touch();
  for (Awaited& awaited : record_.awaited) {
    if (!settles(awaited)) continue;
    awaited.settled = next.version;
    awaited.revision = revision_;
  }
  archive_.relieve(next);
  next.describe_sources(plant_.source_of());
  hold(std::move(next));
  return true;
}

void Ledger::retire(const std::function<bool(const Awaited&)>& done) {
  const auto is_old = [&](RequestKey request) { return !record_.table.took(request); };
  std::erase_if(record_.awaited, [&](const Awaited& awaited) {
    if (!done(awaited)) return false;
    if (awaited.verdict == Outcome::pending) {
      is_adopted_ = false;
    } else if (awaited.version > 0) {
      record_.unacknowledged.push_back(awaited.ticket.request);
      std::erase_if(record_.unacknowledged, is_old);
    }
    return true;
  });
}

void Ledger::begin_save(Transaction& transaction) {
  saving_ = {record_.table, id_, revision_};
  queued_in_store_.clear();
  for (const Operation& operation : record_.queued) queued_in_store_.insert(operation.ticket.request);
  record_.streams = record_.queued.empty() && record_.awaited.empty() ? 0 : plant_.streams.size();
  record_.fingerprint = plant_.fingerprint(record_.streams);
  transaction[store_key(device_)] = to_stored(record_);
  archive_.begin_save(transaction);
  if (set_aside_) transaction[fmt::format("set-aside/{:08x}", device_.uid)] = to_stored(*set_aside_);
}

void Ledger::end_save() {
  saved_ = std::move(saving_);
  archive_.end_save();
  if (has_saved_choice()) set_aside_.reset();
}

Table Ledger::outlook(std::optional<ShowTime> time) const {
  Table table = record_.table;
  for (const Operation& operation : record_.queued) {
    if (is_withdrawal(operation) && !took(operation.ticket.request, table)) enact(operation, {}, table);
  }
  if (time) table.fold_cues(media::sample_at(*time));
  table.feeds = table.feeds_soon();
  std::erase_if(table.cues, [](const Cue& cue) { return !cue.scheduled; });
  for (Operation operation : record_.queued) {
    if (took(operation.ticket.request, table) || table.withdrawal(operation.ticket.request)) continue;
    if (!operation.ticket.scheduled) operation.ticket.at.reset();
    if (const auto change = resolve(operation, table, device_, plant_)) enact(operation, *change, table);
  }
  return table;
}

media::SampleTime Ledger::last_cue() const {
  media::SampleTime last;
  for (const Cue& cue : record_.table.cues) {
    if (!cue.scheduled) last = std::max(last, cue.at);
  }
  for (const Operation& operation : record_.queued) {
    if (operation.ticket.at && !operation.ticket.scheduled) last = std::max(last, *operation.ticket.at);
  }
  return last;
}

Streams Ledger::streams(std::optional<ShowTime> time) const {
  Streams streams;
  const auto add = [&](const Feeds& feeds) {
    for (const Feed& feed : feeds) streams.insert(feed.stream);
  };
  Table table = record_.table;
  if (time) table.fold_cues(media::sample_at(*time));
  add(table.feeds);
  for (const Cue& cue : table.cues) add(cue.change.added);
  for (const Operation& operation : record_.queued) {
    const auto change = resolve(operation, table, device_, plant_);
    if (!change) continue;
    enact(operation, *change, table);
    if (operation.admitted) add(change->added);
  }
  return streams;
}

}  // namespace corvane::routing
