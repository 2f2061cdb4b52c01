// Joins either end of the route protocol to a host's network and disk.
#pragma once

#include "base/overloaded.hpp"
#include "control/transport.hpp"
#include "nodes/address_book.hpp"
#include "platform/network.hpp"
#include "platform/platform.hpp"

namespace corvane::nodes {

class RouteOutlet final : public control::Outlet {
 public:
  RouteOutlet(const AddressBook& peers, const platform::Platform& platform, platform::Network& network)
      : peers_(peers), clock_(platform.clock), disk_(platform.disk), keys_(platform.keys), network_(network) {
    network.listen(control::kUdpPort);
  }

  static constexpr bool wants(const wire::Datagram& datagram) {
    const auto [address, port] = datagram.destination;
    return port == control::kUdpPort && (!address.is_multicast() || address == control::kBeaconGroup);
  }

  void join_beacons() {
    for (const Leg leg : kLegs) network_.join(leg, {control::kBeaconGroup, control::kUdpPort}, {});
  }

  void send(Leg leg, Uid to, Bytes datagram) override { send_marked(leg, to, datagram, network_.marks().control); }
  void send_bulk(Leg leg, Uid to, Bytes datagram) override { send_marked(leg, to, datagram, network_.marks().video); }

  std::optional<PerLeg<wire::Ipv4>> addresses_of(Uid node) const override {
    const std::optional<wire::Ipv4> red = peers_.find(node, Leg::red);
    const std::optional<wire::Ipv4> blue = peers_.find(node, Leg::blue);
    if (!red || !blue) return std::nullopt;
    return PerLeg<wire::Ipv4>{*red, *blue};
  }

  wire::Ipv4 address_of(Uid node, Leg leg) const override { return peers_.find(node, leg).value_or(wire::Ipv4{}); }

  bool has_stopped(Uid node, PerLeg<std::uint64_t> cards) override {
    const std::optional<PerLeg<wire::Ipv4>> addresses = addresses_of(node);
    return addresses && network_.has_stopped(*addresses, cards);
  }

  void commit(Transaction transaction) override {
    disk_.commit(std::move(transaction), clock_.now());
    poll_due_ = disk_.next_poll(clock_.now());
  }

  control::KeyStore& keys() override { return keys_; }

  /// Tells `end` what the disk has done.
  template <class End>
  void poll_disk(End& end) {
    while (const auto event = disk_.poll(clock_.now())) {
      std::visit(Overloaded{[&](const platform::DiskOpened& opened) {
                              if constexpr (requires { end.on_opened(opened.contents, opened.cluster); }) {
                                end.on_opened(opened.contents, opened.cluster);
                              } else {
                                end.on_opened(opened.contents);
                              }
                            },
                            [&](const platform::DiskFollowed& followed) {
                              if constexpr (requires { end.on_followed(followed.contents); })
                                end.on_followed(followed.contents);
                            },
                            [&](const platform::DiskCommitted&) { end.on_committed(); },
                            [&](const platform::DiskFailed& failed) { end.on_failed(failed.why); },
                            [&](const platform::DiskFenced&) { end.on_fenced(); }},
                 *event);
    }
    poll_due_ = disk_.next_poll(clock_.now());
  }

  LocalTime poll_due() const { return poll_due_; }

  /// Set while a datagram is being handled, so that an immediate answer goes to where that came from.
  struct Origin {
    Uid peer = 0;
    Leg leg = Leg::red;
    wire::Ipv4 address;
  };
  std::optional<Origin> answering;

 private:
  /// Nothing is sent to a peer whose address is not known yet.
  void send_marked(Leg leg, Uid to, Bytes datagram, std::uint8_t dscp) {
    auto address = control::ControlTransport::is_multicast(to) ? control::kBeaconGroup : peers_.find(to, leg);
    // A node's box has a name of its own, whose address is not known until it has reported under that.
    if (answering && answering->leg == leg && (answering->peer == to || !address)) address = answering->address;
    if (!address) return;
    const wire::Endpoint peer{*address, control::kUdpPort};
    network_.send(leg, {{.port = peer.port}, peer, dscp, datagram}, platform::kNoStamp);
  }

  const AddressBook& peers_;
  platform::Clock& clock_;
  platform::Disk& disk_;
  control::KeyStore& keys_;
  platform::Network& network_;
  LocalTime poll_due_;
};

}  // namespace corvane::nodes
