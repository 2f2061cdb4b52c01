// What a crew does because a request still waits, or spares have no vote. It looks only at the boxes that the
// controller cannot reach, which the alarms tell it to check, and gives only the commands that a reply advises.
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

/// Advice that has failed three times is not followed again, so a request that is stuck through those fails its night.
class AdviceToFollow {
 public:
  /// Of the latest `replies` to the requests that wait: all, or after the third round those that are new since then.
  std::vector<std::string> in_next_round(std::vector<std::string> replies);

 private:
  int rounds_ = 0;
  std::vector<std::string> of_third_round_;
};

/// Whether a device says that too few voters can be heard, while some box has no place.
bool lacks_the_spares_votes(const control::ControllerApi& leader);

/// `replies` are the latest to the requests that wait.
BoxRound check_boxes(const control::ControllerApi& leader, const std::vector<std::string>& replies,
                     const VirtualPlant& plant, const show::Show& hardware, const show::Inventory& inventory,
                     Duration time_left);

}  // namespace corvane::worlds::sim
