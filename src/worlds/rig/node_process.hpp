// One node of the rig as a process: its chassis, given turns in real time and joined to its neighbours by cables.
#pragma once

#include "base/result.hpp"
#include "worlds/descriptor.hpp"
#include "worlds/office.hpp"

namespace corvane::rig {

/// Lives one life, and returns when the launcher says that the run is over.
Result<> run_node(Descriptor umbilical, const worlds::OpenOffice& open_office);

}  // namespace corvane::rig
