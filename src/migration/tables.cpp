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

control::Outputs outputs_of(const format3::Table& old, const Sources& sources, const Table& table,
                            std::uint32_t delay) {
  control::Outputs outputs(table.show().outputs());
  for (proto::Output& output : outputs) output.set_delay(delay);
  control::Edits edits;
  for (const format3::Feed& feed : old.feeds()) edits.Add(control::make_edit(proto::Edit::ADD, sources.route_of(feed)));
  control::run_edits(edits, table, outputs);
  return outputs;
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

/// A receipt is open while its whole key stands before it. It is closed once the receiver has proved all its routes.
void put_receipts(const format3::Table& old, const std::vector<std::uint64_t>& archived, Table& table) {
  std::vector<std::uint64_t> entries = archived;
  entries.insert(entries.end(), old.recent().begin(), old.recent().end());
  std::vector<bool> routed;
  for (const proto::Output& output : table.outputs()) routed.push_back(output.stream() != 0);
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
      control::list_outputs(*receipt, routed);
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
  proto::Row row;
  *row.mutable_show() = std::move(show);
  table.put(row);
  table.put_pages(Table::Kind::kOutputs, outputs_of(old, sources, table, table.show().delay()));
  table.put_pages(Table::Kind::kOutgoing, outputs_of(ledger.outgoing(), sources, table, 0));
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
  }
  put_receipts(old, archived, table);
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
  return ticket.show() == 0 && control::is_valid(op) ? std::optional(op) : std::nullopt;
}

}  // namespace corvane::migration
