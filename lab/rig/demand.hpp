// What each node's process will ask of the host, estimated from the show's traffic.
#pragma once

#include <cstddef>
#include <vector>

#include "rig/memory_cables.hpp"
#include "show/traffic.hpp"

namespace corvane::rig {

struct Demand {
  double cores = 0;
  double packets_per_second = 0;     ///< in and out
  std::size_t frames = 0;            ///< that it may hold at once
  std::size_t backlog_bytes = 0;     ///< of frames that may wait in its sockets while it is stalled
  std::size_t evidence_bytes = 0;    ///< of records that may wait in its ring while its scribe is stalled
  std::size_t evidence_reserve = 0;  ///< more of them, for routes patched live. It takes memory only when used
};

/// By NodeId.
std::vector<Demand> demands_of(const show::Show& show);

/// For one direction of a cable in shared memory, which carries `load` under the show file's routes.
RingSize ring_size(const show::Show& show, show::Hop hop, const show::Load& load);

/// About what a node allocates as the show file's routes start.
std::size_t heap_bytes_of(const show::Show& show, NodeId node);

}  // namespace corvane::rig
