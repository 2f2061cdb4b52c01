#include "rig/forecast.hpp"

#include <link.h>

#include "physics/cable.hpp"
#include "wire/frame.hpp"

namespace corvane::rig {

void foresee_code(Forecast& forecast) {
  const auto will_run = [&](auto* function) { forecast.will_read(reinterpret_cast<const void*>(function)); };
  forecast.will_call_library();
  will_run(&physics::propagation);
  will_run(&wire::parse_frame);
  forecast.will_read(_DYNAMIC);  // beside the tables of virtual functions and of library calls
}

}  // namespace corvane::rig
