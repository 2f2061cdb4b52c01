// What a switch's way with frames takes from a show, whether by its own file or from a controller.
#pragma once

#include "control/show/compiled_show.hpp"
#include "show/show.hpp"

namespace corvane::assembly {

/// What is the same for every switch. It is all that a machine's own has, but for its lines.
control::Forwarding common_forwarding(const show::Show& show);

/// Of one of the show's switches, with no lines.
control::Forwarding forwarding_of(const show::Show& show, NodeId node, control::Forwarding common);

/// Each link that has not been removed.
std::vector<control::Cable> cables_of(const show::Show& show);

}  // namespace corvane::assembly
