// The rig's own choices, which change what a run costs and how late it is, but nothing that is modelled.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace corvane::rig {

struct Settings {
  Duration switch_tick = 250us;
  Duration host_tick = 1ms;
  std::size_t bundle_bytes = 16'000;  ///< the longest datagram on a cable
  bool rehearsal = true;              ///< `status` and `fault` prefer a plant that is not one
};

}  // namespace corvane::rig
