#include "control/table/output_driver.hpp"

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// A leader goes on sending mutes to a device that it no longer hears, and names the last status that it has.
constexpr std::uint64_t kOldestStatus = 1000;

/// How far the leader's idea of show time may be ahead of a receiver's. A tone from further ahead is of another night.
constexpr Duration kClockDoubt = 1s;

void mark(std::vector<bool>& outputs, std::size_t first, std::size_t count) {
  const std::size_t end = std::min<std::size_t>(first + count, kAllOutputs.end());
  outputs.resize(std::max(outputs.size(), end));
  for (std::size_t index = first; index < end; ++index) outputs[index] = true;
}

std::vector<bool> outputs_in(const google::protobuf::RepeatedPtrField<proto::OutputRange>& ranges) {
  std::vector<bool> outputs;
  for (const proto::OutputRange& range : ranges) mark(outputs, range.first(), range.count());
  return outputs;
}

void take_away(std::vector<bool>& outputs, const std::vector<bool>& gone) {
  for (std::size_t index = 0; index < std::min(outputs.size(), gone.size()); ++index) {
    if (gone[index]) outputs[index] = false;
  }
}

/// The ceiling that keeps `loud` down to `quiet`, and no further.
media::OutputLevel ceiling_between(media::OutputLevel quiet, media::OutputLevel loud) {
  return {.muted = quiet.muted && !loud.muted, .gain = quiet.gain < loud.gain ? quiet.gain : media::kMostGain};
}

}  // namespace

// ---- Early mutes

void OutputDriver::hear(const proto::EarlyMutes& early, const Status& status) {
  if (early.device() != status.device || early.status() <= granted_after_ ||
      status.sequence - early.status() > kOldestStatus)
    return;
  for (const proto::EarlyMutes::Mute& mute : early.mutes()) {
    const std::vector<bool> outputs = outputs_in(mute.outputs());
    EarlyMute& known = early_mutes_.try_emplace({mute.request(), mute.digest()}, EarlyMute{outputs}).first->second;
    // What has run meanwhile came before a mute that is still in the mailbox.
    known = {known.is_held ? outputs : known.outputs};
    // A later unmute only ever takes outputs away, so the messages may come in any order.
    known.outputs.resize(std::min(known.outputs.size(), outputs.size()));
    for (std::size_t index = 0; index < known.outputs.size(); ++index) {
      if (!outputs[index]) known.outputs[index] = false;
    }
  }
  for (auto& [request, mute] : early_mutes_) {
    if (mute.is_held) take_away(mute.outputs, outputs_in(early.unmuted()));
  }
  is_stale_ = true;
}

void OutputDriver::note_invitation() {
  for (auto& [request, mute] : early_mutes_) is_stale_ |= !std::exchange(mute.is_held, true);
}

void OutputDriver::note_grant(const Status& status) {
  granted_after_ = status.sequence;
  note_invitation();
}

LocalTime OutputDriver::drop_early_mutes(const Table& table, LocalTime now) {
  LocalTime next = LocalTime::never();
  for (auto each = early_mutes_.begin(); each != early_mutes_.end();) {
    const auto [request, digest] = each->first;
    EarlyMute& mute = each->second;
    if (!mute.unmuted.empty()) mute.lapses = std::min(mute.lapses, now + kEarlyMuteLapses);
    const bool lapses = now >= mute.lapses;
    if (lapses) {
      take_away(mute.outputs, std::exchange(mute.unmuted, {}));
      mute.lapses = LocalTime::never();
    }
    const proto::Receipt* receipt = table.receipt(request, digest);
    const bool is_over =
        (receipt && is_for(*receipt, digest)) || (lapses && std::ranges::count(mute.outputs, true) == 0);
    if (!is_over) next = std::min(next, mute.lapses);
    is_stale_ |= is_over || lapses;
    each = is_over ? early_mutes_.erase(each) : std::next(each);
  }
  return next;
}

void OutputDriver::list_held_mutes() {
  std::vector<media::OutputId> held;
  for (std::size_t index = 0; index < outputs_.size(); ++index) {
    const auto holds = [&](const auto& it) {
      return it.second.is_held && index < it.second.outputs.size() && it.second.outputs[index];
    };
    if (outputs_[index].is_muted_early && std::ranges::any_of(early_mutes_, holds))
      held.push_back(static_cast<media::OutputId>(index));
  }
  has_other_held_mutes_ |= std::exchange(held_mutes_, held) != held;
}

std::optional<std::vector<media::OutputId>> OutputDriver::take_held_mutes() {
  return std::exchange(has_other_held_mutes_, false) ? std::optional(held_mutes_) : std::nullopt;
}

// ---- Ceilings

