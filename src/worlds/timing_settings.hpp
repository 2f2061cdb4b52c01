// What a show tells each of its clocks.
#pragma once

#include "physics/surroundings.hpp"
#include "show/scenario.hpp"
#include "timing/settings.hpp"
#include "timing/transparent_clock.hpp"

namespace corvane::worlds {

timing::Settings timing_settings(const show::Show& show, NodeId node);
std::vector<timing::Skew> transparent_skews(const show::Show& show, NodeId node);

/// The show, with its clocks told what to expect of this kind of stamps.
show::Show allowing_for(physics::Stamps stamps, show::Show show);
show::Scenario allowing_for(physics::Stamps stamps, show::Scenario scenario);

}  // namespace corvane::worlds
