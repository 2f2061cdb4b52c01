// What a node's process can let go of once its node is assembled, so that its memory does not grow with the plant.
#pragma once

#include "show/show.hpp"

namespace corvane::rig {

/// A route brings its stream's description with it, and physics::Sources has the rest.
inline void forget_plant(show::Show& show) {
  show.nodes = std::vector<show::Node>();
  show.links = std::vector<show::Link>();
  show.streams = std::vector<show::Stream>();
  show.routes = std::vector<show::Route>();
}

}  // namespace corvane::rig
