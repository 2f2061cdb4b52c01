// When a node or a stream may be missing from the running show: before an apply adds it, or after one removes it.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// When `node` must have taken `apply` in: at its acknowledgement, if that waited for the node, or else once the node
/// has been in touch with the controller. Never, if it was not acknowledged.
TrueTime surely_applied(const CheckContext& hearing, const Request& apply, NodeId node);

/// The versions that `node` may be running at any time in `span`.
std::vector<const ShowVersion*> versions_during(const CheckContext& hearing, NodeId node, Span span);

/// The applies that were accepted while `request` was waiting.
std::vector<const Request*> applies_during(const CheckContext& hearing, const Request& request);

/// When a lost store could reach no node that has the acknowledged show. It confirms nobody once it knows of that show.
Spans store_without_show(const CheckContext& hearing);

/// The same for an apply that was still pending: a node that had it may tell of it, and go before it is fetched.
/// It ends once a node is heard that had had time to save it.
Spans store_without_pending_show(const CheckContext& hearing);

ShowChange change_made_by(const CheckContext& hearing, const Request& apply, NodeId receiver);

/// After a loss of the store, an apply that was never acknowledged may be undone, so the next may follow an earlier
/// show. Until the store has heard the receiver or a node that has the show, it may know of no acknowledged one either.
std::vector<ShowChange> other_changes_made_by(const CheckContext& hearing, const Request& apply, NodeId receiver,
                                              bool store_is_behind);

bool is_in_both_shows(const CheckContext& hearing, const Request& apply, NodeId node);

/// When the box on `cables` may be running a show in which it does not send `stream`.
Spans times_not_sent(const CheckContext& hearing, StreamId stream, NodeId cables);

/// Fills in `running`, and `not_in_show` for nodes and for streams, once the requests and the versions have been heard.
void work_out_absences(CheckContext& hearing);

}  // namespace corvane::checker
