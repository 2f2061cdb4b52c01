#include "base/inheriting_mutex.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <fstream>
#include <mutex>
#include <string>
#include <thread>

namespace corvane {
namespace {

/// As the kernel schedules the calling thread: below zero for real time.
int effective_priority() {
  std::ifstream stat("/proc/thread-self/stat");
  std::string field;
  for (int position = 0; position < 18; ++position) stat >> field;
  return std::stoi(field);
}

TEST(InheritingMutex, GivesItsHolderThePriorityOfWhoWaits) {
  InheritingMutex mutex;
  std::atomic<bool> is_refused = false;
  std::unique_lock held(mutex);
  std::thread waiter([&] {
    const sched_param real_time{1};
    is_refused = pthread_setschedparam(pthread_self(), SCHED_FIFO, &real_time) != 0;
    const std::scoped_lock lock(mutex);
  });
  const auto given_up = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!is_refused && effective_priority() >= 0 && std::chrono::steady_clock::now() < given_up) usleep(1000);
  const int while_awaited = effective_priority();
  held.unlock();
  waiter.join();
  if (is_refused) GTEST_SKIP() << "real-time priority is not permitted";
  EXPECT_LT(while_awaited, 0);
  EXPECT_GE(effective_priority(), 0);
}

}  // namespace
}  // namespace corvane
