// What an apply waits for, by the boxes' reports, and what the register keeps when disks go back.
#include <gmock/gmock.h>

#include "control/model.hpp"

namespace corvane::control::test {
namespace {

using testing::HasSubstr;

/// rack-2, rack-3 and the desk, which is node 4, are the keepers.
class AnApply : public testing::Test {
 protected:
  AnApply() { model.run_for(3s); }

  Controller& leader() { return *model.controller().desk; }
  Reply apply(const std::string& id, std::vector<std::string> switched_off = {}) {
    const Request request{id, "", ApplyShow{.switched_off = std::move(switched_off)}};
    leader().submit(request);
    model.run_for(2s);
    return leader().submit(request);
  }
  void lose_the_store() {
    model.controller().power_off();
    model.store().contents.clear();
    model.controller().power_on();
    model.run_for(4s);
  }

  Model model{small_plant(4)};
};

TEST_F(AnApply, WaitsForANodeWhoseDiskFails) {
  model.node(0).disk.full = true;
  const Reply waiting = apply("one");
  EXPECT_EQ(waiting.outcome, Outcome::pending);
  EXPECT_THAT(waiting.reason, HasSubstr("rack-0"));
  model.node(0).disk.full = false;
  EXPECT_EQ(apply("one").outcome, Outcome::acknowledged);
}

TEST_F(AnApply, DoesNotActUntilMostKeepersHaveSavedIt) {
  for (const NodeId keeper : {2, 3}) model.node(keeper).power_off();
  EXPECT_EQ(apply("one").outcome, Outcome::pending);
  EXPECT_EQ(leader().show()->version, 1);
  EXPECT_EQ(model.node(4).box->settings()->show.version, 1);
  EXPECT_EQ(apply("two").outcome, Outcome::unavailable);
  model.node(2).power_on();
  EXPECT_EQ(apply("one").outcome, Outcome::acknowledged);
  EXPECT_EQ(model.node(0).box->settings()->show.version, 2);
}

TEST_F(AnApply, LeavesOutOnlyTheKeepersThatItSaysAreOff) {
  for (const NodeId keeper : {2, 3}) model.node(keeper).power_off();
  model.controller().reboot();
  model.run_for(4s);
  EXPECT_THAT(apply("one").reason, HasSubstr("rack-2, rack-3 cannot be reached"));
  EXPECT_EQ(apply("one", {"rack-2"}).outcome, Outcome::unavailable);
  EXPECT_EQ(apply("one", {"rack-2", "rack-3"}).outcome, Outcome::acknowledged);
  EXPECT_EQ(apply("two").outcome, Outcome::unavailable);
}

TEST_F(AnApply, KeepsItsOutcomeAndRunsOnceThoughTheStoreIsLostWhileAKeeperIsOff) {
  for (const char* id : {"one", "two"}) ASSERT_EQ(apply(id).outcome, Outcome::acknowledged);
  model.node(4).power_off();
  lose_the_store();
  for (const char* id : {"one", "two"}) EXPECT_EQ(apply(id).outcome, Outcome::acknowledged);
  EXPECT_EQ(leader().show()->version, 3);
}

TEST_F(AnApply, StaysRefusedThoughEveryKeeperLosesItsDiskInTurnAndThenTheStoreIsLost) {
  const Request early{"early", "", ApplyShow{.base = 2}};
  leader().submit(early);
  model.run_for(1s);
  ASSERT_EQ(leader().submit(early).outcome, Outcome::refused);
  for (const NodeId keeper : {2, 3, 4}) {
    model.node(keeper).power_off();
    model.node(keeper).disk.contents.clear();
    model.node(keeper).power_on();
    model.run_for(1s);
  }
  lose_the_store();
  ASSERT_EQ(apply("one").outcome, Outcome::acknowledged);
  EXPECT_EQ(leader().submit(early).outcome, Outcome::refused);
}

}  // namespace
}  // namespace corvane::control::test
