// The one place where a node of a show becomes a running node, for every world.
#pragma once

#include <memory>

#include "platform/network.hpp"
#include "platform/platform.hpp"
#include "platform/ports.hpp"
#include "routing/desk.hpp"
#include "show/show.hpp"

namespace corvane::worlds {

/// Whether other people's gear can be on the networks. SAP runs only if so.
enum class Guests : std::uint8_t { none, possible };

/// A device, a grandmaster or a controller, on any network. The references outlive it.
/// A controller leaves its front door in `desk`.
std::unique_ptr<platform::Host> assemble_host(const show::Show& show, NodeId node, const platform::Platform& platform,
                                              platform::Network& network, Guests guests,
                                              routing::Desk** desk = nullptr);

/// A switch, or else a host with its own IP stack. The references outlive it.
std::unique_ptr<platform::Node> assemble_node(const show::Show& show, NodeId node, const platform::Platform& platform,
                                              platform::Ports& ports, routing::Desk** desk = nullptr);

}  // namespace corvane::worlds
