// The one UDP socket by which a machine talks to all the others.
#pragma once

#include <optional>
#include <vector>

#include "rig/fleet/machine_slot.hpp"
#include "rig/rig_clock.hpp"
#include "trunk/udp_socket.hpp"

namespace corvane::fleet {

class TunnelSocket {
 public:
  struct Datagram {
    Bytes bytes;  ///< until the next receive()
    rig::HostTime arrived;
  };

  /// Looks every machine's address up, once.
  static Result<TunnelSocket> open(const MachineSlot& slot, Duration latency);

  /// One that the host refuses is lost like any other, and counted as such by its recipient.
  void send(MachineId to, Bytes datagram) const;
  std::optional<Datagram> receive();

 private:
  std::unique_ptr<trunk::UdpSocket> socket_;
  std::vector<wire::Endpoint> addresses_;
};

}  // namespace corvane::fleet
