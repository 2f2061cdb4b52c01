#include "swarm/mischief.hpp"

#include <algorithm>
#include <numeric>

namespace corvane::swarm {
namespace {

using show::Role;

// ---- Targets

template <class... Args>
void say(Occasion on, fmt::format_string<Args...> format, Args&&... args) {
  on.event.keys += fmt::format(format, std::forward<Args>(args)...) + "\n";
}

/// Names the items with these numbers under `key`.
void list(Occasion on, std::string_view key, const auto& items, const std::vector<std::uint32_t>& ids) {
  std::string names;
  for (const std::uint32_t id : ids) names += fmt::format("{}\"{}\"", names.empty() ? "" : ", ", items[id].name);
  say(on, "{} = [{}]", key, names);
}

std::vector<NodeId> all_of(Occasion on, Role role) {
  std::vector<NodeId> found;
  for (NodeId node = 0; node < on.show.nodes.size(); ++node) {
    if (on.show.nodes[node].role == role) found.push_back(node);
  }
  return found;
}

NodeId any_of(Occasion on, Role role) { return on.dice.one_of(all_of(on, role)); }

/// Each with the same chance, and never none.
std::vector<std::uint32_t> some(Occasion on, const std::vector<std::uint32_t>& ids, double chance) {
  std::vector<std::uint32_t> kept;
  std::ranges::copy_if(ids, std::back_inserter(kept), [&](std::uint32_t) { return on.dice.chance(chance); });
  return kept.empty() ? std::vector{on.dice.one_of(ids)} : kept;
}

std::vector<LinkId> links_where(Occasion on, auto passes) {
  std::vector<LinkId> found;
  for (LinkId link = 0; link < on.show.links.size(); ++link) {
    if (passes(on.show.links[link])) found.push_back(link);
  }
  return found;
}

/// The cables that a random division of the plant would sever. Hosts mostly stay with their switches.
std::vector<LinkId> partition(Occasion on) {
  std::vector<bool> side(on.show.nodes.size());
  for (NodeId node = 0; node < side.size(); ++node) side[node] = on.dice.chance(0.5);
  for (const show::Link& link : on.show.links) {
    if (on.dice.chance(0.6)) side[link.lower.node] = side[link.upper.node];
  }
  return links_where(on, [&](const show::Link& link) { return side[link.lower.node] != side[link.upper.node]; });
}

std::vector<LinkId> draw_links(Occasion on) {
  const std::vector<LinkId> all = links_where(on, [](const show::Link&) { return true; });
  const Leg leg = on.dice.chance(0.5) ? Leg::red : Leg::blue;
  const std::vector<std::vector<LinkId>> choices{
      some(on, all, 0),
      some(on, all, 0.2),
      some(on, on.show.nodes[any_of(on, Role::grandmaster)].ports, 0.7),
      on.show.nodes[any_of(on, Role::device)].ports,
      on.show.nodes[any_of(on, Role::network_switch)].ports,
      links_where(on, [leg](const show::Link& link) { return link.network == leg; }),
      partition(on),
      partition(on),
  };
  const std::vector<LinkId> chosen = on.dice.one_of(choices);
  return chosen.empty() ? choices.front() : chosen;
}

/// Chooses links, and perhaps one direction, and perhaps timing alone.
std::vector<LinkId> on_links(Occasion on, std::string_view verb, bool partial = true) {
  const std::vector<LinkId> links = draw_links(on);
  say(on, "do = \"{}\"", verb);
  list(on, "link", on.show.links, links);
  if (partial && on.dice.chance(0.5)) say(on, "direction = \"{}\"", on.dice.chance(0.5) ? "up" : "down");
  if (partial && on.dice.chance(0.6)) say(on, "traffic = \"timing\"");
  return links;
}

/// Chooses nodes. It returns none when it aims at whoever leads.
std::vector<NodeId> on_nodes(Occasion on, std::string_view verb) {
  say(on, "do = \"{}\"", verb);
  if (on.dice.chance(0.3)) {
    say(on, "role = \"grandmaster\"");
    return {};
  }
  const Role role = on.dice.one_of<Role>({Role::grandmaster, Role::network_switch, Role::device});
  const std::vector<NodeId> nodes = some(on, all_of(on, role), on.dice.one_of<double>({0, 0, 0.5, 1}));
  list(on, "node", on.show.nodes, nodes);
  return nodes;
}

// ---- On links

void cut(Occasion on) { on_links(on, "cut"); }

void unplug(Occasion on) {
  on_links(on, "cut", false);
  say(on, "carrier_down = true");
}

void flap(Occasion on) {
  const bool carrier_down = on.dice.chance(0.5);
  on_links(on, "flap", !carrier_down);
  say(on, "down = {}\nup = {}", quoted(on.dice.span(10ms, 2s)), quoted(on.dice.span(10ms, 3s)));
  say(on, "carrier_down = {}", carrier_down);
}

void loss(Occasion on) {
  on_links(on, "loss");
  say(on, "share = {:.3f}\nburst = {}", on.dice.scale(0.01, 0.9), on.dice.one_of<int>({1, 1, 3, 10}));
}

void corrupt(Occasion on) {
  on_links(on, "corrupt");
  say(on, "share = {:.3f}", on.dice.scale(0.01, 0.9));
}

void delay(Occasion on) {
  on.event.delayed = on_links(on, "delay");
  say(on, "by = {}", quoted(on.dice.span(50ns, on.dice.chance(0.2) ? 600ms : 1ms)));
  if (on.dice.chance(0.4)) say(on, "ramp = {}", quoted(on.dice.span(100ms, 10s)));
}

/// The same both ways, which leaves a path sound.
void even_delay(Occasion on) {
  on.event.delayed = on_links(on, "delay", false);
  say(on, "by = {}\ntraffic = \"timing\"", quoted(on.dice.span(250ns, 2ms)));
  if (on.dice.chance(0.4)) say(on, "ramp = {}", quoted(on.dice.span(10ms, 2s)));
}

/// It may fall in step with the messages of a pulse, and take the same one every time.
void patterned_loss(Occasion on) {
  on_links(on, "loss");
  std::string pattern = "x";
  for (int n = on.dice.between(1, 15); n > 0; --n) pattern += on.dice.chance(0.15) ? 'x' : '.';
  say(on, "pattern = \"{}\"", pattern);
}

void jitter(Occasion on) {
  on.event.delayed = on_links(on, "jitter");
  say(on, "by = {}", quoted(on.dice.span(100ns, on.dice.chance(0.2) ? 300ms : 1ms)));
}

void duplicate(Occasion on) {
  on_links(on, "duplicate");
  say(on, "share = {:.2f}", on.dice.uniform(0.1, 1));
}

void replay(Occasion on) {
  on_links(on, "replay");
  say(on, "after = {}\nshare = {:.2f}", quoted(on.dice.span(1ms, 5s)), on.dice.uniform(0.1, 1));
}

/// Brief, as each of its frames must be simulated.
void flood(Occasion on) {
  say(on, "do = \"flood\"\ndirection = \"{}\"\nload = 1.2", on.dice.chance(0.5) ? "up" : "down");
  list(on, "link", on.show.links, {on.dice.one_of(draw_links(on))});
  on.event.length = std::min<Duration>(*on.event.length, 1s);
}

// ---- On nodes

void reboot(Occasion on) {
  on.event.rebooted = on_nodes(on, "power-off");
  say(on, "clock_error = {}", quoted(on.dice.span(1us, 48h) * (on.dice.chance(0.5) ? 1 : -1)));
  const auto disk = on.dice.one_of<std::string>({"kept", "kept", "empty", "older"});
  say(on, "disk = \"{}\"", disk);
  on.event.keeps_disks = disk == "kept";
}

/// A power cut to much of the site, after which show time may be founded anew and the rest must slew to it.
void black_out(Occasion on) {
  std::vector<NodeId> all(on.show.nodes.size());
  std::iota(all.begin(), all.end(), 0);
  on.event.rebooted = some(on, all, on.dice.uniform(0.5, 1));
  on.event.aftermath = 25s;  // two calendars may be 10 ms apart
  say(on, "do = \"power-off\"");
  list(on, "node", on.show.nodes, on.event.rebooted);
}

void freeze(Occasion on) { on_nodes(on, "freeze"); }

/// At up to half of the drift that a show declares by default, which is for the two ends of a link together.
void heat(Occasion on) {
  on_nodes(on, "heat");
  const Duration ramp = on.dice.span(1s, 8s);
  const double ppm = seconds(ramp) * on.dice.scale(0.01, 0.25) * (on.dice.chance(0.5) ? 1 : -1);
  say(on, "ppm = {:.4f}\nramp = {}", ppm, quoted(ramp));
}

void hand_over(Occasion on) {
  say(on, "do = \"take-over\"");
  list(on, "node", on.show.nodes, some(on, all_of(on, Role::grandmaster), 0.3));
  on.event.length.reset();
}

constexpr Mischief kMischief[] = {{cut, 6},        {unplug, 3},         {flap, 3},      {loss, 3},      {corrupt, 1},
                                  {delay, 5},      {jitter, 2},         {duplicate, 1}, {replay, 2},    {flood, 1},
                                  {reboot, 7},     {freeze, 4},         {heat, 2},      {hand_over, 1}, {black_out, 1},
                                  {even_delay, 5}, {patterned_loss, 2}, {hand_over, 3}};

/// The last few are for harsh trials alone.
constexpr std::size_t kUsualKinds = 15;

}  // namespace

void bad_stamps(Occasion on) {
  if (on.dice.chance(0.4)) {
    say(on, "do = \"bad-stamps\"\nnode = \"*\"");
  } else {
    on_nodes(on, "bad-stamps");
  }
  if (on.dice.chance(0.3)) return say(on, "by = {}", quoted(on.dice.span(10ns, on.dice.harsh() ? 10us : 100ns)));
  const double share = on.dice.harsh_chance(0.4) ? on.dice.scale(0.001, 0.3) : on.dice.scale(0.0002, 0.001);
  say(on, "by = {}\nshare = {:.5f}", quoted(on.dice.span(100ns, 1s)), share);
}

void bad_reference(Occasion on) {
  const int sign = on.dice.chance(0.5) ? 1 : -1;
  const auto verb = on.dice.one_of<std::string>({"lost", "jump", "drift", "drift"});
  say(on, "do = \"reference-{}\"\nrole = \"{}\"", verb,
      on.dice.one_of<std::string>({"grandmaster", "backup", "candidate"}));
  if (verb == "jump") say(on, "by = {}", quoted(on.dice.span(100ns, 1h) * sign));
  if (verb == "drift") say(on, "ppm = {:.3f}", on.dice.scale(0.1, 200) * sign);
  if (verb == "drift" && on.dice.chance(0.5)) say(on, "ramp = {}", quoted(on.dice.span(100ms, 20s)));
}

void asymmetry(Occasion on) {
  on.event.delayed = on_links(on, "delay", false);
  say(on, "traffic = \"timing\"\ndirection = \"{}\"", on.dice.chance(0.5) ? "up" : "down");
  say(on, "by = {}", quoted(on.dice.span(50ns, on.dice.chance(0.5) ? 2us : 200us)));
}

void longer_cable(Occasion on) {
  on.event.delayed = {on.dice.one_of(draw_links(on))};
  list(on, "link", on.show.links, on.event.delayed);
  say(on, "do = \"delay\"\ntraffic = \"timing\"\nby = {}", quoted(on.dice.span(100ns, 20us)));
}

std::span<const Mischief> all_mischief(bool harsh) {
  return std::span(kMischief).first(harsh ? std::size(kMischief) : kUsualKinds);
}

}  // namespace corvane::swarm
