// What a show tells each of its clocks.
#pragma once

#include "show/show.hpp"
#include "timing/settings.hpp"

namespace corvane::worlds {

timing::Settings timing_settings(const show::Show& show, NodeId node);

}  // namespace corvane::worlds
