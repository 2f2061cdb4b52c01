#include "control/table/settings.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

#include "control/codec.hpp"

namespace corvane::control {
namespace {

void put_step_of_restore(OutputState& output, Setting step, std::uint32_t tag) {
  const bool is_muted = setting_of(output, Setting::mute) != 0;
  if (step == Setting::restore_begins && is_muted) {
    output.set_unmuted_by(tag);
  } else if (step == Setting::restore_mutes && !is_muted) {
    put_setting(output, Setting::mute, 1);
    output.set_unmuted_by(tag);
  } else if (step == Setting::restore_ends && output.unmuted_by() == tag) {
    put_setting(output, Setting::mute, 0);
  }
}

}  // namespace

void put_setting(OutputState& output, Setting setting, std::int32_t value) {
  if (setting >= Setting::tone) return put_step_of_restore(output, setting, static_cast<std::uint32_t>(value));
  if (setting == Setting::mute) output.set_unmuted_by(0);
  output.settings()[setting] = static_cast<std::int16_t>(value);
}

Result<> check_setting(Setting setting, std::int32_t value) {
  if (setting > Setting::tone) return {};
  if (setting == Setting::gain) {
    if (value >= media::kLeastGain && value <= media::kMostGain) return {};
    return fail("a gain is from {} to +{} dB", media::kLeastGain / 100, media::kMostGain / 100);
  }
  const std::int32_t most = setting == Setting::silence_alarm ? kLongestSilenceSeconds : 1;
  if (value >= 0 && value <= most) return {};
  return fail("{} is from 0 to {}", kSettingWords[static_cast<std::size_t>(setting)], most);
}

Result<> check_tone(const media::Tone& tone) {
  using media::Tone;
  if (tone.length == 0s) return {};
  if (tone.length < 0s || tone.length > Tone::kLongest) return fail("a tone lasts up to {} s", Tone::kLongest / 1s);
  if (tone.level < Tone::kLeastLevel || tone.level > 0)
    return fail("a tone's level is from {} to 0 dBFS", Tone::kLeastLevel / 100);
  if (tone.hertz < Tone::kLeastHertz || tone.hertz > Tone::kMostHertz)
    return fail("a tone's frequency is from {} to {} Hz", Tone::kLeastHertz, Tone::kMostHertz);
  return {};
}

media::Tone tone_of(const proto::Edit& edit) { return from_mapped<media::Tone>(edit.tone()).value_or(media::Tone{}); }

bool is_of_mutes(const proto::Op& op) {
  const auto& edits = op.patch().edits();
  return !edits.empty() && !op.has_at() && !op.patch().restores() &&
         std::ranges::all_of(edits, [](const proto::Edit& it) { return sets(it, Setting::mute); });
}

bool is_of_mutes(const Request& request) {
  const auto* patch = std::get_if<Patch>(&request.action);
  return patch && patch->edits.empty() && !patch->restores && !patch->settings.empty() &&
         std::ranges::all_of(patch->settings, [](const OutputEdit& it) { return it.setting == Setting::mute; });
}

bool is_stopped_by_a_lock(const proto::Edit& edit) {
  if (edit.overrides_lock() || edit.verb() == proto::Edit::REVERT || edit.verb() == proto::Edit::FAIL_OVER)
    return false;
  return edit.verb() != proto::Edit::SET || sets(edit, Setting::gain) || sets(edit, Setting::polarity) ||
         edit.tone().length() > 0;
}

void list_settings(proto::Receipt& receipt, const std::vector<SettingBits>& adjusted) {
  receipt.set_settings(std::reduce(adjusted.begin(), adjusted.end(), SettingBits{}, std::bit_or()));
  receipt.clear_adjusted();
  for (std::size_t first = 0, end = 0; first < adjusted.size(); first = end) {
    while (end < adjusted.size() && adjusted[end] == adjusted[first]) ++end;
    if (adjusted[first] == 0) continue;
    proto::OutputRange& range = *receipt.add_adjusted();
    range.set_first(first);
    range.set_count(end - first);
    if (adjusted[first] != receipt.settings()) range.set_settings(adjusted[first]);
  }
}

bool has_changed_settings(const proto::Receipt& receipt, const Outputs& before, const Outputs& after) {
  for (const proto::OutputRange& range : receipt.adjusted()) {
    const std::size_t end = std::min(std::size_t{range.first()} + range.count(), before.size());
    for (std::size_t index = range.first(); index < end; ++index) {
      if (index >= after.size()) return true;
      for (std::size_t each = 0; each < kKeptSettings; ++each) {
        const auto setting = static_cast<Setting>(each);
        if (has_set(receipt, setting, range) && setting_of(before[index], setting) != setting_of(after[index], setting))
          return true;
      }
    }
  }
  return false;
}

bool share_a_tone(const proto::Receipt& one, const proto::Receipt& other) {
  const auto overlaps = [&](const proto::OutputRange& range) {
    return std::ranges::any_of(other.adjusted(), [&](const proto::OutputRange& it) {
      return it.first() < range.first() + range.count() && range.first() < it.first() + it.count();
    });
  };
  return has_set(one, Setting::tone) && has_set(other, Setting::tone) && std::ranges::any_of(one.adjusted(), overlaps);
}

std::vector<Span> spans_set_by(const OutputEdit& edit, std::uint16_t outputs, Span displays) {
  if (edit.setting == Setting::lock || displays.count == 0) displays = {};
  const int end = std::min<int>(outputs, edit.output + edit.channels.value_or(outputs));
  std::vector<Span> spans;
  const auto add = [&](int first, int until) {
    if (first < until)
      spans.push_back({static_cast<media::OutputId>(first), static_cast<std::uint16_t>(until - first)});
  };
  add(edit.output, std::min<int>(end, displays.first));
  add(std::max<int>(edit.output, displays.end()), end);
  return spans;
}

std::string describe(const OutputEdit& edit) {
  std::string outputs = fmt::format("{:.64}", edit.receiver);
  if (edit.channels || edit.output > 0) outputs += fmt::format(":{}", edit.output + 1);
  if (edit.channels > 1) outputs += fmt::format("-{}", edit.output + *edit.channels);
  if (!edit.channels && edit.output > 0) outputs += " and after";
  const char* un = edit.value == 0 ? "un" : "";
  switch (edit.setting) {
    case Setting::mute:
      return fmt::format("{}mute {}", un, outputs);
    case Setting::gain:
      return fmt::format("set the gain of {} to {:g} dB", outputs, edit.value / 100.0);
    case Setting::polarity:
      return fmt::format("set the polarity of {} to {}", outputs, edit.value == 0 ? "normal" : "inverted");
    case Setting::lock:
      return fmt::format("{}lock {}", un, outputs);
    case Setting::silence_alarm:
      return fmt::format("{}watch {} for silence", un, outputs);
    case Setting::clipping_alarm:
      return fmt::format("{}watch {} for clipping", un, outputs);
    case Setting::restore_begins:
    case Setting::restore_mutes:
    case Setting::restore_ends:
      return fmt::format("restore {}", outputs);
    case Setting::tone:
      break;
  }
  if (edit.tone.length == 0s) return "stop the tone on " + outputs;
  return fmt::format("sound {} Hz at {:g} dBFS on {} for {:g} s", edit.tone.hertz, edit.tone.level / 100.0, outputs,
                     seconds(edit.tone.length));
}

}  // namespace corvane::control
