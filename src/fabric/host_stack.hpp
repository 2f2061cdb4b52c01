// A host's network stack: gives a Host its Network, over a red and a blue Ethernet port.
#pragma once

#include <memory>
#include <utility>

#include "fabric/host_port.hpp"
#include "platform/network.hpp"
#include "platform/platform.hpp"

namespace corvane::nodes {

class HostStack final : public platform::Node, public platform::Network {
 public:
  HostStack(const PerLeg<wire::Ipv4>& addresses, const platform::Platform& platform, platform::Ports& ports);

  /// The host is built on this stack, so it comes second, before the first turn.
  void attach(std::unique_ptr<platform::Host> host) { host_ = std::move(host); }

  void on_frame(PortId port, Bytes bytes, LocalTime arrived) override;
  void on_departure(PortId port, platform::StampTag tag, LocalTime departed) override;
  void on_carrier(PortId port, bool up) override;
  LocalTime run() override;
  bool is_at_ease() const override { return !stirred_ && host_->is_at_ease(); }

  wire::Ipv4 address(Leg leg) const override { return legs_[leg].address(); }
  void send(Leg leg, const wire::Datagram& datagram, platform::StampTag tag) override {
    legs_[leg].send(datagram, tag);
  }
  void join(Leg leg, wire::Endpoint group, wire::Ipv4 source) override;
  void leave(Leg leg, wire::Endpoint group, wire::Ipv4 source) override;
  void listen(std::uint16_t udp_port) override;

 private:
  platform::Clock& clock_;
  platform::Reporter& reporter_;
  platform::Ports& ports_;
  bool stirred_ = true;  ///< IGMP may have something to say
  PerLeg<fabric::HostPort> legs_;
  std::unique_ptr<platform::Host> host_;  ///< last, because it may leave its groups as it goes
};

}  // namespace corvane::nodes
