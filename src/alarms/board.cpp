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

/// Whether `wider` is a break that accounts for `alarm`.
bool covers(const Alarm& wider, const Alarm& alarm) {
  const auto is_its = [&](LinkId link) { return std::ranges::count(wider.links, link) > 0; };
  return is_break(wider) && wider.key != alarm.key &&
         ((wider.cause == Cause::zone_down && alarm.cause != Cause::zone_down) || alarm.cause == Cause::cable_cut ||
          alarm.cause == Cause::path_down || !is_break(alarm)) &&
         std::ranges::any_of(alarm.links, is_its);
}

}  // namespace

std::string key_of(const Alarm& finding) {
  return fmt::format("{}{}{}", name(finding.cause), finding.key.empty() ? "" : " ", finding.key);
}

bool Board::is_covered(const Alarm& alarm, const Breaks& breaks, Duration since) {
  return std::ranges::any_of(alarm.links, [&](LinkId link) {
    const auto [first, last] = breaks.equal_range(link);
    return std::any_of(first, last, [&](const auto& each) {
      return each.second->found >= since && covers(each.second->alarm, alarm);
    });
  });
}

Duration Board::patience_for(const Alarm& finding, const Breaks& breaks) {
  if (is_covered(finding, breaks, Duration::min())) return kCablesWake;
  return is_break(finding) ? kWitnessesAgree : kCauseShows;
}

void Board::end(const std::string& key, std::vector<Change>& changes) {
  auto ended = entries_.extract(key);
  if (!ended || !ended.mapped().shown) return;
  ended.mapped().alarm.gone = ended.mapped().found;
  changes.emplace_back(Cleared{ended.mapped().alarm});
}

std::vector<Alarm> Board::post(std::vector<Alarm> findings, Duration now, std::vector<Change>& changes, bool is_blind) {
  Breaks breaks;
  const auto note = [&](const Entry& entry) {
    if (!entry.shown || !is_break(entry.alarm)) return;
    for (const LinkId link : entry.alarm.links) breaks.emplace(link, &entry);
  };
  for (const auto& [key, entry] : entries_) note(entry);
  for (Alarm& finding : findings) {
    finding.key = key_of(finding);
    const auto [place, is_new] = entries_.try_emplace(finding.key);
    Entry& entry = place->second;
    finding.raised = !is_new ? entry.alarm.raised : finding.raised == 0s ? now : finding.raised;
    entry.found = now;
    entry.alarm.gone.reset();
    if (entry.shown && finding.severity < entry.alarm.severity && now - entry.this_bad < kBetterMustLast) continue;
    // A known break on one network is not blamed for a new failure before that failure's own cause can have shown.
    if (entry.shown && is_break(finding) && finding.network && finding.severity == Severity::failing &&
        entry.alarm.severity != Severity::failing) {
      entry.worse_since = entry.worse_since.value_or(now);
      if (now - *entry.worse_since < kCauseShows) continue;
    }

    const bool news =
        entry.shown ? finding.severity > entry.alarm.severity : now - finding.raised >= patience_for(finding, breaks);
    entry = {std::move(finding), entry.shown || news, now, now};
    note(entry);
    if (news) changes.emplace_back(Raised{entry.alarm});
  }

  std::vector<Alarm> standing;
  std::vector<std::string> ended;
  for (auto& [key, entry] : entries_) {
    if (entry.found != now) entry.alarm.gone = entry.found;
    // Where a better explanation has been found, this is no mending that has to last.
    const bool covered = entry.found != now && is_covered(entry.alarm, breaks, now);
    const bool over = covered || (entry.found != now && (!entry.shown || now - entry.found >= kBetterMustLast));
    if (entry.shown && over) changes.emplace_back(Cleared{entry.alarm, covered || is_blind});
    if (entry.shown && !over) standing.push_back(entry.alarm);
    if (over) ended.push_back(key);
  }
  for (const std::string& key : ended) entries_.erase(key);
  std::ranges::stable_sort(standing, {}, [](const Alarm& alarm) {
    return std::tuple(-static_cast<int>(alarm.severity), alarm.cause != Cause::zone_down, alarm.cause, alarm.raised);
  });
  return standing;
}

}  // namespace corvane::alarms
