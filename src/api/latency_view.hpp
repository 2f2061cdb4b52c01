// Each receiver's latency, what its live routes need of that, and the time that its packets have to spare.
#pragma once

#include "api/plant_views.hpp"

namespace corvane::api {

/// Of every receiver, or `only` that one.
Json view_of_latencies(const show::Show& show, const StatusPoller& poller, std::optional<NodeId> only);

}  // namespace corvane::api
