// What the launcher tells a node's process before it starts, the same in each of its lives.
#pragma once

#include <string>
#include <string_view>

#include "worlds/rig/seating.hpp"
#include "worlds/rig/socket_cables.hpp"
#include "worlds/run.hpp"

namespace corvane::rig {

/// A new field needs its name in briefing.cpp too.
struct Briefing {
  NodeId node = 0;
  int show = -1;  ///< the descriptor of shared memory with the show's text, so that editing its file changes nothing
  worlds::RunOptions options;
  Wiring wiring;
  Seat seat;
  Duration tick{};         ///< between its turns
  std::size_t frames = 0;  ///< to make room for
};

std::string encode(const Briefing& briefing);
Briefing decode_briefing(std::string_view text);

}  // namespace corvane::rig
