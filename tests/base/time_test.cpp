#include <gtest/gtest.h>

#include "base/timeline.hpp"
#include "base/wrap.hpp"

namespace corvane {
namespace {

constexpr Timeline kFast{LocalTime{5'000}, ShowTime{1'800'000'000'000'000'001}, 20e-6};

TEST(Timeline, KeepsEveryNanosecondOfTodaysTime) {
  EXPECT_EQ(kFast.show_time(kFast.anchor + 1s), kFast.reading + 1s + 20us);
  EXPECT_EQ(kFast.local_time(kFast.reading + 1s + 20us), kFast.anchor + 1s);
}

TEST(Timeline, SlewsWithoutAStep) {
  const LocalTime now = kFast.anchor + 3s;
  const Timeline slow = kFast.slewed(now, -500e-6);
  EXPECT_EQ(slow.show_time(now), kFast.show_time(now));
  EXPECT_EQ(slow.show_time(now + 1s) - slow.show_time(now), 1s - 500us);
}

TEST(Wrap, ExtendsToTheNearestCountOnEitherSideOfAWrap) {
  EXPECT_EQ(extend(std::uint16_t{2}, 65'534), 65'538);
  EXPECT_EQ(extend(std::uint16_t{65'534}, 65'538), 65'534);
  EXPECT_EQ(extend(std::uint32_t{7}, (5LL << 32) - 1), (5LL << 32) + 7);
}

}  // namespace
}  // namespace corvane
