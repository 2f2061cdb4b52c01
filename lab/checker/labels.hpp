// `keep`, of labels: each version of the show has those that its request asked for, and its parent's others.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// That an acknowledged version is never lost, nor made twice, is judged with the applies.
void judge_labels(CheckContext& context);

}  // namespace corvane::checker
