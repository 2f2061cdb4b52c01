// Makes the next version of a running show from an edited file.
#pragma once

#include "base/result.hpp"
#include "show/show.hpp"

namespace corvane::show {

/// `file` says what the show is to be, and `current` what each thing's identity is. Things are matched by `was`, and
/// then by name. Each keeps its position, uid, groups, switch port and vote. New things are appended, and those that
/// the file lacks stay in place, marked `removed`. Fails if the file is of another show, or edits a key that no apply
/// changes.
Result<Show> revise(const Show& current, const Show& file);

/// The show as a file would give it: with nothing removed in its lists, and so with other positions.
Show without_removed(const Show& show);

}  // namespace corvane::show
