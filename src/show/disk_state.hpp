// How much of a disk's log outlives a restart.
#pragma once

#include <vector>
#include "base/random.hpp"
#include "show/fault.hpp"

namespace corvane::show {

/// `ends` holds the offset at which each write ends, after a first 0.
inline std::size_t surviving_bytes(show::DiskState state, const std::vector<std::size_t>& ends, Random& random) {
  if (state == show::DiskState::kept || state == show::DiskState::foreign) return ends.back();
  if (state == show::DiskState::empty || ends.size() <= 2) return 0;
  return ends[1 + random.below(ends.size() - 2)];
}

}  // namespace corvane::show
