// Tells a stream's group from those of timing, control and announcements.
#pragma once

#include "wire/ptp.hpp"
#include "wire/sap.hpp"

namespace corvane::wire {

/// True if what is sent to `group` is for a device's media lanes.
constexpr bool is_stream(Endpoint group) {
  return group.address.is_multicast() && group != kSapGroup && group != kGlobalSapGroup &&
         group.port != ptp::kEventPort && group.port != ptp::kGeneralPort && group.port != ptp::kVoteGroup.port &&
         group.port != kControlPort;
}

/// The same for what is sent to a device's own address.
constexpr bool is_unicast_stream(Endpoint to) {
  return !to.address.is_multicast() && to.port >= 1024 && to.port != kSapPort && to.port != ptp::kVoteGroup.port &&
         to.port != kControlPort;
}

}  // namespace corvane::wire
