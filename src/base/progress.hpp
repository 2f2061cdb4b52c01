// A sign of life from a node's main thread, for its watchdog.
#pragma once

#include <atomic>

namespace corvane {

inline std::atomic<bool> has_progressed = false;

/// Call it after each turn, and after each step of a long one that is sure to end. Safe in real time.
inline void note_progress() { has_progressed.store(true, std::memory_order_relaxed); }

}  // namespace corvane
