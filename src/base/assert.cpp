#include "base/assert.hpp"

#include <cstdio>
#include <cstdlib>

namespace corvane {

void assertion_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "corvane: broken invariant at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace corvane
