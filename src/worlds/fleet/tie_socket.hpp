// The one UDP socket by which a machine talks to all the others.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "worlds/descriptor.hpp"
#include "worlds/fleet/berth.hpp"
#include "worlds/rig/rig_clock.hpp"

namespace corvane::fleet {

class TieSocket {
 public:
  struct Datagram {
    Bytes bytes;  ///< until the next receive()
    rig::HostTime arrived;
  };

  /// Looks every machine's address up, once.
  static Result<TieSocket> open(const Berth& berth, Duration latency);

  /// One that the host refuses is lost like any other, and counted as such by its recipient.
  void send(MachineId to, Bytes datagram) const;
  std::optional<Datagram> receive();

 private:
  Descriptor socket_;
  std::vector<sockaddr_in> addresses_;
  std::vector<std::uint8_t> inbox_ = std::vector<std::uint8_t>(1 << 16);
};

}  // namespace corvane::fleet
