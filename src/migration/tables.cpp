#include "migration/tables.hpp"

#include <algorithm>

#include "control/codec.hpp"
#include "control/table/edit.hpp"
#include "control/table/step.hpp"

namespace corvane::migration {
namespace {

namespace proto = control::proto;
using control::Outcome;
using control::Table;
using proto::Receipt;

constexpr std::uint64_t kKeyBits = (std::uint64_t{1} << 44) - 1;

bool is_of_all_outputs(const format3::Span& span) { return span.count() == control::kAllOutputs.count; }

proto::Edit edit_of(const format3::Step& step, const Sources& sources) {
  proto::Edit edit = control::make_edit(static_cast<proto::Edit::Verb>(step.verb() % 4), sources.route_of(step.feed()));
  if (!control::names_stream(edit)) edit.mutable_route()->clear_stream();
  if (edit.verb() == proto::Edit::SWAP || edit.verb() == proto::Edit::REMOVE) edit.mutable_route()->clear_delay();
  return edit;
}

/// Those that play, and those of its scenes and cues.
std::vector<format3::Feed> all_feeds(const format3::Table& old) {
  std::vector<format3::Feed> feeds(old.feeds().begin(), old.feeds().end());
  for (const format3::Table::Share& share : old.shares()) std::ranges::copy(share.feeds(), std::back_inserter(feeds));
  for (const format3::Cue& cue : old.cues()) std::ranges::copy(cue.change().added(), std::back_inserter(feeds));
  return feeds;
}

/// A disk does not say which of its outputs are displays. They are in one run, so its video routes tell enough.
void widen_to_fit(const format3::Table& old, const Sources& sources, proto::ShowPart& show) {
  for (const format3::Feed& feed : all_feeds(old)) {
    const std::uint32_t first = feed.outputs().first();
    if (std::uint64_t{first} + feed.outputs().count() > control::kAllOutputs.count)
      throw Unconvertible{fmt::format("the route on output {}", first + 1)};
    const std::uint32_t end = first + feed.outputs().count();
    show.set_outputs(std::max(show.outputs(), end));
    if (!std::holds_alternative<media::VideoFormat>(sources.at(feed).stream.format)) continue;
    if (show.displays() == 0) show.set_first_display(first);
    const std::uint32_t displays_end = std::max(show.first_display() + show.displays(), end);
    show.set_first_display(std::min(show.first_display(), first));
    show.set_displays(displays_end - show.first_display());
  }
}

control::Edits additions_of(const format3::Table& old, const Sources& sources) {
  control::Edits edits;
  for (const format3::Feed& feed : old.feeds()) edits.Add(control::make_edit(proto::Edit::ADD, sources.route_of(feed)));
  return edits;
}

void put_outputs(const format3::Ledger& ledger, const Sources& sources, Table& table) {
  control::Outputs outputs(table.show().outputs());
  control::Outputs outgoing = outputs;
  for (control::OutputState& output : outputs) output.set_delay(table.show().delay());
  const std::string trouble = control::run_edits(additions_of(ledger.table(), sources), table, outputs).trouble;
  if (!trouble.empty()) throw Unconvertible{fmt::format("a route ({})", trouble)};
  table.put_pages(Table::Kind::kOutputs, outputs);
  // These have been replaced already, so one that does not fit is no loss.
  control::run_edits(additions_of(ledger.outgoing(), sources), table, outgoing);
  table.put_pages(Table::Kind::kOutgoing, outgoing);
}

proto::Cue cue_of(const format3::Cue& old, const Sources& sources) {
  proto::Cue cue;
  cue.set_request(old.request());
  cue.set_at(old.at());
  cue.set_scheduled(old.scheduled());
  cue.set_id(old.id());
  cue.set_scene(old.scene());
  if (!old.steps().empty() && std::ranges::none_of(old.steps(), &format3::Step::cut)) {
    for (const format3::Step& step : old.steps()) *cue.add_edits() = edit_of(step, sources);
    return cue;
  }
  for (const format3::Span& span : old.change().cleared()) {
    format3::Step removal;
    removal.set_verb(proto::Edit::REMOVE);
    *removal.mutable_feed()->mutable_outputs() = span;
    *cue.add_edits() = is_of_all_outputs(span) ? control::make_edit(proto::Edit::CLEAR, {}) : edit_of(removal, sources);
  }
  for (const format3::Feed& feed : old.change().added())
    *cue.add_edits() = control::make_edit(proto::Edit::ADD, sources.route_of(feed));
  return cue;
}

/// From the top, a packed receipt has 3 bits of outcome, 7 of the contents' digest, 10 that count its receivers, and
/// the last 44 of its key. Outcomes 5 to 7 mean `acknowledged` at 1 to 3 receivers. A refusal counts its kind instead,
/// and has no digest. Other entries that look like refusals are no receipts.
std::optional<Receipt> unpacked(std::uint64_t entry) {
  constexpr auto kRefused = static_cast<std::uint32_t>(Outcome::refused);
  constexpr std::array kResults{Receipt::SUPERSEDED, Receipt::DONE, Receipt::UNPROTECTED, Receipt::SUPERSEDED,
                                Receipt::REFUSED};
  const auto outcome = static_cast<std::uint32_t>(entry >> 61);
  const auto count = static_cast<std::uint32_t>(entry >> 44 & 1023);
  Receipt receipt;
  receipt.set_request(entry & kKeyBits);
  receipt.set_digest(entry >> 54 & 127);
  receipt.set_result(outcome > kRefused ? Receipt::DONE : kResults.at(outcome));
  receipt.set_legacy_parts(outcome > kRefused ? outcome - kRefused : outcome == kRefused ? 0 : count);
  if (outcome != kRefused) return receipt;
  receipt.set_refusal(count);
  const bool is_refusal =
      receipt.digest() == 0 && count > 0 && count <= static_cast<std::uint32_t>(control::Refusal::would_remove);
  return is_refusal ? std::optional(receipt) : std::nullopt;
}

/// The outputs that a request with no outcome has set. Only a cue or the store tells. Otherwise all the routed ones
/// count, so that it is not acknowledged too soon.
std::vector<bool> outputs_awaited(const format3::Ledger& ledger, control::RequestKey request, const Table& table) {
  std::vector<bool> marked(table.show().outputs());
  const auto mark_span = [&](const format3::Span& span) {
    for (std::size_t index = span.first(); index < marked.size() && index - span.first() < span.count(); ++index)
      marked[index] = true;
  };
  const auto mark = [&](const format3::Cue::Change& change) {
    std::ranges::for_each(change.cleared(), mark_span);
    std::ranges::for_each(change.added(), mark_span, &format3::Feed::outputs);
  };
  for (const format3::Cue& cue : ledger.table().cues()) {
    if (cue.request() == request) mark(cue.change());
  }
  for (const format3::Ledger::Awaited& awaited : ledger.awaited()) {
    if (awaited.ticket().request() == request) mark(awaited.change());
  }
  if (std::ranges::count(marked, true) > 0) return marked;
  std::ranges::for_each(ledger.table().feeds(), mark_span, &format3::Feed::outputs);
  return marked;
}

/// A receipt is open while its whole key stands before it.
void put_receipts(const format3::Ledger& ledger, const std::vector<std::uint64_t>& archived, Table& table) {
  const format3::Table& old = ledger.table();
  std::vector<std::uint64_t> entries = archived;
  entries.insert(entries.end(), old.recent().begin(), old.recent().end());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::uint64_t key = entries[index];
    const bool is_open =
        index >= archived.size() && index + 1 < entries.size() && ((key ^ entries[index + 1]) & kKeyBits) == 0;
    std::optional<Receipt> receipt = unpacked(entries[index += is_open ? 1 : 0]);
    if (!receipt) continue;
    receipt->set_version(index + 1);
    if (is_open) {
      receipt->set_request(key);
      receipt->set_result(Receipt::PENDING);
      control::list_outputs(*receipt, outputs_awaited(ledger, key, table));
    }
    if (const proto::Cue* cue = is_open ? table.cue(key) : nullptr) {
      receipt->set_at(cue->at());
      receipt->set_revocable(cue->scheduled());
    }
    table.put(*receipt);
  }
  for (const format3::Withdrawal& withdrawn : old.withdrawn()) {
    if (table.receipt(withdrawn.request())) continue;
    table.put(*unpacked(withdrawn.request() & kKeyBits));
  }
}

}  // namespace

