// The search for a good placement: bunches of nodes are moved between machines while that evens out the strain.
#pragma once

#include "scenario/placement.hpp"

namespace corvane::show {

/// It keeps to the rules of placement wherever the machines' `holds` let it, but may overload them.
Placement pack(const Show& show, const Machines& machines);

}  // namespace corvane::show
