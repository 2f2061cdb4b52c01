// Alarms about what is in the feeds that the crew has chosen to watch: silence and clipping.
#include <fmt/format.h>

#include "alarms/findings.hpp"

namespace corvane::alarms {
namespace {

using Outputs = std::vector<media::OutputId> control::LineCheck::*;

/// The title of `alarm` takes the outputs' names.
void find(const Survey& survey, Outputs kind, Alarm alarm, std::vector<Alarm>& alarms) {
  constexpr std::size_t kMostNamed = 3;
  std::vector<std::string> names;
  std::size_t count = 0;
  for (const control::ListedDevice& device : survey.devices) {
    if (!device.health || !(device.reachable.red || device.reachable.blue)) continue;
    const std::size_t before = count;
    for (const media::OutputId output : device.health->line_check.*kind) {
      if (output < device.outputs.size() && ++count <= kMostNamed)
        names.push_back(fmt::format("{}:{}", device.name, output + 1));
    }
    if (count > before) alarm.nodes.push_back(device.node);
  }
  if (count == 0) return;
  alarm.title += fmt::format("{}", fmt::join(names, ", "));
  if (count > kMostNamed) alarm.title += fmt::format(" and {} more", count - kMostNamed);
  alarms.push_back(std::move(alarm));
}

}  // namespace

void find_feed_trouble(const Survey& survey, std::vector<Alarm>& alarms) {
  find(survey, &control::LineCheck::silent,
       {"", Cause::silence, Severity::warning, "There is silence in the feed of ",
        "Nothing above -60 dBFS has come for longer than the crew allowed.",
        "If no other alarm explains it, look at the source: `corvane meters SENDER` shows its inputs."},
       alarms);
  find(survey, &control::LineCheck::clipping,
       {"", Cause::clipping, Severity::warning, "There is clipping in the feed of ",
        "It has reached full scale in the last few seconds, which may be heard as distortion.",
        "Turn the source down, or the output's gain if that is above 0 dB. `corvane output list` names them all."},
       alarms);
  find(survey, &control::LineCheck::short_of_a_card,
       {"", Cause::output, Severity::warning, "A sound card has gone from ",
        "They sound only on the other card that they are joined to.",
        "Plug it in again. If the other card has replaced it, part each port from that one for a few seconds, and join "
        "it again."},
       alarms);
}

}  // namespace corvane::alarms
