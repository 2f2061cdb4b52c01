// What gets mutated bytes past the checks that random bytes never pass: checksums, and the show's key.
#pragma once

#include "control/transport.hpp"
#include "fuzz/target.hpp"

namespace corvane::fuzz {

/// Of the recorded show.

/// A control message, with the tag that it should have.
Blob signed_with_the_key(Bytes datagram);

/// With every length, checksum, Ethernet address and tag made right. As it was, if it is neither UDP nor IGMP.
Blob mended(Bytes frame);

}  // namespace corvane::fuzz
