// Counts allocations, for tests of code that is to make none.
#pragma once

#include <cstdint>

namespace corvane::test {

/// By this thread so far.
std::uint64_t allocations();

}  // namespace corvane::test
