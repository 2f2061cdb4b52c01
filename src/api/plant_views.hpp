// How the plant's shape and health look in JSON. docs/openapi.yaml has the schemas.
#pragma once

#include "api/json.hpp"
#include "api/status_poller.hpp"

namespace corvane::api {

/// Every node and cable, as the show file has them.
Json view_of_topology(const show::Show& show);

Json view_of(const show::Show& show, const StatusPoller& poller, const alarms::Alarm& alarm);

/// The verdict and the alarms, with those that have cleared and the elections.
Json view_of_health(const show::Show& show, const StatusPoller& poller);

/// Each node's clock and each cable's load.
Json view_of_telemetry(const show::Show& show, const StatusPoller& poller);

Json view_of_history(const StatusPoller& poller, std::optional<NodeId> node);
Json view_of(const media::Reading& reading);

}  // namespace corvane::api
