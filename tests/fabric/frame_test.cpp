#include "fabric/frame_pool.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace corvane::fabric {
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
    const std::size_t reserved = pool.capacity();
    for (std::uint8_t n = 0; n < 200; ++n) {
      LateCounts counts;
      std::vector<Frame> shares;
      {
        FanOut fan_out(pool.copy(std::vector<std::uint8_t>(1400, n)));
        for (int port = 0; port < n % 4; ++port) shares.push_back(fan_out.share());
      }
      for (; !shares.empty(); shares.pop_back()) {
        pool.copy(std::vector<std::uint8_t>(1400, 0xff));
        ASSERT_EQ(shares.back().bytes()[0], n);
      }
    }
    EXPECT_EQ(pool.capacity(), reserved);
  }
}

TEST(FramePool, DoesNotGrowWhileItsReserveIsEnough) {
  FramePool pool(64);
  const std::size_t reserved = pool.capacity();
  std::vector<Frame> held(32);
  for (std::uint32_t number = 0; number < 5000; ++number) held[number * 7 % held.size()] = numbered(pool, number);
  EXPECT_EQ(pool.capacity(), reserved);
}

TEST(FramePool, TheFewFramesThatAreKeptDoNotHoldUpTheManyThatPass) {
  FramePool pool;
  std::vector<Frame> kept;
  for (std::uint32_t number = 0; number < 500'000; ++number) {
    const Frame frame = numbered(pool, number);
    if (number % 200 == 0) kept.push_back(pool.keep(frame));
  }
  for (std::uint32_t n = 0; n < kept.size(); ++n) ASSERT_EQ(load_be<std::uint32_t>(kept[n].bytes().data()), 200 * n);
  EXPECT_LT(pool.capacity(), kept.size());
}

TEST(FramePool, AFrameThatIsKeptForManyPortsIsCopiedOnce) {
  FramePool pool;
  const Frame frame = numbered(pool, 1);
  const Frame first = pool.keep(frame);
  EXPECT_EQ(pool.keep(frame).bytes().data(), first.bytes().data());
}

TEST(FramePool, ASlabIsNotUsedAgainWhileItsCountIsOwed) {
  FramePool pool(0, true);
  const std::vector<std::uint8_t> filler(1400, 0xff);
  Frame held = numbered(pool, 77);
  for (int round = 0; round < 50; ++round) {
    LateCounts counts;
    held = Frame(held);
    for (int n = 0; n < 20; ++n) pool.copy(filler);
    ASSERT_EQ(load_be<std::uint32_t>(held.bytes().data()), 77);
  }
}

}  // namespace
}  // namespace corvane::fabric
