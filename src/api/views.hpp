// How the controller's answers look in JSON. Outputs and channels count from 1. docs/openapi.yaml has the schemas.
#pragma once

#include "api/json.hpp"
#include "control/controller_api.hpp"
#include "show/diff.hpp"
#include "show/show.hpp"

namespace corvane::api {

Json view_of(const std::vector<show::Difference>& differences);
Json view_of(const control::Reply& reply);
Json view_of(const std::vector<control::Loss>& losses);
Json view_of(const control::LogEntry& entry);
Json view_of(const control::ListedScene& scene);
Json view_of(const control::ArmedChange& change);
Json view_of(const control::ListedDevice& device, const control::ListedRoute& route);
Json view_of(const show::Show& show, const control::DeviceIncident& incident);

/// With its clock, its links, and each route's counters.
Json view_of(const show::Show& show, const control::ListedDevice& device);

/// What there is to patch.
Json view_of(const show::Show& show);

}  // namespace corvane::api
