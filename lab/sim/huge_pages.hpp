// Asks for huge pages under the heap. Even a club touches more small ones each millisecond than a TLB holds.
#pragma once

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>

namespace corvane::worlds::sim {

/// Only a hint, for the next `bytes` that any thread allocates. Pages that are never used cost nothing.
inline void prefer_huge_pages(std::size_t bytes) {
  constexpr std::uintptr_t kHugePage = 2 << 20;
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_TOP_PAD, static_cast<int>(bytes));
  mallopt(M_MMAP_THRESHOLD, 16 * kHugePage);
  const auto from = (reinterpret_cast<std::uintptr_t>(sbrk(0)) + kHugePage - 1) / kHugePage * kHugePage;
  void* volatile growth = std::malloc(8 * kHugePage);
  const auto to = reinterpret_cast<std::uintptr_t>(sbrk(0)) / kHugePage * kHugePage;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address is for the kernel
  if (to > from) madvise(reinterpret_cast<void*>(from), to - from, MADV_HUGEPAGE);
  std::free(growth);
}

}  // namespace corvane::worlds::sim
