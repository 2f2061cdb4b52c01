// What can be learnt of a network from the IGMP, PTP and LLDP that it sends unasked.
#pragma once

#include "venue/observations.hpp"

namespace corvane::venue {

/// `frame` is untrusted, and has at least an Ethernet header.
void overhear(Bytes frame, Observations& seen);

/// The first from `domain` on in which no master has been heard.
std::uint8_t free_domain(const Observations& seen, std::uint8_t domain);

}  // namespace corvane::venue
