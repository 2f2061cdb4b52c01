// A raised event ends either kind of sleep, whenever it is raised.
#include "native/wake_event.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "native/host_clock.hpp"

namespace corvane::native {
namespace {

bool poll_for(const WakeEvent& event, Duration longest) {
  pollfd watched = event.to_watch();
  wait_for({&watched, 1}, longest);
  return watched.revents != 0;
}

TEST(AWakeEvent, StaysRaisedUntilItIsCleared) {
  WakeEvent event;
  EXPECT_FALSE(event.sleep_until(machine_now() + 1ms));
  event.raise();
  EXPECT_TRUE(poll_for(event, 0ns));
  EXPECT_TRUE(event.sleep_until(machine_now() + 1h));
  event.clear();
  EXPECT_FALSE(poll_for(event, 0ns));
  EXPECT_FALSE(event.sleep_until({}));
}

TEST(AWakeEvent, IsNeverMissedByAThreadThatSleepsInEitherWay) {
  constexpr int kRounds = 2000;
  WakeEvent event;
  std::atomic<int> posted = 0;
  std::atomic<int> seen = 0;
  const std::jthread raiser([&](const std::stop_token& stop) {
    for (int round = 1; round <= kRounds && !stop.stop_requested(); ++round) {
      posted = round;
      event.raise();
      seen.wait(round - 1);
    }
  });
  for (int sleeps = 0; seen < kRounds; ++sleeps) {
    const bool is_woken = sleeps % 3 == 0 ? poll_for(event, 300s) : event.sleep_until(machine_now() + 300s);
    EXPECT_TRUE(is_woken);
    event.clear();
    seen = posted.load();
    seen.notify_one();
  }
}

}  // namespace
}  // namespace corvane::native
