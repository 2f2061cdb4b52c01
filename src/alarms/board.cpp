#include "alarms/board.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace corvane::alarms {
namespace {

/// The witnesses of one break speak within this of each other.
constexpr Duration kWitnessesAgree = 200ms;
/// A symptom can show before the break that causes it, and an election is over sooner than this.
constexpr Duration kCauseShows = 1200ms;
/// The cables of a node that has just come back take a moment to answer.
constexpr Duration kCablesWake = 2s;

bool is_break(const Alarm& alarm) { return alarm.cause <= Cause::node_lost; }

/// Whether `wider` is a break that accounts for `alarm`.
bool covers(const Alarm& wider, const Alarm& alarm) {
  const auto is_its = [&](LinkId link) { return std::ranges::count(wider.links, link) > 0; };
  return is_break(wider) && wider.key != alarm.key && std::ranges::any_of(alarm.links, is_its) &&
         (alarm.cause == Cause::cable_cut || alarm.cause == Cause::path_down || !is_break(alarm));
}

}  // namespace

std::string key_of(const Alarm& finding) {
  return fmt::format("{}{}{}", name(finding.cause), finding.key.empty() ? "" : " ", finding.key);
}

Duration Board::patience_for(const Alarm& finding) const {
  const auto mending = [&](const auto& each) { return each.second.shown && covers(each.second.alarm, finding); };
  if (std::ranges::any_of(entries_, mending)) return kCablesWake;
  return is_break(finding) ? kWitnessesAgree : kCauseShows;
}

/// A better explanation has been found, so this is no mending that has to last.
bool Board::is_overtaken(const Entry& entry, Duration now) const {
  return std::ranges::any_of(entries_, [&](const auto& each) {
    return each.second.shown && each.second.found == now && covers(each.second.alarm, entry.alarm);
  });
}

std::vector<Alarm> Board::post(std::vector<Alarm> findings, Duration now, std::vector<Change>& changes) {
  for (Alarm& finding : findings) {
    finding.key = key_of(finding);
    const auto [place, is_new] = entries_.try_emplace(finding.key);
    Entry& entry = place->second;
    finding.raised = is_new ? now : entry.alarm.raised;
    entry.found = now;
    entry.alarm.gone.reset();
    if (entry.shown && finding.severity < entry.alarm.severity && now - entry.this_bad < kBetterMustLast) continue;

    const bool news =
        entry.shown ? finding.severity > entry.alarm.severity : now - finding.raised >= patience_for(finding);
    entry = {std::move(finding), entry.shown || news, now, now};
    if (news) changes.emplace_back(Raised{entry.alarm});
  }

  std::vector<Alarm> standing;
  for (auto each = entries_.begin(); each != entries_.end();) {
    Entry& entry = each->second;
    if (entry.found != now) entry.alarm.gone = entry.found;
    const bool over =
        entry.found != now && (!entry.shown || now - entry.found >= kBetterMustLast || is_overtaken(entry, now));
    if (entry.shown && over) changes.emplace_back(Cleared{entry.alarm});
    if (entry.shown && !over) standing.push_back(entry.alarm);
    each = over ? entries_.erase(each) : std::next(each);
  }
  std::ranges::stable_sort(standing, {}, [](const Alarm& alarm) {
    return std::tuple(-static_cast<int>(alarm.severity), alarm.cause, alarm.raised);
  });
  return standing;
}

}  // namespace corvane::alarms
