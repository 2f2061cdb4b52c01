// The order in which requests must take effect at a receiver, where the evidence leaves no doubt of it.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// Whether `request` is for `receiver` by name, or as a save of every device that the show has at that time.
bool names_receiver(const CheckContext& context, const Request& request, NodeId receiver);

/// False if `request` was turned away, or refused at `receiver`.
bool may_take_effect(const Request& request, NodeId receiver);

/// A request for a given time falls due by the controller's time as it was accepted, or by the receiver's own.
TrueTime earliest_turn(const CheckContext& context, NodeId receiver, const Request& armed);

/// Whether the crew was told in time that `armed` would not switch: by `superseded`, or by an acknowledged withdrawal
/// that does not name this receiver as late.
bool is_ruled_out(const CheckContext& context, NodeId receiver, const Request& armed);

/// Whether a store or the receiver's disk was lost within `span`, or had yet to catch up as it began.
bool lost_a_copy(const CheckContext& context, NodeId receiver, Span span);

/// Requests take effect in the order of the log, but one for a given time takes effect at that time, even at a receiver
/// that was away. False wherever a retry, a lost copy or another show time may have changed that.
bool comes_before(const CheckContext& context, NodeId receiver, const Request& one, const Request& other);

/// Whether an earlier try was acknowledged, and the disks that say so have all been kept. It then does nothing more.
bool was_done_before(const CheckContext& context, NodeId receiver, const Request& retry);

}  // namespace corvane::checker
