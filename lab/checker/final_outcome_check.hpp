// Judges, for `ack`, the last words that are not acknowledgements: each needs a cause, and none may change.
#pragma once

#include "checker/check_context.hpp"
#include "checker/rack.hpp"

namespace corvane::checker {

/// A patch or a recall is `superseded` at a receiver only if something may have overwritten it there, or lost it.
void judge_supersessions(CheckContext& context, const Rack& rack);

/// A last word stands, unless the store and a device that kept it have both come back old or empty.
void judge_changes_of_mind(CheckContext& context);

}  // namespace corvane::checker
