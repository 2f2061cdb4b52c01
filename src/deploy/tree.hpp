// How machines are joined, and the two trees that red and blue make of those that have no interfaces on them.
#pragma once

#include <optional>

#include "show/machines.hpp"
#include "show/show.hpp"

namespace corvane::deploy {

enum class Joining : std::uint8_t {
  interfaces,  ///< each machine is a rack on real red and blue networks
  trunks,      ///< each has a switch of ours for each colour
};

inline Joining joining_of(const show::Machines& machines) {
  return machines.list.front().interfaces.red.empty() ? Joining::trunks : Joining::interfaces;
}

inline constexpr std::size_t kFanOut = 8;

/// The next machine towards the root of a leg's tree. No machine is a parent on both legs, and no remote one on either.
std::optional<show::MachineId> parent_of(const show::Machines& machines, show::MachineId machine, Leg leg);

wire::Ipv4 address_of_switch(show::MachineId machine, Leg leg);

/// The address that the show fixes for a node, or else one by its `number`.
wire::Ipv4 address_of_node(const show::Node& node, std::uint32_t number, Leg leg);

}  // namespace corvane::deploy
