// Quantities as people read them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace corvane::checker {

/// In the unit that suits it: "38 ns", "2.04 µs", "3.10 ms", "1.25 s".
std::string in_words(Duration span);

/// "1 packet", "12,500 packets".
std::string counted(std::uint64_t count, std::string_view noun);

}  // namespace corvane::checker
