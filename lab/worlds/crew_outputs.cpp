// The crew's edits of outputs' settings.
#include <algorithm>

#include "worlds/crew.hpp"

namespace corvane::worlds {
namespace {

using control::Setting;

control::OutputEdit drawn_setting(Random& random) {
  constexpr Setting kSettings[] = {Setting::mute, Setting::mute,         Setting::mute, Setting::gain,
                                   Setting::gain, Setting::lock,         Setting::lock, Setting::polarity,
                                   Setting::tone, Setting::silence_alarm};
  control::OutputEdit edit{.setting = kSettings[random.below(std::size(kSettings))]};
  edit.value = random.chance(edit.setting == Setting::lock ? 0.35 : 0.5) ? 1 : 0;
  if (edit.setting == Setting::gain && random.chance(0.8))
    edit.value = media::kLeastGain + static_cast<std::int32_t>(random.below(media::kMostGain - media::kLeastGain + 1));
  if (edit.setting != Setting::tone) return edit;
  edit.value = 0;
  edit.tone = media::kUsualTone;
  edit.tone.length = static_cast<std::int64_t>(random.below(4)) * 1s;
  return edit;
}

}  // namespace

Crew::Actions Crew::act(const show::SetOutputs& job, const std::vector<NodeId>& receivers) {
  const auto is_receiver = [](const show::Node& it) { return it.outputs > 0 && !it.removed; };
  const bool is_for_all = std::ssize(receivers) == std::ranges::count_if(show_.nodes, is_receiver);
  control::Patch patch;
  for (control::OutputEdit edit : job.settings.empty() ? std::vector{drawn_setting(random_)} : job.settings) {
    for (const NodeId receiver : receivers) {
      const show::Node& node = show_.nodes[receiver];
      edit.receiver = is_for_all ? "*" : node.name;
      if (job.settings.empty() && !is_for_all) {
        edit.output = static_cast<media::OutputId>(random_.below(node.outputs));
        edit.channels = 1 + random_.below(node.outputs - edit.output);
      }
      patch.settings.push_back(edit);
      if (is_for_all || edit.setting == Setting::tone) break;
    }
  }
  return {patch};
}

}  // namespace corvane::worlds
