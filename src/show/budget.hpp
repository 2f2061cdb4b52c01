// The latency budget: what the show's one latency has to hold.
#pragma once

#include <optional>

#include "show/show.hpp"

namespace corvane::show {

/// Of the audio route that takes longest to cross either network.
struct Budget {
  Duration packet{};    ///< waiting for the packet's last sample
  Duration skew{};      ///< for the later leg
  Duration cable{};     ///< light in fibre
  Duration queueing{};  ///< at most: last in the millisecond's burst at every hop, and behind one frame of video
  std::optional<std::size_t> route;
  Leg network = Leg::red;
  std::size_t hops = 0;

  Duration needed() const { return packet + skew + cable + queueing; }
};

/// At most, either way.
Duration cable_time(const Link& link);

/// The longest of any audio stream.
Duration packet_time(const Show& show);

Budget latency_budget(const Show& show);

}  // namespace corvane::show
