// A thread to which a controller hands its long work, so that its own can go on sending mutes.
#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <thread>

#include "native/wake_event.hpp"

namespace corvane::native {

class LongWork {
 public:
  /// `wake` is the event on which the calling thread sleeps. The new thread has its cores, and comes just after it.
  explicit LongWork(WakeEvent& wake);
  ~LongWork();

  /// Returns when `work` has. It calls `attend` at once, and whenever the event is raised until then.
  void run(const std::function<void()>& work, const std::function<void()>& attend);

 private:
  enum class Turn : std::uint32_t { idle, working, closing };

  void serve(int priority);

  WakeEvent& wake_;
  const std::function<void()>* work_ = nullptr;
  std::exception_ptr thrown_;
  std::atomic<Turn> turn_ = Turn::idle;
  std::jthread thread_;
};

}  // namespace corvane::native
