// Places a symptom that no port reports: on the cables that the sick routes share and the healthy ones do not.
#pragma once

#include <functional>
#include <span>

#include "alarms/traces.hpp"

namespace corvane::alarms {

/// Cables that the same routes cross, so that any one of them could be at fault.
using Suspects = std::vector<LinkId>;

/// One set for each separate place, the one that explains most first. Empty if the symptom is scattered.
/// A symptom that `is_rare` may have passed other streams by, so only the same stream's healthy routes clear a cable.
std::vector<Suspects> blame(const show::Show& show, std::span<const Trace> traces, Leg leg,
                            const std::function<bool(const Trace&)>& is_sick, bool is_rare);

}  // namespace corvane::alarms
