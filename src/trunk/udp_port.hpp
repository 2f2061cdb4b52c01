// A switch's ports on trunks. Each has a UDP socket of its own, so that a flood on one trunk fills no other's buffer.
#pragma once

#include "ports/poller.hpp"
#include "ports/port.hpp"
#include "trunk/trunk.hpp"

namespace corvane::trunk {

/// Opens the trunks of one switch. Those that listen share one UDP port, and must be closed together.
class UdpPorts {
 public:
  /// Those that call use its address too, with a port that the host chooses.
  explicit UdpPorts(wire::Endpoint own) : own_(own) {}

  /// `name` is for the log. A `host` is a name or an IPv4 address, and takes the place of the listener's address.
  Result<std::unique_ptr<ports::Port>> open(ports::Poller& poller, std::string name, const Settings& settings,
                                            const std::string& host = {});

 private:
  wire::Endpoint own_;
  std::vector<Number> listening_;
};

}  // namespace corvane::trunk
