// A device and a controller on one box, where they share its addresses and the control plane's UDP port.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "base/key_value.hpp"
#include "platform/clock.hpp"
#include "platform/network.hpp"

namespace corvane::nodes {

/// Each is the same node as on a box of its own. What one sends to the other never leaves the process.
class CombinedHost final : public platform::Host {
 public:
  using Maker = std::function<std::unique_ptr<platform::Host>(platform::Network&)>;

  CombinedHost(platform::Network& network, platform::Clock& clock, const Maker& device, const Maker& controller);

  void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) override;
  void on_departure(Leg leg, platform::StampTag tag, LocalTime departed) override {
    device_.host->on_departure(leg, tag, departed);
  }
  void on_carrier(Leg leg, bool up) override;
  LocalTime run() override;

 private:
  struct Message {
    Leg leg = Leg::red;
    wire::Endpoint destination;
    Blob payload;
  };

  /// One of the two nodes, and its view of the network.
  class Side final : public platform::Network {
   public:
    explicit Side(CombinedHost& box) : box_(box) {}

    wire::Ipv4 address(Leg leg) const override { return box_.network_.address(leg); }
    void send(Leg leg, const wire::Datagram& datagram, platform::StampTag tag) override;
    void join(Leg leg, wire::Endpoint group, wire::Ipv4 source) override { box_.network_.join(leg, group, source); }
    void leave(Leg leg, wire::Endpoint group, wire::Ipv4 source) override { box_.network_.leave(leg, group, source); }
    void listen(std::uint16_t udp_port) override { box_.network_.listen(udp_port); }
    PerLeg<std::uint64_t> cards() const override { return box_.network_.cards(); }
    bool has_stopped(PerLeg<wire::Ipv4> addresses, PerLeg<std::uint64_t> cards) override {
      return box_.network_.has_stopped(addresses, cards);
    }

    std::vector<Message> for_the_other;
    std::unique_ptr<platform::Host> host;

   private:
    CombinedHost& box_;
  };

  LocalTime run_side(Side& side, Side& other);

  platform::Network& network_;
  platform::Clock& clock_;
  PerLeg<bool> carrier_;
  Uid controllers_uid_ = 0;  ///< as its own messages give it
  Side device_{*this};
  Side controller_{*this};
};

}  // namespace corvane::nodes
