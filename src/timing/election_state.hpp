// The states of a clock in the election, the events that move it, and the table that joins them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace corvane::timing {

enum class ElectionState : std::uint8_t {
  standby,    ///< it has no source, and waits for its turn to lead
  following,  ///< it follows a neighbour's leader, or that leader's proposal
  proposing,  ///< a grandmaster with no show time, which offers to found one
  leading,    ///< it serves a show time, as a grandmaster or as an acting leader
};

enum class ElectionEvent : std::uint8_t {
  follow,     ///< a neighbour offers an acceptable leader
  stand_by,   ///< none does, or this clock has been stalled or unplugged
  propose,    ///< its turn has come, and it has no show time
  take_lead,  ///< its turn has come, or it should succeed its leader, and it has a show time
  found,      ///< its proposal has stood for long enough
};

/// Empty for an event that cannot happen in that state.
constexpr std::optional<ElectionState> next_state(ElectionState state, ElectionEvent event) {
  using enum ElectionState;
  // clang-format off
  constexpr std::optional<ElectionState> kTransitions[4][5] = {
      //                follow     stand_by  propose    take_lead  found
      /* standby   */ {following, standby,  proposing, leading,   {}},
      /* following */ {following, standby,  {},        leading,   {}},
      /* proposing */ {following, standby,  {},        {},        leading},
      /* leading   */ {following, standby,  {},        {},        {}},
  };
  // clang-format on
  return kTransitions[static_cast<std::size_t>(state)][static_cast<std::size_t>(event)];
}

}  // namespace corvane::timing
