// Gives the kernel back what a passing job has left free on its thread's heap. A node's heap never shrinks by itself.
#pragma once

#include <cstddef>

namespace corvane::os {

/// Up to `bytes`, of the calling thread's own arena. malloc_trim() would also lock a real-time thread's.
void give_back_free_heap(std::size_t bytes);

}  // namespace corvane::os
