// How the controller's answers look in JSON. Outputs and channels count from 1. docs/openapi.yaml has the schemas.
#pragma once

#include "api/json.hpp"
#include "routing/desk.hpp"
#include "show/show.hpp"

namespace corvane::api {

Json view_of(const routing::Reply& reply);
Json view_of(const std::vector<routing::Loss>& losses);
Json view_of(const routing::LogEntry& entry);
Json view_of(const routing::ListedScene& scene);
Json view_of(const routing::ArmedChange& change);
Json view_of(const routing::ListedDevice& device, const routing::ListedRoute& route);
Json view_of(const show::Show& show, const routing::DeviceIncident& incident);

/// With its clock, its links, and each route's counters.
Json view_of(const show::Show& show, const routing::ListedDevice& device);

/// What there is to patch.
Json view_of(const show::Show& show);

}  // namespace corvane::api
