// The launcher's threads that empty the nodes' rings into files, so that no node ever waits for a disk.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "rig/latest_status.hpp"
#include "rig/process_plant.hpp"
#include "rig/record_ring.hpp"
#include "worlds/recorder.hpp"

namespace corvane::rig {

class EvidenceWriters {
 public:
  /// Without a `recorder`, records reach only the board. Everything passed outlives them.
  /// They `seal_often` on a machine whose evidence must be good up to the second at which it may lose its power.
  EvidenceWriters(const show::Show& show, const worlds::RunOptions& options, const ProcessPlant& plant,
                  worlds::Recorder* recorder, LatestStatus& board, bool seal_often);

  /// Blocks until all that the nodes recorded before `time` has been copied. For lockstep, where rig time can wait.
  void await_copied(TrueTime time) const;

  /// Writes the last of everything, once the nodes have ended.
  void finish() { threads_.clear(); }

  /// A sentence for each node whose ring overflowed.
  std::vector<std::string> failures() const;

 private:
  template <class Round>
  void hire(Duration every, Round round);
  void attend_controller(NodeId node);
  void copy_evidence(NodeId node);
  void copy_taps(NodeId node);

  const show::Show& show_;
  const ProcessPlant& plant_;
  worlds::Recorder* recorder_;
  LatestStatus& board_;
  std::deque<std::atomic<TrueTime>> copied_;  ///< for each thread, when its last whole round began
  std::vector<std::jthread> threads_;
};

}  // namespace corvane::rig
