// The far end of a network test. It sends nothing but answers.
#pragma once

#include "venue/probe_port.hpp"

namespace corvane::venue {

/// Runs until `stop` says so.
void respond(PerLeg<ProbePort>& ports, const std::function<bool()>& stop);

}  // namespace corvane::venue