void Sources::add(const google::protobuf::RepeatedPtrField<control::mapped::Source>& sources) {
  for (const control::mapped::Source& each : sources) {
    if (const auto source = control::from_mapped<control::Source>(each)) add(*source);
  }
}

const control::Source* Sources::find(const format3::Feed& feed) const {
  const auto found = by_id_.find(feed.stream());
  return found == by_id_.end() ? nullptr : &found->second;
}

const control::Source& Sources::at(const format3::Feed& feed) const {
  const control::Source* source = find(feed);
  if (!source) throw Unconvertible{fmt::format("the stream on output {}", feed.outputs().first() + 1)};
  return *source;
}

proto::Route Sources::route_of(const format3::Feed& feed) const {
  proto::Route route;
  route.set_output(feed.outputs().first());
  route.set_count(feed.outputs().count());
  if (const control::Source* source = find(feed)) route.set_stream(control::stream_key(source->stream));
  route.set_channel(feed.first_channel());
  route.set_delay(feed.delay_samples());
  return route;
}

Table converted_table(const format3::Ledger& ledger, const std::vector<std::uint64_t>& archived, proto::ShowPart show) {
  const format3::Table& old = ledger.table();
  Sources sources;
  sources.add(ledger.outgoing().sources());
  sources.add(old.sources());
  Table table;
  for (const auto& [id, source] : sources.all()) table.put(source);
  widen_to_fit(old, sources, show);
  proto::Row row;
  *row.mutable_show() = std::move(show);
  table.put(row);
  put_outputs(ledger, sources, table);
  for (const format3::Table::Share& share : old.shares()) {
    row.Clear();
    row.set_id(control::key_of(share.scene()));
    row.mutable_share()->set_scene(share.scene());
    for (const format3::Feed& feed : share.feeds()) *row.mutable_share()->add_routes() = sources.route_of(feed);
    table.put(row);
  }
  std::uint64_t rank = 0;
  for (const format3::Cue& each : old.cues()) {
    proto::Cue cue = cue_of(each, sources);
    cue.set_version(++rank);
    if (std::ranges::count(ledger.fired(), each.request()) > 0) cue.set_fired(rank);
    table.put(cue);
    if (!table.cue(cue.request())) throw Unconvertible{fmt::format("the armed change {:?}", cue.id())};
  }
  put_receipts(ledger, archived, table);
  table.collect_garbage();

  proto::TableHead& head = table.edit_head();
  head.set_version(old.version());
  head.set_routes_version(old.version());
  head.mutable_stamp()->set_seq(std::max<std::uint64_t>(old.version(), 1));
  return table;
}

