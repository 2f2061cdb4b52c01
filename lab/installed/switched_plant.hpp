// Installed nodes on `corvane switch`, with modelled crystals, stamps and cables.
#pragma once

#include <map>

#include "installed/native_plant.hpp"
#include "installed/socket_folder.hpp"

namespace corvane::installed {

/// A host's cables are modelled, in both directions, by the switches that they lead to.
class SwitchedPlant final : public NativePlant {
 public:
  SwitchedPlant(const Parts& parts, std::vector<SwitchGroup> groups);

  void power_off(NodeId node) override;
  void order(NodeId node, const physics::Order& order) override;
  Result<> check(const show::Event& event) const override;

 private:
  Connection connection_of(NodeId host) const override;
  Result<> start_switch(NodeId node) override;
  NodeId runner_of(NodeId node) const override;
  bool needs_process(NodeId node) const override;

  bool is_switch(NodeId node) const { return group_of_.contains(node); }
  const SwitchGroup& group_of(NodeId node) const { return groups_[group_of_.at(node)]; }
  void send_to_switch(NodeId host, PortId port, const physics::Order& order);
  void end_link_fault(NodeId host, evidence::FaultId fault);

  std::vector<SwitchGroup> groups_;
  std::map<NodeId, std::size_t> group_of_;
  SocketFolder sockets_;

  /// By host. A switch that restarts must be told of them again.
  std::vector<std::vector<physics::BeginLinkFault>> link_faults_;
};

}  // namespace corvane::installed
