// Runs loops as if they were threads, on one real thread and a fake clock. The program is linked so that the product's
// readings of the clock, its polls and its futexes come here.
#pragma once

#include <ucontext.h>

#include <deque>
#include <functional>
#include <vector>

#include "evidence/true_time.hpp"

namespace corvane::lanes {

class FakeThreads {
 public:
  explicit FakeThreads(TrueTime start);
  FakeThreads(const FakeThreads&) = delete;
  FakeThreads& operator=(const FakeThreads&) = delete;
  ~FakeThreads();

  struct Stall {
    TrueTime from = TrueTime::never();
    TrueTime until = TrueTime::never();
    int after_readings = 0;  ///< of the clock from `from` on, so that it may begin in the middle of a turn
  };

  /// The thread calls `turn` again and again.
  void add(std::function<void()> turn, Stall stall);
  void run_until(TrueTime end);

  TrueTime now() const { return now_; }

  // For the threads.

  /// The thread has worked for so long.
  void spend(Duration work);
  void sleep_until(TrueTime due, std::function<bool()> is_woken = {});

  /// Null on any other real thread.
  static FakeThreads* running();

 private:
  struct Thread {
    std::function<void()> turn;
    Stall stall;
    TrueTime due;
    std::function<bool()> is_woken;
    ucontext_t context{};
    std::vector<char> stack = std::vector<char>(std::size_t{512} << 10);
  };

  bool is_stalled(const Thread& thread) const;

  TrueTime now_;
  std::deque<Thread> threads_;
  Thread* current_ = nullptr;
  ucontext_t own_{};
};

}  // namespace corvane::lanes
