// The loop of `corvane switch`: turns on the machine's clock, the sleeps between them, and the log of what was lost.
#pragma once

#include "switching/hardware.hpp"

namespace corvane::switching {

struct Options {
  std::optional<Duration> tick;  ///< in place of SwitchPlan::tick()
  MakeHardware make_hardware = make_machine_hardware;
};

/// Puts what many ports need on huge pages, since each turn visits them all. The process must have one thread.
void prepare_heap(std::span<const SwitchPlan> plans);

/// Runs on this thread until `stop`, which is asked after each turn.
Result<> run_switches(std::vector<SwitchPlan> plans, const Options& options, const std::function<bool()>& stop);

}  // namespace corvane::switching
