// Assertions on our own invariants. They stay on in release builds; bad input from outside is never an assertion.
#pragma once

namespace corvane {

[[noreturn]] void assertion_failed(const char* condition, const char* file, int line);

}  // namespace corvane

#define CORVANE_ASSERT(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::corvane::assertion_failed(#condition, __FILE__, __LINE__))
