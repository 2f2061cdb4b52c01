// Which switches the launcher moves to its spare core.
#include "installed/spare_core.hpp"

#include <gtest/gtest.h>

#include <set>

namespace corvane::installed {
namespace {

class TheSpareCore : public testing::Test {
 protected:
  /// The switches of the `taken` cores run only on the spare, and the `frozen` nowhere. Returns the last guest.
  std::optional<os::Core> run_for(Duration length, const std::set<os::Core>& taken,
                                  const std::set<os::Core>& frozen = {}) {
    for (const TrueTime end = now + length; now < end; now += 500us) {
      for (const os::Core core : {1, 2, 3}) {
        if (frozen.contains(core)) continue;
        longest_wait[core] = std::max(longest_wait[core], now - worked.try_emplace(core, now).first->second);
        if (!taken.contains(core) || guest == core) worked[core] = now;
      }
      guest = spare.choose_guest(now, worked);
    }
    return guest;
  }

  void SetUp() override { ASSERT_EQ(run_for(100ms, {}), std::nullopt); }

  SpareCore spare;
  TrueTime now{1'000'000'000};
  std::optional<os::Core> guest;
  std::map<os::Core, TrueTime> worked;
  std::map<os::Core, Duration> longest_wait;
};

TEST_F(TheSpareCore, StandsInForACoreForAsLongAsThatIsTaken) {
  EXPECT_EQ(run_for(110ms, {2}), 2);
  EXPECT_EQ(run_for(SpareCore::kStay, {}), std::nullopt);
  EXPECT_LE(longest_wait[2], 4ms);
}

TEST_F(TheSpareCore, IsGivenUpForALaterStall) {
  run_for(10ms, {2});
  EXPECT_EQ(run_for(10ms, {3}), 3);
  EXPECT_LE(longest_wait[3], 4ms);
}

TEST_F(TheSpareCore, IsNotKeptFromAStalledSwitchByAFrozenOne) {
  run_for(1ms, {2});
  run_for(30ms, {2}, {1});
  longest_wait.clear();
  run_for(200ms, {2}, {1});
  EXPECT_LE(longest_wait[2], 4ms);
}

TEST_F(TheSpareCore, TakesNoSwitchAfterAPauseOfTheWholeMachine) {
  now += 30ms;
  EXPECT_EQ(spare.choose_guest(now, worked), std::nullopt);
  EXPECT_EQ(run_for(1ms, {}), std::nullopt);
}

}  // namespace
}  // namespace corvane::installed
