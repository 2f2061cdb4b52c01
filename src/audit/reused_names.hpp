// Streams whose name has gone to another stream, so that a node which has only a file may mean the wrong one by it.
#pragma once

#include "audit/hearing.hpp"

namespace corvane::audit {

/// When an end of the route may go by a file alone and the ends may have different names for the stream, if some file
/// of the run gives one of its names to another stream. Such a route
/// may be silent.
Spans doubtful_name(const Hearing& hearing, StreamId stream, NodeId receiver);

}  // namespace corvane::audit
