// The words for channels and outputs that several commands take.
#pragma once

#include "api/place.hpp"

namespace corvane::cli {

inline constexpr char kOutputsHelp[] = "A receiver or a pattern, with :3 or :3-4 if not all its outputs";

using api::Place;

}  // namespace corvane::cli
