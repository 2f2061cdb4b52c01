#include "native/long_work.hpp"

#include <utility>

#include "native/host_clock.hpp"
#include "os/scheduling.hpp"

namespace corvane::native {

LongWork::LongWork(WakeEvent& wake) : wake_(wake), thread_(&LongWork::serve, this, os::real_time_priority() - 1) {}

LongWork::~LongWork() {
  turn_ = Turn::closing;
  turn_.notify_one();
}

void LongWork::run(const std::function<void()>& work, const std::function<void()>& attend) {
  work_ = &work;
  turn_ = Turn::working;
  turn_.notify_one();
  do {
    attend();
    if (wake_.sleep_until(machine_now() + 1s)) wake_.clear();
  } while (turn_ == Turn::working);
  wake_.raise();  // what else it was raised for is still waiting
  if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
}

void LongWork::serve(int priority) {
  pthread_setname_np(pthread_self(), "long-work");
  os::set_real_time_priority(priority);
  for (turn_.wait(Turn::idle); turn_ != Turn::closing; turn_.wait(Turn::idle)) {
    try {
      (*work_)();
    } catch (...) {
      thrown_ = std::current_exception();
    }
    turn_ = Turn::idle;
    wake_.raise();
  }
}

}  // namespace corvane::native
