// Which cores the launcher keeps their hosts off.
#include "installed/starved_cores.hpp"

#include <gtest/gtest.h>

namespace corvane::installed {
namespace {

using Cores = std::set<os::Core>;

class TheStarvedCores : public testing::Test {
 protected:
  /// Of eight cores, the `taken` give no turn. Returns the last choice.
  Cores run_for(Duration length, const Cores& taken) {
    Cores avoided;
    for (const TrueTime end = now + length; now < end; now += 1ms) {
      for (os::Core core = 0; core < 8; ++core) {
        if (!taken.contains(core) && now - tried[core] >= StarvedCores::kInterval) tried[core] = now;
      }
      avoided = starved.choose(now, tried);
    }
    return avoided;
  }

  void SetUp() override { ASSERT_EQ(run_for(100ms, {}), Cores{}); }

  StarvedCores starved;
  TrueTime now{1'000'000'000};
  std::map<os::Core, TrueTime> tried;
};

TEST_F(TheStarvedCores, AreLeftSoonAndForAsLongAsTheyAreTaken) {
  EXPECT_EQ(run_for(25ms, {3}), Cores{3});
  for (int look = 0; look < 100; ++look) EXPECT_EQ(run_for(10ms, {3}), Cores{3});
  EXPECT_EQ(run_for(100ms, {}), Cores{3});
  EXPECT_EQ(run_for(150ms, {}), Cores{});
}

TEST_F(TheStarvedCores, AreNotLeftWhenTheWholeMachineIsSlow) { EXPECT_EQ(run_for(500ms, {0, 1, 2, 3, 4, 5}), Cores{}); }

TEST_F(TheStarvedCores, OneThatWasLeftIsNotReturnedToWhileOthersStarveToo) {
  run_for(25ms, {3});
  EXPECT_EQ(run_for(1s, {1, 2, 3, 4}), Cores{3});
}

}  // namespace
}  // namespace corvane::installed
