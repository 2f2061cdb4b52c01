// How evidence names a clock of the show: by its node's position, so that a checker needs no table of identities.
#pragma once

#include "base/ids.hpp"
#include "timing/status.hpp"

namespace corvane::evidence {

constexpr timing::ClockIdentity clock_number(NodeId node) { return 0x02'00'00'ff'fe'00'00'01 + node; }

}  // namespace corvane::evidence
