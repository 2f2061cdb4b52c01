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
    model.node(device).agent->incident_log().note_sound_system(delays);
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

TEST_F(AtTheDesk, AnEditForAVersionCannotBeArmed) {
  Edit edit = swap(0, 0, 1);
  edit.if_version = desk().devices()[0].version;
  Request later = request(Patch{{swap(1, 0, 1), edit}});
  later.at = model.show_time() + 3s;
  const Reply reply = ask(later);
  EXPECT_EQ(reply.refusal, Refusal::invalid);
  EXPECT_THAT(reply.reason, HasSubstr("if_version"));
  EXPECT_EQ(outcome_after(6s, reply), Outcome::refused);
  for (const NodeId node : {0, 1}) EXPECT_EQ(playing(node), Feeds{stereo(0, 0)});
}

class ArmedForOneTime : public AtTheDesk {
 protected:
  Reply arm(Action action) {
    Request later = request(std::move(action));
    later.at = at_;
    return ask(later);
  }

 private:
  ShowTime at_ = model.show_time() + 5s;
};

TEST_F(ArmedForOneTime, TwoEditsForOneTimeBothSwitch) {
  const Reply first = arm(Patch{{swap(0, 0, 1)}});
  const Reply second = arm(Patch{{add(0, 2, 7)}});
  EXPECT_EQ(outcome_after(6s, first), Outcome::acknowledged);
  EXPECT_EQ(outcome_after(0s, second), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 1), stereo(2, 7)}));
  EXPECT_EQ(desk().devices()[0].routes.size(), 2U);
}

TEST_F(ArmedForOneTime, ARemovalFollowsARecallOfTheSameTime) {
  ask(SaveScene{"act"});
  ask(swap(0, 0, 1));
  const Reply recall = arm(RecallScene{"act"});
  const Reply removal = arm(Patch{{remove(0, 0)}});
  EXPECT_NE(outcome_after(6s, recall), Outcome::pending);
  EXPECT_EQ(outcome_after(0s, removal), Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{});
}

TEST_F(ArmedForOneTime, ASwapOfTwoRacksIsNotSplitByAPatchOfAnotherOutput) {
  const Reply both = arm(Patch{{swap(0, 0, 1), swap(1, 0, 1)}});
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
