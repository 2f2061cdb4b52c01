// When a device may lack the feed from another clock that it sends on as a stream.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// True if the stream carries a feed that the simulator did not send, so that no witness saw it.
bool has_unseen_feed(const CheckContext& context, StreamId stream);

/// For a stream with a feed, at the box on `cables`: when faults kept the feed from it on every leg, and the time that
/// it then has to measure the feed's clock. Empty for a feed that is unseen.
Spans feed_outages(const CheckContext& context, StreamId stream, NodeId cables);

}  // namespace corvane::checker
