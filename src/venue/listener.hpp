// What can be learnt of a network from the IGMP, PTP and LLDP that it sends unasked.
#pragma once

#include "venue/observations.hpp"

namespace corvane::venue {

/// `frame` is untrusted, and has at least an Ethernet header.
void overhear(Bytes frame, Observations& seen);

}  // namespace corvane::venue
