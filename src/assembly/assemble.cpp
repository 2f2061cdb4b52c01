#include "assembly/assemble.hpp"

#include <algorithm>

#include "assembly/routing_settings.hpp"
#include "assembly/timing_settings.hpp"
#include "base/assert.hpp"
#include "migration/convert.hpp"
#include "nodes/managed_host.hpp"
#include "show/addresses.hpp"
#include "show/tree.hpp"

namespace corvane::assembly {
namespace {}  // namespace

control::ShowClientSettings client_settings(const Boot& boot) {
  control::ShowClientSettings settings{boot.name, boot.role == show::Role::grandmaster};
  if (!boot.file) return settings;
  const std::optional<NodeId> node =
      boot.place.empty() ? show::find_box(*boot.file, boot.name) : show::find_node(*boot.file, boot.place);
  if (node && boot.file->nodes[*node].role == boot.role) settings.from_file = node_settings(*boot.file, *node);
  return settings;
}

std::unique_ptr<platform::Host> assemble_host(const Boot& boot, const platform::Platform& platform,
                                              platform::Network& network, Guests guests,
                                              control::ControllerApi** desk) {
  if (boot.role == show::Role::controller) {
    nodes::ControllerConfig config = controller_config(*boot.file, show::find_box(*boot.file, boot.name).value());
    config.routing.has_foreign_switches = boot.file->any_address && !boot.has_our_switches;
    config.routing.compiler.read_old_copy = migration::converted_copy;
    config.routing.compiler.is_rehearsal = !config.routing.has_foreign_switches;
    config.routing.machine_switches = boot.machine_switches;
    config.discovers = guests == Guests::possible;
    auto controller = std::make_unique<nodes::Controller>(std::move(config), platform, network);
    if (desk) *desk = &controller->desk();
    return controller;
  }
  nodes::ManagedHostConfig config{
      .show = client_settings(boot), .announces = guests == Guests::possible, .on_settings = boot.on_settings};
  if (boot.file && !boot.file->any_address) config.controllers = controllers_of(*boot.file);
  return std::make_unique<nodes::ManagedHost>(std::move(config), platform, network);
}

}  // namespace corvane::assembly
