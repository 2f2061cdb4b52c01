// A scheduled cue that has fired stays a cue until the leader closes it, and so does every change made on top of it.
// So a withdrawal only has to erase it, and a request that was accepted earlier can still go underneath.
#include "control/table/step.hpp"

#include <algorithm>
#include <functional>

#include "control/stored.hpp"
#include "control/table/backup_edit.hpp"
#include "control/table/converted.hpp"
#include "control/table/edit.hpp"
#include "control/table/outgoing.hpp"
#include "control/table/settings.hpp"
#include "control/table/take_show.hpp"

namespace corvane::control {
namespace {

using Kind = Table::Kind;
using proto::Receipt;

/// Or two for each output, which an NMOS salvo may need.
constexpr std::ptrdiff_t kMostCues = 256;

bool is_imminent(const proto::Cue& cue) { return cue.fired() == 0 && !cue.scheduled(); }

bool is_revocable(const Table& table, const proto::Cue& cue) {
  const Receipt* receipt = table.receipt(cue.request());
  return receipt && receipt->revocable();
}

/// The rank of a change that belongs at that sample: above all that have fired, but for the scheduled cues of later
/// samples. Nothing goes beneath a cue that has been closed, since that may have been acknowledged.
std::uint64_t rank_at(const Table& table, std::optional<std::int64_t> sample) {
  std::uint64_t rank = 1;
  bool is_later = false;
  for (const proto::Cue* cue : table.cues()) {
    // A failover is not in the log of requests, so it goes with the cue before it.
    const bool is_failover = !cue->edits().empty() && cue->edits(0).verb() == proto::Edit::FAIL_OVER;
    if (!is_failover) is_later = sample && cue->scheduled() && cue->at() > *sample && is_revocable(table, *cue);
    if (cue->fired() > 0 && !is_later) rank = cue->fired() + 1;
  }
  return rank;
}

std::uint64_t rank_of(const Table& table, const proto::Op& op) {
  if (op.has_at()) return rank_at(table, op.at());
  return rank_at(table, op.has_accepted() ? std::optional(op.accepted()) : std::nullopt);
}

/// The outputs as `op` will find them.
Outputs outputs_for(const Table& table, const proto::Op& op) {
  Outputs outputs = table.outputs_before(rank_of(table, op));
  for (const proto::Cue* cue : table.cues()) {
    if (op.scheduled() ? cue->fired() == 0 && cue->at() <= op.at() : is_imminent(*cue))
      run_edits(cue->edits(), table, outputs);
  }
  return outputs;
}

std::vector<bool> differences(const Outputs& one, const Outputs& other) {
  std::vector<bool> found(std::max(one.size(), other.size()));
  for (std::size_t index = 0; index < found.size(); ++index) {
    const OutputState& a = index < one.size() ? one[index] : kBlankOutput;
    const OutputState& b = index < other.size() ? other[index] : kBlankOutput;
    found[index] = differs(a, b);
  }
  return found;
}

void supersede(Receipt& receipt, std::string reason = "a later change overtook it") {
  receipt.set_result(Receipt::SUPERSEDED);
  receipt.set_reason(std::move(reason));
}

/// Moves the fired cues that can no longer be taken back into the outputs.
void fold(Table& table) {
  for (const proto::Cue* cue : table.cues()) {
    if (cue->fired() == 0 || is_revocable(table, *cue)) return;
    Outputs outputs = table.pages(Kind::kOutputs);
    run_edits(cue->edits(), table, outputs);
    table.put_pages(Kind::kOutputs, outputs);
    table.erase(Kind::kCue, cue->request());
  }
}

/// The outputs before a change.
struct Before {
  explicit Before(const Table& table) : outputs(table.outputs()), heard(sounding(outputs, table.outgoing())) {}

