// The part of a Forecast that every process of the rig has.
#pragma once

#include "base/forecast.hpp"

namespace corvane::rig {

/// The far-flung parts of the program and of the C library that every turn runs.
void foresee_code(Forecast& forecast);

}  // namespace corvane::rig
