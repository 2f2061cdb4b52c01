#include "media/allocations.hpp"

#include <cstdlib>
#include <new>

namespace {
thread_local std::uint64_t count = 0;
}

std::uint64_t corvane::test::allocations() { return count; }

// ThreadSanitizer has operators of its own, which cannot be replaced. Nothing is counted under it.
#ifdef __has_feature
#if __has_feature(thread_sanitizer)
#define CORVANE_COUNTS_NOTHING
#endif
#endif

#ifndef CORVANE_COUNTS_NOTHING
void* operator new(std::size_t bytes, const std::nothrow_t&) noexcept {
  ++count;
  return std::malloc(bytes);
}

void* operator new(std::size_t bytes) {
  if (void* room = operator new(bytes, std::nothrow)) return room;
  throw std::bad_alloc();
}

void operator delete(void* room) noexcept { std::free(room); }
void operator delete(void* room, std::size_t) noexcept { std::free(room); }
#endif
