// The order in which requests must take effect at a receiver, where the evidence leaves no doubt of it.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// Whether a store or the receiver's disk was lost within `span`, or had yet to catch up as it began.
bool lost_a_copy(const CheckContext& hearing, NodeId receiver, Span span);

/// Requests take effect in the order of the log, but one for a given time takes effect at that time, even at a receiver
/// that was away. False wherever a retry, a lost copy or another show time may have changed that.
bool comes_before(const CheckContext& hearing, NodeId receiver, const Request& one, const Request& other);

/// Whether an earlier try was acknowledged, and the disks that say so have all been kept. It then does nothing more.
bool was_done_before(const CheckContext& hearing, NodeId receiver, const Request& retry);

}  // namespace corvane::checker
