// One node of the rig as a process: its chassis, given turns in real time and joined to its neighbours by cables.
#pragma once

#include "assembly/controller_services.hpp"
#include "base/result.hpp"
#include "os/descriptor.hpp"

namespace corvane::rig {

/// Lives one life, and returns when the launcher says that the run is over.
Result<> run_node(Descriptor channel, const assembly::OpenServices& open_services);

}  // namespace corvane::rig
