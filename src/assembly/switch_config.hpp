// A switch's ports, guards and clock, as its show describes them.
#pragma once

#include "fabric/switch.hpp"
#include "show/show.hpp"

namespace corvane::assembly {

nodes::SwitchConfig switch_config(const show::Show& show, NodeId node);

}  // namespace corvane::assembly
