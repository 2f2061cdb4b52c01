#include "os/huge_heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <utility>

namespace corvane::os {
namespace {

constexpr std::size_t kHugePageBytes = 2 << 20;
constexpr std::size_t kLargestOnTheHeap = kHugePageBytes / 4;

std::size_t made_huge = 0;

void make_huge(void* from, std::size_t bytes) {
  madvise(from, bytes, MADV_HUGEPAGE);
  madvise(from, bytes, MADV_POPULATE_WRITE);
  madvise(from, bytes, MADV_NOHUGEPAGE);  // or the kernel would take back whatever part is given up later
  made_huge += bytes;
}

/// Or the next small objects would land in them. Freed blocks of up to a kilobyte are kept by their exact size.
void claim_holes_below(const void* edge) {
  static void* claimed = nullptr;  // a list, through the first word of each block
  for (std::size_t size = 64 << 10; size >= sizeof(void*); size = size > 2048 ? size / 2 : size - 8) {
    void* block = nullptr;
    while ((block = std::malloc(size)) != nullptr && block < edge) {
      *static_cast<void**>(block) = std::exchange(claimed, block);
    }
    std::free(block);
  }
}

}  // namespace

// The allocator writes before and after each block, and a small page within a huge one's span would spoil it.
void move_heap_to_huge_pages(std::size_t pages) {
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(2 * pages * kHugePageBytes));
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_TOP_PAD, 0);
  const auto page = static_cast<std::size_t>(getpagesize());
  const std::size_t bytes = pages * kHugePageBytes;
  auto* const old_end = static_cast<std::uint8_t*>(sbrk(0));
  const std::size_t gap = kHugePageBytes - (reinterpret_cast<std::uintptr_t>(old_end) + page) % kHugePageBytes;
  std::uint8_t* const huge = old_end + gap + page;
  if (sbrk(static_cast<std::intptr_t>(gap)) == old_end) {
    mprotect(old_end, gap, PROT_NONE);  // so that nothing touches it
    void* const all = std::malloc(bytes + page);
    const bool in_place = all > old_end && all < huge;  // as only the C library's own allocator would put it
    if (in_place) make_huge(huge, bytes);
    std::free(all);
    if (in_place) claim_holes_below(old_end);
  }
  mallopt(M_MMAP_THRESHOLD, kLargestOnTheHeap);
}

std::size_t huge_heap_bytes() { return made_huge; }

}  // namespace corvane::os
