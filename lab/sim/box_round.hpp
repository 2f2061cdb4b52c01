// What a crew finds when it compares the boxes on the cables with the running show, because a request still waits.
#pragma once

#include <vector>

#include "control/controller_api.hpp"
#include "sim/virtual_plant.hpp"

namespace corvane::worlds::sim {

struct BoxRound {
  /// Nodes of the hardware that the show has, and where no box has been plugged in.
  std::vector<NodeId> missing;
  std::vector<std::string> switched_off;  ///< nodes of the show, or removed ones, none of whose boxes has power
  /// An apply gives each place whose box is gone to the free box on its cables, and names as off what truly is.
  /// A change is withdrawn if show time has gone back so far that it is armed for after the night.
  std::vector<control::Action> actions;
};

BoxRound check_boxes(const control::ControllerApi& leader, const VirtualPlant& plant, const show::Show& hardware,
                     const show::Inventory& inventory, Duration time_left);

}  // namespace corvane::worlds::sim
