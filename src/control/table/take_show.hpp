// How a version of the show reaches a table.
#pragma once

#include <deque>

#include "control/table/edit.hpp"

namespace corvane::control {

/// Makes the operation's version the table's own, and cuts whatever no longer fits out of routes, cues and shares.
/// `sounding` is cut likewise. The cues below `rank` came first, and keep what fits of their results. Returns the
/// version before.
proto::ShowPart fit_to_show(Table& table, const proto::Op& op, std::uint64_t rank, Outputs& sounding);

/// Gives each output the source, delay or backup that the file has changed for it, and removes the routes that the
/// file has lost where they still play. So the crew's other edits stay.
Edits edits_between(const Table& table, const proto::ShowPart& old, const proto::Op& op, const Outputs& outputs);

/// Whether a version among `ops` would alter or remove a stream that the table has by then.
bool has_version_that_alters_streams(const Table& table, const std::deque<proto::Op>& ops);

/// Whether a version among `ops` would change the table's routes or streams. One that only has other labels would not.
bool has_version_that_matters(const Table& table, const std::deque<proto::Op>& ops);

/// Whether the version ends a fork, and so leaves every route that still fits.
bool keeps_routes(const proto::Op& op);

/// The outputs whose routes differ between the two files, whatever they play now.
std::vector<bool> outputs_between(const proto::ShowPart& old, const proto::ShowPart& next, const Outputs& outputs);

/// Those, and the outputs that get only another backup, or the device's new delay.
std::vector<bool> outputs_altered(const proto::ShowPart& old, const proto::ShowPart& next, const Outputs& outputs);

/// Whether `tag` is that of a request which the apply did not see. An open apply replaces only what it saw.
bool is_unseen_by(const proto::Precedence& apply, std::uint32_t tag);

/// The outputs that edits_between() leaves out: the crew may have set them after the apply.
struct LaterChanges {
  std::set<std::uint32_t> patched;
  std::set<std::uint32_t> delayed;
};
LaterChanges later_changes(const Table& table, const proto::ShowPart& old, const proto::Op& op, const Outputs& outputs);

}  // namespace corvane::control
