// Streams whose name has gone to another stream, so that a node which has only a file may mean the wrong one by it.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// When an end of the route may go by a file alone and the ends may have different names for the stream, if some file
/// of the run gives one of its names to another stream. Such a route
/// may be silent.
Spans doubtful_name(const CheckContext& hearing, StreamId stream, NodeId receiver);

/// The laboratory reads a file as if every earlier apply had been accepted, and has its converters carry another
/// stream where it then finds a mistake. This is when an end may go by such a file, though a controller has accepted
/// one with just its streams and names, and none has ever given this stream another name.
Spans misread_file(const CheckContext& hearing, StreamId stream, NodeId receiver);

}  // namespace corvane::checker
