// The output of a program that must go on whatever becomes of its log: a full disk, a closed pipe or a stalled reader.
#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <string>
#include <utility>

namespace corvane {

/// Queues `text` for a thread that writes it. Never waits for that write, and drops the text if the queue is full.
void write_log(int descriptor, std::string text);

template <class... Arguments>
void print_log(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(STDERR_FILENO, fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// Starts the writing thread now, with the caller's priority and cores. Otherwise the first write_log() starts it.
void start_log();

/// Waits until the queue has been written, for a second at most.
void flush_log();

}  // namespace corvane
