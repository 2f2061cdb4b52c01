// An interface's IPv4 addresses and settings, by rtnetlink. Each call takes a lock in the kernel, so none is safe in
// real time.
#pragma once

#include <string>
#include <vector>

#include "base/result.hpp"
#include "os/descriptor.hpp"
#include "wire/datagram.hpp"

namespace corvane::native {

struct InterfaceAddress {
  wire::Ipv4 address;
  std::string label;  ///< the interface's name, or any other, such as eth0:avahi
};

Result<std::vector<InterfaceAddress>> addresses_of(int interface_index);

/// Linux's strict reverse-path filter drops a packet unless the route back to its source is through the interface that
/// it came in on. Two link-local networks have one route between them, so it drops all of one network's packets.
/// If the filter is strict on this interface, this makes it loose there, and returns true.
Result<bool> loosen_path_filter(int interface_index);

/// A socket that gets a message whenever an interface, an IPv4 address or such a setting changes. None if refused.
Descriptor watch_interfaces();

}  // namespace corvane::native
