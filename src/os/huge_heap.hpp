// Puts a node's heap on huge pages, so that a turn need not find each of its objects through cold page tables.
#pragma once

#include <cstddef>

namespace corvane::os {

/// What the process allocates next comes from this many huge pages, where the host grants them. They are touched now,
/// and no more are ever taken. It must be called while the process has one thread (journal/cold-turns.md).
void move_heap_to_huge_pages(std::size_t pages);

/// Zero in a process that has not asked for any.
std::size_t huge_heap_bytes();

}  // namespace corvane::os
