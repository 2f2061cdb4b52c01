// The struct that both control messages and the log of breaks contain. Include it only in a schema.cpp.
#pragma once

#include "control/observation.hpp"
#include "control/observation.pb.h"
#include "control/proto_mapping.hpp"

namespace corvane::control {

CORVANE_FIELDS(ObservedStream, uid, sender, ssrc, groups);
CORVANE_FIELDS(Observation, kind, subject, mask, stream, lag, asker, is_from_start, number, state, from, length,
               between, repeats, lacks_witnesses, former_life, former_start);

}  // namespace corvane::control
