// A switch's port on a trunk, with a UDP socket of its own, so that a flood on one trunk fills no other's buffer.
#pragma once

#include "ports/poller.hpp"
#include "ports/port.hpp"
#include "trunk/trunk.hpp"

namespace corvane::trunk {

/// `name` is for the log. A calling end may leave `own` zero.
Result<std::unique_ptr<ports::Port>> open_udp_port(ports::Poller& poller, std::string name, wire::Endpoint own,
                                                   const Settings& settings);

}  // namespace corvane::trunk
