// Conditions on an edit: the sound systems at its ends, the version of its table, and the arrival of its stream.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

class SoundSystems : public AtTheDesk {
 protected:
  SoundSystems() : AtTheDesk(plant()) {}

  static Plant plant() {
    Plant plant = small_plant(3);
    plant.latency = 5ms;
    plant.packet_time = 1ms;
    for (Plant::Stream& stream : plant.streams) stream.audio_bytes = 300;
    return plant;
  }

  void report(NodeId device, SoundSystem delays) {
    model.node(device).agent->logbook().note_sound_system(delays);
    model.run_for(1100ms);
  }
};

TEST_F(SoundSystems, ARouteOrAnApplyIsRefusedIfItsTwoEndsTogetherLeaveNoTime) {
  report(3, {.input = 3300us});
  report(0, {.output = 2200us});
  EXPECT_EQ(ask(add(1, 2, 1)).outcome, Outcome::acknowledged);
  for (const Reply& reply : {ask(add(0, 2, 1)), ask(ApplyShow{.file = {1}}, 2s)}) {
    EXPECT_EQ(reply.outcome, Outcome::refused);
    EXPECT_THAT(reply.reason,
                HasSubstr("latency of 5.0 ms: the sound systems take 3.3 ms coming in and 2.2 ms going out"));
  }
}

TEST_F(AtTheDesk, AnEditForAVersionOfTheTableIsRefusedOnceTheRoutesHaveChanged) {
  Edit edit = swap(0, 0, 1);
  edit.if_version = desk().devices()[0].version;
  ask(SaveScene{"no change"});
  EXPECT_EQ(ask(edit).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(edit).refusal, Refusal::changed);
}

TEST_F(AtTheDesk, DISABLED_AnArmedEditForAVersionSwitchesOnlyIfTheRoutesAreStillTheSame) {
  std::vector<std::string> ids;
  for (const NodeId node : {0, 1}) {
    Edit edit = swap(node, 0, 1);
    edit.if_version = desk().devices()[node].version;
    Request later = request(edit);
    later.at = model.show_time() + 3s;
    ids.push_back(ask(later).id);
  }
  EXPECT_EQ(ask(add(0, 0, 7)).outcome, Outcome::acknowledged);
  model.node(0).reboot();
  model.controller().reboot();
  model.run_for(6s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 7)});
  EXPECT_EQ(desk().reply(ids[0]).value().outcome, Outcome::superseded);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 1)});
  EXPECT_EQ(desk().reply(ids[1]).value().outcome, Outcome::acknowledged);
}

class ArmedForAVersion : public AtTheDesk {
 protected:
  Reply arm(Action action) {
    Request later = request(std::move(action));
    later.at = at_;
    return ask(later);
  }

  Edit conditional(NodeId node, Edit edit) {
    edit.if_version = desk().devices()[node].version;
    return edit;
  }

 private:
  ShowTime at_ = model.show_time() + 5s;
};

TEST_F(ArmedForAVersion, TwoEditsForOneTimeBothSwitch) {
  const Reply first = arm(Patch{{conditional(0, swap(0, 0, 1))}});
  const Reply second = arm(Patch{{conditional(0, add(0, 2, 7))}});
  EXPECT_EQ(outcome_after(6s, first), Outcome::acknowledged);
  EXPECT_EQ(outcome_after(0s, second), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 1), stereo(2, 7)}));
  EXPECT_EQ(desk().devices()[0].routes.size(), 2U);
}

TEST_F(ArmedForAVersion, ARemovalFollowsARecallOfTheSameTime) {
  ask(SaveScene{"act"});
  ask(swap(0, 0, 1));
  const Reply recall = arm(RecallScene{"act"});
  const Reply removal = arm(Patch{{conditional(0, remove(0, 0))}});
  EXPECT_NE(outcome_after(6s, recall), Outcome::pending);
  EXPECT_EQ(outcome_after(0s, removal), Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{});
}

TEST_F(ArmedForAVersion, ASwapOfTwoRacksIsNotSplitByAPatchOfAnotherOutput) {
  const Reply both = arm(Patch{{conditional(0, swap(0, 0, 1)), conditional(1, swap(1, 0, 1))}});
  EXPECT_EQ(ask(add(1, 2, 7)).outcome, Outcome::acknowledged);
  EXPECT_EQ(outcome_after(6s, both), Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 1)});
  EXPECT_EQ(playing(1), (Feeds{stereo(0, 1), stereo(2, 7)}));
}

TEST_F(AtTheDesk, ARouteOfAWideAddsOwnStreamPlaysOnUnderItThroughARestart) {
  ask(Patch{{{Verb::add, rack(0), 2, "mix-1", 0, 1}, {Verb::add, rack(0), 3, "mix-7", 0, 1}}});
  const Feeds before = playing(0);
  model.silent_streams = {7};
  ask(add(0, 2, 7));
  model.node(0).reboot();
  model.controller().reboot();
  model.run_for(2s);
  EXPECT_EQ(playing(0), before);
}

}  // namespace
}  // namespace corvane::control::test
