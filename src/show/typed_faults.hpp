// Faults on links and nodes, as they are typed on a command line.
#pragma once

#include <span>

#include "base/result.hpp"
#include "show/fault.hpp"
#include "show/target.hpp"

namespace corvane::show {

using Fault = std::variant<LinkFault, NodeFault>;

struct TargetedFault {
  Fault fault;
  Target target;
};

/// Each verb begins another fault, as in {"cut", "link=stage-red.up", "power-off", "node=core-blue"}.
Result<std::vector<TargetedFault>> parse_faults(std::span<const std::string> words, const Show& show);

}  // namespace corvane::show
