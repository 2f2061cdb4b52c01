// A store and a rack's disk that hold different histories, while show time goes back.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

class Forks : public AtTheDesk {
 protected:
  /// Everything starts again, an hour earlier, with these contents in the store and on rack 0's disk.
  void start_earlier(Contents store, Contents disk) {
    for (NodeId id = 0; id <= model.controller().id; ++id) model.node(id).power_off();
    model.refounded_by -= 1h;
    model.store().contents = std::move(store);
    model.node(0).disk.contents = std::move(disk);
    for (NodeId id = 0; id <= model.controller().id; ++id) model.node(id).power_on();
    model.run_for(500ms);
  }

  /// Rack 0 has mix-1 acknowledged. Then both copies are lost, and mix-2 is. Returns the disk that has mix-1.
  Contents fork() {
    EXPECT_EQ(ask(add(0, 0, 1)).outcome, Outcome::acknowledged);
    Contents first_night = model.node(0).disk.contents;
    start_earlier({}, {});
    EXPECT_EQ(ask(add(0, 0, 2)).outcome, Outcome::acknowledged);
    return first_night;
  }

  void expect_settled_on(StreamId mix) {
    model.run_for(500ms);
    EXPECT_EQ(playing(0), Feeds{stereo(0, mix)});
    EXPECT_EQ(standing(0, 0), Standing::acknowledged);
  }
};

TEST_F(Forks, ATableThatIsLostWithTheStoreIsNamedWheneverItsRackReturns) {
  for (const Duration late : {0s, 5s}) {
    ASSERT_EQ(ask(add(0, 0, 1)).outcome, Outcome::acknowledged);
    model.node(0).power_off();
    model.node(0).disk.contents = {};
    reboot_with(model.controller(), {});
    model.run_for(late);
    EXPECT_EQ(desk().leadership().trouble, "");
    model.node(0).power_on();
    model.run_for(3s);
    EXPECT_THAT(desk().leadership().trouble, HasSubstr("no table was found for rack-0:"));
  }
}

TEST_F(Forks, ADiskFromALaterShowTimeDoesNotUndoWhatTheRunningControllerAcknowledged) {
  reboot_with(model.node(0), fork());
  model.on_tick = [&] { ASSERT_NE(playing(0), Feeds{stereo(0, 1)}); };
  expect_settled_on(2);
  EXPECT_THAT(desk().leadership().trouble, testing::AllOf(HasSubstr("rack-0"), HasSubstr("mix-1")));
  EXPECT_TRUE(model.node(0).disk.contents.contains("set-aside"));
}

TEST_F(Forks, NorWhatAControllerHasFoundBothInItsStoreAndAtTheRack) {
  const Contents first_night = fork();
  model.controller().reboot();
  model.run_for(500ms);
  reboot_with(model.node(0), first_night);
  expect_settled_on(2);
}

TEST_F(Forks, NorWhatAnEarlierLeaderAcknowledgedIfOtherRacksObeyedThatLeader) {
  const Contents first_night = fork();
  model.node(0).power_off();
  for (int restarts = 0; restarts < 2; ++restarts) {
    model.run_for(500ms);
    model.controller().reboot();
  }
  reboot_with(model.node(0), first_night);
  model.on_tick = [&] { ASSERT_NE(playing(0), Feeds{stereo(0, 1)}); };
  expect_settled_on(2);
  EXPECT_THAT(desk().leadership().trouble, HasSubstr("mix-1"));
}

TEST_F(Forks, AStoreOfAnEarlierNightIsNotVouchedForByARestart) {
  ASSERT_EQ(ask(add(0, 0, 1)).outcome, Outcome::acknowledged);
  const Contents first_store = model.store().contents;
  model.node(0).power_off();
  reboot_with(model.controller(), {});
  reboot_with(model.node(0), {});
  model.run_for(500ms);
  ASSERT_EQ(ask(add(0, 0, 2)).outcome, Outcome::acknowledged);

  model.node(0).power_off();
  reboot_with(model.controller(), first_store);
  model.run_for(500ms);
  model.controller().reboot();
  model.node(0).power_on();
  expect_settled_on(2);
}

