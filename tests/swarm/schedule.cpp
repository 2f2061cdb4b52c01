#include "swarm/schedule.hpp"

#include <algorithm>

#include "swarm/mischief.hpp"

namespace corvane::swarm {
namespace {

/// By when every link has been measured, if nothing has hindered that.
constexpr Duration kMeasured = 2s;

/// Each trial leaves out some kinds of trouble altogether, which lets the others go further.
std::vector<Mischief> draw_repertoire(Dice& dice) {
  const double share = dice.uniform(0.2, 1);
  std::vector<Mischief> repertoire;
  while (repertoire.empty()) {
    for (const Mischief& mischief : all_mischief(dice.harsh())) {
      if (dice.chance(share)) repertoire.insert(repertoire.end(), mischief.weight, mischief);
    }
  }
  return repertoire;
}

/// Faults that begin close together, so that each falls in the middle of the recovery from the one before. Now and
/// then they outlast the 10 s after which a wounded plant is held to its promises too.
Duration add_storm(const show::Show& show, const std::vector<Mischief>& repertoire, Dice& dice, Duration start,
                   std::vector<Event>& events) {
  const bool siege = dice.chance(dice.harsh() ? 0.4 : 0.25);
  const Duration width = dice.span(100ms, 4s);
  Duration end = start;
  for (int n = dice.between(1, dice.harsh() ? 10 : 6); n > 0; --n) {
    Event& event = events.emplace_back(Event{.at = start + from_seconds(dice.uniform() * seconds(width))});
    event.length = siege ? start + width + dice.span(11s, 13s) - event.at : dice.span(50ms, 6s);
    dice.one_of(repertoire).make({show, dice, event});
    end = std::max(end, event.at + event.length.value_or(0s));
  }
  return end;
}

/// Part of the plant stays off for longer than the rest has to play and to lock in. Returns when it comes on.
Duration add_partial_start(const show::Show& show, Dice dice, std::vector<Event>& events) {
  Event off{.length = dice.span(11s, 20s), .keys = "do = \"power-off\"\nnode = ["};
  const double share = dice.uniform(0.1, 0.7);
  std::vector<NodeId> clocks_left;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const show::Role role = show.nodes[node].role;
    if (dice.chance(role == show::Role::network_switch ? share / 3 : share)) {
      off.keys += fmt::format("\"{}\", ", show.nodes[node].name);
      off.rebooted.push_back(node);
    } else if (role == show::Role::grandmaster || role == show::Role::device) {
      clocks_left.push_back(node);
    }
  }
  off.keys += "]\n";
  if (off.rebooted.empty()) return {};
  events.push_back(off);
  // The storms may make the declaration false, by cutting off a voter that has power.
  if (!clocks_left.empty() && dice.chance(0.5)) {
    const std::string& name = show.nodes[dice.one_of(clocks_left)].name;
    events.push_back({.at = dice.span(1s, 6s), .keys = fmt::format("do = \"declare-off\"\nnode = \"{}\"\n", name)});
  }
  return *off.length;
}

/// An asymmetry shows only as a change of round trip. Where neither end of the link can remember the round trip from
/// before, no measurement can see it (docs/timing.md, "Limits"). The declared lengths stand in for that
/// memory in a surveyed show, and on a transparent switch's links.
bool is_unseeable(const show::Show& show, const Event& delay, const std::vector<Event>& events) {
  return !show.surveyed && std::ranges::any_of(delay.delayed, [&](LinkId link) {
    const auto forwards = [&](show::LinkEnd end) { return show.nodes[end.node].forwards_ptp(); };
    if (forwards(show.links[link].upper) || forwards(show.links[link].lower)) return false;
    return std::ranges::any_of(events, [&](const Event& other) {
      const bool forgets = std::ranges::count(other.rebooted, show.links[link].upper.node) > 0;
      return other.at < kMeasured || (forgets && other.at < delay.at + *delay.length);
    });
  });
}

std::string text_of(const Event& event) {
  const std::string length = event.length ? fmt::format("for = {}\n", quoted(*event.length)) : "";
  return fmt::format("\n[[event]]\nat = {}\n{}{}", quoted(event.at), length, event.keys);
}

}  // namespace

Schedule random_schedule(const show::Show& show, Dice dice, std::optional<Dice> partial) {
  const std::vector<Mischief> repertoire = draw_repertoire(dice);
  std::vector<Event> events;
  Duration healed = dice.chance(0.15) ? 0s : kMeasured + dice.span(100ms, 4s);
  for (int storms = dice.between(1, 3); storms > 0; --storms) {
    healed = add_storm(show, repertoire, dice, healed, events) + dice.span(10ms, 3s);
  }
  if (partial) healed = std::max(healed, add_partial_start(show, *partial, events));

  std::ranges::stable_sort(events, {}, &Event::at);
  std::string text;
  for (const Event& event : events) {
    if (!is_unseeable(show, event, events)) text += text_of(event);
  }
  return {text, healed, healed + kCalm + std::ranges::max(events, {}, &Event::aftermath).aftermath};
}

Duration add_link_storm(const show::Show& show, Dice& dice, Duration start, std::string& text) {
  std::vector<Event> events;
  const Duration end = add_storm(show, draw_repertoire(dice), dice, start, events);
  for (const Event& event : events) {
    if (event.delayed.empty() && event.keys.find("power-off") == std::string::npos) text += text_of(event);
  }
  return end;
}

}  // namespace corvane::swarm
