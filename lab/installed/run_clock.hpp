// True time in a rehearsal of installed nodes: the machine's crystal, counted from the start of the run.
#pragma once

#include "native/host_clock.hpp"

namespace corvane::installed {

struct RunClock {
  TrueTime epoch;  ///< by machine_now()

  TrueTime from_machine(TrueTime machine) const { return TrueTime{} + (machine - epoch); }
  TrueTime to_machine(TrueTime run) const { return epoch + (run - TrueTime{}); }
  TrueTime now() const { return from_machine(native::machine_now()); }
};

}  // namespace corvane::installed
