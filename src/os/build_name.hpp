// Names the running program, so that the crew can see which boxes run the same.
#pragma once

#include <string>

namespace corvane::os {

/// Its version, and the start of the linker's build id: "0.1.0+5f3a9c1e".
const std::string& build_name();

}  // namespace corvane::os
