#include "control/table/output_driver.hpp"

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/outgoing.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// How far the leader's idea of show time may be ahead of a receiver's. A tone from further ahead is of another night.
constexpr Duration kClockDoubt = 1s;

constexpr media::OutputLevel kLoudest{.gain = media::kMostGain};

/// The ceiling that keeps `loud` down to `quiet`, and no further.
media::OutputLevel ceiling_between(media::OutputLevel quiet, media::OutputLevel loud) {
  return {.muted = quiet.muted && !loud.muted, .gain = quiet.gain < loud.gain ? quiet.gain : media::kMostGain};
}

/// The switch by which the outputs follow the present table.
Serial next_switch(const Switcher& switcher) {
  return switcher.last().serial + (switcher.last().revision == switcher.revision() ? 0 : 1);
}

/// The first of those outputs that an unmute leaves muted, since its old source plays on.
std::optional<std::size_t> first_muted_under_a_swap(const Table& table, std::size_t first, std::size_t end) {
  Outputs outputs = table.outputs();
  const Outputs outgoing = table.outgoing();
  for (std::size_t index = first; index < std::min(end, outputs.size()); ++index) {
    put_setting(outputs[index], Setting::mute, 0);
    if (sounding_settings(outputs[index], outgoing[index])[Setting::mute] != 0) return index;
  }
  return std::nullopt;
}

}  // namespace

// ---- Mutes that are not in the table

void OutputDriver::list_unsaved_mutes(const Table& table) {
  const Outputs saved = table.outputs();
  MuteLists lists{.requests = unsaved_mutes_.held_requests(saved), .to_keep = unsaved_mutes_.to_keep(saved)};
  for (std::size_t index = 0; index < outputs_.size(); ++index) {
    if (outputs_[index].is_muted_early && unsaved_mutes_.holds(index))
      lists.outputs.push_back(static_cast<media::OutputId>(index));
  }
  mute_lists_ = std::move(lists);
}

// ---- Ceilings

void OutputDriver::add_early_falls(const Table& table, const proto::Cue& cue) {
  if (std::ranges::count(cue.edits(), proto::Edit::SET, &proto::Edit::verb) == 0) return;
  const Outputs before = table.outputs();
  Outputs after = before;
  run_edits(cue.edits(), table, after);
  for (std::size_t index = 0; index < std::min(before.size(), settings_.size()); ++index) {
    const media::OutputLevel most = ceiling_between(settings_of(after[index]).level(), asked_[index]);
    if (same_source(before[index], after[index]) || most == kLoudest) continue;
    early_falls_.emplace(index, EarlyFall{cue.request(), most});
    outputs_[index].skips_next_ramp = before[index].stream() == 0;
  }
}

void OutputDriver::add_ceiling(std::size_t index, const OutputState& wanted, media::OutputLevel asked,
                               const Switcher& switcher, LocalTime now) {
  if (index == asked_.size()) asked_.push_back(asked);
  Ceiling ceiling{ceiling_between(std::exchange(asked_[index], asked), asked), switcher.tails().played_out(index)};
  if (ceiling.most == kLoudest) return;
  if (switcher.tails().is_losing_a_source(index, wanted)) ceiling.awaited_switch = next_switch(switcher);
  if (ceiling.awaited_switch != 0 || now < ceiling.ends) ceilings_.emplace(index, ceiling);
}

void OutputDriver::drop_ceilings(const Table& table, const Switcher& switcher, LocalTime now) {
  const auto is_unarmed = [&](const auto& fall) {
    const proto::Cue* cue = table.cue(fall.second.cue);
    return !cue || cue->fired() > 0;
  };
  for (auto& [index, ceiling] : ceilings_) {
    const Switcher::Switch& held = switcher.held();
    if (ceiling.awaited_switch == 0 || held.serial < ceiling.awaited_switch) continue;
    // A switch whose new stream has not come leaves the old source playing.
    const bool plays_on = index < std::min<std::size_t>(held.deferred.size(), table.show().outputs()) &&
                          held.deferred[index] && switcher.tails().is_losing_a_source(index, table.outputs()[index]);
    ceiling = {ceiling.most, switcher.tails().played_out(index), plays_on ? held.serial + 1 : 0};
  }
  const auto is_over = [&](const auto& it) { return it.second.awaited_switch == 0 && now >= it.second.ends; };
  is_stale_ |= std::erase_if(early_falls_, is_unarmed) + std::erase_if(ceilings_, is_over) > 0;
}

