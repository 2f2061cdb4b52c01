#include "installed/switched_plant.hpp"

#include "installed/switch_groups.hpp"

namespace corvane::installed {

SwitchedPlant::SwitchedPlant(const Parts& parts, std::vector<SwitchGroup> groups)
    : NativePlant(parts, true), groups_(std::move(groups)), link_faults_(parts.show.nodes.size()) {
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    for (const NodeId node : groups_[group]) group_of_[node] = group;
  }
}

NativePlant::Connection SwitchedPlant::connection_of(NodeId host) const {
  const auto socket = [&](Leg leg) {
    return sockets_.path() / fmt::format("{}.{}", parts().show.nodes[host].name, name(leg));
  };
  return {{socket(Leg::red), socket(Leg::blue)}};
}

NodeId SwitchedPlant::runner_of(NodeId node) const { return is_switch(node) ? group_of(node).front() : node; }

bool SwitchedPlant::needs_process(NodeId node) const { return is_switch(node) || NativePlant::needs_process(node); }

Result<> SwitchedPlant::start_switch(NodeId node) {
  const show::Show& show = parts().show;
  for (const LinkId link : show.nodes[node].ports) {
    const show::LinkEnd& lower = show.links[link].lower;
    for (const physics::BeginLinkFault& fault : link_faults_[lower.node]) {
      if (fault.port == lower.port) send(node, lower.node, fault);
    }
  }
  const SwitchGroup& group = group_of(node);
  if (!std::ranges::all_of(group, [this](NodeId each) { return has_power(each); })) return {};

  std::vector<std::string> words{"switch"};
  std::vector<int> channels;
  for (const NodeId each : group) words.push_back(show.nodes[each].name);
  for (const NodeId each : group) {
    channels.push_back(channel(each).descriptor());
    words.push_back(fmt::format("--probe={}", channels.back()));
  }
  words.push_back("--sockets=" + sockets_.path().string());
  words.push_back("--disks=" + parts().options.disks.string());
  std::ranges::copy(file_options(group.front(), parts().options.disks), std::back_inserter(words));
  return start(group.front(), words, channels);
}

void SwitchedPlant::power_off(NodeId node) {
  CORVANE_ASSERT(!is_switch(node) || group_of(node).size() == 1);
  NativePlant::power_off(node);
  // The conductor orders them again at the next power-up.
  while (!link_faults_[node].empty()) end_link_fault(node, link_faults_[node].front().id);
}

void SwitchedPlant::order(NodeId node, const physics::Order& order) {
  if (is_switch(node)) return send(node, node, order);
  // A host learns of its carrier from its switch, and nothing is plugged into a wall socket.
  if (std::holds_alternative<physics::SetCarrier>(order) || !needs_process(node)) return;
  if (const auto* fault = std::get_if<physics::BeginLinkFault>(&order)) {
    link_faults_[node].push_back(*fault);
    return send_to_switch(node, fault->port, order);
  }
  if (const auto* end = std::get_if<physics::EndFault>(&order)) end_link_fault(node, end->id);
  order_host(node, order);
}

void SwitchedPlant::end_link_fault(NodeId host, evidence::FaultId fault) {
  for (const physics::BeginLinkFault& each : link_faults_[host]) {
    if (each.id == fault) send_to_switch(host, each.port, physics::EndFault{fault});
  }
  std::erase_if(link_faults_[host], [&](const physics::BeginLinkFault& each) { return each.id == fault; });
}

void SwitchedPlant::send_to_switch(NodeId host, PortId port, const physics::Order& order) {
  const NodeId upper = parts().show.links[parts().show.nodes[host].ports[port]].upper.node;
  if (has_power(upper)) send(upper, host, order);
}

Result<> SwitchedPlant::check(const show::Event& event) const {
  for (const NodeId node : switches_stopped_by(parts().show, event, {parts().options.seed})) {
    if (group_of(node).size() == 1) continue;
    return fail(
        "{} shares a process with other switches in this run; `corvane up --installed` can stop any in "
        "a plant of up to {} nodes, or at a latency of 50 ms or more",
        parts().show.nodes[node].name, kFewNodes);
  }
  return {};
}

}  // namespace corvane::installed
