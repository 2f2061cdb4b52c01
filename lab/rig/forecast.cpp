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
void Forecast::will_run_code() {
  const auto will_run = [this](auto* function) { will_read(reinterpret_cast<const void*>(function)); };
  will_run(&clock_gettime);
  will_run(&memcpy);
  will_run(&memcmp);
  will_run(&physics::propagation);
  will_run(&wire::parse_frame);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the kernel says where its clock's code is
  will_read(reinterpret_cast<const void*>(getauxval(AT_SYSINFO_EHDR)));
  will_read(_DYNAMIC);  // beside the tables of virtual functions and of library calls
}

void Forecast::note(Lines& lines, const void* from, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes && lines.size() < lines.capacity(); at += kCacheLineBytes) {
    lines.push_back(static_cast<const std::uint8_t*>(from) + at);
  }
}

}  // namespace corvane::rig