OutputSettings OutputDriver::held_down(std::size_t index, OutputSettings settings) const {
  const auto keep_under = [&](const auto& limits) {
    for (auto [each, end] = limits.equal_range(index); each != end; ++each) {
      if (each->second.most.muted) settings[Setting::mute] = 1;
      settings[Setting::gain] = std::min(settings[Setting::gain], each->second.most.gain);
    }
  };
  keep_under(early_falls_);
  keep_under(ceilings_);
  return settings;
}

OutputDriver::Ceilings OutputDriver::hand_over(const Tails& tails, LocalTime now) const {
  Ceilings ceilings = ceilings_;
  for (auto& [index, ceiling] : ceilings) ceiling.awaited_switch = 0;
  for (std::size_t index = 0; index < settings_.size(); ++index)
    ceilings.emplace(index, Ceiling{settings_[index].level(), tails.silent_from(index, now)});
  return ceilings;
}

// ---- Tones

bool OutputDriver::shorten_tones(proto::Op& op, std::optional<media::SampleTime> sample, Duration held) const {
  for (int each = 0; each < op.patch().edits_size(); ++each) {
    const Duration length{op.patch().edits(each).tone().length()};
    if (length == 0s) continue;
    const proto::Route& span = op.patch().edits(each).route();
    if (!sample || !op.has_accepted() || std::size_t{span.output()} + span.count() > outputs_.size()) return false;
    const Duration waited = media::time_of(*sample) - media::time_of({op.accepted()});
    const Duration left = length - std::max(waited, held);
    if (left <= 0s || waited < -kClockDoubt) return false;
    op.mutable_patch()->mutable_edits(each)->mutable_tone()->set_length(left.count());
  }
  return true;
}

Result<> OutputDriver::check_tones(const Table& table, const proto::Op& op) const {
  std::set<std::size_t> unmuted;
  for (const proto::Edit& edit : op.patch().edits()) {
    const std::size_t first = edit.route().output();
    const std::size_t end = std::min<std::size_t>(first + edit.route().count(), outputs_.size());
    for (std::size_t index = first; index < end && sets(edit, Setting::mute) && edit.value() == 0; ++index)
      unmuted.insert(index);
    if (edit.tone().length() == 0) continue;
    if (playout_.is_muted_for_want_of_lock())
      return fail("{} is muted until its clock locks, by mute_when_unlocked", table.show().name());
    for (std::size_t index = first; index < end; ++index) {
      if (unsaved_mutes_.holds_for_good(index) && !unmuted.contains(index)) return refuse_tone_on_muted(table, index);
    }
    if (const std::optional<std::size_t> held = first_muted_under_a_swap(table, first, end))
      return fail("output {} of {} is muted, and cannot be unmuted until its new source has arrived", *held + 1,
                  table.show().name());
  }
  return {};
}

void OutputDriver::note_done(const Table& table, const proto::Op& op, LocalTime accepted) {
  if (const proto::Cue* cue = table.cue(op.request()); cue && op.has_at()) add_early_falls(table, *cue);
  unsaved_mutes_.note_done(op, accepted);
  for (const proto::Edit& edit : op.patch().edits()) {
    if (!sets(edit, Setting::tone)) continue;
    const std::size_t end = std::min<std::size_t>(edit.route().output() + edit.route().count(), outputs_.size());
    for (std::size_t index = edit.route().output(); index < end; ++index)
      new_tones_[static_cast<media::OutputId>(index)] = tone_of(edit);
  }
}

/// The converter ends a tone by itself. It is told to as well, since a sound card that has stopped counts no time.
LocalTime OutputDriver::run_tones(LocalTime now) {
  for (const auto& [output, end] : tones_end_) {
    if (now >= end || output >= outputs_.size()) new_tones_.try_emplace(output);
  }
  for (const auto& [output, tone] : std::exchange(new_tones_, {})) {
    playout_.set_tone(output, tone);
    if (output < outputs_.size()) note_ramp(output, now);
    tones_end_.erase(output);
    if (tone.length > 0s) tones_end_[output] = now + tone.length;
    has_other_tones_ = true;
  }
  LocalTime next = LocalTime::never();
  for (const auto& [output, end] : tones_end_) next = std::min(next, end);
  return next;
}

std::optional<std::vector<media::OutputId>> OutputDriver::take_tones() {
  if (!std::exchange(has_other_tones_, false)) return std::nullopt;
  std::vector<media::OutputId> outputs;
  outputs.reserve(tones_end_.size());
  for (const auto& [output, end] : tones_end_) outputs.push_back(output);
  return outputs;
}

// ---- Settings

