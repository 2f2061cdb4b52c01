// The rig's own choices, which change what a run costs and how late it is, but nothing that is modelled.
#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "show/show.hpp"
#include "worlds/intercom.hpp"

namespace corvane::rig {

/// Where one controller is found, the same in each of its lives.
struct ControllerPost {
  std::string api;
  std::string store;
  std::vector<std::string> arguments;  ///< that tell its process so
};

enum class CableKind { sockets, memory };

struct Settings {
  std::optional<CableKind> cables;  ///< else run_rig() chooses
  std::optional<Duration> switch_tick;
  std::optional<Duration> host_tick;
  std::size_t bundle_bytes = 16'000;  ///< the longest datagram on a cable
  bool rehearsal = true;              ///< `status` and `fault` prefer a plant that is not one
  std::map<NodeId, ControllerPost> controllers;
  worlds::Intercom* intercom = nullptr;  ///< to them, for the crew's events

  /// Between a node's turns. Turns are costly, so a show with latency to spare takes fewer.
  Duration tick_of(const show::Show& show, NodeId node) const {
    const bool relaxed = show.latency >= 50ms;
    if (show.nodes[node].role == show::Role::network_switch) return switch_tick.value_or(relaxed ? 1000us : 250us);
    return host_tick.value_or(relaxed ? 2ms : 1ms);
  }
};

}  // namespace corvane::rig
