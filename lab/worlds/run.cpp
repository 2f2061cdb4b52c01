#include "worlds/run.hpp"

#include <algorithm>

namespace corvane::worlds {

RunOptions with_keys_for(const show::Scenario& scenario, RunOptions options) {
  const auto changes_keys = [](const show::Event& it) { return std::holds_alternative<show::KeyEvent>(it.action); };
  if (!options.keys.is_secret() && std::ranges::any_of(scenario.events, changes_keys)) {
    options.keys = {"", {control::KeyGeneration::of_show(1, control::derive_key({}, std::to_string(options.seed)))}};
  }
  return options;
}

assembly::Boot boot_of(const show::Show& hardware, const show::Inventory& inventory, NodeId node,
                       const physics::PowerUp& power_up) {
  const show::Role role = hardware.nodes[node].role;
  if (power_up.spare.front() != 0) return {power_up.spare.data(), role};
  if (inventory.files.empty()) return {hardware.nodes[node].name, role, &hardware};
  const show::Show* file = &inventory.files[power_up.file].show;
  const show::Show* first = &inventory.files[inventory.first_file_with(node, hardware)].show;
  // A controller has no key of its own, and cannot start without finding itself in its file.
  if (role == show::Role::controller) first = file = inventory.node_in(*file, node, hardware) ? file : first;
  const show::Node* listed = inventory.node_in(*first, node, hardware);
  return {.name = (listed ? *listed : hardware.nodes[node]).name, .role = role, .file = file, .has_our_switches = true};
}

assembly::Boot wired_to(recording::Converters& converters, assembly::Boot boot, const show::Inventory& inventory) {
  const auto file = std::ranges::find(inventory.files, boot.file, [](const auto& it) { return &it.show; });
  if (file == inventory.files.end() || file->meanings.empty()) return boot;
  converters.set_meanings(file->meanings);
  boot.on_settings = [&converters](const control::NodeSettings& settings) {
    if (settings.show.version > 0) converters.set_meanings({});
  };
  return boot;
}

control::Keyring keys_given_to(const assembly::Boot& node, const control::Keyring& show_keys) {
  return node.role == show::Role::controller ? show_keys : show_keys.for_box(node.name);
}

physics::ChassisSpec chassis_spec(const show::Show& show, const RunOptions& options, NodeId node,
                                  const physics::PowerUp& power_up) {
  physics::ChassisSpec spec{.node = node, .seed = options.seed, .power_up = power_up, .stamps = options.stamps};
  if (options.stamps == physics::Stamps::modelled_kernel) spec.kernel_lateness = physics::KernelNoise::kUsual;
  spec.listen = std::ranges::count(options.listen, node) > 0;
  for (const LinkId link : options.pcap) {
    for (const show::LinkEnd& end : {show.links[link].upper, show.links[link].lower}) {
      if (end.node == node) spec.pcap_ports.push_back(end.port);
    }
  }
  return spec;
}

}  // namespace corvane::worlds
