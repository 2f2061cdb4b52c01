#include "control/table/op_runner.hpp"

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/settings.hpp"
#include "control/table/step.hpp"
#include "control/table/take_show.hpp"

namespace corvane::control {
namespace {

using Kind = Table::Kind;

/// An edit gives one that it would overwrite this long to be proved, so a burst is acknowledged edit by edit.
constexpr Duration kProofWait = 150ms;
/// When so many reports in a row have missed a network, no proof is likely.
constexpr std::uint64_t kMostReportsOnOneLeg = 8;
/// How far the leader's idea of show time may be ahead of a receiver's.
constexpr Duration kClockDoubt = 1s;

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

OpRunner::OpRunner(const TableParts& parts, TablePlayer& player, TableWait& wait)
    : table_(parts.table),
      attachment_(parts.attachment),
      inbox_(parts.inbox),
      changes_(parts.changes),
      start_up_(parts.start_up),
      switcher_(parts.switcher),
      driver_(parts.driver),
      prover_(parts.prover),
      health_(parts.health),
      player_(player),
      wait_(wait) {}

LocalTime OpRunner::run(LocalTime now, std::optional<media::SampleTime> sample) {
  inbox_.date_tones(now);
  if (sample && !is_time_provisional_ && table_.has_rows(Kind::kCue) && rearm_early_cues(table_, *sample)) {
    changes_.note();
    prover_.reset();
    player_.follow_soon();
  }
  std::deque<proto::Op>& ops = inbox_.ops();
  while (!ops.empty()) {
    const proto::Op& first = ops.front();
    // A receiver that was away must fire its cues in the order of their samples, as the others did.
    const bool is_cue = first.has_at() && first.has_accepted();
    if (sample && !is_cue) fire_cues_until(*sample);
    const LocalTime ready = has_run(table_, first) ? now : ready_at(first, now, sample);
    // Nothing that only waits may make a withdrawal late.
    const auto is_urgent = [&](const proto::Op& op) {
      return op.has_withdraw() && !inbox_.is_held(op) && table_.cue(op.withdraw().request()) &&
             ready_at(op, now, sample) <= now;
    };
    const auto next = ready <= now ? ops.begin() : std::ranges::find_if(ops, is_urgent);
    if (next == ops.end()) return ready;
    take(std::move(*next), now, sample);
    ops.erase(next);
  }
  return LocalTime::never();
}

/// never() if it waits for a message, or for show time.
LocalTime OpRunner::ready_at(const proto::Op& op, LocalTime now, std::optional<media::SampleTime> sample) const {
  const bool lacks_list = op.receivers() != 0 && !op.has_list() && !table_.find(Kind::kReceivers, op.receivers());
  if (inbox_.is_held(op) || lacks_list || !has_settings_of(health_.status(), op.show())) return LocalTime::never();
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
  const bool is_patient = attachment_.reports_sent() <= inbox_.heard_on_both() + kMostReportsOnOneLeg &&
                          std::ranges::none_of(inbox_.ops(), &proto::Op::has_at);
  const std::optional<LocalTime> unproved = prover_.last_unproved(table_, outputs, now);
  if (!is_patient || !unproved || !sample || !start_up_.table_status() || !start_up_.is_confirmed()) return now;
  // Such a stream's sender does not wait, so its routes are silent until the table has that version.
  return has_version_that_alters_streams(table_, inbox_.ops()) ? now : *unproved + kProofWait;
}

void OpRunner::take(proto::Op op, LocalTime now, std::optional<media::SampleTime> sample) {
  const Duration tone_wait = inbox_.take_wait_of_tone(op.request(), now);
  if (has_run(table_, op)) return;
  const LocalTime accepted =
      sample && op.has_accepted() ? now - (media::time_of(*sample) - media::time_of({op.accepted()})) : now;
  if (const std::string_view why = driver_.unsaved_mutes().supersede(op, accepted); !why.empty()) {
    op.mutable_end()->set_result(proto::Receipt::SUPERSEDED);
    op.mutable_end()->set_reason(std::string(why));
  } else if (!driver_.shorten_tones(op, sample, tone_wait)) {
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
  if (switcher_.last().serial == 0) changes_.name_new_streams();
  wait_.before_change(table_);
  driver_.before_change(table_, op);
  const Outputs before = switcher_.held().serial == 0 || player_.lacks_table() ? table_.outputs() : Outputs{};
  step(table_, op);
  if (!before.empty()) end_swaps_since(before, table_);
  note_taken(op, gave_way, accepted, now);
  for (const RequestKey request : cues) {
    if (!table_.cue(request)) changes_.tell({.cause = TableCause::folded, .key = request, .done = true});
  }
}

void OpRunner::note_taken(const proto::Op& op, const OutputsGivenWay& gave_way, LocalTime accepted, LocalTime now) {
  TableChange change{op.has_show() ? TableCause::took_show : op.has_close() ? TableCause::other : TableCause::took};
  const proto::Receipt* receipt = table_.receipt(op.request(), op.digest());
  change.key = op.has_show() ? op.show().id() : op.request();
  change.done = op.has_show() || (receipt && !op.has_end() && receipt->result() != proto::Receipt::REFUSED &&
                                  receipt->result() != proto::Receipt::NO_PART);
  if (change.done && op.has_at() && table_.cue(op.request())) change.cue = op.at();
  if (change.done) driver_.note_done(table_, op, accepted);
  if (op.has_accepted()) change.accepted = op.accepted();
  if (change.done && !op.has_save() && !op.has_erase() && !op.has_close()) player_.follow_soon();
  if (!gave_way.empty() || keeps_routes(op)) change.done = false;
  change.gave_way = gave_way;
  const bool awaits_proof = EditWindow::is_plain(op) && receipt && receipt->result() == proto::Receipt::PENDING;
  awaits_proof ? changes_.note_unproved_edit(change, now) : changes_.note(change);
}

void OpRunner::fire_cues_until(media::SampleTime sample, std::optional<LocalTime> now) {
  while (table_.has_rows(Kind::kCue)) {
    if (switcher_.last().serial == 0) changes_.name_new_streams();
    wait_.before_cue(table_, sample);
    const std::optional<RequestKey> request = fire_next_cue(table_, sample);
    if (!request) return;
    if (const proto::Cue* fired = table_.cue(*request); fired && fired->scheduled() && is_time_provisional_) {
      proto::Cue cue = *fired;
      cue.set_provisional(true);
      table_.put(cue);
    }
    const TableChange change{.cause = TableCause::fired, .key = *request, .done = true};
    const proto::Receipt* open = table_.receipt(*request);
    const bool is_scene = open && open->result() == proto::Receipt::PENDING && !open->revocable();
    now&& is_scene ? changes_.note_fired_scene(change, *now) : changes_.note(change);
    const proto::Receipt* receipt = table_.receipt(*request);
    if (!receipt || receipt->at() > switcher_.last().cues_until.n) player_.follow_soon();
    player_.prove_soon();
  }
}

}  // namespace corvane::control
