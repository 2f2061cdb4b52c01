// Red and blue as two trees of kernel VXLAN tunnels, for machines whose own network carries no multicast.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "show/machines.hpp"
#include "show/show.hpp"

namespace corvane::deploy {

/// The network namespace of a node, or none for a controller, which must also reach the crew and etcd.
std::optional<std::string> namespace_of(const show::Node& node);

std::string interface_of(const show::Node& node, Leg leg);

/// A shell script that makes one machine's bridges and tunnels, and the interfaces of its `nodes`.
std::string network_script(const show::Show& show, const show::Machines& machines, show::MachineId machine,
                           std::span<const NodeId> nodes);

}  // namespace corvane::deploy