LocalTime OutputDriver::run(const Table& table, const Switcher& switcher, LocalTime now) {
  LocalTime next = unsaved_mutes_.run(table, now);
  is_stale_ |= unsaved_mutes_.take_change();
  drop_ceilings(table, switcher, now);
  if (std::exchange(is_stale_, false)) {
    set_outputs(table, switcher, now);
    list_unsaved_mutes(table);
  }
  // The switcher asks for the turns that end its wait for a stream.
  const LocalTime poll = switcher.held().serial < next_switch(switcher) ? now + 1ms : LocalTime::never();
  for (const auto& [index, ceiling] : ceilings_)
    next = std::min(next, ceiling.awaited_switch != 0 ? poll : ceiling.ends);
  next = std::min(next, run_tones(now));
  for (; !ramps_end_.empty() && *ramps_end_.begin() <= now; has_news_ = true) ramps_end_.erase(ramps_end_.begin());
  return ramps_end_.empty() ? next : std::min(next, *ramps_end_.begin());
}

void OutputDriver::before_change(const Table& table, const proto::Op& op) {
  if (!op.has_show() || op.show().outputs() >= settings_.size()) return;
  const Outputs wanted = table.outputs();
  for (std::size_t index = op.show().outputs(); index < std::min(settings_.size(), wanted.size()); ++index) {
    // It is losing its source, so its level does not rise.
    const OutputSettings last = no_louder(settings_of(wanted[index]), settings_[index]);
    if (std::exchange(settings_[index], last) != last)
      playout_.set_output(static_cast<media::OutputId>(index), last, true);
  }
}

void OutputDriver::set_outputs(const Table& table, const Switcher& switcher, LocalTime now) {
  const Outputs wanted = table.outputs();
  const Outputs outgoing = table.outgoing();
  const std::size_t known = std::min(settings_.size(), wanted.size());
  // An output that is removed may be added again before it has played out.
  for (std::size_t index = known; index < settings_.size(); ++index)
    ceilings_.emplace(
        index, Ceiling{settings_[index].level(), switcher.tails().silent_from(index, now), next_switch(switcher)});
  settings_.resize(wanted.size());
  outputs_.resize(wanted.size());
  for (std::size_t index = 0; index < wanted.size(); ++index) {
    OutputSettings settings = settings_of(wanted[index]);
    const bool is_muted_early = settings[Setting::mute] == 0 && unsaved_mutes_.mutes(index);
    has_news_ |= std::exchange(outputs_[index].is_muted_early, is_muted_early) != is_muted_early;
    if (is_muted_early) settings[Setting::mute] = 1;

    const media::OutputLevel asked = settings.level();
    settings = no_louder(settings, sounding_settings(wanted[index], outgoing[index]));
    add_ceiling(index, wanted[index], settings.level(), switcher, now);
    settings = held_down(index, settings);
    const auto note_wait = [this](bool& waited, bool waits) { has_news_ |= std::exchange(waited, waits) && !waits; };
    note_wait(outputs_[index].awaits_unmute, settings.level().muted != asked.muted);
    note_wait(outputs_[index].awaits_gain, settings.level().gain != asked.gain);

    const bool is_ramped = !std::exchange(outputs_[index].skips_next_ramp, false) && index < known;
    if (index < known && settings == settings_[index]) continue;
    playout_.set_output(static_cast<media::OutputId>(index), settings, is_ramped);
    if (std::exchange(settings_[index], settings).level() != settings.level()) note_ramp(index, now);
  }
}

void OutputDriver::note_ramp(std::size_t output, LocalTime now) {
  constexpr Duration kUntilItBegins = 2ms;
  outputs_[output].settled = now + kUntilItBegins + playout_.output_lead() + media::kLevelRamp;
  ramps_end_.insert(outputs_[output].settled);
}

bool OutputDriver::has_reached(const proto::Receipt& receipt, LocalTime now) const {
  // A restore leaves a later mute as it is, and does not wait for that to end.
  const bool restores = has_set(receipt, Setting::restore_ends);
  const bool set_tones = has_set(receipt, Setting::tone);
  for (const proto::OutputRange& range : receipt.adjusted()) {
    const bool set_mutes = has_set(receipt, Setting::mute, range) && !restores;
    const bool set_gains = has_set(receipt, Setting::gain, range);
    const std::size_t end = std::min(std::size_t{range.first()} + range.count(), outputs_.size());
    for (std::size_t index = range.first(); index < end; ++index) {
      const Output& output = outputs_[index];
      const bool minds_a_mute = set_mutes || (set_tones && tones_end_.contains(static_cast<media::OutputId>(index)));
      if (now < output.settled || (set_gains && output.awaits_gain)) return false;
      if (restores && (output.awaits_unmute || (output.is_muted_early && unsaved_mutes_.is_lapsing(index))))
        return false;
      if (minds_a_mute && (output.awaits_unmute || output.is_muted_early)) return false;
    }
  }
  return true;
}

}  // namespace corvane::control