void OutputDriver::add_ceilings(const Table& table, const proto::Cue& cue) {
  if (std::ranges::count(cue.edits(), proto::Edit::SET, &proto::Edit::verb) == 0) return;
  const Outputs before = table.outputs();
  Outputs after = before;
  run_edits(cue.edits(), table, after);
  for (std::size_t index = 0; index < std::min(before.size(), settings_.size()); ++index) {
    const media::OutputLevel old = settings_[index].level();
    const media::OutputLevel next = settings_of(after[index]).level();
    if (same_source(before[index], after[index]) || old == next) continue;
    const Duration delay = Duration{1s} * before[index].delay() / media::kSampleRate;
    ceilings_.emplace(index, Ceiling{.cue = cue.request(),
                                     .while_armed = ceiling_between(next, old),
                                     .once_fired = ceiling_between(old, next),
                                     .tail = playout_.latency() + delay,
                                     .was_silent = before[index].stream() == 0});
  }
}

LocalTime OutputDriver::drop_ceilings(const Table& table, const Switcher& switcher, LocalTime now) {
  LocalTime next = LocalTime::never();
  for (auto& [index, ceiling] : ceilings_) {
    if (const proto::Cue* cue = table.cue(ceiling.cue); cue && cue->fired() == 0) continue;
    is_stale_ |= !ceiling.switch_serial;
    if (!ceiling.switch_serial)
      ceiling.switch_serial = switcher.last().serial + (switcher.last().revision == switcher.revision() ? 0 : 1);
    const bool has_switched = switcher.held().serial >= *ceiling.switch_serial;
    if (has_switched) ceiling.ends = std::min(ceiling.ends, now + ceiling.tail);
    if (now < ceiling.ends) next = std::min(next, has_switched ? ceiling.ends : now + 1ms);
  }
  is_stale_ |= std::erase_if(ceilings_, [&](const auto& it) { return now >= it.second.ends; }) > 0;
  return next;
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

void OutputDriver::note_done(const Table& table, const proto::Op& op) {
  if (const proto::Cue* cue = table.cue(op.request()); cue && op.has_at()) add_ceilings(table, *cue);
  for (const proto::Edit& edit : op.patch().edits()) {
    for (auto& [request, mute] : early_mutes_) {
      if (sets(edit, Setting::mute) && edit.value() == 0)
        mark(mute.unmuted, edit.route().output(), edit.route().count());
    }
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
  LocalTime next = std::min(drop_early_mutes(table, now), drop_ceilings(table, switcher, now));
  if (std::exchange(is_stale_, false)) {
    set_outputs(table, now);
    list_held_mutes();
  }
  next = std::min(next, run_tones(now));
  for (; !ramps_end_.empty() && *ramps_end_.begin() <= now; has_news_ = true) ramps_end_.erase(ramps_end_.begin());
  return ramps_end_.empty() ? next : std::min(next, *ramps_end_.begin());
}

void OutputDriver::set_outputs(const Table& table, LocalTime now) {
  const Outputs wanted = table.outputs();
  const std::size_t known = std::min(settings_.size(), wanted.size());
  settings_.resize(wanted.size());
  outputs_.resize(wanted.size());
  for (std::size_t index = 0; index < wanted.size(); ++index) {
    OutputSettings settings = settings_of(wanted[index]);
    const bool is_muted_early = settings[Setting::mute] == 0 && std::ranges::any_of(early_mutes_, [&](const auto& it) {
                                  return index < it.second.outputs.size() && it.second.outputs[index];
                                });
    has_news_ |= std::exchange(outputs_[index].is_muted_early, is_muted_early) != is_muted_early;
    if (is_muted_early) settings[Setting::mute] = 1;

    const OutputSettings asked = settings;
    bool is_ramped = index < known;
    for (auto [each, end] = ceilings_.equal_range(index); each != end; ++each) {
      Ceiling& ceiling = each->second;
      const media::OutputLevel most = ceiling.switch_serial ? ceiling.once_fired : ceiling.while_armed;
      if (most.muted) settings[Setting::mute] = 1;
      settings[Setting::gain] = std::min(settings[Setting::gain], most.gain);
      // A cue that has come late leaves no time for a ramp.
      if (std::exchange(ceiling.was_silent, false)) is_ramped = false;
    }
    has_news_ |= std::exchange(outputs_[index].is_held_down, settings != asked) && settings == asked;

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
  const bool set_mutes = has_set(receipt, Setting::mute);
  for (const proto::OutputRange& range : receipt.adjusted()) {
    const std::size_t end = std::min(std::size_t{range.first()} + range.count(), outputs_.size());
    for (std::size_t index = range.first(); index < end; ++index) {
      const Output& output = outputs_[index];
      if (now < output.settled || output.is_held_down || (set_mutes && output.is_muted_early)) return false;
    }
  }
  return true;
}

}  // namespace corvane::control
