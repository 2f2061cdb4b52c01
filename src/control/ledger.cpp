#include "control/ledger.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <iterator>
#include <span>

#include "base/assert.hpp"
#include "control/stored.hpp"
#include "control/validate.hpp"

namespace corvane::control {
namespace {

/// Several times what a proof takes while both networks are whole.
constexpr Duration kHold = 150ms;

/// The controller's time and a device's differ by less than this, unless show time has gone back.
constexpr Duration kClockDoubt = 1s;

/// A device that is further behind than this is asked for its table, which costs a round trip.
constexpr std::size_t kMostAncestors = 16;

/// Of the receipts that wait for a receiver that is away.
constexpr std::size_t kMostReceipts = 1000;

/// Of the applies in a row that wait for their acknowledgement. The earliest ones matter most.
constexpr std::size_t kMostUndos = 8;

/// Of the edits and the folded cues that an apply which comes back with the show must leave alone. A longer one is
/// thinned.
constexpr std::size_t kShortList = 32;

/// A receiver keeps marks out of its archive, where they would take the places of its own receipts.
constexpr std::ptrdiff_t kMostMarks = 64;

constexpr char kOvertaken[] = "a later change overtook it";
constexpr char kRemoved[] = "it has been removed from the show";

std::string store_key(Uid device) { return fmt::format("{}{:08x}", Ledger::kPrefix, device); }

/// Withdrawals name no stream and can safely be repeated, so they survive any change of the store or the show.
bool is_withdrawal(const Operation& operation) { return std::holds_alternative<Withdrawal>(operation.deed); }

Version version_at(ShowTime time) { return static_cast<Version>(std::max<std::int64_t>(time.ns, 0) / 1000); }

bool is_unasked(const Operation& operation) { return operation.ticket.part == Ticket::kUnasked; }

/// A step that finds no route at present would act on one that a later request put there before the cue's sample.
bool touches(const Cue& cue, const Change& change) {
  const auto edits_it = [&](const Step& step) { return change.touches(Span{step.feed.outputs.first, 1}); };
  return cue.change.touches(change) || std::ranges::any_of(cue.steps, edits_it);
}

/// A leader that has lost its store chooses a sample without knowing of the cues that a receiver holds.
bool would_switch_too_soon(const Ticket& ticket, const Change& change, const Table& table) {
  return ticket.at && !ticket.scheduled && std::ranges::any_of(table.cues, [&](const Cue& cue) {
           return !cue.scheduled && cue.at > *ticket.at && touches(cue, change);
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
    control::apply(change, after);
    control::apply({{outputs}, within(after, outputs)}, change.added);
    if (std::ranges::count(change.cleared, outputs) == 0) change.cleared.push_back(outputs);
  }
  return change;
}

/// Makes `awaited` end as its receipt says. One that took effect needs only a table of this leader's on both disks.
void repeat(const Receipt& receipt, Awaited& awaited) {
  awaited.change = {};
  awaited.ticket.at.reset();
  awaited.ticket.emergency |= receipt.outcome == Outcome::unprotected;
  awaited.verdict = receipt.has_failed() ? receipt.outcome : Outcome::pending;
  awaited.reason = receipt.has_failed() ? fmt::format("an earlier try was {}", name(receipt.outcome)) : "";
}

/// Whether `later` leaves nothing of `earlier`, given the operations `between` them.
bool makes_void(const Operation& later, const Operation& earlier, std::span<const Operation> between) {
  if (earlier.ticket.scheduled || later.ticket.scheduled || later.deed.index() != earlier.deed.index()) return false;
  const auto scene_of = [](const Operation& it) -> std::string_view {
    if (const auto* recall = std::get_if<RecallScene>(&it.deed)) return recall->name;
    if (const auto* deletion = std::get_if<DeleteScene>(&it.deed)) return deletion->name;
    return {};
  };
  const auto stands_between = [&](const Operation& it) {
    return std::holds_alternative<SaveShare>(it.deed) ||
           (scene_of(it) == scene_of(earlier) && it.deed.index() != earlier.deed.index());
  };
  return !scene_of(earlier).empty() && scene_of(later) == scene_of(earlier) &&
         std::ranges::none_of(between, stands_between);
}

/// The last requests of a history that did not fail. Refusals may have pushed them all onto a page, which will do if it
/// is not too old for an archive that ends at `furthest` to have kept.
std::vector<RequestKey> last_requests(const Table& table, const Archive& archive, PageNumber furthest,
                                      std::size_t devices) {
  std::vector<RequestKey> requests = not_failed(table.recent, devices);
  for (PageNumber end = archive.end(); requests.empty() && end > 0 && end + Archive::kMostPages > furthest; --end) {
    for (const Page& page : archive.pages(end - 1, end)) requests = not_failed(page.requests, devices);
  }
  return requests;
}

/// The last request that took effect, leaving out those that were `open`, or zero if none has. A page keeps no order,
/// so it gives all that may be the last. Empty if the archive has forgotten.
std::vector<RequestKey> last_ended(const Table& table, const Archive& archive, const std::vector<RequestKey>& open,
                                   std::size_t devices) {
  const auto ended_in = [&](const std::vector<RequestKey>& entries) {
    std::vector<RequestKey> ended = not_failed(entries, devices);
    std::erase_if(ended, [&](RequestKey it) { return find_receipt(open, it).has_value(); });
    return ended;
  };
  if (const std::vector<RequestKey> ended = ended_in(table.recent); !ended.empty()) return {ended.back()};
  for (PageNumber end = archive.end(); end > 0; --end) {
    const std::vector<Page> page = archive.pages(end - 1, end);
    if (page.empty()) return {};
    if (std::vector<RequestKey> ended = ended_in(page.front().requests); !ended.empty()) return ended;
  }
  return {0};
}

/// Drops each entry whose outputs have all been set again since, so that a list has at most one for each output.
template <class Entry, class Outputs>
void drop_overwritten(std::vector<Entry>& list, Outputs outputs_of) {
  std::vector<bool> is_set(kAllOutputs.count);
  for (auto entry = list.end(); entry != list.begin();) {
    bool is_last_on_any = false;
    for (const Span span : outputs_of(*--entry)) {
      for (int output = span.first; output < std::min(span.end(), kAllOutputs.end()); ++output) {
        is_last_on_any |= !is_set[output];
        is_set[output] = true;
      }
    }
    if (!is_last_on_any) entry = list.erase(entry);
  }
}

/// The parts of `old` on whose outputs `successors` have another stream.
Feeds replaced_by(const Feeds& successors, const Feeds& old) {
  Feeds parts;
  for (const Feed& successor : successors) {
    for (const Feed& part : within(old, successor.outputs)) {
      if (part.stream != successor.stream) parts.push_back(part);
    }
  }
  return parts;
}

int channels_of(const Source& source) {
  const auto* audio = std::get_if<media::AudioFormat>(&source.stream.format);
  return audio ? audio->channels : 1;
}

bool can_settle(const Awaited& awaited, const Table& table) {
  const bool needs_version = awaited.verdict == Outcome::pending || awaited.ticket.parts > 0;
  return needs_version && awaited.settled == 0 && !table.cue(awaited.ticket.request);
}

/// A device joins the streams of its cues as soon as it has them.
Streams streams_joined_for(const Table& table) {
  Streams streams;
  for (const Feed& feed : table.feeds) streams.insert(feed.stream);
  for (const Cue& cue : table.cues) {
    for (const Feed& feed : cue.change.added) streams.insert(feed.stream);
  }
  return streams;
}

/// While an apply is being proved, the device is told how the show has each stream that it still plays.
Feeds playing_through_an_apply(const std::vector<Awaited>& awaited, Feeds playing, const Plant& plant) {
  const auto is_apply = [](const Awaited& it) { return it.ticket.show != 0 && it.verdict == Outcome::pending; };
  if (std::ranges::none_of(awaited, is_apply)) return {};
  std::erase_if(playing, [&](const Feed& feed) { return media::is_foreign(feed.stream) || !plant.knows(feed.stream); });
  return playing;
}

}  // namespace

Ledger::Ledger(const Plant& plant, const Plant::Device& device) : plant_(plant), device_(device), archive_(device.uid) {
  hold(first_table(device.uid, device.feeds, plant.source_of()));
  saved_ = {record_.table, id_};
  record_.has_all_outgoing = true;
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
  std::optional<Table> fitted = plant_.refit(table, device_);
  if (fitted && outputs_in(*fitted) < outputs_in(table)) {
    misfit_ = true;
    for (const Receipt& open : open_receipts(table.recent)) close_receipt(fitted->recent, open);
  }
  has_orphans_ = true;
  hold(fitted.value_or(table));
  if (auto& old = record_.outgoing) old = plant_.refit(*old, device_).value_or(*old);
}

bool Ledger::follow_plant(bool kept_their_positions, bool was_removed_earlier) {
  const auto before = std::pair(id_, revision_);
  hold_fitted(Table(record_.table));
  record_.ends_with_removal &= device_.removed;
  if (device_.removed) {
    abandon(kRemoved, was_removed_earlier);
    if (!was_removed_earlier) end_by_receipts();
  } else if (!kept_their_positions) {
    abandon(kOutOfDate, true);
  } else if (!was_removed_earlier) {
    refit_queued_saves();
  }
  if (std::pair(id_, revision_) == before) return false;
  touch();
  return true;
}

void Ledger::remove_unheard() {
  follow_plant(true, true);
  record_.ends_with_removal = !record_.may_be_old || !has_served();
  touch();
}

/// A scene that was saved before an apply loses only what the apply took away, as it would have in the table.
/// Not so for a show that was fetched: its applies may have come before the save, and then nobody allowed the loss.
void Ledger::refit_queued_saves() {
  for (Operation& operation : record_.queued) {
    auto* save = std::get_if<SaveShare>(&operation.deed);
    if (!save || !save->feeds) continue;
    Feeds kept;
    for (const Feed& feed : *save->feeds) {
      const auto part = plant_.part_that_fits(feed, plant_.stream(feed.stream).source.stream.format, device_);
      if (part) kept.push_back(*part);
    }
    if (std::exchange(*save->feeds, kept) != kept) touch();
  }
}

Prelude Ledger::prelude_to(RequestKey apply, std::optional<ShowTime> time) const {
  Prelude prelude{apply};
  for (const Awaited& awaited : record_.awaited) prelude.open.push_back(awaited.ticket.request);
  for (const Operation& operation : record_.queued) prelude.open.push_back(operation.ticket.request);
  const std::vector<RequestKey> last = last_ended(record_.table, archive_, prelude.open, plant_.devices.size());
  if (!last.empty()) prelude.last_ended = last.back();
  for (const Cue& cue : outlook(time).cues)
    prelude.cues.push_back({cue.at, true, cue.request, {cue.change.cleared, {}}});
  return prelude;
}

const Prelude* Ledger::prelude_of(RequestKey apply) const {
  const auto found = std::ranges::find(record_.preludes, apply, &Prelude::apply);
  return found == record_.preludes.end() ? nullptr : &*found;
}

/// A table lists its requests in the order in which it took them.
bool Ledger::has_taken_nothing_after(const Prelude& prelude) const {
  const std::vector<RequestKey> last = last_ended(record_.table, archive_, prelude.open, plant_.devices.size());
  const auto came_before = [&](RequestKey it) { return it == 0 || is_same_request(it, prelude.last_ended); };
  return !last.empty() && std::ranges::all_of(last, came_before);
}

/// A table of version zero follows the show by itself. A request that it took after the apply may be a later edit, so
/// the outputs of every such request must be known.
bool Ledger::lacks_part(const Ticket& ticket, const Prelude* prelude) const {
  const auto is_before = [&](Version version) { return version > 0 && version < ticket.show; };
  const bool can_tell = is_before(record_.table.version) || is_before(record_.unedited_since) ||
                        is_before(record_.listed_since) || (prelude && has_taken_nothing_after(*prelude));
  return record_.table.version > 0 && can_tell && !took(ticket.request);
}

void Ledger::list_edit(const Ticket& ticket, const Change& change, Version version) {
  Version& since = record_.listed_since;
  std::vector<Edited>& edits = record_.edits;
  std::vector<Cue>& folded = record_.folded;
  const Version unedited_since = std::exchange(record_.unedited_since, 0);
  // An apply's steps assume that the applies before it have been made.
  if (ticket.show != 0) {
    since = 0;
    edits.clear();
    folded.clear();
    return;
  }
  if (since == 0) since = unedited_since;
  if (!ticket.scheduled && !change.cleared.empty()) {
    std::erase_if(edits, [&](const Edited& it) { return it.outputs == change.cleared; });
    edits.push_back({version, ticket.request, change.cleared});
  }
  if (edits.size() + folded.size() <= kShortList) return;
  std::ranges::stable_sort(folded, {}, &Cue::at);
  drop_overwritten(
      edits, [](const Edited& it) -> const auto& { return it.outputs; });
  drop_overwritten(
      folded, [](const Cue& it) -> const auto& { return it.change.cleared; });
}

std::optional<EditsMade> Ledger::edit_list(TableId table) const {
  if (record_.listed_since == 0) return std::nullopt;
  return EditsMade{table, record_.listed_since, record_.edits, record_.folded};
}

/// The outputs of the edits and the cues that came after the apply, but went into the table before its part came back.
std::vector<Span> Ledger::set_after(const Operation& part, const Table& next) const {
  const Prelude* prelude = prelude_of(part.ticket.request);
  std::vector<Cue> folded = record_.folded;
  if (prelude) {
    std::ranges::copy_if(prelude->cues, std::back_inserter(folded), [&](const Cue& it) {
      const std::optional<Receipt> known = receipt(it.request, next);
      return known && known->outcome != Outcome::refused && !next.cue(it.request) && !next.withdrawal(it.request);
    });
  }
  std::vector<Span> outputs;
  for (const Cue& cue : folded) {
    if (part.accepted && cue.at > media::sample_at(*part.accepted))
      outputs.insert(outputs.end(), cue.change.cleared.begin(), cue.change.cleared.end());
  }
  for (const Edited& edit : record_.edits) {
    const bool came_before =
        edit.version < part.ticket.show ||
        (prelude && (is_same_request(edit.request, prelude->last_ended) || find_receipt(prelude->open, edit.request)));
    if (!came_before) outputs.insert(outputs.end(), edit.outputs.begin(), edit.outputs.end());
  }
  return outputs;
}

void Ledger::enact_recovered(const Operation& part, const Change& change, Table& next) {
  Change rest = change;
  for (const Span outputs : set_after(part, next)) {
    if (!change.touches(outputs)) continue;
    control::apply({{outputs}, within(next.feeds, outputs)}, rest.added);
    if (std::ranges::count(rest.cleared, outputs) == 0) rest.cleared.push_back(outputs);
  }
  enact(part, rest, next);
  keep_in_undos(part, rest);
}

bool Ledger::recover_part(Operation part, const std::optional<Prelude>& prelude) {
  const bool may_lack_it = record_.table.version == 0 || lacks_part(part.ticket, prelude ? &*prelude : nullptr);
  if (device_.removed || !may_lack_it || is_open(part.ticket.request)) return false;
  if (prelude) record_.preludes.push_back(*prelude);
  part.ticket.part = Ticket::kUnasked;
  part.inherited = true;
  plant_.learn(part.foreign);
  // What this leader has accepted came after it.
  record_.queued.insert(std::ranges::find(record_.queued, false, &Operation::inherited), std::move(part));
  touch();
  return true;
}

bool Ledger::end_by_receipts() {
  const std::vector<Operation> queued = std::exchange(record_.queued, {});
  for (const Operation& operation : queued) {
    const Ticket& ticket = operation.ticket;
    const std::optional<Receipt> known = receipt(ticket.request);
    if (!known || !known->is_final() || took_another(ticket.request, ticket.digest)) {
      turn_away(ticket, Outcome::superseded, kRemoved);
    } else if (known->has_failed()) {
      turn_away(ticket, known->outcome, fmt::format("an earlier try was {}", name(known->outcome)));
    } else {
      record_.awaited.push_back(
          {.ticket = ticket, .revision = touch(), .proved = Progress{device_.name, known->outcome}});
    }
  }
  return !queued.empty();
}

bool Ledger::take_first_table(bool was_provisional) {
  // What an old store had queued keeps the table that it was queued on, unless that was never the plant's.
  const bool has_old_queue =
      std::ranges::any_of(record_.queued, [](const Operation& it) { return it.inherited && !is_unasked(it); });
  if (record_.table.version > 0 || (has_old_queue && !was_provisional)) return false;
  hold(first_table(device_.uid, device_.feeds, plant_.source_of()));
  // The device has this table from its settings, so the old one must not be offered while this is being saved.
  for (Snapshot* each : {&saving_, &saved_}) *each = {record_.table, id_, each->revision};
  misfit_ = false;
  touch();
  return true;
}

bool Ledger::keep_only_parts_of(const std::vector<RequestKey>& applies) {
  const std::size_t dropped = std::erase_if(record_.queued, [&](const Operation& operation) {
    if (operation.ticket.show == 0 || std::ranges::count(applies, operation.ticket.request) > 0) return false;
    turn_away(operation.ticket, Outcome::superseded, kOutOfDate);
    return true;
  });
  return dropped > 0;
}

void Ledger::prepare_undo(RequestKey apply, ShowVersion show) {
  if (record_.undos.size() == kMostUndos) return;
  const Table& table = record_.table;
  Undo& undo = record_.undos.emplace_back(
      Undo{apply,
           show,
           {.receiver = table.receiver, .version = table.version, .feeds = table.feeds, .shares = table.shares}});
  std::ranges::copy_if(table.cues, std::back_inserter(undo.table.cues), &Cue::scheduled);
  undo.table.describe_sources(plant_.source_of());
  touch();
}

bool Ledger::undo_all_but(const std::vector<RequestKey>& applies) {
  const auto is_lost = [&](const Undo& it) { return std::ranges::count(applies, it.apply) == 0; };
  const std::vector<Undo> undos = std::exchange(record_.undos, {});
  const auto undo = std::ranges::find_if(undos, is_lost);
  if (undo == undos.end() || record_.table.version == 0) return !undos.empty();
  const Table before = plant_.refit(undo->table, device_).value_or(undo->table);
  record_.table.feeds = before.version == 0 ? device_.feeds : before.feeds;
  record_.table.shares = before.shares;
  record_.outgoing.reset();
  for (Cue& cue : record_.table.cues) {
    const Cue* whole = before.cue(cue.request);
    if (!whole) continue;
    cue.change = whole->change;
    cue.steps = whole->steps;
  }
  resolve_cues(record_.table, device_, plant_);
  record_.table.describe_sources(plant_.source_of());
  outrank(id_.version);
  return true;
}

void Ledger::abandon(const std::string& reason, bool asks_device) {
  // The receiver may be armed for it, or may have carried it out.
  const auto table_may_tell = [&](const Ticket& ticket) {
    // An old store may hold a request as pending that the receiver's receipt shows to have ended.
    const std::optional<Receipt> known = receipt(ticket.request);
    if (device_.removed && ticket.parts > 0 && known && known->is_final()) return true;
    return asks_device && (ticket.parts > 0 || (ticket.at && !device_.removed));
  };
  const auto queue_as_lost = [&](Ticket ticket) {
    ticket.at.reset();
    enqueue({Lost{}, ticket});
  };
  for (const Operation& operation : std::exchange(record_.queued, {})) {
    if (!device_.removed && (is_withdrawal(operation) || std::holds_alternative<Lost>(operation.deed))) {
      enqueue(operation);
    } else if (table_may_tell(operation.ticket)) {
      queue_as_lost(operation.ticket);
    } else {
      turn_away(operation.ticket, Outcome::superseded, reason);
    }
  }
  std::erase_if(record_.awaited, [&](const Awaited& awaited) {
    if (awaited.verdict != Outcome::pending || awaited.proved || !table_may_tell(awaited.ticket)) return false;
    queue_as_lost(awaited.ticket);
    return true;
  });
  for (Awaited& awaited : record_.awaited) {
    awaited.change = {};
    if (awaited.verdict != Outcome::pending || awaited.proved) continue;
    awaited.verdict = Outcome::superseded;
    awaited.reason = reason;
    awaited.revision = touch();
  }
}

std::size_t Ledger::load(const Contents& store) {
  const auto record = store.find(store_key(device_.uid));
  const std::size_t damaged_pages = archive_.load(store);
  const bool is_damaged = record != store.end() && !load(record->second);
  record_.may_be_old |= is_damaged;
  return damaged_pages + is_damaged;
}

std::optional<Table> Ledger::stored_table(const Contents& store, Uid device) {
  const auto found = store.find(store_key(device));
  std::optional<Record> record = found == store.end() ? std::nullopt : from_stored<Record>(found->second);
  if (!record || record->table.version == 0) return std::nullopt;
  return std::move(record->table);
}

bool Ledger::load(Bytes stored) {
  std::optional<Record> found = from_stored<Record>(stored);
  if (!found || found->table.receiver != device_.uid) return false;
  // Version zero follows the show, unless requests are queued on it: an apply among them must keep its place.
  if (found->table.version > 0 || !found->queued.empty()) {
    const Table first = record_.table;
    record_.outgoing = std::move(found->outgoing);
    hold_fitted(found->table);
    // The show is stored with its tables, so the store has lost the show that this one fits. The device has both.
    if (take_misfit()) {
      hold(first);
      record_.outgoing.reset();
      return false;
    }
    saved_ = {found->table, found->table.id()};
    record_.unacknowledged = std::move(found->unacknowledged);
    record_.unedited_since = found->unedited_since;
    record_.folded = std::move(found->folded);
    record_.listed_since = found->listed_since;
    record_.edits = std::move(found->edits);
    saved_.edits = edit_list(saved_.id);
  }
  record_.in_service_under = found->in_service_under;
  record_.may_be_old = found->may_be_old;
  record_.has_all_outgoing = found->has_all_outgoing;
  record_.ends_with_removal = found->ends_with_removal;
  record_.fired = std::move(found->fired);
  record_.receipts = std::move(found->receipts);
  if (found->fingerprint != plant_.fingerprint(found->streams)) return true;

  record_.queued = std::move(found->queued);
  record_.awaited = std::move(found->awaited);
  record_.undos = std::move(found->undos);
  record_.preludes = std::move(found->preludes);
  plant_.learn(found->taken);
  for (const Source& source : found->taken) taken_.insert(source.stream.id);
  for (const Undo& undo : record_.undos) plant_.learn(undo.table.sources);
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

void Ledger::note_held(TableId theirs, Streams playing) {
  // A table between the last that it held and the present one is taken to be like the one in the store.
  if (theirs == id_ || theirs != held_)
    held_streams_ = streams_joined_for(theirs == id_ ? record_.table : saved_.table);
  taken_ = std::move(playing);
  taken_.insert(held_streams_.begin(), held_streams_.end());
  if (descends_from(theirs)) held_ = theirs;
  if (theirs == id_) in_service_ = id_.version;
}

void Ledger::set_outgoing(Feeds feeds) {
  std::erase_if(feeds, [&](const Feed& it) { return !plant_.knows(it.stream) || !check_fit(it, device_, plant_); });
  record_.outgoing.reset();
  if (feeds.empty()) return;
  record_.outgoing = Table{.receiver = device_.uid, .feeds = std::move(feeds)};
  record_.outgoing->describe_sources(plant_.source_of());
}

/// Where a route is outgoing already, the one that `change` replaces has not been seen to play.
void Ledger::add_outgoing(const Change& change, const Feeds& before) {
  Feeds feeds = replaced_by(change.added, before);
  for (const Feed& older : outgoing_feeds()) control::apply({{older.outputs}, {older}}, feeds);
  set_outgoing(std::move(feeds));
}

/// Every acknowledgement follows a status, so no route stays here that an acknowledged request has replaced.
bool Ledger::note_outgoing(const Feeds& playing, const Switch& made) {
  record_.has_all_outgoing = true;
  if (!record_.outgoing && made.deferred.empty()) return false;
  const Feeds before = outgoing_feeds();
  Feeds feeds = replaced_by(made.deferred, playing);
  for (const Feed& old : before) {
    const Change still{{old.outputs}, {old}};
    if (made.version < id_.version && holds(still, playing)) control::apply(still, feeds);
  }
  set_outgoing(std::move(feeds));
  const Feeds after = outgoing_feeds();
  const auto is_new = [&](const Feed& it) { return !holds({{it.outputs}, {it}}, before); };
  // The proof of an open request is about to be saved anyway.
  const auto has_left_unasked = [&](const Feed& it) {
    const auto replaces_it = [&](const Awaited& awaited) {
      return awaited.verdict == Outcome::pending && awaited.change.touches(it.outputs);
    };
    return !holds({{it.outputs}, {it}}, after) && std::ranges::none_of(record_.awaited, replaces_it);
  };
  return std::ranges::any_of(after, is_new) || std::ranges::any_of(before, has_left_unasked);
}

std::optional<Table> Ledger::outgoing() const {
  if (!record_.outgoing) return std::nullopt;
  Table old{.receiver = device_.uid, .feeds = replaced_by(record_.table.feeds, record_.outgoing->feeds)};
  if (old.feeds.empty()) return std::nullopt;
  old.describe_sources(plant_.source_of());
  return old;
}

bool Ledger::note_earlier_leader(std::uint64_t life) {
  if (in_service_ || life == 0 || life != record_.in_service_under) return false;
  in_service_ = 0;
  return true;
}

/// Whether a request of the table may have been acknowledged, or has been seen to reach the device.
bool Ledger::counts(RequestKey request) const {
  const auto is_its = [&](const Awaited& awaited) {
    return is_same_request(awaited.ticket.request, request) && awaited.version > in_service_.value_or(0);
  };
  return std::ranges::none_of(record_.awaited, is_its) && !find_receipt(record_.unacknowledged, request);
}

/// Show time can go back, so the two are ordered by the requests that each has taken in. Their versions decide only
/// where those cannot.
bool Ledger::meet(const Table& theirs, const std::vector<Page>& pages, std::uint64_t confirmed_under,
                  const LastLeader& last_leader, const std::optional<EditsMade>& their_edits) {
  Archive their_archive(device_.uid);
  their_archive.merge(pages);
  // An archive forgets, so a table that is very far behind looks like a fork.
  const auto [fewer, more] = std::minmax({archive_.end(), their_archive.end()});
  const bool can_tell = more - fewer < Archive::kMostPages;
  const std::size_t devices = plant_.devices.size();
  const bool they_have_more = std::ranges::any_of(last_requests(theirs, their_archive, more, devices),
                                                  [&](RequestKey it) { return !took(it); });
  const bool we_have_more =
      std::ranges::any_of(last_requests(record_.table, archive_, more, devices),
                          [&](RequestKey it) { return !theirs.took(it) && !their_archive.has(it) && counts(it); });
  const bool is_fork = they_have_more && we_have_more;

  // The store's copy may never have been acknowledged, so a tie goes to the device.
  bool theirs_wins = theirs.version >= id_.version;
  if (can_tell && they_have_more != we_have_more) theirs_wins = they_have_more;
  if (is_fork && in_service_ && !is_adopted_) {
    theirs_wins = false;
  } else if (is_fork && can_tell) {
    // One of the two is from another night, and the other devices' disks tell which. The crew is not kept waiting.
    if (last_leader.is_open && std::ranges::all_of(record_.queued, &Operation::inherited)) return false;
    if (last_leader.life != 0 && last_leader.life == confirmed_under) theirs_wins = true;
    if (last_leader.life != 0 && last_leader.life == record_.in_service_under) theirs_wins = false;
  }
  if (is_fork && can_tell) set_aside_ = untold_fork_ = theirs_wins ? record_.table : theirs;

  archive_.merge(pages);
  const Revision met = touch();
  const Version ours = id_.version;
  if (theirs_wins) adopt(theirs, their_edits);
  if (is_fork) chosen_ = met;
  held_ = theirs.id();
  if (theirs_wins && theirs.version < ours) outrank(ours);
  if (!theirs_wins && (they_have_more || theirs.version >= ours)) outrank(theirs.version);
  return true;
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

void Ledger::adopt(const Table& table, const std::optional<EditsMade>& edits) {
  ancestors_.clear();
  record_.outgoing.reset();
  record_.has_all_outgoing = false;
  record_.unacknowledged.clear();
  record_.unedited_since = record_.listed_since = 0;
  record_.edits.clear();
  record_.folded.clear();
  is_adopted_ = was_behind_ = true;
  hold_fitted(table);
  touch();
  for (const Undo& undo : std::exchange(record_.undos, {})) {
    if (!took(undo.apply)) prepare_undo(undo.apply, undo.show);
  }
  // What took effect only in a history that has been abandoned may be tried again.
  std::erase_if(record_.receipts,
                [&](const Receipt& it) { return !it.has_failed() && it.parts > 0 && !took(it.request); });
  for (Awaited& awaited : record_.awaited) {
    awaited.revision = revision_;
    awaited.settled = 0;
    if (took(awaited.ticket.request)) {
      awaited.version = id_.version;
      if (const Cue* cue = record_.table.cue(awaited.ticket.request)) {
        awaited.verdict = Outcome::pending;
        if (std::exchange(awaited.proved, std::nullopt)) awaited.change = cue->change;
      }
      if (const auto known = receipt(awaited.ticket.request); known && known->is_final()) repeat(*known, awaited);
    } else if (awaited.verdict == Outcome::pending) {
      awaited.verdict = Outcome::superseded;
      awaited.reason = kOutOfDate;
    }
  }
  // A queue from an old store may have been applied and overwritten so long ago that even the archive has forgotten it.
  std::erase_if(record_.queued, [&](const Operation& operation) {
    if (is_unasked(operation) || lacks_part(operation.ticket, prelude_of(operation.ticket.request))) return false;
    if (!operation.inherited || is_withdrawal(operation) || took(operation.ticket.request)) return false;
    turn_away(operation.ticket, Outcome::superseded, kOutOfDate);
    return true;
  });
  // Only now, since a part that an old store had queued would not leave the listed outputs alone.
  if (edits && edits->table == table.id()) {
    record_.listed_since = edits->since;
    record_.edits = edits->edits;
    record_.folded = edits->folded;
  }
  std::erase_if(record_.queued, [&](const Operation& it) {
    return is_unasked(it) && !lacks_part(it.ticket, prelude_of(it.ticket.request));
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

void Ledger::date_queue(const std::function<ShowTime(const Operation&)>& time_of) {
  for (Operation& operation : record_.queued) {
    if (!operation.accepted) operation.accepted = time_of(operation);
  }
}

void Ledger::make_room() {
  const auto waits_for_disk = [](const Awaited& it) { return it.verdict != Outcome::pending && it.ticket.parts > 0; };
  if (std::ranges::none_of(record_.awaited, waits_for_disk)) supersede_a_repeat();
  const auto failed = std::ranges::find_if(record_.awaited, waits_for_disk);
  if (failed == record_.awaited.end()) return;
  note(failed->ticket.receipt(failed->verdict));
  failed->ticket.parts = 0;
}

void Ledger::supersede_a_repeat() {
  std::vector<Awaited>& awaited = record_.awaited;
  const auto is_in_feeds = [&](const Awaited& it) {
    return it.verdict == Outcome::pending && it.ticket.show == 0 && !it.change.cleared.empty() &&
           !record_.table.cue(it.ticket.request);
  };
  for (auto earlier = awaited.begin(); earlier != awaited.end(); ++earlier) {
    const auto repeats_it = [&](const Awaited& later) { return later.change == earlier->change && is_in_feeds(later); };
    if (!is_in_feeds(*earlier) || std::none_of(earlier + 1, awaited.end(), repeats_it)) continue;
    supersede([&](const Awaited& it) { return &it == &*earlier; });
    return;
  }
  std::vector<Operation>& queued = record_.queued;
  for (auto earlier = queued.begin(); earlier != queued.end(); ++earlier) {
    const auto later = std::find_if(earlier + 1, queued.end(), [&, end = earlier + 1](const Operation& it) mutable {
      return makes_void(it, *earlier, {earlier + 1, end++});
    });
    if (later == queued.end()) continue;
    turn_away(earlier->ticket, Outcome::superseded, kOvertaken);
    queued.erase(earlier);
    return;
  }
}

bool Ledger::is_armed(RequestKey request) const {
  bool armed = record_.table.cue(request) != nullptr;
  for (const Operation& operation : record_.queued) {
    const auto* withdrawal = std::get_if<Withdrawal>(&operation.deed);
    if (withdrawal && withdrawal->request == request) return false;
    armed |= operation.ticket.request == request && operation.ticket.scheduled && !took(request);
  }
  return armed && !record_.table.withdrawal(request);
}

/// The first outcome stands, so the table's comes before one that waits for it.
std::optional<Receipt> Ledger::receipt(RequestKey request, const Table& table) const {
  const auto noted = std::ranges::find(record_.receipts, request, &Receipt::request);
  std::optional<Receipt> found;
  for (const auto& each : {find_receipt(table.recent, request), archive_.receipt(request),
                           noted == record_.receipts.end() ? std::nullopt : std::optional(*noted)}) {
    if (each && (!found || !found->is_final())) found = each;
  }
  return found;
}

std::vector<RequestKey> Ledger::refusals(Refusal kind) const {
  std::vector<RequestKey> entries = record_.table.recent;
  for (const Receipt& noted : record_.receipts) close_receipt(entries, noted);
  std::vector<RequestKey> found;
  add_refusals(entries, kind, found);
  for (PageNumber end = archive_.end(); end > 0 && end + Archive::kMostPages > archive_.end(); --end) {
    for (const Page& page : archive_.pages(end - 1, end)) add_refusals(page.requests, kind, found);
  }
  return found;
}

Likeness Ledger::likeness(RequestKey request, std::uint64_t digest) const {
  return std::max(likeness_in(record_.table.recent, request, digest), archive_.likeness(request, digest));
}

bool Ledger::took_another_id(RequestKey request) const {
  const std::optional<Receipt> known = receipt(request);
  return known && (known->digest == Receipt::kOfAnotherId || likeness(request, 0) == Likeness::other_id);
}

bool Ledger::took_another(RequestKey request, std::uint64_t digest) const {
  const std::optional<Receipt> known = receipt(request);
  if (!known || known->digest == 0) return false;
  const Likeness sealed = likeness(request, digest);
  return known->digest != short_digest(digest) || (sealed != Likeness::same && sealed != Likeness::unsealed);
}

void Ledger::note(const Receipt& receipt) {
  if (const auto known = this->receipt(receipt.request); known && known->is_final()) return;
  if (record_.receipts.size() >= kMostReceipts) record_.receipts.erase(record_.receipts.begin());
  record_.receipts.push_back(receipt);
}

void Ledger::acknowledge_orphans() {
  has_orphans_ = false;
  for (Receipt open : open_receipts(record_.table.recent)) {
    const auto awaited =
        std::ranges::find(record_.awaited, open.request, [](const Awaited& it) { return it.ticket.request; });
    if (awaited != record_.awaited.end()) continue;
    if (record_.table.cue(open.request)) {
      has_orphans_ = true;
      continue;
    }
    open.outcome = record_.table.withdrawal(open.request) ? Outcome::superseded : Outcome::acknowledged;
    note(open);
  }
}

/// An outcome that waited for the next change would be lost with the store, and that change may overwrite its request.
bool Ledger::owes_receipts() const { return !record_.receipts.empty(); }

/// Leaves open only the receipts of what `next` has not overwritten.
void Ledger::write_receipts(Table& next) {
  for (const Awaited& awaited : record_.awaited) {
    if (awaited.verdict != Outcome::pending && awaited.ticket.parts > 0) note(awaited.ticket.receipt(awaited.verdict));
  }
  for (const Receipt& receipt : std::exchange(record_.receipts, {})) {
    const auto known = this->receipt(receipt.request, next);
    if (!known || !known->is_final()) close_receipt(next.recent, receipt);
  }
  if (!has_orphans_ || next.feeds == record_.table.feeds) return;
  for (const Receipt& open : open_receipts(next.recent)) {
    const Cue* folded = record_.table.cue(open.request);
    const bool is_whole = next.cue(open.request) || (folded && holds(folded->change, next.feeds));
    const auto is_its = [&](const Awaited& it) { return it.ticket.request == open.request; };
    if (!is_whole && std::ranges::none_of(record_.awaited, is_its)) close_receipt(next.recent, open);
  }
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
  if (ticket.part == Ticket::kUnasked) return;
  record_.awaited.push_back({.ticket = ticket, .verdict = verdict, .reason = std::move(reason), .revision = touch()});
}

/// A retry of something that the table has taken in, though the store has forgotten it: prove it, but do not redo it.
void Ledger::await_again(const Operation& operation, const Table& table, ShowTime device_time) {
  const RequestKey request = operation.ticket.request;
  Awaited awaited{.ticket = operation.ticket, .version = table.version, .held_until = device_time + kHold};
  awaited.ticket.at.reset();
  awaited.ticket.scheduled = false;
  const std::optional<Receipt> known = receipt(request, table);
  // The table that an old operation met is gone, unless that was the last, so there is no telling what it did.
  const bool is_last = !table.recent.empty() && is_same_request(table.recent.back(), request);
  const bool can_tell =
      !std::holds_alternative<Lost>(operation.deed) && (!operation.inherited || !is_relative(operation) || is_last);
  if (operation.ticket.parts > 0 && took_another(request, operation.ticket.digest)) {
    awaited.ticket.parts = 0;  // the receipt is the other request's
    return turn_away(awaited.ticket, Outcome::refused, "another request had that id");
  }
  if (const Cue* cue = table.cue(request)) {
    awaited.ticket.at = cue->at;
    awaited.ticket.scheduled = cue->scheduled;
    awaited.change = cue->change;
  } else if (known && known->is_final()) {
    repeat(*known, awaited);
  } else if (auto change = resolve({operation.deed}, table, device_, plant_);
             can_tell && change && holds(*change, table.feeds)) {
    awaited.change = std::move(*change);
  } else if (std::ranges::count(open_receipts(table.recent), request, &Receipt::request) > 0 &&
             table.feeds == record_.table.feeds) {
    // All that it did is still in the table, so a proof of the whole table will do.
    awaited.change = {{kAllOutputs}, table.feeds};
  } else {
    const char* reason = can_tell ? "it was applied once, and has been changed since" : kOutOfDate;
    return turn_away(operation.ticket, Outcome::superseded, reason);
  }
  awaited.revision = touch();
  record_.awaited.push_back(std::move(awaited));
}

void Ledger::withdraw(const Operation& operation, Table& next, ShowTime device_time) {
  const auto& [request, at] = std::get<Withdrawal>(operation.deed);
  // A receipt does not say whether the withdrawal came late, so one that took effect is judged by its time again.
  if (const auto known = receipt(operation.ticket.request, next); known && known->has_failed())
    return await_again(operation, next, device_time);
  if (!took(operation.ticket.request, next)) {
    // An empty change has no cue, so only the time tells a cue that has been folded from one that never was. No
    // version is less than the microsecond in which it was issued.
    const bool is_past =
        media::time_of(at) <= device_time && std::cmp_greater_equal(id_.version, media::time_of(at).ns / 1000);
    // A request that was turned away has a receipt too, and never had a cue.
    const bool has_failed = receipt(request, next).value_or(Receipt{}).has_failed();
    const bool folded = took(request, next) && !next.cue(request) && !next.withdrawal(request) &&
                        ((is_past && !has_failed) || has_fired(request));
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
  const auto imminent = [&](const Cue& cue) { return !cue.scheduled && touches(cue, change); };
  const auto unproved = [&](const Awaited& awaited) {
    return device_time < awaited.held_until && awaited.held_until < device_time + kLongestLead &&
           !awaited.ticket.scheduled && awaited.change.touches(change);
  };
  return std::ranges::any_of(table.cues, imminent) || (patient && std::ranges::any_of(record_.awaited, unproved));
}

bool Ledger::has_work(std::optional<ShowTime> device_time) const {
  const auto is_due = [&](const Cue& cue) {
    return device_time && (cue.is_due(media::sample_at(*device_time)) || has_fired(cue.request));
  };
  return !record_.queued.empty() || owes_receipts() || std::ranges::any_of(record_.table.cues, is_due) ||
         std::ranges::any_of(record_.awaited,
                             [&](const Awaited& awaited) { return can_settle(awaited, record_.table); });
}

bool Ledger::supersede(const std::function<bool(const Awaited&)>& overtaken) {
  bool any = false;
  for (Awaited& awaited : record_.awaited) {
    if (awaited.verdict != Outcome::pending || !overtaken(awaited)) continue;
    awaited.verdict = Outcome::superseded;
    awaited.reason = kOvertaken;
    awaited.settled = 0;
    awaited.revision = touch();
    any = true;
  }
  return any;
}

void Ledger::note_fired(const std::vector<RequestKey>& fired) {
  constexpr std::ptrdiff_t kMostKept = 64;
  fired_ = fired;
  for (const RequestKey request : fired) {
    if (record_.table.cue(request) && std::ranges::count(record_.fired, request) == 0) record_.fired.push_back(request);
  }
  record_.fired.erase(record_.fired.begin(), record_.fired.end() - std::min(std::ssize(record_.fired), kMostKept));
}

/// A cue that switched before show time went back would otherwise hide every later change until its time came again.
/// Only a request that was `accepted` before the cue, and before the time went back, still comes first.
void Ledger::fold_fired(Table& table, ShowTime device_time, std::optional<ShowTime> accepted) const {
  const auto has_switched = [&](const Cue& cue) {
    const ShowTime at = media::time_of(cue.at);
    const bool comes_later = accepted && *accepted > device_time + kClockDoubt && *accepted < at;
    return has_fired(cue.request) && at > device_time && !comes_later;
  };
  for (const Cue& cue : table.cues) {
    if (has_switched(cue)) control::apply(cue.change, table.feeds);
  }
  std::erase_if(table.cues, has_switched);
}

/// Folds the cues that come before a request that was `accepted` then, and brings the rest up to date.
void Ledger::fold(Table& next, ShowTime device_time, std::optional<ShowTime> accepted) {
  const std::vector<RequestKey> incomplete = resolve_cues(next, device_, plant_);
  for (const Cue& cue : next.cues) {
    if (cue.steps.empty()) continue;
    for (Awaited& awaited : record_.awaited) {
      if (awaited.ticket.request == cue.request) awaited.change = cue.change;
    }
  }
  const bool is_listing = record_.unedited_since > 0 || record_.listed_since > 0;
  const std::vector<Cue> cues =
      record_.undos.empty() && !is_listing && !record_.outgoing ? std::vector<Cue>{} : next.cues;
  next.fold_cues(media::sample_at(device_time), accepted);
  fold_fired(next, device_time, accepted);
  for (const Cue& cue : cues) {
    if (next.cue(cue.request)) continue;
    keep_in_undos({}, cue.change);
    if (record_.outgoing)
      std::erase_if(record_.outgoing->feeds, [&](const Feed& it) { return cue.gives_a_source(it.outputs); });
    if (is_listing && cue.scheduled) record_.folded.push_back({cue.at, true, cue.request, {cue.change.cleared, {}}});
  }
  for (const RequestKey request : incomplete) {
    if (next.cue(request)) continue;
    supersede([&](const Awaited& awaited) { return awaited.ticket.request == request; });
    Receipt overtaken = receipt(request, next).value_or(Receipt{request});
    overtaken.outcome = Outcome::superseded;
    note(overtaken);
  }
}

/// What the crew changes while an apply waits must outlast that apply.
void Ledger::keep_in_undos(const Operation& operation, const Change& change) {
  for (Undo& undo : record_.undos) {
    if (operation.ticket.show >= undo.show) continue;
    enact(operation, change, undo.table);
    undo.table.version = std::max<Version>(undo.table.version, 1);
    undo.table.recent.clear();
    // The apply may have narrowed a stream, or widened it, and routes of both widths are here.
    const std::vector<Source> before = undo.table.sources;
    undo.table.describe_sources([&](StreamId id) {
      const Source& present = plant_.stream(id).source;
      const auto old = std::ranges::find(before, id, [](const Source& it) { return it.stream.id; });
      return old != before.end() && channels_of(*old) >= channels_of(present) ? *old : present;
    });
    CORVANE_ASSERT(makes_sense(undo.table));
  }
}

/// False if `operation` must wait.
bool Ledger::take(const Operation& operation, Table& next, ShowTime device_time, bool patient, const Admit& admit,
                  const Feeds& playing) {
  const Ticket& ticket = operation.ticket;
  if (took(ticket.request, next) || receipt(ticket.request, next)) {
    if (!is_unasked(operation)) await_again(operation, next, device_time);
    return true;
  }
  if (ticket.parts > 0 && receipt(refusal_key(ticket.request, ticket.digest), next)) {
    turn_away(ticket, Outcome::refused, kRefusedBefore);
    return true;
  }
  const Result<Change> change = resolve(operation, next, device_, plant_);
  const std::optional<Result<>> room = change && !operation.admitted ? admit(operation, *change) : Result<>();
  if (!room) return false;
  const Result<> allowed = change.and_then([&](const Change&) { return *room; });
  if (!allowed) {
    // An earlier leader may have run it, in a history that is lost. The receipt keeps any later one from doing so.
    const Outcome verdict = operation.inherited ? Outcome::superseded : Outcome::refused;
    turn_away(ticket, verdict, allowed.error().message);
    return true;
  }
  if (would_switch_too_soon(ticket, *change, next)) return false;
  const Change to_prove = with_unproved_changes(*change, operation, next, record_.awaited, playing);
  if (!ticket.at && would_overtake(to_prove, next, device_time, patient)) return false;
  if (is_unasked(operation)) {
    enact_recovered(operation, *change, next);
    return true;
  }
  if (!ticket.at) add_outgoing(*change, next.feeds);
  enact(operation, *change, next);
  if (!ticket.at) keep_in_undos(operation, *change);
  list_edit(ticket, *change, next.version);
  const ShowTime due = std::max(device_time, media::time_of(ticket.at.value_or(media::SampleTime{})));
  record_.awaited.push_back(
      {.ticket = ticket, .change = to_prove, .version = next.version, .held_until = due + kHold, .revision = touch()});
  return true;
}

bool Ledger::issue(ShowTime device_time, bool patient, const Admit& admit, const Feeds& playing,
                   const std::set<RequestKey>& held) {
  if (record_.table.version == 0) std::erase_if(record_.queued, is_unasked);
  if (record_.unedited_since == 0) record_.unedited_since = std::max<Version>(id_.version, 1);
  Table next = record_.table;
  next.parent = id_;
  next.version = std::max(id_.version + 1, version_at(device_time));
  const bool urgent = issue_urgent(next, device_time) || owes_receipts();
  // A receiver that was away takes its requests and its cues in the order in which the others took them.
  auto operation = record_.queued.begin();
  const auto fold_until_next = [&] {
    fold(next, device_time, operation == record_.queued.end() ? std::nullopt : operation->accepted);
  };
  fold_until_next();
  // Before the queue can happen to restore one, and so lend it a proof from when it was not in force.
  const bool dismissed = supersede(
      [&](const Awaited& awaited) { return can_settle(awaited, next) && !holds(awaited.change, next.feeds); });

  while (operation != record_.queued.end() && !held.contains(operation->ticket.request) &&
         take(*operation, next, device_time, patient, admit, playing)) {
    ++operation;
    fold_until_next();
  }
  const bool moved = urgent || operation != record_.queued.begin();
  record_.queued.erase(record_.queued.begin(), operation);
  const auto settles = [&](const Awaited& awaited) { return can_settle(awaited, next); };
  if (!moved && !dismissed && next.cues.size() == record_.table.cues.size() &&
      std::ranges::none_of(record_.awaited, settles))
    return false;

  // The table that overwrites a request says so itself, or it could later pass for acknowledged.
  supersede(
      [&](const Awaited& awaited) { return !next.cue(awaited.ticket.request) && !holds(awaited.change, next.feeds); });
  write_receipts(next);
  touch();
  for (Awaited& awaited : record_.awaited) {
    if (!settles(awaited)) continue;
    awaited.settled = next.version;
    awaited.revision = revision_;
  }
  const bool only_receipts = next.feeds == record_.table.feeds && next.cues.size() == record_.table.cues.size();
  same_routes_ = {only_receipts ? oldest_with_same_routes() : next.version, next.version};
  const std::vector<RequestKey> marks = device_.outputs > 0 ? take_marks(next.recent) : std::vector<RequestKey>{};
  archive_.relieve(next);
  next.recent.insert(next.recent.begin(), marks.end() - std::min(std::ssize(marks), kMostMarks), marks.end());
  next.describe_sources(plant_.source_of(), playing_through_an_apply(record_.awaited, playing, plant_));
  hold(std::move(next));
  return true;
}

bool Ledger::note_proofs(const std::function<std::optional<Progress>(const Awaited&)>& proof) {
  bool any = false;
  for (Awaited& awaited : record_.awaited) {
    if (awaited.verdict != Outcome::pending || awaited.proved || awaited.ticket.parts == 0) continue;
    awaited.proved = proof(awaited);
    if (!awaited.proved) continue;
    note(awaited.ticket.receipt(awaited.proved->outcome));
    awaited.change = {};  // nothing can overtake it any more
    awaited.settled = 0;
    awaited.revision = touch();
    any = true;
  }
  return any;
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

void Ledger::begin_save(Transaction& transaction, std::uint64_t leader_life) {
  if (in_service_) record_.in_service_under = leader_life;
  if (is_adopted_) record_.in_service_under = 0;
  saving_ = {record_.table, id_, revision_, edit_list(id_)};
  record_.streams =
      record_.queued.empty() && record_.awaited.empty() && record_.undos.empty() ? 0 : plant_.streams.size();
  record_.fingerprint = plant_.fingerprint(record_.streams);
  std::erase_if(record_.preludes, [&](const Prelude& it) { return !is_open(it.apply); });
  record_.taken.clear();
  const Streams in_table = streams_joined_for(record_.table);
  for (const StreamId stream : taken_) {
    if (!record_.awaited.empty() && !in_table.contains(stream) && plant_.knows(stream))
      record_.taken.push_back(plant_.stream(stream).source);
  }
  transaction[store_key(device_.uid)] = to_stored(record_);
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
  const auto fold_until = [&](std::size_t next) {
    resolve_cues(table, device_, plant_);
    if (!time) return;
    const std::optional<ShowTime> accepted = next < record_.queued.size() ? record_.queued[next].accepted : time;
    table.fold_cues(media::sample_at(*time), accepted);
    fold_fired(table, *time, accepted);
  };
  fold_until(0);
  table.feeds = table.feeds_soon();
  std::erase_if(table.cues, [](const Cue& cue) { return !cue.scheduled; });
  for (std::size_t next = 0; next < record_.queued.size(); fold_until(++next)) {
    Operation operation = record_.queued[next];
    if (took(operation.ticket.request, table) || table.withdrawal(operation.ticket.request)) continue;
    if (std::holds_alternative<Lost>(operation.deed)) continue;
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
  Streams streams = taken_;
  std::erase_if(streams, [&](StreamId stream) { return !plant_.knows(stream); });
  const auto add = [&](const Feeds& feeds) {
    for (const Feed& feed : feeds) streams.insert(feed.stream);
  };
  if (const std::optional<Table> old = outgoing()) add(old->feeds);
  Table table = record_.table;
  if (time) table.fold_cues(media::sample_at(*time));
  add(table.feeds);
  for (const Cue& cue : table.cues) {
    add(cue.change.added);
    for (const Step& step : cue.steps) {
      if (step.names_stream()) streams.insert(step.feed.stream);
    }
  }
  for (const Operation& operation : record_.queued) {
    const auto change = resolve(operation, table, device_, plant_);
    if (!change) continue;
    enact(operation, *change, table);
    if (operation.admitted) add(change->added);
  }
  return streams;
}

}  // namespace corvane::control
