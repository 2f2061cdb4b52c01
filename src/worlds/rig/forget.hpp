// What a node's process can let go of once its node is assembled, so that its memory does not grow with the plant.
#pragma once

#include "show/show.hpp"

namespace corvane::rig {

/// The streams stay, because the crew may route any of them here, and a cable names those that it harms.
inline void forget_plant(show::Show& show) {
  show.nodes = std::vector<show::Node>();
  show.links = std::vector<show::Link>();
  show.routes = std::vector<show::Route>();
}

}  // namespace corvane::rig