TEST_F(Forks, RefusalsThatFillTheTableDoNotHideWhatWasAcknowledgedBeforeThem) {
  const Contents first_night = fork();
  for (std::size_t i = 0; i < 2 * 128; ++i) ASSERT_EQ(ask(swap(0, 6, 1), 50ms).outcome, Outcome::refused);
  reboot_with(model.node(0), first_night);
  expect_settled_on(2);
  EXPECT_THAT(desk().leadership().trouble, HasSubstr("mix-1"));
}

TEST_F(Forks, AForkThatWasDecidedStaysDecided) {
  const Contents first_night = fork();
  reboot_with(model.node(0), first_night);
  model.run_for(500ms);
  start_earlier(model.store().contents, first_night);
  expect_settled_on(2);
}

TEST_F(Forks, AForkThatNothingOrdersRaisesAnAlarm) {
  const Contents first_night = fork();
  start_earlier(model.store().contents, first_night);
  EXPECT_THAT(desk().leadership().trouble, HasSubstr("rack-0"));
}

TEST_F(Forks, AfterABlackoutTheOtherRacksDisksVouchForTheStoreAgainstAnOldDisk) {
  const Contents first_night = fork();
  model.on_tick = [&] { ASSERT_NE(playing(0), Feeds{stereo(0, 1)}); };
  start_earlier(model.store().contents, first_night);
  expect_settled_on(2);
}

TEST_F(Forks, AndForTheRackAgainstAnOldStore) {
  ASSERT_EQ(ask(add(0, 0, 1)).outcome, Outcome::acknowledged);
  const Contents first_store = model.store().contents;
  start_earlier({}, {});
  ASSERT_EQ(ask(add(0, 0, 2)).outcome, Outcome::acknowledged);
  start_earlier(first_store, model.node(0).disk.contents);
  expect_settled_on(2);
}

TEST_F(Forks, AForkIsNotDecidedWhileTheRacksThatCouldTellAreStillOff) {
  const Contents first_night = fork();
  for (NodeId id = 1; id < model.controller().id; ++id) model.node(id).cut = {true, true};
  start_earlier(model.store().contents, first_night);
  model.run_for(2s);
  for (NodeId id = 1; id < model.controller().id; ++id) model.node(id).cut = {};
  model.run_for(1s);
  expect_settled_on(2);
}

TEST_F(Forks, ADiskOfTheOtherHistoryDoesNotCountAsHavingSavedAnEdit) {
  const Contents first_night = fork();
  model.node(0).power_off();
  const Reply edit = ask(add(0, 4, 3));
  model.node(0).disk.full = true;
  reboot_with(model.node(0), first_night);
  EXPECT_EQ(outcome_after(1s, edit), Outcome::pending);
  model.node(0).disk.full = false;
  EXPECT_EQ(outcome_after(1s, edit), Outcome::acknowledged);
}

TEST_F(Forks, EditsThatAnOldStoreNeverAcknowledgedDoNotUndoOneThatARackHolds) {
  model.node(0).power_off();
  ask(add(0, 0, 3));
  const Reply unacknowledged = ask(add(0, 0, 1));
  const Contents first_store = model.store().contents;
  start_earlier({}, model.node(0).disk.contents);
  ASSERT_EQ(ask(add(0, 0, 2)).outcome, Outcome::acknowledged);

  model.on_tick = [&] { ASSERT_EQ(playing(0), Feeds{stereo(0, 2)}); };
  model.store().slowness = 50ms;
  reboot_with(model.controller(), first_store);
  expect_settled_on(2);
  EXPECT_EQ(desk().reply(unacknowledged.id)->outcome, Outcome::unavailable);
}

TEST_F(Forks, AnOlderDiskOrStoreOfTheSameHistoryRaisesNoAlarm) {
  ask(add(0, 0, 1));
  const Contents store = model.store().contents;
  const Contents disk = model.node(0).disk.contents;
  for (int i = 0; i < 300; ++i) ask(add(0, 0, 2), 30ms);
  start_earlier(model.store().contents, disk);
  expect_settled_on(2);
  EXPECT_EQ(desk().leadership().trouble, "");
  start_earlier(store, model.node(0).disk.contents);
  expect_settled_on(2);
  EXPECT_EQ(desk().leadership().trouble, "");
}

}  // namespace
}  // namespace corvane::control::test
