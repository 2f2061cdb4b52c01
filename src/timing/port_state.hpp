// The states of a port, the events that move it, and the table that joins them (IEEE 1588 9.2.5).
//
// UNCALIBRATED and PASSIVE are both SLAVE here: a port measures its best neighbour whether or not the clock follows
// that neighbour, so that a spare path is ready when it is needed. LISTENING is part of PRE_MASTER.
#pragma once

#include <cstddef>
#include <cstdint>

namespace corvane::timing {

enum class PortState : std::uint8_t {
  disabled,    ///< no carrier: sends and receives nothing
  pre_master,  ///< hears no better clock, and stays silent until its turn to serve
  master,      ///< sends Announce and Sync, and answers Delay_Req
  slave,       ///< measures a better clock with Delay_Req
  relaying,    ///< does both, as the better clock on a shared segment is failing for this side of that segment
};

enum class PortEvent : std::uint8_t {
  link_up,
  link_down,
  recommend_master,  ///< the state decision found no neighbour with a better claim
  recommend_slave,   ///< the state decision found one
  recommend_relay,   ///< it found one that is failing, and this clock still has a good time
  qualified,         ///< the wait in PRE_MASTER is over
};

constexpr PortState next_state(PortState state, PortEvent event) {
  using enum PortState;
  // clang-format off
  constexpr PortState kTransitions[5][6] = {
      //                 link_up     link_down  recommend_master  recommend_slave  recommend_relay  qualified
      /* disabled   */ {pre_master, disabled,  disabled,         disabled,        disabled,        disabled},
      /* pre_master */ {pre_master, disabled,  pre_master,       slave,           relaying,        master},
      /* master     */ {master,     disabled,  master,           slave,           relaying,        master},
      /* slave      */ {slave,      disabled,  pre_master,       slave,           relaying,        slave},
      /* relaying   */ {relaying,   disabled,  master,           slave,           relaying,        relaying},
  };
  // clang-format on
  return kTransitions[static_cast<std::size_t>(state)][static_cast<std::size_t>(event)];
}

}  // namespace corvane::timing
