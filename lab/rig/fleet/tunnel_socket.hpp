// The one UDP socket by which a machine talks to all the others.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "os/descriptor.hpp"
#include "rig/fleet/machine_slot.hpp"
#include "rig/rig_clock.hpp"

namespace corvane::fleet {

class TunnelSocket {
 public:
  struct Datagram {
    Bytes bytes;  ///< until the next receive()
    rig::HostTime arrived;
  };

  /// Looks every machine's address up, once.
  static Result<TunnelSocket> open(const MachineSlot& berth, Duration latency);

  /// One that the host refuses is lost like any other, and counted as such by its recipient.
  void send(MachineId to, Bytes datagram) const;
  std::optional<Datagram> receive();

 private:
  Descriptor socket_;
  std::vector<sockaddr_in> addresses_;
  std::vector<std::uint8_t> inbox_ = std::vector<std::uint8_t>(1 << 16);
};

}  // namespace corvane::fleet
