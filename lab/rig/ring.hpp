// The rings between the laboratory's processes, under the names that the rig gives them.
#pragma once

#include "base/message_ring.hpp"
#include "rig/forecast.hpp"

namespace corvane::rig {

using Ring = MessageRing;
using corvane::bytes_of;
using corvane::take_value;

}  // namespace corvane::rig