std::optional<proto::Op> converted_op(const format3::Operation& operation, Sources sources) {
  const format3::Operation::Ticket& ticket = operation.ticket();
  const format3::Operation::Deed& deed = operation.deed();
  sources.add(operation.foreign());
  proto::Op op;
  op.set_request(ticket.request());
  op.set_digest(ticket.digest());
  if (ticket.has_at()) op.set_at(ticket.at());
  op.set_scheduled(ticket.scheduled());
  op.set_emergency(ticket.emergency());
  op.set_id(operation.id());
  if (operation.has_accepted()) op.set_accepted(media::sample_at(ShowTime{operation.accepted()}).n);
  const auto describe = [&](const format3::Feed& feed) {
    if (const control::Source* source = sources.find(feed)) control::name_source(op, *source);
  };
  for (const format3::Step& step : deed.steps().list()) {
    if (control::names_stream(*op.mutable_patch()->add_edits() = edit_of(step, sources))) describe(step.feed());
  }
  if (deed.has_save()) op.mutable_save()->set_scene(deed.save().name());
  if (deed.save().has_feeds()) op.mutable_save()->mutable_routes();
  for (const format3::Feed& feed : deed.save().feeds().value()) {
    *op.mutable_save()->mutable_routes()->add_routes() = sources.route_of(feed);
    describe(feed);
  }
  if (deed.has_recall()) op.set_recall(deed.recall().name());
  if (deed.has_erase()) op.set_erase(deed.erase().name());
  if (deed.has_withdrawal()) {
    op.mutable_withdraw()->set_request(deed.withdrawal().request());
    op.mutable_withdraw()->set_at(deed.withdrawal().at());
  }
  if (ticket.show() != 0 || op.request() == 0 || op.kind_case() == proto::Op::KIND_NOT_SET) return std::nullopt;
  if (!control::is_valid(op)) throw Unconvertible{"a request that was waiting"};
  return op;
}

}  // namespace corvane::migration
