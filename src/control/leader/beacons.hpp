// A controller's signs of life: its beacons to the nodes, and its reports and claims to the other controllers.
#pragma once

#include <optional>
#include <string_view>

#include "control/leader/leader_role.hpp"
#include "control/status_report.hpp"

namespace corvane::control {

class Beacons {
 public:
  /// The nodes get beacons only if `calls_nodes`, because addresses are not fixed.
  Beacons(const ControllerParts& parts, LeaderRole& role, Life life, bool calls_nodes);

  /// This controller's own, which its beacons state.
  void set_addresses(PerLeg<wire::Ipv4> addresses) { addresses_ = addresses; }
  void set_build(std::string_view name) { greeting_.build = name; }

  bool calls_nodes() const { return calls_nodes_; }
  /// This controller's own status, as the node at that position.
  Notice own_notice(NodeId node) const { return {node, {0s, 0s}, greeting_, addresses_}; }
  bool leaves_nodes_to_namesake() const;

  void hear(Uid controller, const Beacon& beacon);
  /// Another controller doubts that this one's report is fresh.
  void answer(const Order& challenge);
  /// The next run() sends.
  void hurry() { greet_at_ = now_(); }

  LocalTime run();

 private:
  const ControllerShow& show_;
  KeyServer& key_server_;
  Outlet& outlet_;
  const std::function<LocalTime()>& now_;
  LeaderRole& role_;
  bool calls_nodes_;
  PerLeg<wire::Ipv4> addresses_;
  StatusReport greeting_;
  LocalTime greet_at_;
  std::optional<LocalTime> namesake_heard_;  ///< another machine that runs as this controller, and may lead
};

}  // namespace corvane::control
