// A switch's port on a real interface: for other makers' gear, a cable to another switch, or a rack of our own.
#pragma once

#include <memory>
#include <string>

#include "ports/poller.hpp"
#include "ports/port.hpp"
#include "wire/datagram.hpp"

namespace corvane::native {

/// The interface need not exist yet, and may go and come back. It needs cap_net_raw. PTP is stamped as a node's leg is.
///
/// `host` is the address of the one node of ours that is on the cable, if there is one. The plant knows such a node by
/// wire::mac_of(host), so the port stands in for its card's own Ethernet address, and answers its ARP.
Result<std::unique_ptr<ports::Port>> open_interface_port(ports::Poller& poller, const std::string& interface,
                                                         wire::Ipv4 host = {});

}  // namespace corvane::native
