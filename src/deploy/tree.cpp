#include "deploy/tree.hpp"

#include <algorithm>

namespace corvane::deploy {
namespace {

/// The numbers below this are the switches'.
constexpr std::uint32_t kFirstNode = 256;

/// From the range that RFC 2544 keeps for tests, so that it meets no address of the machines' own.
wire::Ipv4 address_of(std::uint32_t number, Leg leg) {
  return {wire::Ipv4::of(198, leg == Leg::red ? 18 : 19, 0, 1).bits + number};
}

}  // namespace

// In each group of 8, 64 or 512 machines, the first two forward one network each. Remote machines are listed last.
std::optional<show::MachineId> parent_of(const show::Machines& machines, show::MachineId machine, Leg leg) {
  const auto hub_from = [&](std::size_t first) {
    return first + ((leg == Leg::blue) != machines.list[first].has_hubs_swapped ? 1 : 0);
  };
  const auto root = static_cast<show::MachineId>(hub_from(0));
  if (machine == root) return std::nullopt;
  if (machines.list[machine].is_remote) return root;
  const auto near = static_cast<std::size_t>(std::ranges::count(machines.list, false, &show::Machine::is_remote));
  for (std::size_t group = kFanOut;; group *= kFanOut) {
    const std::size_t hub = hub_from(machine / group * group);
    if (hub != machine && hub < near) return static_cast<show::MachineId>(hub);
  }
}

wire::Ipv4 address_of_switch(show::MachineId machine, Leg leg) { return address_of(machine, leg); }

wire::Ipv4 address_of_node(const show::Node& node, std::uint32_t number, Leg leg) {
  return node.addresses[leg] == wire::Ipv4{} ? address_of(kFirstNode + number, leg) : node.addresses[leg];
}

}  // namespace corvane::deploy
