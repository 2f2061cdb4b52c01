// How much one request may ask for, so that none holds the controller up. docs/routes.md states these.
#pragma once

#include <cstddef>

namespace corvane::control {

/// Each is compared with every receiver's name.
inline constexpr std::size_t kMostPatterns = 100;

}  // namespace corvane::control
