// Runs several loops on one thread, and lets a seed decide which goes on, or stalls, at every access to shared memory.
#pragma once

#include <ucontext.h>

#include <deque>
#include <functional>
#include <vector>

#include "base/random.hpp"
#include "base/shared.hpp"
#include "base/time.hpp"

namespace corvane::nodes {

class SeededScheduler {
 public:
  /// `stall` says for how long the loop with that number is to stall at this access. Zero lets it go on.
  SeededScheduler(std::uint64_t seed, std::function<Duration(std::size_t)> stall)
      : random_(seed), stall_(std::move(stall)) {}

  /// The loop calls `turn` again and again. Each call says when the next is due.
  void add_loop(std::function<LocalTime()> turn) {
    Loop& loop = loops_.emplace_back();
    loop.turn = std::move(turn);
    getcontext(&loop.context);
    loop.context.uc_stack = {loop.stack.data(), 0, loop.stack.size()};
    makecontext(&loop.context, &SeededScheduler::run_loop, 0);
  }

  /// Runs the loops, in pieces and in any order, until none is due at `now`.
  void run_due(LocalTime now) {
    now_ = now;
    running = this;
    before_shared_access = [] { running->interrupt(); };
    for (std::vector<std::size_t> due;; due.clear()) {
      for (std::size_t each = 0; each < loops_.size(); ++each) {
        if (loops_[each].due <= now) due.push_back(each);
      }
      if (due.empty()) break;
      current_ = due[random_.below(due.size())];
      swapcontext(&own_, &loops_[current_].context);
    }
    before_shared_access = nullptr;
  }

 private:
  struct Loop {
    std::function<LocalTime()> turn;
    LocalTime due;
    ucontext_t context{};
    std::vector<char> stack = std::vector<char>(256 << 10);
  };

  static void run_loop() {
    for (Loop& loop = running->loops_[running->current_];;) running->pause_until(loop.turn());
  }

  void interrupt() {
    const Duration stall = stall_(current_);
    if (stall > 0ns || random_.chance(0.2)) pause_until(now_ + stall);
  }

  void pause_until(LocalTime due) {
    loops_[current_].due = due;
    swapcontext(&loops_[current_].context, &own_);
  }

  static inline SeededScheduler* running = nullptr;
  Random random_;
  std::function<Duration(std::size_t)> stall_;
  std::deque<Loop> loops_;
  std::size_t current_ = 0;
  LocalTime now_;
  ucontext_t own_{};
};

}  // namespace corvane::nodes
