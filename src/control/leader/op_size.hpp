// What an operation costs to run, and to keep.
#pragma once

#include "control/table/table.hpp"

namespace corvane::control {

/// The most outputs that its edits and its scene's routes can act on, counting repeats, at a receiver with `outputs`.
std::size_t outputs_covered(const proto::Op& op, std::size_t outputs);

/// About the bytes of memory that it takes, and more if it is slow to run.
std::size_t weight_of(const proto::Op& op, std::size_t outputs);

}  // namespace corvane::control
