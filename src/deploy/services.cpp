#include "deploy/services.hpp"

#include <fmt/format.h>

#include "deploy/etcd_member.hpp"
#include "deploy/switches.hpp"
#include "deploy/tree.hpp"
#include "os/key_file.hpp"
#include "show/added_block.hpp"
#include "show/names.hpp"
#include "show/words.hpp"

namespace corvane::deploy {
namespace {

namespace fs = std::filesystem;
using Files = std::map<fs::path, File>;
using Settings = std::map<std::string, std::string>;

constexpr int kApiPort = 8480;

// It has no dash in its name, or systemd would add the settings of a node to it.
constexpr char kEtcdUnit[] = R"([Unit]
Description=The store of Corvane's controllers
Wants=network-online.target
After=network-online.target
PartOf=corvane.target

[Service]
ExecStart=/etc/corvane/etcd
DynamicUser=yes
StateDirectory=corvane_etcd
Restart=always
RestartSec=5
)";

constexpr char kCertificates[] = R"(LoadCredential=authority.crt:/etc/corvane/authority.crt
LoadCredential=machine.crt:/etc/corvane/machine.crt
LoadCredential=machine.key:/etc/corvane/machine.key
)";

constexpr char kNodeDropIn[] = R"([Unit]
Description=Corvane %j %i
PartOf=corvane.target

[Service]
LoadCredential=%j.toml:/etc/corvane/nodes/%i.toml
StateDirectory=
StateDirectory=corvane-%j-%i
)";

// systemd makes up a user for each kind of service, and one group for all, which lets the nodes plug in.
constexpr char kPlugsIn[] = "Group=corvane_ports\n";

// The nodes of a machine wake together. In real time they would then take every core from the ordinary threads that
// carry its network, such as the kernel's own and a VPN's. See journal/real-machines.md.
constexpr char kInACrowd[] = "CPUSchedulingPolicy=other\nNice=-10\n";

// Its priority is above that of the nodes, all of whose frames it carries. In the unit itself, the drop-in that all
// share would overrule that.
constexpr char kSwitchDropIn[] = R"([Unit]
Description=Corvane's %i switch
PartOf=corvane.target

[Service]
LoadCredential=%j.toml:/etc/corvane/switches/%i.toml
ExecStart=
ExecStart=corvane %j --machine %d/%j.toml --show /etc/corvane/show.toml --sockets /run/corvane-%i --own-group
RuntimeDirectory=corvane-%i
CPUSchedulingPriority=60
StateDirectory=
StateDirectory=corvane-%j-%i
)";

fs::path setting(const std::string& name) { return "etc/corvane/" + name; }
fs::path unit(const std::string& name) { return "etc/systemd/system/" + name; }

std::span<const show::Machine> etcd_machines(const Deployment& deployment) {
  return std::span(deployment.machines.list).first(deployment.etcd_members());
}

std::string api_url(const show::Machine& machine) { return fmt::format("https://{}:{}", machine.host, kApiPort); }

/// Adds the files that only a controller gets, and gives its settings.
Settings add_controller(const Deployment& deployment, const show::Machine& machine, Files& files) {
  files[setting("show.toml")] = {deployment.show_file};
  files[setting("show.key")] = {os::text_of(deployment.keys), File::Kind::secret};
  files[setting("tokens")] = {deployment.tokens, File::Kind::secret};
  Settings settings = {
      {"show", "show.toml"}, {"key", "show.key"}, {"tokens", "tokens"}, {"api", fmt::format("0.0.0.0:{}", kApiPort)}};
  settings.insert({{"tls-cert", "machine.crt"}, {"tls-key", "machine.key"}, {"advertise", api_url(machine)}});
  if (joining_of(deployment.machines) == Joining::trunks) {
    std::vector<std::string> switches;
    for (const show::Machine& each : deployment.machines.list) {
      for (const Leg leg : kLegs) switches.push_back(switch_name(each, leg));
    }
    settings["machine-switches"] = fmt::to_string(fmt::join(switches, ","));
  }
  if (deployment.etcd_members() == 0) return settings;
  settings["store"] = etcd_url(etcd_machines(deployment));
  settings.insert({{"store-ca", "authority.crt"}, {"store-cert", "machine.crt"}, {"store-key", "machine.key"}});
  settings["peers"] = fmt::to_string(fmt::join(deployment.controller_urls(), ","));
  return settings;
}

