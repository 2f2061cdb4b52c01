// Installed nodes in network namespaces, on kernel bridges.
#pragma once

#include "installed/native_plant.hpp"
#include "netns/fault_injector.hpp"
#include "netns/frame_socket.hpp"

namespace corvane::netns {

/// Power off also takes away every carrier.
class BridgedPlant final : public installed::NativePlant {
 public:
  /// The references outlive the plant. Writes ptp4l's configurations, and taps the links of --pcap.
  static Result<std::unique_ptr<BridgedPlant>> open(const Parts& parts, BridgedNetwork& network, FaultInjector& faults);

  void power_off(NodeId node) override;
  void set_frozen(NodeId node, bool frozen) override;
  void order(NodeId node, const physics::Order& order) override;
  Result<> check(const show::Event& event) const override;

  /// Also makes the step's changes to the network.
  void settle(TrueTime since) override;
  void relay() override;
  void measure(evidence::Measurements& measured) const override;

 private:
  BridgedPlant(const Parts& parts, BridgedNetwork& network, FaultInjector& faults)
      : NativePlant(parts, false), network_(network), faults_(faults) {}

  Connection connection_of(NodeId host) const override;
  Result<> start_switch(NodeId node) override;
  Result<> open_tap();
  show::LinkEnd switch_end(show::LinkEnd port) const;

  BridgedNetwork& network_;
  FaultInjector& faults_;
  std::map<NodeId, std::vector<std::string>> ptp4l_;  ///< the command of each switch that has a clock
  std::optional<FrameSocket> tap_;
  std::atomic<std::uint64_t> lost_taps_ = 0;
  std::uint64_t lost_frames_ = 0;

  /// The steps whose changes to the network took longer than the checker allows an order: when each began and ended.
  std::vector<std::pair<Duration, Duration>> late_changes_;
  std::vector<std::string> failures_;
};

/// The scenario's word for an event that needs modelled hardware: a crystal, a card's stamps or a GNSS receiver.
std::optional<std::string_view> unsupported(const show::Event& event);

}  // namespace corvane::netns
