// A core for each leaf switch of a native rehearsal. Each switch's new namespace had mask_of() its core written to
// net.core.rps_default_mask.

/// For each node, the core that does its forwarding. In a large plant a sender's own core could not carry a frame to
/// all its receivers. Red and blue have half of the cores each, so that a core's stall holds up only one of them.
std::vector<std::optional<os::Core>> forwarding_cores(const show::Show& show) {
  std::vector<std::optional<os::Core>> chosen(show.nodes.size());
  const std::vector<os::Core> cores = os::allowed_cores();
  const std::size_t half = cores.size() / 2;
  if (show.nodes.size() <= kFewNodes || half == 0) return chosen;
  PerLeg<std::size_t> placed{};
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const show::Node& node = show.nodes[id];
    const auto leads_to_a_switch = [&](LinkId link) {
      const NodeId lower = show.links[link].lower.node;
      return lower != id && show.nodes[lower].role == show::Role::network_switch;
    };
    if (node.role != show::Role::network_switch || std::ranges::any_of(node.ports, leads_to_a_switch)) continue;
    chosen[id] = cores[(node.network == Leg::red ? 0 : half) + placed[node.network]++ % half];
  }
  return chosen;
}
/// In the kernel's form: hexadecimal words of 32 bits, the highest first.
std::string mask_of(os::Core core) {
  std::string mask = fmt::format("{:x}", 1U << core % 32);
  for (os::Core word = 0; word < core / 32; ++word) mask += ",00000000";
  return mask;
}
