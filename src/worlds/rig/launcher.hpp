// The launcher's main thread while a plant runs: it conducts the scenario, answers the crew, and measures the cost.
#pragma once

#include <string>

#include "worlds/conductor.hpp"
#include "worlds/recorder.hpp"
#include "worlds/rig/board.hpp"
#include "worlds/rig/errands.hpp"
#include "worlds/rig/process_plant.hpp"
#include "worlds/rig/scribes.hpp"
#include "worlds/rig/stall_watch.hpp"
#include "worlds/rig/usage.hpp"

namespace corvane::rig {

class Launcher {
 public:
  /// Everything passed outlives it. Without a `recorder` no evidence is kept.
  Launcher(const show::Show& show, const show::Scenario& scenario, const worlds::RunOptions& options,
           ProcessPlant& plant, worlds::Recorder* recorder, worlds::Intercom* intercom, std::span<const Core> cores);

  /// Until the scenario ends or on_progress says so. No node's process is left afterwards.
  Result<evidence::Measurements> run(bool rehearsal);

 private:
  struct Unrecorded final : evidence::Sink {
    void write(const evidence::Record&) override {}
  };

  void conduct();
  bool show_progress(TrueTime now);
  void weigh_next_process();
  std::string answer(const std::string& request);
  evidence::Measurements measure(TrueTime ended) const;

  const show::Show& show_;
  const show::Scenario& scenario_;
  const worlds::RunOptions& options_;
  ProcessPlant& plant_;
  RigClock clock_;
  Board board_;
  Scribes scribes_;
  StallWatch stalls_;
  MemoryGauge memory_;
  Unrecorded unrecorded_;
  worlds::Conductor conductor_;
  Errands errands_;
  TrueTime next_progress_;
  std::size_t weighed_ = 0;
};

}  // namespace corvane::rig
