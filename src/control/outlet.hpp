// Where both ends of the route protocol put their actions.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "base/key_value.hpp"
#include "control/keyring.hpp"
#include "wire/datagram.hpp"

namespace corvane::control {

inline constexpr std::uint16_t kUdpPort = wire::kControlPort;

/// Link-local, so that every switch floods it without IGMP.
inline constexpr wire::Ipv4 kBeaconGroup = wire::Ipv4::of(224, 0, 0, 200);

class Outlet {
 public:
  virtual ~Outlet() = default;

  virtual void send(Leg leg, Uid to, Bytes datagram) = 0;

  /// The same, but it is to wait behind audio in every queue.
  virtual void send_bulk(Leg leg, Uid to, Bytes datagram) { send(leg, to, datagram); }

  /// Whether the machine with those cards has shown that the node no longer runs on it. To be asked in every turn.
  virtual bool has_stopped(Uid /*node*/, PerLeg<std::uint64_t> /*cards*/) { return false; }

  /// Where the node was last heard from. Empty until it has been heard on both legs.
  virtual std::optional<PerLeg<wire::Ipv4>> addresses_of(Uid /*node*/) const { return std::nullopt; }
  virtual wire::Ipv4 address_of(Uid /*node*/, Leg /*leg*/) const { return {}; }

  /// One at a time. The answer comes in a later call, never within this one.
  virtual void commit(Transaction transaction) = 0;

  virtual KeyStore& keys() = 0;
};

}  // namespace corvane::control
