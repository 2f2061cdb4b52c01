// Alarms for routes that have a backup source: at most one for each pair of streams.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "alarms/findings.hpp"

namespace corvane::alarms {
namespace {

struct Fed {
  NodeId receiver = 0;
  const control::ListedRoute* listed = nullptr;

  bool lacks_unselected() const {
    const std::optional<PerLeg<bool>>& arriving = listed->unselected_arriving;
    return arriving && !arriving->red && !arriving->blue;
  }
};

struct Pair {
  std::vector<Fed> on_first;
  std::vector<Fed> on_backup;
};

std::string outputs_in_words(const show::Show& show, std::span<const Fed> routes) {
  constexpr std::size_t kMostNamed = 8;
  std::string text;
  for (const Fed& fed : routes.first(std::min(routes.size(), kMostNamed))) {
    const media::Route& route = fed.listed->route;
    text += fmt::format("{}{}:{}", text.empty() ? "" : ", ", show.nodes[fed.receiver].name, route.output + 1);
    if (route.channels > 1) text += fmt::format("-{}", route.output + route.channels);
  }
  return routes.size() > kMostNamed ? fmt::format("{} and {} more", text, routes.size() - kMostNamed) : text;
}

Alarm with_victims(Alarm alarm, std::span<const Fed> routes) {
  for (const Fed& fed : routes) add_victim(alarm, {.receiver = fed.receiver});
  return alarm;
}

Alarm alarm_for(const show::Show& show, const std::string& first, const std::string& backup, Pair pair) {
  Alarm alarm{.key = fmt::format("{} {}", first, backup), .cause = Cause::backup_source};
  if (pair.on_backup.empty()) {
    // A route that gets neither source has an alarm already, and one that is pending says what it waits for.
    std::erase_if(pair.on_first, [](const Fed& it) {
      using enum control::Standing;
      return !it.lacks_unselected() || it.listed->standing == silent || it.listed->standing == pending;
    });
    alarm.key += " absent";
    alarm.title = fmt::format("{}, the backup of {}, is not arriving", backup, first);
    alarm.effect = fmt::format("If {} fails, there is no sound on {}.", first, outputs_in_words(show, pair.on_first));
    alarm.advice = fmt::format("Check the sender of {}, and its cables.", backup);
    return with_victims(std::move(alarm), pair.on_first);
  }
  const std::string outputs = outputs_in_words(show, pair.on_backup);
  const bool is_absent = std::ranges::any_of(pair.on_backup, &Fed::lacks_unselected);
  alarm.advice = fmt::format("{} is {} run `corvane route revert {}`.", first,
                             is_absent ? "not arriving. Mend that, and then" : "arriving again. When you trust it,",
                             pair.on_backup.size() == 1 ? outputs : "OUTPUTS");
  if (pair.on_first.empty()) {
    alarm.title = fmt::format("{} is playing in place of {}", backup, first);
    alarm.effect = fmt::format("The backup plays on {} until the crew reverts it.", outputs);
  } else {
    alarm.cause = Cause::split_sources;
    alarm.title = fmt::format("Some outputs play {}, and others its backup {}", first, backup);
    alarm.effect = fmt::format("{} plays on {}, and {} on {}. Any difference between the two can be heard.", backup,
                               outputs, first, outputs_in_words(show, pair.on_first));
  }
  return with_victims(std::move(alarm), pair.on_backup);
}

}  // namespace

void find_backup_trouble(const show::Show& show, const Survey& survey, std::vector<Alarm>& alarms) {
  std::map<std::pair<std::string, std::string>, Pair> pairs;
  for (const control::ListedDevice& device : survey.devices) {
    for (const control::ListedRoute& listed : device.live ? *device.live : device.routes) {
      if (!listed.route.backup || listed.standing == control::Standing::unconfirmed) continue;
      Pair& pair = pairs[{listed.stream, listed.backup}];
      (listed.route.is_on_backup() ? pair.on_backup : pair.on_first).push_back({device.node, &listed});
    }
  }
  for (auto& [names, pair] : pairs) {
    Alarm alarm = alarm_for(show, names.first, names.second, std::move(pair));
    if (alarm.routes > 0) alarms.push_back(std::move(alarm));
  }
}

}  // namespace corvane::alarms
