#include "control/table/receipt_prover.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/outgoing.hpp"
#include "control/table/settings.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

using proto::Receipt;

constexpr char kSwitching[] = "it is switching";

bool has_one_leg(const Source& source) { return media::is_foreign(source.stream.id) && !source.stream.has_two_legs(); }

StreamKey selected(const OutputState& output) { return output.on_backup() ? output.backup() : output.stream(); }

template <class Visit>
void for_each_output(const Receipt& receipt, std::size_t outputs, const Visit& visit) {
  for (const proto::OutputRange& range : receipt.outputs()) {
    const std::size_t end = std::min(std::size_t{range.first()} + range.count(), outputs);
    for (std::size_t index = range.first(); index < end; ++index) visit(index);
  }
}

/// A withdrawn request gets its outcome only when the outputs are rid of its cue.
void close_target(Table& table, const Receipt& withdrawal) {
  const Receipt* open = table.receipt(withdrawal.withdraws());
  if (!open || !open->revocable()) return;
  Receipt target = *open;
  target.set_revocable(false);
  table.put(target);
}

std::string lacks_arrival(const Source& source, const Playing& playing) {
  if (playing.wrong_stream && !playing.arriving.red && !playing.arriving.blue) return wrong_stream_text(source);
  if (has_one_leg(source)) return fmt::format("waiting for {} to arrive", source.name);
  const auto [red, blue] = playing.arriving;
  return fmt::format("waiting for {} to arrive on {}", source.name,
                     red == blue ? "red and blue" : name(red ? Leg::blue : Leg::red));
}

}  // namespace

void ReceiptProver::run(Table& table, Reports reports, LocalTime now, media::SampleTime sample) {
  wanted_report_ = 0;
  std::erase_if(waits_, [&](const auto& wait) { return !table.open_receipts().contains(wait.first); });
  if (table.open_receipts().empty()) return;
  const Outputs outputs = table.outputs();
  for (const RequestKey request : std::set(table.open_receipts())) {
    const Receipt& open = table.find(Table::Kind::kReceipt, request)->receipt();
    if (open.result() != Receipt::PENDING) continue;
    const proto::Cue* cue = table.cue(request);
    const bool is_armed = cue && cue->fired() == 0;
    const Wait fresh{switcher_.revision(), now, is_armed};
    Wait& wait = waits_.try_emplace(request, fresh).first->second;
    if (std::exchange(wait.is_armed, is_armed) != is_armed) {
      wait.made = now;
      wait.revision = fresh.revision;
    }
    if (cue && std::exchange(wait.rank, cue->fired()) != cue->fired()) wait.revision = fresh.revision;
    if (!driver_.has_reached(open, now) || !has_switched(open, wait, reports, sample) || is_armed) continue;
    // An edit may have gone underneath a cue after the outputs were made ready for that.
    if (switcher_.held().revision < wait.revision) continue;

    Receipt receipt = open;
    if (!receipt.has_from()) {
      receipt.set_from(wait.from.n);
      if (receipt.has_at() && (receipt.withdraws() != 0 ? wait.from.n >= receipt.at() : wait.from.n != receipt.at()))
        receipt.set_late(true);
    }
    if (receipt.withdraws() != 0) close_target(table, receipt);
    // A restart must not make a change that waits long for its stream look late.
    const bool is_slow = now - *wait.proof_from > 20ms;
    if (is_proved(table, outputs, wait, reports, receipt) || is_slow) table.put(receipt);
  }
}

bool ReceiptProver::has_switched(const Receipt& receipt, Wait& wait, Reports reports, media::SampleTime sample) const {
  const Switcher::Switch& last = switcher_.last();
  if (wait.serial == 0) {
    const bool is_ahead = wait.is_armed && last.cues_until.n < receipt.at();
    if (last.revision < wait.revision || is_ahead || lists_any(receipt, last.deferred)) return false;
    wait.serial = last.serial;
    wait.from = last.from;
  }
  const Switcher::Switch& held = switcher_.held();
  if (held.serial < wait.serial || wait.proof_from) return wait.proof_from.has_value();
  if (held.serial == wait.serial) wait.from = held.from;
  // It was patched before there was show time.
  if (wait.from == media::SampleTime{}) wait.from = sample;
  wait.proof_from = switcher_.proof_from();
  wait.report = reports.sent + 1;
  return true;
}

