// What an output plays while its new route waits for its stream: the outgoing route, and no louder than it was.
#pragma once

#include "control/table/edit.hpp"

namespace corvane::control {

/// What is heard: in place of a route that waits for its stream, the outgoing ones.
Outputs sounding(Outputs outputs, const Outputs& outgoing);

/// The output's settings, but for a rise of its level that is meant for a source which has yet to come.
OutputSettings sounding_settings(const OutputState& output, const OutputState& outgoing);

/// The outgoing routes once `change` has made `outputs`, where `heard` was sounding. A route that replaces another
/// stream waits for its own. An output that a cue patches does not, since a scene keeps its sample.
Outputs outgoing_after(const Outputs& outputs, Outputs heard, const EditResult& change, bool is_cue);

}  // namespace corvane::control
