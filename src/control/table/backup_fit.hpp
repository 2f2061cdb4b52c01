// Whether a stream can be a route's backup source.
#pragma once

#include "control/table/feed.hpp"

namespace corvane::control {

/// Returns the backup's first channel: `asked`, unless that is kSameChannels. It is then the route's own, as on a
/// mirrored desk; or else zero, if the backup is exactly as wide as the route.
Result<std::uint16_t> fit_backup(const Feed& route, const Source& first, const Source& backup, std::uint32_t asked);

}  // namespace corvane::control
