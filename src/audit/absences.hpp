// When a node or a stream may be missing from the running show: before an apply adds it, or after one removes it.
#pragma once

#include "audit/hearing.hpp"

namespace corvane::audit {

/// When `node` must have taken `apply` in: at its acknowledgement, if that waited for the node, or else once the node
/// has been in touch with the controller. Never, if it was not acknowledged.
TrueTime surely_applied(const Hearing& hearing, const Request& apply, NodeId node);

/// A controller whose store is old may take an edit before it has learnt that the stream has another sender or format.
StreamId present_form_of(const Hearing& hearing, StreamId stream, TrueTime at);

/// The other forms that `stream` may return to before `request` ends, if a loss of the store undoes pending applies.
std::set<StreamId> undone_to(const Hearing& hearing, StreamId stream, const Request& request);

ShowChange change_made_by(const Hearing& hearing, const Request& apply, NodeId receiver);

/// After a loss of the store, an apply that was never acknowledged may be undone, so the next may follow an earlier
/// show.
std::vector<ShowChange> other_changes_made_by(const Hearing& hearing, const Request& apply, NodeId receiver);

bool is_in_both_shows(const Hearing& hearing, const Request& apply, NodeId node);

/// Whether no apply that adds `node` was ever acknowledged. It may then be given no new key, and so lose its time.
bool is_a_stranger(const Hearing& hearing, NodeId node);

/// Fills in `not_in_show` for nodes and for streams, once the requests and the versions have been heard.
void work_out_absences(Hearing& hearing);

}  // namespace corvane::audit
