#include "alarms/blame.hpp"

#include <algorithm>
#include <set>

namespace corvane::alarms {
namespace {

constexpr std::size_t kMostPlaces = 3;

/// A light loss can spare a route for a while, so a healthy one clears a cable less than a sick one accuses it.
constexpr int kAccuses = 2;
constexpr int kClears = 1;

std::size_t index_of(const show::Hop& hop) { return 2 * hop.link + (hop.direction == show::Direction::up); }

/// One bad cable spoils routes in both directions, and the two groups have just that cable in common.
void add_place(std::vector<Suspects>& places, Suspects suspects) {
  const auto is_new = [&](LinkId link) { return std::ranges::count(suspects, link) == 0; };
  for (Suspects& earlier : places) {
    if (std::ranges::all_of(earlier, is_new)) continue;
    std::erase_if(earlier, is_new);
    return;
  }
  places.push_back(std::move(suspects));
}

}  // namespace

std::vector<Suspects> blame(const show::Show& show, std::span<const Trace> traces, Leg leg,
                            const std::function<bool(const Trace&)>& is_sick, bool is_rare) {
  std::set<StreamId> sick_streams;
  for (const Trace& trace : traces) {
    if (is_rare && is_sick(trace)) sick_streams.insert(trace.stream);
  }
  std::vector<int> scores(2 * show.links.size());
  std::vector<std::span<const show::Hop>> sick;
  for (const Trace& trace : traces) {
    if (trace.unseen || trace.is_foreign || trace.excused[leg]) continue;
    if (is_rare && !sick_streams.contains(trace.stream)) continue;
    const bool accuses = is_sick(trace);
    if (accuses) sick.emplace_back(trace.path[leg]);
    for (const show::Hop& hop : trace.path[leg]) scores[index_of(hop)] += accuses ? kAccuses : -kClears;
  }

  std::vector<Suspects> places;
  while (!sick.empty()) {
    const auto best = std::ranges::max_element(scores);
    if (*best <= 0) break;
    if (places.size() == kMostPlaces) return {};
    const auto first_explained = std::partition(sick.begin(), sick.end(), [&](std::span<const show::Hop> path) {
      return std::ranges::count(path, static_cast<std::size_t>(best - scores.begin()), index_of) == 0;
    });
    const std::span explained(first_explained, sick.end());
    Suspects suspects;
    for (const show::Hop& hop : explained.front()) {
      if (scores[index_of(hop)] == *best && std::ranges::count(suspects, hop.link) == 0) suspects.push_back(hop.link);
    }
    for (const std::span<const show::Hop> path : explained) {
      for (const show::Hop& hop : path) scores[index_of(hop)] -= kAccuses;
    }
    sick.erase(first_explained, sick.end());
    add_place(places, std::move(suspects));
  }
  return places;
}

}  // namespace corvane::alarms