  Outputs outputs;
  Outputs heard;
  bool is_version = false;       ///< the change is a version of the show
  std::set<RequestKey> above{};  ///< the fired cues that the change goes beneath, and so cannot overtake
};

/// `outputs`, with the delays of `next` wherever that request patched a source and named no delay.
Outputs with_unnamed_delays(Outputs outputs, const Receipt& request, const Outputs& next) {
  const std::uint32_t tag = tag_of(request.request());
  for (std::size_t index = 0; index < std::min(outputs.size(), next.size()); ++index) {
    OutputState& output = outputs[index];
    if (output.patched_by() == tag && delay_tag(output) != tag) output.set_delay(next[index].delay());
  }
  return outputs;
}

/// Leaves the armed changes alone.
void supersede_pending(Table& table, auto is_overtaken) {
  for (const std::uint64_t id : std::set(table.open_receipts())) {
    const Receipt& open = table.find(Kind::kReceipt, id)->receipt();
    if (open.result() != Receipt::PENDING || !is_overtaken(open)) continue;
    if (const proto::Cue* cue = table.cue(id); cue && cue->fired() == 0) continue;
    Receipt overtaken = open;
    supersede(overtaken);
    table.put(overtaken);
  }
}

/// Follows any change of the outputs. Returns which of them changed.
std::vector<bool> settle(Table& table, const Before& before, const EditResult& change = {}, bool is_cue = false) {
  fold(table);
  const Outputs outputs = table.outputs();
  table.put_pages(Kind::kOutgoing, outgoing_after(outputs, before.heard, change, is_cue));
  supersede_pending(table, [&](const Receipt& it) {
    return !before.above.contains(it.request()) && has_changed_settings(it, before.outputs, outputs);
  });
  std::vector<bool> changed = differences(before.outputs, outputs);
  if (std::ranges::count(changed, true) == 0) return changed;
  table.edit_head().set_routes_version(table.head().version());
  supersede_pending(table, [&](const Receipt& it) {
    return it.withdraws() == 0 && !before.above.contains(it.request()) && lists_any(it, changed) &&
           (!before.is_version ||
            lists_any(it, differences(with_unnamed_delays(before.outputs, it, outputs), outputs)));
  });
  return changed;
}

/// Notes what a change has set, and whether all of that stands. `own` are the outputs as that change left them.
void note_result(const Table& table, const EditResult& result, const Outputs& own, Receipt& receipt) {
  const Outputs outputs = table.outputs();
  list_outputs(receipt, result.set);
  list_settings(receipt, result.adjusted);
  receipt.set_reason(result.left_out);
  if (lists_any(receipt, differences(own, outputs)) || has_changed_settings(receipt, own, outputs)) supersede(receipt);
  if (!result.trouble.empty()) supersede(receipt, result.trouble);
}

/// A change has gone beneath that fired cue, or has been taken from there. If the cue now comes to something else, its
/// proof no longer counts. Nobody has been told of that proof, as the cue is not closed.
void reopen_if_altered(Table& table, const proto::Cue& cue) {
  if (!is_revocable(table, cue)) return;
  Receipt receipt = *table.receipt(cue.request());
  if (receipt.result() != Receipt::DONE && receipt.result() != Receipt::UNPROTECTED) return;
  Outputs own = table.outputs_before(cue.fired());
  const EditResult result = run_edits(cue.edits(), table, own);
  const auto is_same = [](const proto::OutputRange& one, const proto::OutputRange& other) {
    return one.first() == other.first() && one.count() == other.count();
  };
  if (result.trouble.empty() && std::ranges::equal(receipt.outputs(), ranges_of(result.set), is_same)) return;
  receipt.set_result(Receipt::PENDING);
  note_result(table, result, own, receipt);
  table.put(receipt);
}

/// An earlier change has gone beneath that fired cue, which ends as it would have if the two had come in order.
void review(Table& table, const proto::Cue& cue) {
  const Receipt* open = table.receipt(cue.request());
  if (!open || open->result() != Receipt::PENDING) return;
  Receipt receipt = *open;
  Outputs own = table.outputs_before(cue.fired());
  const EditResult result = run_edits(cue.edits(), table, own);
  note_result(table, result, own, receipt);
  table.put(receipt);
}

/// Makes a change at that rank. The caller puts `receipt` into the table afterwards.
void fire(Table& table, proto::Cue cue, std::uint64_t rank, Before before, Receipt& receipt) {
  Outputs own = table.outputs_before(rank);
  EditResult result = run_edits(cue.edits(), table, own);
  for (const proto::Cue* later : table.cues()) {
    if (later->fired() < rank) continue;
    if (!before.is_version) before.above.insert(later->request());
    proto::Cue moved = *later;
    moved.set_fired(moved.fired() + 1);
    table.put(moved);
  }
  receipt.set_gives_backup(std::ranges::count(cue.edits(), proto::Edit::BACKUP, &proto::Edit::verb) > 0);
  receipt.set_reverts(!cue.edits().empty() &&
                      std::ranges::count(cue.edits(), proto::Edit::REVERT, &proto::Edit::verb) == cue.edits_size());
  cue.set_fired(rank);
  table.put(cue);
  for (const proto::Cue* later : table.cues()) {
    if (later->fired() > rank) reopen_if_altered(table, *later);
  }
  for (const RequestKey request : before.above) review(table, *table.cue(request));
  // A version's edits of backups are the difference between two files, and neither file need have the outgoing route.
  if (before.is_version) result.backup_edits.clear();
  settle(table, before, result, receipt.has_at());
  // Nothing proves the revert of an outgoing route, so that waits with the route which is to replace it.
  for (const auto& [verb, span] : result.backup_edits) {
    for (int index = span.first; verb == proto::Edit::REVERT && index < span.end(); ++index)
      result.set[index] = result.set[index] || before.heard[index].on_backup();
  }
  note_result(table, result, own, receipt);
  if (has_set(receipt, Setting::tone))
    supersede_pending(table, [&](const Receipt& it) { return share_a_tone(it, receipt); });
}

void fire_armed(Table& table, RequestKey request, std::uint64_t rank) {
  table.edit_head().set_version(table.head().version() + 1);
  const Receipt* armed = table.receipt(request);
  const bool is_open = armed && armed->result() == Receipt::PENDING;
  Receipt receipt = is_open ? *armed : Receipt{};
  receipt.set_at(table.cue(request)->at());
  fire(table, *table.cue(request), rank, Before(table), receipt);
  if (is_open) table.put(receipt);
  table.collect_garbage();
}

Edits edits_of(const Table& table, const proto::Op& op) {
  Edits edits = op.patch().edits();
  const proto::Share* share = op.has_recall() ? table.share(op.recall()) : nullptr;
  if (!share) return edits;
  edits.Add(make_edit(proto::Edit::CLEAR, {}));
  for (const proto::Route& route : share->routes()) edits.Add(make_edit(proto::Edit::ADD, route));
  for (proto::Edit& edit : edits) {
    if (op.keeps_delays()) edit.mutable_route()->clear_delay();
  }
  return edits;
}

Result<> change(Table& table, const proto::Op& op, Receipt& receipt) {
  if (op.has_if_version() && table.head().routes_version() > op.if_version()) {
    receipt.set_refusal(static_cast<std::uint32_t>(Refusal::changed));
    return fail("the routes of {} have changed since; check the patch, and edit again", table.show().name());
  }
  proto::Cue cue;
  cue.set_request(op.request());
  cue.set_version(receipt.version());
  *cue.mutable_edits() = edits_of(table, op);
  for (proto::Edit& edit : *cue.mutable_edits()) edit.set_tag(tag_of(op.request()));
  if (cue.edits().empty()) {
    receipt.set_result(Receipt::NO_PART);
    return {};
  }
  Outputs outputs = outputs_for(table, op);
  const EditResult result = run_edits(cue.edits(), table, outputs);
  // Others are armed for a scheduled change, and by its time it may be possible here too.
  const bool has_others = table.receivers(receipt).receivers_size() > 1 || !table.receivers(receipt).runs().empty();
  if (!result.trouble.empty() && !(op.scheduled() && has_others)) {
    if (result.met_a_lock) receipt.set_refusal(static_cast<std::uint32_t>(Refusal::locked));
    return fail("{}", result.trouble);
  }
  if (!op.has_at()) {
    fire(table, std::move(cue), rank_of(table, op), Before(table), receipt);
    return {};
  }
  // Armed changes have room of their own, so that they keep out no recall.
  const auto is_like_it = [&](const proto::Cue* it) { return it->fired() == 0 && it->scheduled() == op.scheduled(); };
  const std::ptrdiff_t most = std::max<std::ptrdiff_t>(kMostCues, 2 * std::ptrdiff_t{table.show().outputs()});
  if (std::ranges::count_if(table.cues(), is_like_it) >= most)
    return fail("{} has {} cues waiting already", table.show().name(), most);
  cue.set_at(op.at());
  cue.set_scheduled(op.scheduled());
  cue.set_id(op.id());
  if (op.scheduled()) cue.set_scene(op.recall());
  table.put(cue);
  receipt.set_at(op.at());
  receipt.set_revocable(op.scheduled());
  list_outputs(receipt, result.set);
  return {};
}

/// An armed recall has its own copy of the scene, so it would fire what the crew believes to be gone.
/// The leader's draft may have fired a cue whose time had not come when `op` was accepted.
Result<> check_unarmed(const Table& table, const std::string& scene, const proto::Op& op = {}) {
  for (const proto::Cue* cue : table.cues()) {
    if (cue->scene() != scene || (cue->fired() > 0 && !(op.has_accepted() && op.accepted() < cue->at()))) continue;
    return fail("scene \"{}\" is armed by request {}: withdraw that first, or wait until it has switched", scene,
                cue->id());
  }
  return {};
}

Result<> save(Table& table, const proto::Op& op, Receipt& receipt) {
  const std::string& scene = op.save().scene();
  if (Result<> unarmed = check_unarmed(table, scene, op); !unarmed) return unarmed;
  if (!table.share(scene) && table.share_count() >= Table::kMostShares)
    return fail("{} is in {} scenes already: delete one", table.show().name(), Table::kMostShares);

  constexpr std::uint32_t kUnnamed = ~std::uint32_t{};
  Outputs outputs = outputs_for(table, op);
  if (op.save().has_routes()) {
    Edits edits;
    edits.Add(make_edit(proto::Edit::CLEAR, {}));
    for (const proto::Route& route : op.save().routes().routes()) edits.Add(make_edit(proto::Edit::ADD, route));
    for (OutputState& output : outputs) {
      output.set_delay(kUnnamed);
      output.settings().values = {};
    }
    if (const EditResult result = run_edits(edits, table, outputs); !result.trouble.empty())
      return fail("{}", result.trouble);
  }
  proto::Row row;
  row.set_id(key_of(scene));
  row.mutable_share()->set_scene(scene);
  for (const Span span : route_spans(outputs)) {
    const OutputState& first = outputs[span.first];
    proto::Route& route = *row.mutable_share()->add_routes() = make_route(span, first.stream(), first.channel());
    if (first.delay() != kUnnamed) route.set_delay(first.delay());
    route.set_backup(first.backup());
    route.set_backup_channel(first.backup_channel());
  }
  table.put(std::move(row));
  receipt.set_result(Receipt::DONE);
  receipt.set_scene(key_of(scene));
  return {};
}

Result<> erase(Table& table, const proto::Op& op, Receipt& receipt) {
  const std::string& scene = op.erase();
  return check_unarmed(table, scene, op).map([&] {
    receipt.set_result(table.share(scene) ? Receipt::DONE : Receipt::NO_PART);
    receipt.set_scene(key_of(scene));
    table.erase(Kind::kShare, key_of(scene));
  });
}

bool is_same(const proto::Share* one, const proto::Share* other) {
  return one && other ? one->SerializeAsString() == other->SerializeAsString() : one == other;
}

/// Replaces every share and makes the change, or else does neither.
Result<> restore(Table& table, const proto::Op& op, Receipt& receipt) {
  Table saved = table.draft();
  for (const Kind kind : {Kind::kCue, Kind::kShare}) {
    for (const proto::Row* row : table.rows(kind)) saved.erase(kind, row->id());
  }
  proto::Op saving;
  for (Receipt unused; const proto::Op::Save& scene : op.patch().scenes()) {
    *saving.mutable_save() = scene;
    if (Result<> done = save(saved, saving, unused); !done) return done;
  }
  return change(table, op, receipt).map([&] {
    for (const proto::Row* old : table.rows(Kind::kShare)) {
      if (!is_same(&old->share(), saved.share(old->share().scene()))) table.erase(Kind::kShare, old->id());
    }
    for (const proto::Row* row : saved.rows(Kind::kShare)) {
      if (!table.share(row->share().scene())) table.put(*row);
    }
  });
}

/// The target's receipt stays open until the outputs are rid of its cue too.
Result<> withdraw(Table& table, const proto::Op& op, Receipt& receipt) {
  const RequestKey request = op.withdraw().request();
  const Receipt* known = table.receipt(request);
  Receipt target = known ? *known : Receipt{};
  const bool has_cue = table.cue(request) && target.revocable();
  const bool was_made = !target.outputs().empty() || target.result() == Receipt::DONE;
  if (!has_cue && was_made && target.withdrawn_by() == 0) return fail("it has switched already");

  receipt.set_withdraws(request);
  if (target.has_at() || op.withdraw().has_at()) receipt.set_at(target.has_at() ? target.at() : op.withdraw().at());
  if (known && !has_cue) return {};
  if (!known) {
    target.set_request(request);
    target.set_receivers(op.receivers());
    target.set_version(receipt.version());
  }
  const std::uint64_t rank = has_cue ? table.cue(request)->fired() : 0;
  receipt.set_late(rank > 0);
  const Before before(table);
  table.erase(Kind::kCue, request);
  for (const proto::Cue* later : table.cues()) {
    if (rank > 0 && later->fired() > rank) reopen_if_altered(table, *later);
  }
  supersede(target, "it was withdrawn");
  target.set_withdrawn_by(op.request());
  table.put(target);
  list_outputs(receipt, settle(table, before));
  return {};
}

void put_sources(Table& table, const proto::Op& op) {
  for (const mapped::Source& each : op.sources()) {
    // Only a version of the show alters a stream, since it cuts the routes to fit.
    const std::optional<Source> source = from_mapped<Source>(each);
    if (source && !table.source(stream_key(source->stream))) table.put(*source);
  }
}

/// `old` is what the table has from the version before.
bool patches_file_routes(const proto::ShowPart& old, const proto::Op& version) {
  const auto patching = static_cast<FilePatching>(version.file_patching());
  return patching == FilePatching::changes || (patching == FilePatching::blank_table_only && old.name().empty());
}

void take_show(Table& table, const proto::Op& op, Receipt& receipt) {
  complete_converted_show(table, op);
  Before before(table);
  before.is_version = true;
  const std::uint64_t rank = rank_of(table, op);
  const proto::ShowPart old = fit_to_show(table, op, rank, before.heard);
  proto::Cue cue;
  cue.set_request(op.request() != 0 ? op.request() : op.show().id() ^ receipt.version());
  cue.set_version(receipt.version());
  if (patches_file_routes(old, op)) *cue.mutable_edits() = edits_between(table, old, op, table.outputs_before(rank));
  for (proto::Edit& edit : *cue.mutable_edits()) edit.set_overrides_lock(true);
  fire(table, std::move(cue), rank, std::move(before), receipt);
  if (op.request() != 0 || op.show().id() == 0 || old.name().empty() || receipt.outputs().empty()) return;
  Receipt bare;
  bare.set_request(op.show().id());
  bare.set_result(Receipt::NO_PART);
  bare.set_version(receipt.version());
  *bare.mutable_outputs() = receipt.outputs();
  table.put(bare);
}

Result<> run(Table& table, const proto::Op& op, Receipt& receipt) {
  if (op.has_show()) {
    take_show(table, op, receipt);
    return {};
  }
  if (table.receipt(op.request())) {
    receipt.set_refusal(static_cast<std::uint32_t>(Refusal::id_reused));
    return fail("its id has been used for another request; give each request an id of its own");
  }
  if (op.has_end()) {
    receipt.set_result(op.end().result());
    receipt.set_refusal(op.end().refusal());
    receipt.set_reason(op.end().reason());
    return {};
  }
  put_sources(table, op);
  if (op.patch().restores()) return restore(table, op, receipt);
  if (op.has_save()) return save(table, op, receipt);
  if (op.has_erase()) return erase(table, op, receipt);
  return op.has_withdraw() ? withdraw(table, op, receipt) : change(table, op, receipt);
}

}  // namespace

Result<> check_armed_scenes_stay(const Table& before, const Table& after) {
  for (const proto::Cue* cue : after.cues()) {
    if (cue->fired() == 0 && !is_same(before.share(cue->scene()), after.share(cue->scene())))
      return check_unarmed(after, cue->scene());
  }
  return {};
}

bool has_run(const Table& table, const proto::Op& op) {
  if (op.request() == 0)
    return table.has_rows(Kind::kShow) &&
           (table.show().id() == op.show().id() || table.show().number() > op.show().number());
  const Receipt* receipt = table.receipt(op.request(), op.digest());
  if (op.has_close()) return !receipt || !receipt->revocable();
  return receipt && (is_for(*receipt, op.digest()) || op.digest() == 0);
}

void step(Table& table, const proto::Op& op) {
  if (!is_valid(op) || has_run(table, op)) return;
  if (op.has_close()) {
    Receipt receipt = *table.receipt(op.request(), op.digest());
    receipt.set_revocable(false);
    table.put(receipt);
    fold(table);
    return table.collect_garbage();
  }
  // Version zero is the file's routes. Later ones follow show time, so that they rise even if both copies were lost.
  if (op.request() != 0 || table.show().id() != 0) {
    table.edit_head().set_version(std::max(table.head().version() + 1, version_at({op.accepted()})));
  }
  if (op.has_list()) {
    proto::Row row;
    row.set_id(op.receivers());
    *row.mutable_receivers() = op.list();
    table.put(std::move(row));
  }
  Receipt receipt;
  receipt.set_request(op.request());
  receipt.set_digest(op.digest());
  receipt.set_receivers(op.receivers());
  receipt.set_version(table.head().version());
  receipt.set_emergency(op.emergency());
  if (const Result<> done = run(table, op, receipt); !done) {
    receipt.set_result(Receipt::REFUSED);
    if (receipt.refusal() == 0) receipt.set_refusal(static_cast<std::uint32_t>(Refusal::invalid));
    receipt.set_reason(done.error().message);
  }
  if (op.request() != 0) table.put(receipt);
  table.collect_garbage();
}

bool has_fired_early(const proto::Cue& cue, media::SampleTime now) {
  constexpr Duration kTimeDoubt = 1s;
  return cue.provisional() && cue.at() > now.n + media::samples_in(kTimeDoubt);
}

bool rearm_early_cues(Table& table, media::SampleTime now) {
  const auto is_early = [&](const proto::Cue* it) { return has_fired_early(*it, now) && is_revocable(table, *it); };
  if (std::ranges::none_of(table.cues(), is_early)) return false;
  table.edit_head().set_version(table.head().version() + 1);
  const Before before(table);
  for (const proto::Cue* fired : table.cues()) {
    if (!is_early(fired)) continue;
    proto::Cue cue = *fired;
    cue.clear_fired();
    cue.clear_provisional();
    Receipt receipt = *table.receipt(cue.request());
    receipt.set_result(Receipt::PENDING);
    receipt.clear_reason();
    receipt.clear_from();
    receipt.clear_late();
    table.put(cue);
    table.put(receipt);
  }
  for (const proto::Cue* cue : table.cues()) {
    if (cue->fired() > 0) reopen_if_altered(table, *cue);
  }
  settle(table, before);
  table.collect_garbage();
  return true;
}

std::optional<RequestKey> fire_next_cue(Table& table, media::SampleTime until) {
  const std::vector<const proto::Cue*> cues = table.cues();
  const bool time_went_back = std::ranges::any_of(cues, [&](const proto::Cue* cue) {
    return is_imminent(*cue) && cue->at() > until.n + media::samples_in(kLongestLead);
  });
  for (const proto::Cue* cue : cues) {
    if (cue->fired() > 0 || (cue->at() > until.n && (cue->scheduled() || !time_went_back))) continue;
    // What fired before show time went back was earlier, whatever its sample.
    const auto is_ahead = [&](const proto::Cue* it) { return it->fired() > 0 && it->at() > until.n; };
    const RequestKey request = cue->request();
    fire_armed(table, request,
               rank_at(table, std::ranges::any_of(cues, is_ahead) ? std::nullopt : std::optional(cue->at())));
    return request;
  }
  return std::nullopt;
}

bool fire_cues(Table& table, media::SampleTime until) {
  bool any = false;
  while (fire_next_cue(table, until)) any = true;
  return any;
}

void fire_imminent_cues(Table& table) {
  std::vector<RequestKey> imminent;
  for (const proto::Cue* cue : table.cues()) {
    if (is_imminent(*cue)) imminent.push_back(cue->request());
  }
  for (const RequestKey request : imminent) fire_armed(table, request, rank_at(table, table.cue(request)->at()));
}

void fail_over(Table& table, std::span<const media::Route> routes) {
  proto::Cue cue;
  cue.set_request(key_of("fail over") ^ table.head().checksum());
  cue.set_version(table.head().version());
  for (const media::Route& each : routes) {
    proto::Route route = make_route({each.output, each.channels}, stream_key(each.stream));
    route.set_backup(stream_key(each.backup->stream));
    *cue.add_edits() = make_edit(proto::Edit::FAIL_OVER, route);
  }
  Before before(table);
  run_edits(cue.edits(), table, before.heard);
  Receipt none;
  fire(table, std::move(cue), rank_at(table, std::nullopt), std::move(before), none);
}

bool has_armed_change(const Table& table) {
  return std::ranges::any_of(table.cues(), [](const proto::Cue* it) { return it->scheduled() && it->fired() == 0; });
}

std::vector<std::pair<const proto::Cue*, Change>> armed_changes(const Table& table) {
  std::vector<std::pair<const proto::Cue*, Change>> changes;
  Outputs outputs;
  for (const proto::Cue* cue : table.cues()) {
    if (cue->fired() > 0) continue;
    if (changes.empty()) outputs = table.outputs();
    const EditResult result = run_edits(cue->edits(), table, outputs);
    Outputs added(outputs.size());
    for (std::size_t index = 0; index < outputs.size(); ++index) {
      if (result.set[index]) added[index] = outputs[index];
    }
    changes.emplace_back(cue, Change{spans_of(result.set), table.feeds(added)});
  }
  return changes;
}

Feeds sounding_feeds(const Table& table) { return table.feeds(sounding(table.outputs(), table.outgoing())); }

Forecast forecast(const Table& table, media::SampleTime at) {
  Forecast then{table.outputs(), table.outgoing(), std::vector<bool>(table.show().outputs())};
  for (const proto::Cue* cue : table.cues()) {
    if (cue->fired() > 0 || cue->at() > at.n) continue;
    const Outputs heard = sounding(then.outputs, then.outgoing);
    const EditResult result = run_edits(cue->edits(), table, then.outputs);
    then.outgoing = outgoing_after(then.outputs, heard, result, /*is_cue=*/true);
    for (std::size_t index = 0; cue->at() == at.n && index < result.set.size(); ++index) {
      if (result.set[index]) then.cued[index] = true;
    }
  }
  return then;
}

Outputs outputs_of(const Table& table, const proto::Share& share) {
  proto::Op op;
  op.set_recall(share.scene());
  Outputs outputs = table.outputs();
  for (OutputState& output : outputs) output.settings().values = {};
  run_edits(edits_of(table, op), table, outputs);
  return outputs;
}

std::vector<bool> outputs_set_by(const Table& table, const proto::Op& op) {
  Outputs outputs = outputs_for(table, op);
  if (op.has_show() && patches_file_routes(table.show(), op)) return outputs_altered(table.show(), op.show(), outputs);
  Edits edits = edits_of(table, op);
  // The table may not have their streams yet, and an edit that has a cut needs none. This one takes nothing away.
  for (proto::Edit& edit : edits) edit.set_cut_to(~std::uint32_t{});
  // An edit of backups claims its whole span, as a removal does, whatever sources it finds there.
  const auto backups = std::stable_partition(edits.begin(), edits.end(), std::not_fn(is_backup_edit));
  for (auto edit = backups; edit != edits.end(); ++edit) {
    edit->set_verb(edit->route().count() == kAllOutputs.count ? proto::Edit::CLEAR : proto::Edit::REMOVE);
    edit->set_overrides_lock(true);
  }
  std::vector<bool> set(outputs.size());
  const auto note_those_set_in = [&](Outputs found) {
    const EditResult result = run_edits(edits, table, found);
    for (std::size_t index = 0; index < set.size(); ++index) {
      if (result.set[index] || result.adjusted[index] != 0) set[index] = true;
    }
  };
  note_those_set_in(std::move(outputs));
  // A route may be wider now than it will be after those cues.
  if (!op.has_at() && std::ranges::any_of(table.cues(), [](const proto::Cue* it) { return is_imminent(*it); }))
    note_those_set_in(table.outputs_before(rank_of(table, op)));
  return set;
}

bool must_follow(const Table& table, const proto::Op& op, const std::vector<bool>& outputs, const proto::Cue& cue) {
  const Receipt* receipt = table.receipt(cue.request());
  if (!receipt) return false;
  // Locks decide which outputs a recall sets, and it sets all that there are when it fires.
  const bool locks = std::ranges::any_of(op.patch().edits(), [](const auto& it) { return sets(it, Setting::lock); });
  if (locks || op.show().outputs() > table.show().outputs() || lists_any(*receipt, outputs)) return true;
  // The receipt lists no settings, and no output that has yet to get the backup which the cue removes.
  const auto is_unlisted = [](const proto::Edit& it) { return it.verb() == proto::Edit::SET || is_backup_edit(it); };
  if (std::ranges::none_of(cue.edits(), is_unlisted)) return false;
  proto::Op armed;
  *armed.mutable_patch()->mutable_edits() = cue.edits();
  Receipt claimed;
  list_outputs(claimed, outputs_set_by(table, armed));
  return lists_any(claimed, outputs);
}

bool has_unproved_change(const Table& table) {
  return std::ranges::any_of(table.open_receipts(), [&](RequestKey request) {
    const proto::Cue* cue = table.cue(request);
    return !cue || cue->fired() > 0;
  });
}

OutputsGivenWay gives_way_at(const Table& table, const proto::Op& op) {
  if (!op.has_show() || !patches_file_routes(table.show(), op)) return {};
  const LaterChanges later = later_changes(table, table.show(), op, table.outputs_before(rank_of(table, op)));
  OutputsGivenWay outputs;
  for (const std::uint32_t output : later.patched) outputs.add(OutputsGivenWay::What::source, output);
  for (const std::uint32_t output : later.delayed) outputs.add(OutputsGivenWay::What::delay, output);
  return outputs;
}

void set_receivers(proto::Op& op, std::vector<Uid> receivers) {
  std::ranges::sort(receivers);
  op.mutable_list()->mutable_receivers()->Assign(receivers.begin(), receivers.end());
  op.set_receivers(key_of(op.list().SerializeAsString()));
}

StreamKey name_source(proto::Op& op, const Source& source) {
  const auto is_it = [&](const mapped::Source& it) { return it.stream().id() == source.stream.id; };
  if (std::ranges::none_of(op.sources(), is_it)) *op.add_sources() = to_mapped<mapped::Source>(source);
  return stream_key(source.stream);
}

void set_show(proto::Op& op, std::uint64_t id, std::uint64_t number, const Plant& plant, const Plant::Device& device,
              const Streams& streams) {
  op.clear_sources();
  op.set_file_patching(static_cast<std::uint32_t>(device.file_patching));
  proto::ShowPart& show = *op.mutable_show() = {};
  show.set_id(id);
  show.set_number(number);
  show.set_name(device.name);
  show.set_birth(device.birth);
  show.set_outputs(device.outputs);
  show.set_first_display(device.displays.first);
  show.set_displays(device.displays.count);
  show.set_delay(device.delay_samples);
  Streams named = streams;
  const auto name = [&](StreamId stream) {
    const Source& source = plant.stream(stream).source;
    if (media::is_foreign(stream)) name_source(op, source);
    return *named.insert(stream_key(source.stream)).first;
  };
  for (const Feed& feed : device.feeds) {
    proto::Route& route = *show.add_routes() = make_route(feed.outputs, name(feed.stream), feed.first_channel);
    route.set_delay(feed.delay_samples);
    route.set_pins_delay(device.pins_delay(feed));
    if (!feed.backup) continue;
    route.set_backup(name(feed.backup->stream));
    route.set_backup_channel(feed.backup->first_channel);
  }
  std::vector<const Plant::Stream*> own;
  for (const StreamKey key : named) {
    if (const Plant::Stream* stream = is_foreign_key(key) ? nullptr : plant.find(key)) own.push_back(stream);
  }
  std::ranges::sort(own);  // by position in the show
  for (const Plant::Stream* each : own) *op.add_sources() = to_mapped<mapped::Source>(each->source);
}

}  // namespace corvane::control
