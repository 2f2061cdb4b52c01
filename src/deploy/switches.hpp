// The two switches of each machine in a deployment that is joined by trunks.
#pragma once

#include "deploy/machine_switch.hpp"
#include "deploy/services.hpp"

namespace corvane::deploy {

/// It is on the switch's box key too, so no node may have it.
std::string switch_name(const show::Machine& machine, Leg leg);

/// Where the machine's nodes plug into that switch.
std::filesystem::path sockets_of(Leg leg);

MachineSwitch switch_of(const Deployment& deployment, show::MachineId machine, Leg leg);

}  // namespace corvane::deploy
