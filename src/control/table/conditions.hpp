// An edit's `if_version`, which holds from when the edit is taken until it switches.
#pragma once

#include "control/table/table.hpp"

namespace corvane::control {

/// Whether the routes have changed since the version that `op` names, or are about to.
bool has_changed_since(const Table& table, const proto::Op& op);

/// Marks the receipt of a scheduled edit that has a condition, by the refusal that awaits it. Older builds ignore that.
void note_condition(const proto::Op& op, proto::Receipt& receipt);

/// After a change of the routes: disarms the marked edits, and supersedes them.
void drop_conditional_cues(Table& table);

}  // namespace corvane::control
