// Chooses the outgoing routes of a rack that catches up on swaps before it has played anything.
#pragma once

#include "control/table/table.hpp"

namespace corvane::control {

/// Call this before `op` runs. Each route that `op` replaces counts as having taken over, as it did on the racks that
/// were on. So if the last stream does not come, the rack plays the one before it, and never one from further back.
void end_overtaken_swaps(Table& table, const proto::Op& op);

/// Call this after the request has run. Its routes of that stream count as having taken over, as they have elsewhere.
void end_swaps(Table& table, const proto::Arrival& arrival);

/// Whether the request has switched that table's outputs to the stream, with proof.
bool has_proved(const Table& table, RequestKey request, StreamKey stream);

}  // namespace corvane::control
