// The sample that a new version of the show names, and how to move it.
#pragma once

#include <optional>

#include "control/show/compiled_show.hpp"
#include "show/show.hpp"

namespace corvane::assembly {

/// That of a change of latency, or of a command to the transport. `next` is the version of that `number`.
std::optional<control::NamedSample> named_sample(const show::Show& earlier, const show::Show& next,
                                                 control::ShowVersion number);

}  // namespace corvane::assembly
