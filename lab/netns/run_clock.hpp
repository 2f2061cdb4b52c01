// True time in a native rehearsal: the machine's crystal, counted from the instant at which the run began.
#pragma once

#include "native/host_clock.hpp"

namespace corvane::netns {

struct RunClock {
  TrueTime epoch;  ///< by machine_now()

  TrueTime from_machine(TrueTime machine) const { return TrueTime{} + (machine - epoch); }
  TrueTime now() const { return from_machine(native::machine_now()); }
};

}  // namespace corvane::netns
