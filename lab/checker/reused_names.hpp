// Streams whose name has gone to another stream, so that a node which has only a file may mean the wrong one by it.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// When the two ends of a route may have different ids for its stream, so that it is silent: one has only a file that
/// is not the show's first, or the show has forked or been reset.
Spans with_other_ids(const CheckContext& context, StreamId stream, NodeId sender, NodeId receiver);

/// Whether all that the sender can have sent during `time` had an id that the receiver's show does not give the stream.
bool surely_has_other_id(const CheckContext& context, StreamId stream, NodeId sender, NodeId receiver, Span time);

/// The laboratory reads a file as if every earlier apply had been accepted, and has its converters carry another
/// stream where it then finds a mistake. This is when an end may go by such a file, though a controller has accepted
/// one with just its streams and names, and none has ever given this stream another name.
Spans misread_file(const CheckContext& context, StreamId stream, NodeId receiver);

}  // namespace corvane::checker
