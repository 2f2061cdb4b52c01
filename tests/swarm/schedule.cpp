#include "swarm/schedule.hpp"

#include <algorithm>

#include "base/timeline.hpp"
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

/// The crew accepts the new cable once nothing else delays it, and it must then be as good as any.
Duration add_longer_cable(const show::Show& show, Dice& dice, Duration healed, std::vector<Event>& events) {
  Event swap{.at = std::max(healed, kMeasured) + 100ms, .length = dice.span(15s, 18s)};
  longer_cable({show, dice, swap});
  const show::Link& link = show.links[swap.delayed.front()];
  const show::LinkEnd end = dice.chance(0.5) ? link.upper : link.lower;
  const auto on = [&](std::string_view verb, show::LinkEnd which) {
    return fmt::format("do = \"{}\"\nnode = \"{}\"\n", verb, show.nodes[which.node].name);
  };
  for (const show::LinkEnd each : {link.upper, link.lower}) {
    events.push_back({.at = swap.at - 50ms, .length = 100ms, .keys = on("power-off", each), .rebooted = {each.node}});
  }
  events.push_back(
      {.at = swap.at + dice.span(1s, 3s), .keys = on("accept-cable", end) + fmt::format("port = {}\n", end.port)});
  events.push_back(swap);
  return swap.at + *swap.length;
}

/// Returns when the calm begins.
Duration add_clock_faults(const show::Show& show, Dice dice, Duration healed, std::vector<Event>& events) {
  const auto add = [&](void (*make)(Occasion), int count) {
    for (; count > 0; --count) {
      Event& event = events.emplace_back(Event{.at = dice.chance(0.25) ? 0s : share_of(healed, dice.uniform())});
      event.length = 1ms + share_of(healed - event.at, dice.chance(0.5) ? 1 : dice.uniform());
      make({show, dice, event});
    }
  };
  if (dice.chance(0.3)) add(bad_stamps, dice.between(1, 2));
  if (std::ranges::any_of(show.nodes, &show::Node::reference)) add(bad_reference, dice.between(0, 3));
  return dice.chance(0.05) ? add_longer_cable(show, dice, healed, events) : healed;
}

/// An asymmetry shows only as a change of round trip. Where neither end of the link can remember the round trip from
/// before, no measurement can see it (docs/design/timing.md, "Asymmetry"). The declared lengths stand in for that
/// memory in a surveyed show, and on a transparent switch's links.
bool is_unseeable(const show::Show& show, const Event& delay, const std::vector<Event>& events, bool trusts_disks) {
  return !show.surveyed && std::ranges::any_of(delay.delayed, [&](LinkId link) {
    const auto forwards = [&](show::LinkEnd end) { return show.nodes[end.node].forwards_ptp(); };
    if (forwards(show.links[link].upper) || forwards(show.links[link].lower)) return false;
    return std::ranges::any_of(events, [&](const Event& other) {
      const bool forgets =
          std::ranges::count(other.rebooted, show.links[link].upper.node) > 0 && !(trusts_disks && other.keeps_disks);
      return other.at < kMeasured || (forgets && other.at < delay.at + *delay.length);
    });
  });
}

std::string text_of(const Event& event) {
  const std::string length = event.length ? fmt::format("for = {}\n", quoted(*event.length)) : "";
  return fmt::format("\n[[event]]\nat = {}\n{}{}", quoted(event.at), length, event.keys);
}

}  // namespace

Schedule random_schedule(const show::Show& show, Dice dice, std::optional<Dice> partial, std::optional<Dice> clocks,
                         bool unseen_delays) {
  const std::vector<Mischief> repertoire = draw_repertoire(dice);
  std::vector<Event> events;
  Duration healed = dice.chance(unseen_delays ? 0.6 : 0.15) ? 0s : kMeasured + dice.span(100ms, 4s);
  for (int storms = dice.between(1, 3); storms > 0; --storms) {
    healed = add_storm(show, repertoire, dice, healed, events) + dice.span(10ms, 3s);
  }
  if (partial) healed = std::max(healed, add_partial_start(show, *partial, events));
  if (clocks) healed = add_clock_faults(show, *clocks, healed, events);

  std::ranges::stable_sort(events, {}, &Event::at);
  std::string text;
  for (const Event& event : events) {
    if (unseen_delays || !is_unseeable(show, event, events, clocks.has_value())) text += text_of(event);
  }
  return {text, healed, healed + kCalm + std::ranges::max(events, {}, &Event::aftermath).aftermath};
}

std::string random_asymmetries(const show::Show& show, Duration healed, Dice dice) {
  std::string text;
  for (int n = dice.between(1, 3); n > 0; --n) {
    Event event{.length = 1ms + share_of(healed, dice.chance(0.7) ? 1 : dice.uniform())};
    asymmetry({show, dice, event});
    text += text_of(event);
  }
  return text;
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
