#include "control/armed.hpp"

#include <map>

namespace corvane::control {

std::vector<ArmedChange> list_armed(const std::vector<Station>& stations, const History& history,
                                    std::optional<ShowTime> time) {
  std::map<std::pair<media::SampleTime, RequestKey>, ArmedChange> by_time;
  const auto change_for = [&](const Cue& cue) -> ArmedChange& {
    const auto [found, is_new] = by_time.try_emplace({cue.at, cue.request});
    if (!is_new) return found->second;
    if (const History::Entry* entry = history.find(cue.request))
      return found->second = {entry->reply.id, entry->who, entry->what, cue.at};
    return found->second = {cue.id, {}, cue.scene.empty() ? "a patch" : "recall scene " + cue.scene, cue.at};
  };
  for (const Station& station : stations) {
    const Ledger& ledger = station.ledger;
    if (ledger.device().removed || (ledger.table().cues.empty() && ledger.queued().empty() && ledger.awaited().empty()))
      continue;
    const Table table = ledger.outlook(time);
    for (const Cue& cue : table.cues) {
      ArmedChange& change = change_for(cue);
      (station.has_saved(cue.request) ? change.armed : change.unconfirmed).push_back(ledger.device().name);
    }
    for (const auto& [request, at] : table.withdrawn) {
      if (ledger.is_open(request))
        change_for({.at = at, .request = request}).withdrawing.push_back(ledger.device().name);
    }
  }
  std::vector<ArmedChange> listed;
  for (auto& each : by_time) listed.push_back(std::move(each.second));
  return listed;
}

}  // namespace corvane::control
