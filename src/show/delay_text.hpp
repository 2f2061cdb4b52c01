// Reads an output's delay as people write it.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.hpp"

namespace corvane::show {

inline constexpr char kDelayHelp[] = "480 for samples, 10ms, or a length of air such as 3.4m or 11ft";

/// In samples, from 0 to media::kMaxDelaySamples.
Result<std::int32_t> parse_delay(const std::string& text);

}  // namespace corvane::show
