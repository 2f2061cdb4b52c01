// The near end of a network test: it listens, and then tries each network against a responder, if one answers.
//
// It sends no IGMP query and no Announce, either of which could win an election. Without a load test it sends under
// a hundred small packets a second.
#pragma once

#include "venue/observations.hpp"
#include "venue/probe_port.hpp"

namespace corvane::venue {

/// `tell` is given a line before each step that takes long, and a warning before any load.
Result<PerLeg<Observations>> test_networks(PerLeg<ProbePort>& ports, const Settings& settings,
                                           const std::function<void(const std::string&)>& tell);

}  // namespace corvane::venue
