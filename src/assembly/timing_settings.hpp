// What a show tells each of its clocks.
#pragma once

#include "show/show.hpp"
#include "timing/settings.hpp"

namespace corvane::assembly {

timing::Settings timing_settings(const show::Show& show, NodeId node);

/// The uid of the node at the far end of each of a switch's ports, or zero where the cable has been removed.
std::vector<Uid> neighbours_of(const show::Show& show, NodeId node);

/// The show, with its clocks told what to expect of this kind of stamps.
show::Show with_kernel_stamps(show::Show show);

}  // namespace corvane::assembly
