// Cues that only stand in for a scheduled NMOS activation, in case a controller with another store takes over.
#pragma once

namespace corvane::control {

/// Of their requests' ids.
inline constexpr char kEarlyCue[] = "nmos-early-";

/// Why a request is `unavailable` for a moment. The leader that armed them withdraws them rather than refuse it.
inline constexpr char kMakingRoom[] = "later NMOS activations are giving up their room for it; try again";

}  // namespace corvane::control
