// When a node or a stream may be missing from the running show: before an apply adds it, or after one removes it.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// When the box on `cables` may be running a show in which it does not send `stream`.
Spans times_not_sent(const CheckContext& context, StreamId stream, NodeId cables);

/// Works out what each box ran, and from that `stays`, and `not_in_show` for nodes and for streams.
void work_out_absences(CheckContext& context);

}  // namespace corvane::checker
