// Works out what the next version of a show does to the routes and scenes, and whether it may.
#pragma once

#include <vector>

#include "control/intake.hpp"
#include "control/show/compiled_show.hpp"

namespace corvane::control {

struct ShowChange {
  /// One for each device whose sound it touches, so that it is acknowledged as a route is. The steps are those of the
  /// file's own changes of route, and of the routes whose streams it alters.
  Operations operations;
  std::vector<Loss> losses;
  Result<> room;                 ///< on every link
  Result<> room_beside_unheard;  ///< even for the routes that the store may have lost
};

/// It changes nothing. Everything in `current` has the same position in `next`. `accepted` is the time that the apply's
/// parts will have. The receivers in `removals` keep their room on the links.
ShowChange plan_change(const CompiledShow& current, const CompiledShow& next, const std::vector<Station>& stations,
                       LocalTime now, std::optional<ShowTime> accepted = {}, const std::vector<Removal>& removals = {});

/// Those that `may_remove` does not cover.
std::vector<Loss> not_allowed(std::vector<Loss> losses, const std::vector<std::string>& may_remove);

/// Of which routes they are, in whatever order.
std::string digest_of(const std::vector<Loss>& losses);

/// One line for people.
std::string describe(const std::vector<Loss>& losses);

/// Adds to `stored` who must save `next` before it is acknowledged, and what could be lost with it until then.
/// Nothing waits for the nodes that the crew says are `switched_off`. An apply that `may_undo_later` versions
/// needs more than half of the nodes, since one of those would have such a version if it had been acknowledged.
void plan_quorums(const CompiledShow& current, const CompiledShow& next, const std::vector<std::string>& switched_off,
                  bool may_undo_later, StoredShow& stored);

}  // namespace corvane::control
