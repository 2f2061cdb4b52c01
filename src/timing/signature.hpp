// Signs our clocks' PTP with the show's key, after IEEE 1588-2019 16.14, in a TLV that other clocks skip.
#pragma once

#include "base/byte_cursor.hpp"
#include "timing/settings.hpp"

namespace corvane::timing {

/// In place of ptp::finish(). It covers all but the correctionField, which transparent clocks must change.
Bytes sign(ByteWriter& message, const Key& key);

bool is_signed(Bytes message, const Key& key);

}  // namespace corvane::timing
