// The launcher's main thread while a plant runs: it conducts the scenario, answers the crew, and measures the cost.
#pragma once

#include <set>
#include <string>

#include "worlds/conductor.hpp"
#include "worlds/fleet/deputy.hpp"
#include "worlds/fleet/fleet.hpp"
#include "worlds/recorder.hpp"
#include "worlds/rig/board.hpp"
#include "worlds/rig/errands.hpp"
#include "worlds/rig/plant_status.hpp"
#include "worlds/rig/process_plant.hpp"
#include "worlds/rig/scribes.hpp"
#include "worlds/rig/stall_watch.hpp"
#include "worlds/rig/stepper.hpp"
#include "worlds/rig/understudies.hpp"
#include "worlds/rig/usage.hpp"
#include "worlds/rig/usher.hpp"

namespace corvane::rig {

class Launcher {
 public:
  /// Everything passed outlives it. Without a `recorder` no evidence is kept. Without a `fleet` it runs the whole show.
  Launcher(const show::Show& show, const show::Scenario& scenario, const worlds::RunOptions& options,
           ProcessPlant& plant, worlds::Recorder* recorder, worlds::Intercom* intercom, fleet::Fleet* fleet,
           std::span<const Core> cores);

  void call_usher(const Seating& seating) { usher_.emplace(plant_, seating, stalls_, show_.latency); }
  void call_understudies(const Seating& seating) { understudies_.emplace(plant_, seating, stalls_); }

  /// Until the scenario ends or on_progress says so. No node's process is left afterwards.
  Result<evidence::Measurements> run(bool rehearsal);

 private:
  struct Unrecorded final : evidence::Sink {
    void write(const evidence::Record&) override {}
  };

  void conduct();
  TrueTime advance();
  void wait_until(TrueTime time);
  bool show_progress(TrueTime now);
  void weigh_next_process();
  std::string answer(const std::string& request);
  Json inject(const std::vector<std::string>& words);
  evidence::Measurements measure(TrueTime ended) const;

  const show::Show& show_;
  const show::Scenario& scenario_;
  const worlds::RunOptions& options_;
  ProcessPlant& plant_;
  worlds::Recorder* recorder_;
  fleet::Fleet* fleet_;
  RigClock clock_;
  Board board_;
  Scribes scribes_;
  std::optional<Stepper> stepper_;
  StallWatch stalls_;
  std::optional<Understudies> understudies_;
  std::optional<Usher> usher_;
  MemoryGauge memory_;
  Unrecorded unrecorded_;
  evidence::Sink& evidence_;
  std::unique_ptr<fleet::Share> share_;
  worlds::Conductor conductor_;
  std::optional<fleet::Deputy> deputy_;
  Errands errands_;
  TrueTime next_progress_;
  std::size_t weighed_ = 0;
  std::set<std::string> orders_;  ///< the ids of those obeyed. The launcher presses the buttons, so it remembers them
};

}  // namespace corvane::rig
