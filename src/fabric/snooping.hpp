// Which groups a switch sends only to those who have joined them.
#pragma once

#include "wire/ptp.hpp"
#include "wire/sap.hpp"

namespace corvane::fabric {

/// 224.0.0.x is never joined by IGMP, so a snooping switch floods it (RFC 4541 §2.1.2).
constexpr bool is_snooped(wire::Ipv4 to) { return to.is_multicast() && to.bits >> 8 != 0xe0'0000; }

/// Every device joins the groups of PTP and SAP. Any other goes only to those who have chosen to play it.
constexpr bool is_only_for_members(wire::Ipv4 to) {
  return is_snooped(to) && to != wire::ptp::kGroup && to != wire::kSapGroup.address &&
         to != wire::kGlobalSapGroup.address;
}

}  // namespace corvane::fabric
