// True time, which only the stand-ins, the worlds and the checker can see.
#pragma once

#include "base/time.hpp"

namespace corvane {

/// Since the run began.
using TrueTime = Instant<struct TrueBase>;

}  // namespace corvane
