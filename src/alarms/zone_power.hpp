// Finds the zones that have lost their power, so that each is one alarm and not one for every box.
#pragma once

#include <functional>

#include "alarms/breaks.hpp"

namespace corvane::alarms {

/// `breaks`, with those that such a zone explains replaced by one. `home` is the controller that listens.
/// A cut that was known while the zone was still heard is not among those.
std::vector<Break> merged_by_zone(const show::Show& show, NodeId home, const Hearsay& hearsay,
                                  std::vector<Break> breaks, const std::function<Duration(LinkId)>& broken_for);

/// Its key, its title, its advice and its nodes.
Alarm name_zone(const show::Show& show, const Break& found);

/// If such a zone has taken a grandmaster or a voter with it, its own alarm says what that costs.
void fold_reserve_into_zones(const show::Show& show, std::vector<Alarm>& alarms);

}  // namespace corvane::alarms
