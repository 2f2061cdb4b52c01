// Judges, for `ack`, the last words that are not acknowledgements: each needs a cause, and none may change.
#pragma once

#include "checker/check_context.hpp"
#include "checker/rack.hpp"

namespace corvane::checker {

/// A patch or a recall is `superseded` at a receiver only if something may have overwritten it there, or lost it.
void judge_supersessions(CheckContext& context, const Rack& rack);

/// Whether the store and a node that keeps this request's outcome have both come back old or empty between those times.
bool may_be_forgotten(const CheckContext& context, evidence::NameKey request, TrueTime said, TrueTime unsaid);

/// A last word stands, unless it may have been forgotten.
void judge_changes_of_mind(CheckContext& context);

}  // namespace corvane::checker
