// Finds the fewest broken things that explain who is silent, and which ports say that nobody answers.
#pragma once

#include <span>

#include "alarms/alarm.hpp"
#include "alarms/traces.hpp"

namespace corvane::alarms {

struct Break {
  Cause cause = Cause::cable_cut;   ///< or switch_down, path_down, zone_down or node_lost
  std::vector<LinkId> links;        ///< that carry nothing because of it
  std::optional<NodeId> node;       ///< for a cable: a switch beyond it whose failure would look the same
  std::vector<NodeId> unpowered{};  ///< for a zone
};

/// `home` is the controller that listens.
std::vector<Break> find_breaks(const show::Show& show, NodeId home, const Hearsay& hearsay,
                               std::span<const Trace> traces);

}  // namespace corvane::alarms