bool ReceiptProver::is_proved(const Table& table, const Outputs& outputs, const Wait& wait, Reports reports,
                              Receipt& receipt) {
  std::set<StreamKey> streams;
  for_each_output(receipt, outputs.size(), [&](std::size_t index) {
    const OutputState& output = outputs[index];
    for (const StreamKey stream : {selected(output), receipt.gives_backup() ? output.backup() : 0}) {
      if (receipt.withdraws() == 0 && table.source(stream)) streams.insert(stream);
    }
    if (!receipt.reverts() || !output.on_backup() || !table.source(output.stream())) return;
    receipt.set_result(Receipt::SUPERSEDED);
    receipt.set_reason(table.source(output.stream())->name +
                       " is not arriving or lacks an input, so its backup plays on");
  });
  if (receipt.result() == Receipt::SUPERSEDED) return true;
  std::string reason;
  for (const StreamKey stream : streams) {
    const Switcher::Proof proof = switcher_.proof_of(stream);
    const Source& source = *table.source(stream);
    if ((receipt.emergency() || has_one_leg(source) ? proof.on_one : proof.on_both) < wait.proof_from) return false;
    if (has_one_leg(source) && reason.empty()) reason = source.name + " has only one leg";
  }
  if (streams.empty() && !receipt.emergency() && reports.heard_on_both < wait.report) {
    wanted_report_ = std::max(wanted_report_, wait.report);
    return false;
  }
  receipt.set_result(receipt.emergency() || !reason.empty() ? Receipt::UNPROTECTED : Receipt::DONE);
  if (receipt.late() && receipt.withdraws() != 0)
    reason = "the withdrawal reached it too late, so it may have switched, and then switched back";
  receipt.mutable_reason()->append(receipt.reason().empty() || reason.empty() ? "" : ", and ").append(reason);
  return true;
}

std::optional<LocalTime> ReceiptProver::last_unproved(const Table& table, const std::vector<bool>& outputs,
                                                      LocalTime now) const {
  std::optional<LocalTime> last;
  for (const RequestKey request : table.open_receipts()) {
    const Receipt& receipt = table.find(Table::Kind::kReceipt, request)->receipt();
    if (receipt.result() != Receipt::PENDING || !lists_any(receipt, outputs)) continue;
    if (table.cue(request) && table.cue(request)->fired() == 0) continue;
    const auto wait = waits_.find(request);
    last = std::max(last, std::optional(wait == waits_.end() || wait->second.is_armed ? now : wait->second.made));
  }
  return last;
}

std::string waits_for(const Table& table, const Receipt& receipt, const Status& status, Leg silent_leg) {
  if (receipt.unsaved())
    return status.disk_trouble.empty() ? "it has not saved the change yet" : "it cannot save: " + status.disk_trouble;
  if (receipt.withdrawn_by() != 0) return "it is being withdrawn";
  if (receipt.result() != Receipt::PENDING) return "it has not saved the answer yet";
  if (!status.confirmed) return "its table has not been confirmed since it powered up";
  if (!status.time) return "it has no show time yet";
  if (const proto::Cue* cue = table.cue(receipt.request()); cue && cue->fired() == 0)
    return "it is armed, and waits for its sample";

  const Outputs outputs = table.outputs();
  const Outputs outgoing = table.outgoing();
  // The most telling reason wins.
  std::pair<int, std::string> reason{0, fmt::format("waiting to hear from it on {}", name(silent_leg))};
  for (const proto::OutputRange& range : receipt.adjusted()) {
    const std::size_t end = std::min(std::size_t{range.first()} + range.count(), outputs.size());
    for (std::size_t index = range.first(); index < end; ++index) {
      const bool unmutes = has_set(receipt, Setting::mute, range) && setting_of(outputs[index], Setting::mute) == 0;
      if (unmutes && std::ranges::count(status.held_mutes, index) > 0)
        return fmt::format("output {} has a later mute, which is not saved: mute or unmute it again", index + 1);
      const Source* coming = table.source(selected(outputs[index]));
      if (coming && sounding_settings(outputs[index], outgoing[index]) != settings_of(outputs[index]))
        return fmt::format("the level rises once {} has arrived in place of the old source", coming->name);
      if (unmutes || has_set(receipt, Setting::gain, range))
        reason.second =
            fmt::format("waiting for an old source to play out, or to hear from it on {}", name(silent_leg));
    }
  }
  for_each_output(receipt, outputs.size(), [&](std::size_t index) {
    const Source* source = table.source(selected(outputs[index]));
    const auto playing = std::ranges::upper_bound(status.playing, static_cast<int>(index), {},
                                                  [](const Playing& it) { return it.feed.outputs.end(); });
    const bool plays = playing != status.playing.end() && playing->feed.outputs.first <= index;
    if (source && status.health.is_off_time(source->stream.id)) {
      reason = {5, source->name + kOffTime};
    } else if (source && outgoing[index].stream() != 0 && reason.first < 4) {
      reason = {4, fmt::format("waiting for {} to arrive on red and blue; the old route plays on", source->name)};
    } else if (plays ? !source || playing->feed.selected() != source->stream.id : source != nullptr) {
      if (reason.first < 3) reason = {3, kSwitching};
    } else if (source && receipt.withdraws() == 0) {
      const int rank = playing->arriving.red && playing->arriving.blue ? 1 : 2;
      if (reason.first < rank) reason = {rank, lacks_arrival(*source, *playing)};
      const Source* backup =
          receipt.gives_backup() && !outputs[index].on_backup() ? table.source(outputs[index].backup()) : nullptr;
      const auto& arriving = playing->unselected_arriving;
      if (backup && !(arriving.red && arriving.blue) && reason.first < 2)
        reason = {2, lacks_arrival(*backup, {.arriving = arriving})};
    }
  });
  return receipt.withdraws() != 0 && reason.first > 0 ? "it is switching back" : reason.second;
}

}  // namespace corvane::control
