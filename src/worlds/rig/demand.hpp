// What each node's process will ask of the host, estimated from the show's traffic.
#pragma once

#include <cstddef>
#include <vector>

#include "show/show.hpp"

namespace corvane::rig {

struct Demand {
  double cores = 0;
  std::size_t frames = 0;          ///< that it may hold at once
  std::size_t backlog_bytes = 0;   ///< of frames that may wait in its sockets while it is stalled
  std::size_t evidence_bytes = 0;  ///< of records that may wait in its ring while its scribe is stalled
};

/// By NodeId.
std::vector<Demand> demands_of(const show::Show& show);

}  // namespace corvane::rig
