// What a show's nodes and routes ask of machines that are joined by trunks.
#pragma once

#include "deploy/placement.hpp"

namespace corvane::deploy {

/// By NodeId, in cores. These are the least that were measured, at a latency of 100 ms: see journal/trunks.md.
std::vector<double> cores_of_nodes(const show::Show& show);

/// Fails if a machine has too few cores or too little bandwidth for the show's routes, and says how much would do.
Result<> check_capacity(const show::Show& show, const show::Machines& machines, const Placement& placement);

}  // namespace corvane::deploy
