// Judges how the controllers ran the show: that one led, and that what it said of its version was so.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

void judge_controllers(CheckContext& context);

}  // namespace corvane::checker
