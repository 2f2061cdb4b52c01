// Quantities as people write them, with their units: "2.5ms", "1h30m", "10G", "512KiB".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace corvane::show {

std::optional<Duration> parse_duration(std::string_view text);
std::optional<std::int64_t> parse_bit_rate(std::string_view text);
std::optional<std::int64_t> parse_byte_size(std::string_view text);

// Each is exact, so parsing it gives the same number.
std::string format_duration(Duration span);
std::string format_bit_rate(std::int64_t bits_per_second);
std::string format_byte_size(std::int64_t bytes);

}  // namespace corvane::show
