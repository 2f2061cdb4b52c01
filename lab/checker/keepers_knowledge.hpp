// When the keepers may have silenced a device that no controller had confirmed, and when they had to.
#pragma once

#include "checker/expected_routes.hpp"

namespace corvane::checker {

/// When a keeper may have told the device of a table, a latency or a birth that it lacked.
Spans may_be_outdated(const CheckContext& context, NodeId device, const ExpectedRoutes& expected,
                      const Spans& unconfirmed);

/// The part of that life in which a keeper had certainly told the device of its last table.
Spans told_of_last_table(const CheckContext& context, NodeId device, std::size_t life);

}  // namespace corvane::checker
