#include "deploy/tree.hpp"

#include <algorithm>

namespace corvane::deploy {
namespace {

constexpr std::size_t kFanOut = 8;

/// The numbers below this are the switches'.
constexpr std::uint32_t kFirstNode = 256;

/// From the range that RFC 2544 keeps for tests, so that it meets no address of the machines' own.
wire::Ipv4 address_of(std::uint32_t number, Leg leg) {
  return {wire::Ipv4::of(198, leg == Leg::red ? 18 : 19, 0, 1).bits + number};
}

}  // namespace

// In each group of 8, 64 or 512 machines, the first forwards red and the second blue. Remote machines are listed last.
std::optional<show::MachineId> parent_of(const show::Machines& machines, show::MachineId machine, Leg leg) {
  const show::MachineId root = leg == Leg::red ? 0 : 1;
  if (machine == root) return std::nullopt;
  if (machines.list[machine].is_remote) return root;
  const auto near = static_cast<std::size_t>(std::ranges::count(machines.list, false, &show::Machine::is_remote));
  for (std::size_t group = kFanOut;; group *= kFanOut) {
    const std::size_t hub = machine / group * group + root;
    if (hub != machine && hub < near) return static_cast<show::MachineId>(hub);
  }
}

wire::Ipv4 address_of_switch(show::MachineId machine, Leg leg) { return address_of(machine, leg); }

wire::Ipv4 address_of_node(const show::Node& node, std::uint32_t number, Leg leg) {
  return node.addresses[leg] == wire::Ipv4{} ? address_of(kFirstNode + number, leg) : node.addresses[leg];
}

}  // namespace corvane::deploy
