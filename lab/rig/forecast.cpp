#include "rig/forecast.hpp"

#include <link.h>
#include <sys/auxv.h>

#include <cstring>
#include <ctime>

#include "physics/cable.hpp"
#include "wire/frame.hpp"

namespace corvane::rig {

// The code is in the cache, since all the processes share it. What is cold is each one's own page tables, and a single
// address brings in those of its neighbours too.
void foresee_code(Forecast& forecast) {
  const auto will_run = [&](auto* function) { forecast.will_read(reinterpret_cast<const void*>(function)); };
  will_run(&clock_gettime);
  will_run(&memcpy);
  will_run(&memcmp);
  will_run(&physics::propagation);
  will_run(&wire::parse_frame);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the kernel says where its clock's code is
  forecast.will_read(reinterpret_cast<const void*>(getauxval(AT_SYSINFO_EHDR)));
  forecast.will_read(_DYNAMIC);  // beside the tables of virtual functions and of library calls
}

}  // namespace corvane::rig
