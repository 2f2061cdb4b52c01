#include "worlds/run.hpp"

#include <algorithm>

namespace corvane::worlds {

RunOptions with_keys_for(const show::Scenario& scenario, RunOptions options) {
  const auto changes_keys = [](const show::Event& it) { return std::holds_alternative<show::KeyEvent>(it.action); };
  if (!options.keys.is_secret() && std::ranges::any_of(scenario.events, changes_keys)) {
    options.keys = {"", {routing::KeyGeneration::of_show(1, routing::derive_key({}, std::to_string(options.seed)))}};
  }
  return options;
}

routing::Keyring keys_given_to(const show::Node& node, const routing::Keyring& show_keys) {
  return node.role == show::Role::controller ? show_keys : show_keys.for_box(node.name);
}

physics::ChassisSpec chassis_spec(const show::Show& show, const RunOptions& options, NodeId node,
                                  const physics::PowerUp& power_up) {
  physics::ChassisSpec spec{.node = node, .seed = options.seed, .power_up = power_up, .stamps = options.stamps};
  spec.listen = std::ranges::count(options.listen, node) > 0;
  for (const LinkId link : options.pcap) {
    for (const show::LinkEnd& end : {show.links[link].upper, show.links[link].lower}) {
      if (end.node == node) spec.pcap_ports.push_back(end.port);
    }
  }
  return spec;
}

}  // namespace corvane::worlds
