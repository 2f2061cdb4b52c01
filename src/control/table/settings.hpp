// Outputs' settings as a table holds them, and the edits that set them.
#pragma once

#include <algorithm>
#include <vector>

#include "control/table/table.hpp"

namespace corvane::control {

inline std::int32_t setting_of(const OutputState& output, Setting setting) { return output.settings()[setting]; }
inline OutputSettings settings_of(const OutputState& output) { return output.settings(); }
void put_setting(OutputState& output, Setting setting, std::int32_t value);
inline bool is_locked(const OutputState& output) { return setting_of(output, Setting::lock) != 0; }

/// `settings`, but muted if `most` is, and with no more gain.
inline OutputSettings no_louder(OutputSettings settings, const OutputSettings& most) {
  settings[Setting::mute] = std::max(settings[Setting::mute], most[Setting::mute]);
  settings[Setting::gain] = std::min(settings[Setting::gain], most[Setting::gain]);
  return settings;
}

/// The errors are for people.
Result<> check_setting(Setting setting, std::int32_t value);
Result<> check_tone(const media::Tone& tone);

inline bool sets(const proto::Edit& edit, Setting setting) {
  return edit.verb() == proto::Edit::SET && edit.setting() == static_cast<std::uint32_t>(setting);
}
media::Tone tone_of(const proto::Edit& edit);

/// Whether it only mutes and unmutes, which no table refuses.
bool is_of_mutes(const proto::Op& op);
bool is_of_mutes(const Request& request);

/// A lock guards what an output plays, and how. It stops neither a mute, nor a move between a route's two sources.
bool is_stopped_by_a_lock(const proto::Edit& edit);

/// A bit for each Setting.
using SettingBits = std::uint32_t;

/// Notes in the receipt which settings its request set on each output.
void list_settings(proto::Receipt& receipt, const std::vector<SettingBits>& adjusted);

/// Whether the receipt's request set that on the outputs of `range`, one of its `adjusted`. With no range, on any.
inline bool has_set(const proto::Receipt& receipt, Setting setting, const proto::OutputRange& range = {}) {
  const SettingBits bits = range.settings() != 0 ? range.settings() : receipt.settings();
  return (bits >> static_cast<int>(setting) & 1) != 0;
}

/// Whether both requests began or ended a tone on one output.
bool share_a_tone(const proto::Receipt& one, const proto::Receipt& other);

/// Whether any setting that the receipt's request set differs between the two, or has gone with its output.
bool has_changed_settings(const proto::Receipt& receipt, const Outputs& before, const Outputs& after);

/// The outputs that `edit` sets, at a receiver that has so many.
std::vector<Span> spans_set_by(const OutputEdit& edit, std::uint16_t outputs, Span displays);

/// For the log.
std::string describe(const OutputEdit& edit);

}  // namespace corvane::control
