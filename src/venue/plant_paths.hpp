// The groups and UDP ports that a plant uses. PTP's group is not here, since a test of its own covers it.
#pragma once

#include <string>
#include <vector>

#include "wire/datagram.hpp"

namespace corvane::venue {

struct PlantPath {
  enum class Need : std::uint8_t {
    always,
    without_ptp_switches,  ///< a switch that takes part in PTP would swallow a probe
    for_announcements,     ///< a show runs without it
  };

  const char* carries = "";
  wire::Endpoint to;  ///< with no address, for unicast
  Need need = Need::always;

  /// Such as "224.0.0.200 port 5320 (beacons)".
  std::string text() const;
};

/// `groups` is the /16 of the show's streams on this network.
std::vector<PlantPath> plant_paths(wire::Ipv4 groups);

}  // namespace corvane::venue
