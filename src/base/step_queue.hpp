// Small pieces of work that one thread prepares and a real-time thread carries out, in order.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <utility>

#include "base/forecast.hpp"
#include "base/shared.hpp"

namespace corvane {

/// Neither thread ever waits, and the queue is never full. The poster makes each step and destroys it again, with all
/// that it has captured. So a step that swaps a captured value into place has the old value freed by the poster.
class StepQueue {
 public:
  StepQueue() : published_(steps_.emplace_back(std::make_unique<Step>()).get()), last_run_(published_) {}

  // For the poster.

  /// The runner sees the step after the next publish().
  template <class Work>
  void add(Work work) {
    Step* before = steps_.back().get();
    Step* step = steps_.emplace_back(std::make_unique<StepWith<Work>>(std::move(work))).get();
    if (before == published_) {
      first_unpublished_ = step;
    } else {
      before->next.store(step, std::memory_order_relaxed);
    }
  }

  /// The runner sees all the added steps or none. False if there were none.
  bool publish() {
    if (published_ == steps_.back().get()) return false;
    note_shared_access();
    std::exchange(published_, steps_.back().get())->next.store(first_unpublished_, std::memory_order_release);
    return true;
  }

  /// Destroys the steps that the runner has released. The last one stays, since the runner reads its link.
  void collect() {
    for (const std::uint64_t released = released_.load(std::memory_order_acquire); collected_ < released; ++collected_)
      steps_.pop_front();
  }

  // For the runner. Safe in real time.

  bool has_work() const { return last_run_->next.load(std::memory_order_relaxed) != nullptr; }

  void forecast(Forecast& forecast) const { forecast.will_read(&last_run_->next); }

  /// Carries out at most `most` steps.
  void run(std::size_t most = SIZE_MAX) {
    for (; most > 0; --most) {
      note_shared_access();
      Step* step = last_run_->next.load(std::memory_order_acquire);
      if (step == nullptr) return;
      last_run_ = step;
      ++run_;
      step->run();
    }
  }

  /// The runner holds no reference to anything that the steps so far have captured or swapped out.
  void release() { released_.store(run_, std::memory_order_release); }

 private:
  struct Step {
    virtual ~Step() = default;
    virtual void run() {}
    std::atomic<Step*> next = nullptr;
  };

  template <class Work>
  struct StepWith final : Step {
    explicit StepWith(Work given) : work(std::move(given)) {}
    void run() override { work(); }
    Work work;
  };

  std::deque<std::unique_ptr<Step>> steps_;
  Step* published_;
  Step* first_unpublished_ = nullptr;
  std::uint64_t collected_ = 0;

  Step* last_run_;
  std::uint64_t run_ = 0;
  std::atomic<std::uint64_t> released_ = 0;
};

}  // namespace corvane
