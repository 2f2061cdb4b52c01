// The launcher's main thread while a plant runs: it conducts the scenario, answers the crew, and measures the cost.
#pragma once

#include <string>

#include "rig/core_balancer.hpp"
#include "rig/dispatchers.hpp"
#include "rig/evidence_writers.hpp"
#include "rig/fleet/deputy.hpp"
#include "rig/fleet/fleet.hpp"
#include "rig/latest_status.hpp"
#include "rig/plant_requests.hpp"
#include "rig/process_plant.hpp"
#include "rig/stall_watch.hpp"
#include "rig/stepper.hpp"
#include "rig/usage.hpp"
#include "show/latency.hpp"
#include "worlds/conductor.hpp"
#include "worlds/recorder.hpp"

namespace corvane::rig {

class Launcher {
 public:
  /// Everything passed outlives it. Without a `recorder` no evidence is kept. Without a `fleet` it runs the whole show.
  Launcher(const show::Show& show, const show::Scenario& scenario, const worlds::RunOptions& options,
           ProcessPlant& plant, worlds::Recorder* recorder, worlds::Intercom* intercom, fleet::Fleet* fleet,
           std::span<const os::Core> cores);

  void start_balancer(const CoreAssignment& seating) {
    core_balancer_.emplace(plant_, seating, stalls_, show::latencies(show_).shortest);
  }
  void start_dispatchers(const CoreAssignment& seating) {
    dispatchers_.emplace(plant_.wake_table(), seating.stage(), clock_);
  }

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
  Result<PlantRequests::Injected> inject(const std::vector<std::string>& words, const show::Event& event);
  evidence::Measurements measure(TrueTime ended) const;

  const show::Show& show_;
  const show::Scenario& scenario_;
  const worlds::RunOptions& options_;
  ProcessPlant& plant_;
  worlds::Recorder* recorder_;
  fleet::Fleet* fleet_;
  RigClock clock_;
  LatestStatus board_;
  EvidenceWriters evidence_writers_;
  std::optional<Stepper> stepper_;
  StallWatch stalls_;
  std::optional<CoreBalancer> core_balancer_;
  std::optional<Dispatchers> dispatchers_;
  MemoryGauge memory_;
  Unrecorded unrecorded_;
  evidence::Sink& evidence_;
  std::unique_ptr<fleet::Share> share_;
  worlds::Conductor conductor_;
  std::optional<fleet::Deputy> deputy_;
  PlantRequests requests_;
  TrueTime next_progress_;
};

}  // namespace corvane::rig
