// The rig's own choices, which change what a run costs and how late it is, but nothing that is modelled.
#pragma once

#include <cstddef>

#include "show/show.hpp"

namespace corvane::rig {

struct Settings {
  Duration switch_tick = 250us;
  Duration host_tick = 1ms;
  std::size_t bundle_bytes = 16'000;  ///< the longest datagram on a cable
  bool rehearsal = true;              ///< `status` and `fault` prefer a plant that is not one

  Duration tick_of(const show::Node& node) const {
    return node.role == show::Role::network_switch ? switch_tick : host_tick;
  }
};

}  // namespace corvane::rig
