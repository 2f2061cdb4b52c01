// A show in figures, and the machine that rehearsing it in real time takes.
#pragma once

#include <cstddef>

#include "show/show.hpp"

namespace corvane::show {

struct Census {
  std::size_t devices = 0;
  std::size_t switches = 0;
  std::size_t grandmasters = 0;
  std::size_t controllers = 0;
  std::size_t audio_streams = 0;
  std::size_t video_streams = 0;
  std::size_t routes = 0;
  std::size_t tiers = 0;  ///< switches from the root to the farthest host

  double audio_packets_per_second = 0;  ///< sent on each network
  double video_packets_per_second = 0;  ///< likewise
  double deliveries_per_second = 0;     ///< packets that reach a receiver, over both networks
  double crossings_per_second = 0;      ///< of any link by any packet

  std::size_t processes() const { return devices + switches + grandmasters + controllers; }

  /// An estimate of the processor time that the rig uses.
  double busy_cores() const;

  /// With room to catch up after a stall.
  unsigned cores_needed() const;
};

/// One process's part of Census::busy_cores(), from the packets that enter and leave it.
double busy_cores(Role role, double packets_per_second);

Census census_of(const Show& show);

}  // namespace corvane::show
