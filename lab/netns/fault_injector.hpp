// Makes the faults on links, with the same code as the rig, and records each packet that they harm.
#pragma once

#include <memory>
#include <vector>

#include "base/random.hpp"
#include "installed/run_clock.hpp"
#include "netns/bridged_network.hpp"
#include "physics/orders.hpp"
#include "physics/sources.hpp"

namespace corvane::netns {

using installed::RunClock;

/// A port's frames are diverted to this class's threads only while a fault lies on them. All others stay in the kernel.
class FaultInjector {
 public:
  struct Harm {
    NodeId node;
    evidence::Record record;
  };

  /// The references outlive the injector.
  static Result<std::unique_ptr<FaultInjector>> start(const show::Show& show, const physics::Sources& sources,
                                                      BridgedNetwork& network, RunClock clock);
  ~FaultInjector();

  // These take effect at the network's next apply().
  void begin(NodeId node, const physics::BeginLinkFault& fault, Random random);
  void end(NodeId node, evidence::FaultId fault);

  /// Ends the faults of a node that has lost its power, and loses the frames that they held.
  void forget(NodeId node);

  /// The Harmed records since the last call. For any thread.
  std::vector<Harm> take_harms();

  /// The diverted frames that a thread was too late for, and that no fault accounts for.
  std::uint64_t take_losses() const;

 private:
  class Worker;

  FaultInjector(const show::Show& show, BridgedNetwork& network);

  Worker& worker_for(show::LinkEnd port) const;

  const show::Show& show_;
  BridgedNetwork& network_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace corvane::netns
