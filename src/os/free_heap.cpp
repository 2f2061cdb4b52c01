#include "os/free_heap.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <memory>
#include <vector>

namespace corvane::os {

// The allocator hands out its free parts first, and their pages are dropped while they are ours.
void give_back_free_heap(std::size_t bytes) {
  constexpr std::size_t kBlockBytes = 64 * 1024;
  const auto page = static_cast<std::size_t>(getpagesize());
  std::vector<std::unique_ptr<char[]>> blocks(bytes / kBlockBytes);
  for (std::unique_ptr<char[]>& block : blocks) {
    block = std::make_unique_for_overwrite<char[]>(kBlockBytes);
    void* first = block.get();
    std::size_t room = kBlockBytes;
    if (std::align(page, page, first, room) != nullptr) madvise(first, room / page * page, MADV_DONTNEED);
  }
}

}  // namespace corvane::os
