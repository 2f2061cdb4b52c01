#include "physics/frame.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace corvane::physics {
namespace {

Frame numbered(FramePool& pool, std::uint32_t number) {
  std::array<std::uint8_t, 4> bytes;
  store_be(bytes.data(), number);
  return pool.copy(bytes);
}

TEST(FramePool, NeverReusesAFrameThatSomebodyStillHolds) {
  FramePool pool;
  const Frame share = Frame(numbered(pool, 77));
  std::deque<Frame> held;
  for (std::uint32_t number = 0; number < 5000; ++number) {
    held.push_back(numbered(pool, number));
    if (held.size() <= 100) continue;
    ASSERT_EQ(load_be<std::uint32_t>(held.front().bytes().data()), number - 100);
    held.pop_front();
  }
  EXPECT_EQ(load_be<std::uint32_t>(share.bytes().data()), 77);
  EXPECT_LE(pool.capacity(), 256);
}

TEST(FramePool, GetsAFrameBackOnlyWhenAllOfAFanOutHasBeenLetGo) {
  for (const bool crosses_threads : {false, true}) {
    FramePool pool(16, crosses_threads);
    for (std::uint8_t n = 0; n < 200; ++n) {
      LateReleases releases;
      std::vector<Frame> shares;
      {
        FanOut fan_out(pool.copy(std::vector<std::uint8_t>(60, n)));
        for (int port = 0; port < n % 4; ++port) shares.push_back(fan_out.share());
      }
      for (; !shares.empty(); shares.pop_back()) {
        pool.copy(std::vector<std::uint8_t>(60, 0xff));
        ASSERT_EQ(shares.back().bytes()[0], n);
      }
    }
    EXPECT_EQ(pool.capacity(), 16u);
  }
}

TEST(FramePool, DoesNotGrowWhileItsReserveIsEnough) {
  FramePool pool(64);
  std::vector<Frame> held(32);
  for (std::uint32_t number = 0; number < 5000; ++number) held[number * 7 % held.size()] = numbered(pool, number);
  EXPECT_EQ(pool.capacity(), 64);
}

}  // namespace
}  // namespace corvane::physics
