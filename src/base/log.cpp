#include "base/log.hpp"

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <string_view>
#include <thread>

#include "base/inheriting_mutex.hpp"

namespace corvane {
namespace {

constexpr std::size_t kMostWaitingBytes = 1 << 20;
constexpr std::chrono::seconds kLongestFlush{1};

struct Queue {
  InheritingMutex mutex;            ///< never held during a write
  std::atomic<unsigned> added = 0;  ///< to notify a condition variable can mean waiting for its sleeper
  std::condition_variable_any emptied;
  std::deque<std::pair<int, std::string>> texts;
  std::size_t bytes = 0;  ///< that wait, or are being written
  bool has_writer = false;
};

/// Never destroyed, because the writer may be stuck in a write when the program ends.
Queue& the_queue() {
  static auto* const queue = new Queue;
  return *queue;
}

void write_queue(Queue& queue) {
  std::unique_lock lock(queue.mutex);
  for (;;) {
    while (queue.texts.empty()) {
      const unsigned seen = queue.added;
      lock.unlock();
      queue.added.wait(seen);
      lock.lock();
    }
    const auto [descriptor, text] = std::move(queue.texts.front());
    queue.texts.pop_front();
    lock.unlock();
    for (std::string_view rest = text; !rest.empty();) {
      const ssize_t written = write(descriptor, rest.data(), rest.size());
      if (written <= 0) break;
      rest.remove_prefix(static_cast<std::size_t>(written));
    }
    lock.lock();
    queue.bytes -= text.size();
    if (queue.bytes == 0) queue.emptied.notify_all();
  }
}

}  // namespace

void start_log() {
  Queue& queue = the_queue();
  const std::lock_guard lock(queue.mutex);
  if (std::exchange(queue.has_writer, true)) return;
  // The writer inherits this mask, so a closed pipe or a limit on file size only makes its write fail.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread([&queue] { write_queue(queue); }).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void write_log(int descriptor, std::string text) {
  start_log();
  Queue& queue = the_queue();
  const std::lock_guard lock(queue.mutex);
  if (text.empty() || queue.bytes + text.size() > kMostWaitingBytes) return;
  queue.bytes += text.size();
  queue.texts.emplace_back(descriptor, std::move(text));
  ++queue.added;
  queue.added.notify_one();
}

void flush_log() {
  Queue& queue = the_queue();
  std::unique_lock lock(queue.mutex);
  queue.emptied.wait_for(lock, kLongestFlush, [&] { return queue.bytes == 0; });
}

}  // namespace corvane
