// The part of the intake that reads patterns of receivers, and edits of outputs' settings.
#include <algorithm>

#include "base/pattern.hpp"
#include "control/codec.hpp"
#include "control/leader/intake.hpp"
#include "control/leader/op_size.hpp"
#include "control/table/edit.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

tl::unexpected<Rejection> invalid(std::string reason) {
  return tl::unexpected(Rejection{Refusal::invalid, std::move(reason)});
}

Result<> check(const OutputEdit& edit) {
  if (edit.channels == 0) return fail("an edit needs at least one channel");
  return edit.setting == Setting::tone ? check_tone(edit.tone) : check_setting(edit.setting, edit.value);
}

proto::Edit edit_of(const OutputEdit& asked, Span outputs) {
  proto::Edit edit = make_edit(proto::Edit::SET, make_route(outputs));
  edit.set_setting(static_cast<std::uint32_t>(asked.setting));
  if (asked.setting == Setting::tone) {
    *edit.mutable_tone() = to_mapped<mapped::Tone>(asked.tone);
  } else {
    edit.set_value(asked.value);
  }
  return edit;
}

}  // namespace

Checked<Intake::Devices> Intake::receivers_matching(const std::string& text, Budget& budget) const {
  Devices matching;
  if (!is_pattern(text)) {
    const Checked<const Plant::Device*> named = receiver_named(text);
    if (!named) return tl::unexpected(named.error());
    matching = {*named};
  } else if (++budget.patterns > kMostPatterns || text.size() > kLongestName) {
    return invalid(fmt::format("a request holds at most {} patterns, of {} characters", kMostPatterns, kLongestName));
  } else {
    for (const auto& [name, uid] : devices_) {
      const Plant::Device& device = receivers_.at(uid).device();
      if (device.outputs > 0 && matches(text, name)) matching.push_back(&device);
    }
  }
  if (matching.empty())
    return tl::unexpected(Rejection{Refusal::unknown_name, fmt::format("no receiver matches {}", text)});
  budget.edits += matching.size();
  if (budget.edits > budget.most_edits) return invalid(fmt::format("a request holds at most {} edits", kMostEdits));
  return matching;
}

Checked<> Intake::check_size(const Parts& parts) const {
  std::size_t covered = 0;
  std::size_t most = kMostOutputsCovered;
  for (const auto& [uid, op] : parts) {
    const std::size_t outputs = receivers_.at(uid).device().outputs;
    covered += outputs_covered(op, outputs);
    most += kMostEditsOfAnOutput * outputs;
  }
  if (covered <= most) return {};
  return invalid(fmt::format(
      "its edits cover {} outputs, counting repeats, and may cover {}: leave out those that later ones undo", covered,
      most));
}

/// A pattern passes by the outputs that some of its receivers lack.
Checked<> Intake::add_settings(const Patch& patch, Parts& parts) const {
  const auto tones = std::ranges::count(patch.settings, Setting::tone, &OutputEdit::setting);
  if (tones > 0 && (tones < std::ssize(patch.settings) || !patch.edits.empty() || patch.together))
    return invalid("a tone is a request of its own");
  Budget budget{patch.restores ? kMostEditsOfARestore : kMostEdits};
  for (const OutputEdit& edit : patch.settings) {
    if (const Result<> sound = check(edit); !sound) return invalid(sound.error().message);
    const Checked<Devices> devices = receivers_matching(edit.receiver, budget);
    if (!devices) return tl::unexpected(devices.error());
    bool sets_any = false;
    for (const Plant::Device* device : *devices) {
      if (const int last = edit.output + edit.channels.value_or(1);
          last > device->outputs && !is_pattern(edit.receiver))
        return invalid(fmt::format("{} has no output {}: it has {}", device->name, last, device->outputs));
      for (const Span outputs : spans_set_by(edit, device->outputs, device->displays)) {
        *parts[device->uid].mutable_patch()->add_edits() = edit_of(edit, outputs);
        sets_any = true;
      }
    }
    if (!sets_any && !patch.restores && edit.setting <= Setting::tone)
      return invalid(fmt::format("{} has no such audio output", edit.receiver));
  }
  if (!patch.restores) return {};
  for (auto& [uid, op] : parts) {
    for (proto::Edit& edit : *op.mutable_patch()->mutable_edits()) edit.set_overrides_lock(true);
  }
  return {};
}

}  // namespace corvane::control