std::string port_of(Joining joining, const show::Machine& machine, const show::Node& node, Leg leg) {
  if (joining == Joining::trunks) return sockets_of(leg) / fmt::format("{}.{}", node.name, name(leg));
  return machine.interfaces[leg];
}

/// Gives the name of its unit.
std::string add_switch(const Deployment& deployment, show::MachineId machine, Leg leg, Files& files) {
  files[setting("show.toml")] = {deployment.show_file};
  files[setting(fmt::format("switches/{}.toml", name(leg)))] = {text_of(switch_of(deployment, machine, leg)),
                                                                File::Kind::secret};
  files[unit("corvane-switch@.service.d/20-switch.conf")] = {std::string(kSwitchDropIn) + kPlugsIn};
  return fmt::format("corvane-switch@{}.service", name(leg));
}

/// A machine with a card has only one device.
bool is_crowded(const show::Machine& machine, std::size_t nodes) {
  return machine.card.empty() && static_cast<double>(nodes) > machine.cores;
}

/// Gives the name of its unit.
std::string add_node(const Deployment& deployment, show::MachineId home, NodeId id, Files& files) {
  const show::Machine& machine = deployment.machines.list[home];
  const show::Node& node = deployment.show.nodes[id];
  const bool controls = node.role == show::Role::controller;
  const Joining joining = joining_of(deployment.machines);
  Settings settings = controls ? add_controller(deployment, machine, files) : Settings();
  for (const Leg leg : kLegs) settings[std::string(name(leg))] = port_of(joining, machine, node, leg);
  if (node.role == show::Role::device) settings["card"] = machine.card;
  const std::string& box = node.box.empty() ? node.name : node.box;
  const std::string keys = controls ? "" : keys_for_box(deployment.keys, box);
  files[setting("nodes/" + node.name + ".toml")] = {
      fmt::format("{}{}", configuration(box, settings, keys), fmt::join(deployment.options[id], "")),
      File::Kind::secret};

  const std::string prefix = fmt::format("corvane-{}@", show::word_for(node.role, show::kRoleWords));
  std::string drop_in = kNodeDropIn;
  // Devices agree on what a stream should carry by its place in the file.
  const bool checks_sound = deployment.has_test_signal && node.role == show::Role::device;
  if (checks_sound) files[setting("show.toml")] = {deployment.show_file};
  if (checks_sound) drop_in += "Environment=CORVANE_TEST_SIGNAL=1\n";
  if (controls || checks_sound)
    drop_in += "ExecStart=\nExecStart=corvane %j --config %d/%j.toml --show /etc/corvane/show.toml\n";
  if (joining == Joining::trunks) drop_in += kPlugsIn;
  if (is_crowded(machine, deployment.placement[home].size())) drop_in += kInACrowd;
  files[unit(prefix + ".service.d/20-node.conf")] = {drop_in};
  return prefix + node.name + ".service";
}

}  // namespace

std::vector<std::string> Deployment::controller_urls() const {
  std::vector<std::string> urls;
  for (std::size_t machine = 0; machine < placement.size(); ++machine) {
    for (const NodeId node : placement[machine]) {
      if (show.nodes[node].role != show::Role::controller) continue;
      urls.push_back(api_url(machines.list[machine]));
    }
  }
  return urls;
}

std::size_t Deployment::etcd_members() const { return had_etcd || controller_urls().size() > 1 ? 3 : 0; }

