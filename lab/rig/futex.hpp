// Sleeping on a word of shared memory. std::atomic::wait() cannot serve: its futex is private to one process.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstdint>
#include <ctime>

namespace corvane::rig {

/// False on a timeout.
inline bool futex_wait(const void* word, std::uint32_t seen, const timespec* timeout = nullptr) {
  return syscall(SYS_futex, word, FUTEX_WAIT, seen, timeout) == 0 || errno != ETIMEDOUT;
}

/// False if nobody was waiting.
inline bool futex_wake(const void* word) { return syscall(SYS_futex, word, FUTEX_WAKE, INT_MAX) > 0; }

}  // namespace corvane::rig
