// Everything that a clock is told before it starts.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "timing/status.hpp"

namespace corvane::timing {

enum class ClockRole : std::uint8_t {
  follower,   ///< a device or a controller: it never leads
  boundary,   ///< a switch: it follows on one port and serves the others
  candidate,  ///< a grandmaster, leading or standing by
};

struct PortSettings {
  /// How much longer a frame is known to take on its way in than on its way out.
  Duration calibration{};
};

struct Settings {
  ClockIdentity identity = 0;
  ClockRole role = ClockRole::follower;
  std::uint8_t priority1 = 128;
  std::uint8_t priority2 = 128;
  std::vector<PortSettings> ports;  ///< by PortId

  std::optional<std::uint16_t> voter;  ///< this clock's place among the voters
  std::uint16_t voters = 0;            ///< how many the show has

  Duration stamp_noise = 20ns;  ///< a timestamp is wrong by up to this much, either way
};

}  // namespace corvane::timing