Files files_of(const Deployment& deployment, show::MachineId machine, const KeyPair& earlier) {
  const show::Machine& self = deployment.machines.list[machine];
  const std::vector<NodeId>& nodes = deployment.placement[machine];
  Files files{{setting("authority.crt"), {deployment.authority.certificate}}};
  const auto controls = [&](NodeId node) { return deployment.show.nodes[node].role == show::Role::controller; };
  if (machine < deployment.etcd_members() || std::ranges::any_of(nodes, controls)) {
    const KeyPair own = certify(deployment.authority, {self.host, self.name, self.name + ".local"}, earlier);
    files[setting("machine.crt")] = {own.certificate};
    files[setting("machine.key")] = {own.key, File::Kind::secret};
  }
  std::vector<std::string> units;
  for (const Leg leg : kLegs) {
    if (joining_of(deployment.machines) == Joining::trunks)
      units.push_back(add_switch(deployment, machine, leg, files));
  }
  if (machine < deployment.etcd_members()) {
    files[setting("etcd")] = {etcd_script(etcd_machines(deployment), self), File::Kind::script};
    files[unit(units.emplace_back("corvane_etcd.service"))] = {std::string(kEtcdUnit) + kCertificates};
  }
  for (const NodeId node : nodes) units.push_back(add_node(deployment, machine, node, files));
  files[unit("corvane.target")] = {
      fmt::format("[Unit]\nDescription=Corvane on {}\nWants={}\n\n[Install]\nWantedBy=multi-user.target\n", self.name,
                  fmt::join(units, "\nWants="))};
  return files;
}

Result<std::vector<std::string>> options_of(const show::Machines& machines, const std::string& node) {
  constexpr std::string_view kOwn[] = {"name",     "red",     "blue",  "card",      "key",        "keys",
                                       "show",     "tokens",  "api",   "advertise", "peers",      "machine-switches",
                                       "tls-cert", "tls-key", "store", "store-ca",  "store-cert", "store-key"};
  std::map<std::string, const show::NodeOption*> chosen;
  for (const show::NodeOption& option : machines.options) {
    if (!show::matches(option.nodes, node)) continue;
    if (std::ranges::count(kOwn, option.key) > 0)
      return fail("`deploy` sets `{}` itself; take it out of the options for \"{}\"", option.key, option.nodes);
    if (const auto [other, is_new] = chosen.emplace(option.key, &option); !is_new) {
      return fail("the options for \"{}\" and for \"{}\" both give {} its `{}`; keep one", other->second->nodes,
                  option.nodes, node, option.key);
    }
  }
  std::vector<std::string> lines;
  for (const auto& [key, option] : chosen)
    lines.push_back(fmt::format("{} = {}\n", show::in_quotes(key), option->value));
  return lines;
}

Result<> check_name(std::string_view name) {
  const auto is_plain = [](unsigned char it) { return std::isalnum(it) != 0 || it == '-' || it == '_' || it == '.'; };
  if (!name.empty() && name[0] != '.' && name[0] != '-' && std::ranges::all_of(name, is_plain)) return {};
  return fail("{:?} cannot name a service or a host; use letters, digits, '-', '_' and '.'", name);
}

std::string configuration(const std::string& name, const Settings& settings, const std::string& keys) {
  std::string text = fmt::format("name = {}\n", show::in_quotes(name));
  for (const auto& [key, value] : settings) {
    if (!value.empty()) text += fmt::format("{} = {}\n", key, show::in_quotes(value));
  }
  return keys.empty() ? text : text + "keys = '''\n" + keys + "'''\n";
}

control::Keyring new_show_keys() {
  const auto plant_id = load_be<std::uint32_t>(os::random_key().data()) | 1;
  return {"", {control::KeyGeneration::of_show(1, os::random_key())}, plant_id};
}

control::Keyring box_keys(control::Keyring ring, const std::string& box) {
  // The controllers retire the older generations by themselves, and the file does not say whether they have.
  ring.generations = {ring.newest()};
  return ring.for_box(box);
}

std::string keys_for_box(control::Keyring ring, const std::string& box) {
  return os::text_of(box_keys(std::move(ring), box));
}

}  // namespace corvane::deploy
