// When a controller's file may have become the show with no request: its store had none, and no node could tell it so.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// A store that is old or empty has its show back once it has heard every node that could be keeping a copy.
Spans store_behind(const CheckContext& hearing);

/// Fills in `first_files`, and `not_in_show` for a controller that has the file or the store of another show and for
/// the nodes that it may have taken into that show.
void work_out_first_files(CheckContext& hearing);

}  // namespace corvane::checker
