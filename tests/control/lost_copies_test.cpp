// What a controller does and says when its store is lost, and the boxes that know more are away.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

class ALostStore : public AtTheDesk {
 protected:
  /// Rack 1 misses the request, which has no ticket, and is then put into the scene. Only it is heard afterwards.
  void expect_no_late_run_of(const Request& asked, Outcome outcome) {
    model.node(1).cut = {true, true};
    model.run_for(5s);
    ASSERT_EQ(ask(asked, 1s).outcome, outcome);
    model.node(1).cut = {};
    ASSERT_EQ(ask(SaveScene{"act", {}, std::vector{add(1, 0, 2)}}, 3s).outcome, Outcome::acknowledged);
    for (const NodeId rack : {0, 2}) model.node(rack).cut = {true, true};
    reboot_with(model.controller(), {});
    model.run_for(5s);
    ask(asked, 2s);
    EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
    EXPECT_THAT(desk().scenes(), testing::SizeIs(1));
    for (const NodeId rack : {0, 2}) model.node(rack).cut = {};
    model.run_for(3s);
    EXPECT_EQ(ask(asked).outcome, outcome);
  }
  void save_for_rack_0() { ask(SaveScene{"act", {}, std::vector{add(0, 0, 1)}}); }
};

TEST_F(ALostStore, RunsNoLateRecallAtARackThatJoinedTheSceneSince) {
  save_for_rack_0();
  expect_no_late_run_of(request(RecallScene{"act"}), Outcome::acknowledged);
}

TEST_F(ALostStore, RunsNoLateDeletionThere) {
  save_for_rack_0();
  expect_no_late_run_of(request(DeleteScene{"act"}), Outcome::acknowledged);
}

TEST_F(ALostStore, RunsNoRecallThereThatWasRefused) {
  expect_no_late_run_of(request(RecallScene{"act"}), Outcome::refused);
}

TEST_F(ALostStore, SaysWhatToSwitchOnWhileItHearsNoBox) {
  for (NodeId id = 0; id < model.controller().id; ++id) model.node(id).power_off();
  reboot_with(model.controller(), {});
  model.run_for(6s);
  const Reply waiting = ask(add(0, 4, 1));
  EXPECT_THAT(waiting.reason, HasSubstr("switch on a box that has the show"));
  EXPECT_EQ(desk().show_backing(), ControllerApi::Backing::unheard);
  for (NodeId id = 0; id < model.controller().id; ++id) model.node(id).power_on();
  EXPECT_EQ(outcome_after(5s, waiting), Outcome::acknowledged);
}

}  // namespace
}  // namespace corvane::control::test
