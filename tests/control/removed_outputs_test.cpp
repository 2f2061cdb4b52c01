// An output that a version of the show removes plays on until the rack has switched, at the last level that it was
// given.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

class ARemovedOutput : public AtTheDesk {
 protected:
  ARemovedOutput() {
    ask(add(0, 6, 1));
    ask(SaveScene{"act"});
    for (int each = 0; each < 5; ++each) ask(RecallScene{"act"}, 1ms);  // what follows waits behind these
  }

  void set(Setting setting, int value) { ask(Patch{.settings = {{rack(0), 6, 2, setting, value}}}, 20ms); }
  void apply() {
    ask(ApplyShow{.file = model.edited_file([](Plant& plant) { plant.devices[0].outputs = 4; }), .may_remove = {"*"}},
        100ms);
  }
  int heard(Setting setting) { return model.node(0).settings[6][setting]; }
};

TEST_F(ARemovedOutput, GetsAGainThatItsRackTakesInTheSameTurnAsTheVersion) {
  set(Setting::gain, -4000);
  apply();
  model.run_for(2s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
  EXPECT_EQ(heard(Setting::gain), -4000);
}

TEST_F(ARemovedOutput, KeepsAMuteThatWaitsItsTurn) {
  set(Setting::mute, 1);
  model.on_tick = [&] { ASSERT_EQ(heard(Setting::mute), 1); };
  apply();
  model.run_for(3s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(ARemovedOutput, SupersedesAnArmedChangeThatWasToSetItAmongOthers) {
  Request armed = request(Patch{.settings = {{rack(0), 2, 4, Setting::gain, -600}}});
  armed.at = model.show_time() + 3s;
  const Reply reply = ask(armed, 1s);
  ASSERT_EQ(reply.outcome, Outcome::pending);
  apply();
  EXPECT_EQ(outcome_after(3s, reply), Outcome::superseded);
  EXPECT_EQ(model.node(0).settings[3][Setting::gain], -600);
}

TEST_F(ARemovedOutput, LeavesAnArmedChangeOfOtherOutputsAlone) {
  Request armed = request(Patch{.settings = {{rack(0), 2, 2, Setting::gain, -600}}});
  armed.at = model.show_time() + 3s;
  const Reply reply = ask(armed, 1s);
  apply();
  EXPECT_EQ(outcome_after(3s, reply), Outcome::acknowledged);
}

}  // namespace
}  // namespace corvane::control::test
