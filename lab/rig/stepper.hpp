// The launcher's side of lockstep: it moves rig time on in steps, and names a node that never finishes its turn.
#pragma once

#include <vector>

#include "rig/process_plant.hpp"

namespace corvane::rig {

/// The length of a step. A frame waits up to one step at each node, and the show's latency must hold all those waits.
Duration lockstep_step(const show::Show& show);

class Stepper {
 public:
  /// `plant` was launched in lockstep, and outlives the stepper.
  Stepper(ProcessPlant& plant, Duration step);

  /// Gives the nodes every turn that is due before `time`, and then sets rig time to it. No node is in a turn on
  /// return.
  void run_until(TrueTime time);

 private:
  void await_turns(std::vector<NodeId>& nodes, int waits_for_a_hang);
  void keep_pace(TrueTime time);

  ProcessPlant& plant_;
  Lockstep lockstep_;
  Duration step_;
  TrueTime next_step_;
  HostTime paced_from_;  ///< when rig time would have been zero, had it never waited for anyone
  std::vector<NodeId> running_;
  std::vector<NodeId> in_turn_;
};

}  // namespace corvane::rig
