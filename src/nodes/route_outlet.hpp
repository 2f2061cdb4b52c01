// Joins either end of the route protocol to a host's network and disk.
#pragma once

#include <map>

#include "base/overloaded.hpp"
#include "platform/network.hpp"
#include "platform/platform.hpp"
#include "routing/outlet.hpp"

namespace corvane::nodes {

/// Those at the other end of the protocol.
using Peers = std::map<NodeId, PerLeg<wire::Ipv4>>;

class RouteOutlet final : public routing::Outlet {
 public:
  RouteOutlet(Peers peers, const platform::Platform& platform, platform::Network& network)
      : peers_(std::move(peers)),
        clock_(platform.clock),
        disk_(platform.disk),
        keys_(platform.keys),
        network_(network) {
    network.listen(routing::kUdpPort);
  }

  static constexpr bool wants(const wire::Datagram& datagram) {
    return datagram.destination.port == routing::kUdpPort && !datagram.destination.address.is_multicast();
  }

  void send(Leg leg, NodeId to, Bytes datagram) override {
    const wire::Endpoint peer{peers_.at(to)[leg], routing::kUdpPort};
    network_.send(leg, {{.port = peer.port}, peer, wire::dscp_of(wire::Traffic::control), datagram},
                  platform::kNoStamp);
  }

  void commit(Transaction transaction) override {
    disk_.commit(std::move(transaction), clock_.now());
    poll_due_ = disk_.next_poll(clock_.now());
  }

  routing::KeyStore& keys() override { return keys_; }

  /// Tells `end` what the disk has done.
  template <class End>
  void poll_disk(End& end) {
    while (const auto event = disk_.poll(clock_.now())) {
      std::visit(Overloaded{[&](const platform::DiskOpened& opened) { end.on_opened(opened.contents); },
                            [&](const platform::DiskCommitted&) { end.on_committed(); },
                            [&](const platform::DiskFailed& failed) { end.on_failed(failed.why); },
                            [&](const platform::DiskFenced&) { end.on_fenced(); }},
                 *event);
    }
    poll_due_ = disk_.next_poll(clock_.now());
  }

  LocalTime poll_due() const { return poll_due_; }

 private:
  Peers peers_;
  platform::Clock& clock_;
  platform::Disk& disk_;
  routing::KeyStore& keys_;
  platform::Network& network_;
  LocalTime poll_due_;
};

}  // namespace corvane::nodes
