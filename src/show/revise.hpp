// Makes the next version of a running show from an edited file.
#pragma once

#include "base/result.hpp"
#include "show/matching.hpp"

namespace corvane::show {

/// `file` says what the show is to be, and `current` what each thing's identity is. Things are matched by `id`, by
/// `was`, and then by name. Each keeps its position, uid, groups, switch port and vote. New things are appended, and
/// those that the file lacks stay in place, marked `removed`. Fails if the file is of another show, or edits a key that
/// no apply changes. New things have that `birth`, unless the file gives an unused `id`.
/// Only a controller can come back to the position that it was removed from.
Result<Show> revise(const Show& current, const Show& file, std::uint32_t birth = 1);

/// The same, but every stream and device is a new thing, and the file may change whatever lasts for a show's life.
Result<Show> reset(const Show& current, const Show& file, std::uint32_t birth);

/// The show as a file would give it: with nothing removed in its lists, and so with other positions.
Show without_removed(const Show& show);

}  // namespace corvane::show
