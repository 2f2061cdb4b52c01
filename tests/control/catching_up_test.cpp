// A rack that starts with a backlog in its mailbox begins with the present patch, and as soon as it knows that.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

using testing::ElementsAre;

class CatchingUp : public AtTheDesk {
 protected:
  /// Scene N has mix N at the first `racks`. Mix 0 plays.
  void save_scenes(int racks) {
    for (const int mix : {3, 2, 1, 0}) {
      SaveScene scene{std::to_string(mix)};
      for (int each = 0; each < racks; ++each) {
        ASSERT_EQ(ask(add(each, 0, mix)).outcome, Outcome::acknowledged);
        scene.receivers.push_back(rack(each));
      }
      ASSERT_EQ(ask(scene).outcome, Outcome::acknowledged);
    }
  }

  /// Each patch that rack 0 sounds in that time, in turn.
  std::vector<Feeds> sounded_within(Duration time) {
    std::vector<Feeds> sounded;
    for (; time > 0s; time -= 1ms) {
      model.run_for(1ms);
      if (!playing(0).empty() && (sounded.empty() || sounded.back() != playing(0))) sounded.push_back(playing(0));
    }
    return sounded;
  }

  void miss_scenes_and_start_with_the_controller() {
    model.node(0).power_off();
    for (const char* scene : {"1", "2", "3"}) ask(RecallScene{scene});
    model.controller().power_off();
    model.run_for(10s);
    model.controller().power_on();
    model.node(0).power_on();
  }
};

TEST_F(CatchingUp, ItSoundsNoneOfTheScenesThatTheOthersHaveLeft) {
  save_scenes(3);
  miss_scenes_and_start_with_the_controller();
  EXPECT_THAT(sounded_within(3s), ElementsAre(Feeds{stereo(0, 3)}));
}

TEST_F(CatchingUp, NorThoseThatWereItsAlone) {
  save_scenes(1);
  miss_scenes_and_start_with_the_controller();
  EXPECT_THAT(sounded_within(3s), ElementsAre(Feeds{stereo(0, 3)}));
}

TEST_F(CatchingUp, NorItsOldPatchWhileTheLeaderWaitsToHearARackThatIsStillOff) {
  save_scenes(3);
  model.node(1).power_off();
  miss_scenes_and_start_with_the_controller();
  EXPECT_THAT(sounded_within(3s), ElementsAre(Feeds{stereo(0, 3)}));
}

TEST_F(CatchingUp, ARackThatIsStillOffDoesNotKeepItSilent) {
  model.learns_addresses = true;
  save_scenes(3);
  model.node(1).power_off();
  miss_scenes_and_start_with_the_controller();
  EXPECT_THAT(sounded_within(500ms), ElementsAre(Feeds{stereo(0, 3)}));
}

TEST_F(CatchingUp, NorDoScenesThatNobodyIsKnownToHavePlayed) {
  model.learns_addresses = true;
  save_scenes(2);
  model.node(1).power_off();
  miss_scenes_and_start_with_the_controller();
  EXPECT_FALSE(sounded_within(500ms).empty());
}

TEST_F(CatchingUp, NorTheFirstPartOfABacklogThatTakesSeveralMessages) {
  model.node(0).power_off();
  for (int each = 0; each < 200; ++each) ask(add(0, 0, 1 + each % 2), 10ms);
  ask(add(0, 0, 3));
  model.node(0).power_on();
  EXPECT_THAT(sounded_within(3s), ElementsAre(Feeds{stereo(0, 3)}));
}

TEST_F(CatchingUp, ItDoesNotWaitBehindScenesForAVersionThatChangesNothingThere) {
  save_scenes(3);
  model.node(0).power_off();
  for (int each = 0; each < 10; ++each) ask(RecallScene{"0"}, 10ms);
  ask(add(0, 0, 1), 10ms);
  ask(ApplyShow{model.edited_file([](Plant& plant) { plant.devices[1].delay_samples = 48; })}, 100ms);
  model.node(0).power_on();
  EXPECT_THAT(sounded_within(500ms), ElementsAre(Feeds{stereo(0, 0)}));
}

TEST_F(CatchingUp, ButDoesForOneThatRemovesItsRoute) {
  save_scenes(3);
  model.node(0).power_off();
  for (int each = 0; each < 10; ++each) ask(RecallScene{"0"}, 10ms);
  ask(add(0, 0, 0), 10ms);
  ask(ApplyShow{model.edited_file([](Plant& plant) { plant.devices[0].feeds.clear(); })}, 100ms);
  model.node(0).power_on();
  EXPECT_THAT(sounded_within(500ms), ElementsAre());
}

TEST_F(CatchingUp, ItBeginsWithTheLastSceneThoughAnEarlierOneWaitsForARackThatIsOff) {
  save_scenes(3);
  ASSERT_EQ(ask(SaveScene{"pair", {}, std::vector{add(0, 0, 5), add(1, 0, 5)}}).outcome, Outcome::acknowledged);
  model.node(0).power_off();
  model.node(1).power_off();
  ask(RecallScene{"pair"});
  miss_scenes_and_start_with_the_controller();
  EXPECT_THAT(sounded_within(3s), ElementsAre(Feeds{stereo(0, 3)}));
}

}  // namespace
}  // namespace corvane::control::test
