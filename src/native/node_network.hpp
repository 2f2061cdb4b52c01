// A node's red and blue legs, as the network that its protocols run on.
#pragma once

#include <memory>

#include "base/relaxed.hpp"
#include "native/network_leg.hpp"
#include "native/peer_exit_probe.hpp"
#include "native/time_sources.hpp"
#include "native/wake_interval.hpp"
#include "recording/status_recorder.hpp"

namespace corvane::native {

/// Only control calls it.
class NodeNetwork final : public platform::Network, public recording::DiscardCounter {
 public:
  struct Settings {
    PerLeg<std::string> interfaces;      ///< see Options::interfaces
    PerLeg<wire::Ipv4> fixed_addresses;  ///< zero where any will do
    bool sockets_only = false;           ///< see Options::sockets
    PortStamps* port_stamps = nullptr;   ///< of memory ports. Null if they are exact
  };

  /// One network is enough. The other is taken up when it comes.
  static Result<std::unique_ptr<NodeNetwork>> open(const Settings& settings);

  NetworkLeg& leg(Leg which) { return *legs_[which]; }

  /// When the first lane's timer last woke it, if that is on a grid of milliseconds. Only that lane writes it.
  Relaxed<TrueTime>& lane_woke() { return lane_woke_; }

  bool is_on_memory_ports() const { return is_on_memory_ports_; }

  /// Of the grid on the machine's clock on which the node's threads wake, or zero. Any thread may ask.
  Duration wake_interval() const { return wake_interval_.get(); }
  void set_shortest_latency(Duration latency) { told_latency_ = latency; }

  /// Any thread may raise it, to end wait().
  WakeEvent& control_wake() { return woken_; }

  /// Sleeps until `until` at most.
  void wait(TrueTime until, Sleep sleep);

  /// After each wait().
  void collect(Turn& turn);

  /// The last thing that a leg was refused since the last call.
  std::optional<Error> take_trouble();

  wire::Ipv4 address(Leg leg) const override { return legs_[leg]->address(); }
  void send(Leg leg, const wire::Datagram& datagram, platform::StampTag tag) override {
    legs_[leg]->send(datagram, tag);
  }
  void join(Leg leg, wire::Endpoint group, wire::Ipv4 source) override { legs_[leg]->join(group, source); }
  void leave(Leg leg, wire::Endpoint group, wire::Ipv4 source) override { legs_[leg]->leave(group, source); }
  void listen(std::uint16_t udp_port) override;
  PerLeg<std::uint64_t> cards() const override;
  bool has_stopped(PerLeg<wire::Ipv4> addresses, PerLeg<std::uint64_t> cards) override;

  void count_discard(PortId port, platform::Discard why) override;

 private:
  NodeNetwork() = default;

  Result<std::unique_ptr<NetworkLeg>> open_leg(Leg leg, const Settings& settings);

  void follow_latency(TrueTime now);

  WakeEvent woken_;
  PortStamps exact_stamps_;
  PerLeg<std::unique_ptr<NetworkLeg>> legs_;
  std::optional<PeerExitProbe> exit_probe_;  ///< if both legs are the kernel's
  std::vector<pollfd> watched_;
  bool is_on_memory_ports_ = false;
  Relaxed<TrueTime> lane_woke_;
  Relaxed<Duration> wake_interval_;
  Duration told_latency_{};
  ShortestLatency shortest_latency_;
};

}  // namespace corvane::native
