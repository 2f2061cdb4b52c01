// How an event chooses its nodes or links: by name, by pattern or by role, so that one scenario runs on any show.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "show/show.hpp"

namespace corvane::show {

/// The part that a node plays.
enum class Part : std::uint8_t {
  any,
  grandmaster,  ///< the one that leads at the event's time
  backup,       ///< every other grandmaster
  candidate,    ///< every grandmaster, leading or not
  controller,
  device,
  sender,
  receiver,
  stage_box,
  console,
  camera,
  amplifier,
  led_processor,
  network_switch,
  root_switch,
  inner_switch,  ///< has an uplink and switches below it
  leaf_switch,   ///< has no switch below it
  uplink,        ///< every switch that has one
};

/// Keeps `count` of the matches: those from `first` on, or else a draw from the run's seed.
struct Pick {
  std::optional<std::int32_t> first;  ///< from 0, or back from the last, which is -1; wraps round in a small show
  std::uint32_t count = 1;
  std::uint64_t draw = 0;  ///< equal draws among equal matches pick the same
};

/// The nodes that pass every test given. Their links are their own: a host's two, or a switch's uplink.
struct Target {
  Part part = Part::any;
  std::vector<std::string> nodes;   ///< names or patterns
  std::vector<std::string> links;   ///< names or patterns
  std::vector<std::string> zones;   ///< names or patterns
  std::vector<std::string> except;  ///< names or patterns of nodes to leave out
  std::optional<Leg> network;       ///< keeps this network's switches, and this network's link of each host
  std::optional<Pick> pick;         ///< of nodes
};

/// What only the running plant knows.
struct Situation {
  std::uint64_t seed = 0;
  std::optional<NodeId> grandmaster;  ///< the present one
  std::set<NodeId> not_installed;     ///< hardware that only a later show file has. It is chosen only by name
};

/// In the show's order. Empty when nobody plays the part just now, as while no grandmaster leads.
std::vector<NodeId> resolve_nodes(const Show& show, const Target& target, const Situation& now);
std::vector<LinkId> resolve_links(const Show& show, const Target& target, const Situation& now);

}  // namespace corvane::show
