// Lists the changes that are armed for a given time, from the receivers' tables.
#pragma once

#include <vector>

#include "control/history.hpp"
#include "control/station.hpp"

namespace corvane::control {

/// In order of time. A withdrawn change stays in the list until every receiver has confirmed the withdrawal.
std::vector<ArmedChange> list_armed(const std::vector<Station>& stations, const History& history,
                                    std::optional<ShowTime> time);

}  // namespace corvane::control
