// A switch process in a rehearsal of installed nodes: the product's, on modelled crystals, stamps and cables.
#pragma once

#include <span>

#include "installed/probe_channel.hpp"
#include "switching/switch_process.hpp"

namespace corvane::installed {

class SwitchProbes {
 public:
  /// One inherited descriptor for each switch's channel.
  static Result<SwitchProbes> attach(std::span<const int> descriptors);

  /// The switches are cabled as the plant is, which has every box that the night will bring.
  const show::Show& hardware() const { return run_.hardware; }

  /// What makes the modelled hardware of `plans`. It, this and `timer`, which may be null, outlive the switches.
  Result<switching::MakeHardware> model(std::span<switching::SwitchPlan> plans, TurnTimer* timer) const;

  /// As switching::run_switches(), until `stop` or the launcher says that the run is over.
  Result<> run(std::vector<switching::SwitchPlan> plans, switching::Options options,
               const std::function<bool()>& stop) const;

 private:
  const ProbeChannel* channel_of(NodeId node) const;

  std::vector<ProbeChannel> channels_;
  SharedRun run_;
};

}  // namespace corvane::installed
