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

TEST_F(ALostStore, RunsNoLatePatchAtARackThatHasComeToMatchIt) {
  const Request by_name = request(add(0, 4, 1));
  const Request by_pattern = request(Edit{Verb::add, "*-0", 6, "mix-2"});
  for (const Request& patch : {by_name, by_pattern}) ASSERT_EQ(ask(patch).outcome, Outcome::acknowledged);
  const Blob file = model.edited_file([](Plant& it) { std::swap(it.devices[0].name, it.devices[1].name); });
  ASSERT_EQ(ask(ApplyShow{file}, 3s).outcome, Outcome::acknowledged);
  model.node(0).cut = {true, true};
  reboot_with(model.controller(), {});
  model.run_for(5s);
  for (const Request& patch : {by_name, by_pattern}) EXPECT_EQ(ask(patch).outcome, Outcome::unavailable);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
  model.node(0).cut = {};
  model.run_for(3s);
  for (const Request& patch : {by_name, by_pattern}) EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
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

/// Rack 1 misses an apply. Rack 2, another keeper, goes back with the store, and only those two are heard at first.
class AnApplyThatMostKeepersLack : public AtTheDesk {
 protected:
  void lose_it_for_a_while(const Request& apply) {
    const Contents store = model.store().contents;
    const Contents disk = model.node(2).disk.contents;
    model.node(1).power_off();
    ASSERT_EQ(ask(apply, 5s).outcome, Outcome::acknowledged);
    for (const NodeId away : {0, 3}) model.node(away).cut = {true, true};
    reboot_with(model.controller(), store);
    reboot_with(model.node(2), disk);
    model.node(1).power_on();
    model.run_for(5s);
    EXPECT_FALSE(desk().devices()[0].reconciled) << "so no backup or export is confirmed";
    for (const NodeId away : {0, 3}) model.node(away).cut = {};
    model.run_for(5s);
  }
};

TEST_F(AnApplyThatMostKeepersLack, ComesBackFromAnyBoxThatRunsIt) {
  const Request apply = request(ApplyShow{model.edited_file([](Plant& it) { it.devices[0].outputs = 16; })});
  lose_it_for_a_while(apply);
  EXPECT_EQ(desk().show()->version, 2);
  EXPECT_EQ(ask(apply).outcome, Outcome::acknowledged);
  EXPECT_EQ(desk().show()->version, 2);
}

TEST_F(AnApplyThatMostKeepersLack, IsOfferedToTheCrewIfItWouldRemoveARoute) {
  ASSERT_EQ(ask(add(0, 6, 1)).outcome, Outcome::acknowledged);
  const Blob file = model.edited_file([](Plant& it) { it.devices[0].outputs = 4; });
  lose_it_for_a_while(request(ApplyShow{.file = file, .may_remove = {"*"}}));
  EXPECT_THAT(desk().forks(), testing::ElementsAre(testing::Field(&Fork::is_preferred, true)));
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(ALostStore, RunsNoSecondTryAfterARestartAtARackThatTheFirstLeftOut) {
  save_for_rack_0();
  Request recall = request(RecallScene{"act"});
  recall.ticket = desk().ticket();
  ASSERT_EQ(ask(recall).outcome, Outcome::acknowledged);
  ASSERT_EQ(ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(1, 0, 2)}}).outcome, Outcome::acknowledged);
  model.node(0).cut = {true, true};
  model.node(2).cut = {true, true};
  reboot_with(model.controller(), {});
  model.run_for(3s);
  model.node(1).cut = {true, true};
  recall.ticket = desk().ticket();
  ASSERT_EQ(ask(recall).outcome, Outcome::pending);
  for (const NodeId only : {0, 1}) {
    for (const NodeId rack : {0, 1}) model.node(rack).cut = {rack != only, rack != only};
    model.controller().reboot();
    model.run_for(3s);
  }
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

TEST_F(ALostStore, EndsARecallOnceTheCrewHasFollowedItsAdviceOnADeadRack) {
  save_for_rack_0();
  model.node(1).power_off();
  reboot_with(model.controller(), {});
  model.run_for(5s);
  Request recall = request(RecallScene{"act"});
  recall.ticket = desk().ticket();
  const Reply waiting = ask(recall, 2s);
  ASSERT_EQ(waiting.outcome, Outcome::pending);

  const Blob file = model.edited_file([](Plant& plant) {
    plant.devices[1].removed = true;
    plant.devices[1].outputs = 0;
    plant.devices[1].feeds.clear();
  });
  ASSERT_EQ(ask(ApplyShow{.switched_off = {rack(1)}}, 3s).outcome, Outcome::acknowledged) << "it is a keeper too";
  const Reply removal = ask(ApplyShow{.file = file, .may_remove = {rack(1)}}, 3s);
  EXPECT_EQ(outcome_after(0s, waiting), Outcome::superseded);
  EXPECT_THAT(removal.reason, HasSubstr("--switched-off rack-1"));
  EXPECT_THAT(desk().troubles(), testing::ElementsAre(testing::Field(&Trouble::detail, HasSubstr("rack-1"))));
  ask(ApplyShow{.switched_off = {rack(1)}}, 3s);
  EXPECT_EQ(outcome_after(0s, removal), Outcome::acknowledged);
  EXPECT_THAT(desk().troubles(), testing::IsEmpty());
}

TEST_F(ALostStore, KeepsANewPatchForAnAbsentRackThoughShowTimeHasGoneBack) {
  ASSERT_EQ(ask(add(0, 0, 1)).outcome, Outcome::acknowledged);
  model.refounded_by -= 37s;
  model.node(0).cut = {true, true};
  reboot_with(model.controller(), {});
  model.run_for(5s);
  const Reply waiting = ask(add(0, 0, 2));
  model.node(0).cut = {};
  model.node(0).reboot();
  EXPECT_EQ(outcome_after(3s, waiting), Outcome::acknowledged);
}

TEST_F(ALostStore, RunsNoLateCopyWithoutATicketThoughNoReceiptIsInReach) {
  save_for_rack_0();
  model.node(1).cut = {true, true};
  model.run_for(5s);
  const Request recall = request(RecallScene{"act"});
  ask(recall);
  for (int later = 0; later < 32; ++later) ask(RecallScene{"act"});
  model.node(1).cut = {};
  ask(SaveScene{"act", {}, std::vector{add(1, 0, 2)}}, 3s);
  for (const NodeId rack : {0, 2}) model.node(rack).cut = {true, true};
  reboot_with(model.controller(), {});
  model.run_for(5s);
  ask(recall, 2s);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

/// No copy of its first outcome is left: see docs/reference/limits.md.
TEST_F(ALostStore, DoesNotCallARetryRefusedIfItsReceiversDiskIsLostToo) {
  ask(add(0, 4, 6));
  Request patch = request(swap(0, 4, 7));
  patch.ticket = desk().ticket();
  ASSERT_EQ(ask(patch).outcome, Outcome::acknowledged);
  reboot_with(model.node(0), {});
  reboot_with(model.controller(), {});
  model.run_for(5s);
  patch.ticket = desk().submit(patch).ticket;
  EXPECT_EQ(ask(patch).outcome, Outcome::superseded);
}

TEST_F(ALostStore, DISABLED_KeepsARequestThatWasPendingForARackThatIsOff) {
  model.node(0).power_off();
  ask(add(0, 4, 7));
  reboot_with(model.controller(), {});
  model.node(0).power_on();
  model.run_for(5s);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 7)}));
}

TEST_F(ALostStore, MakesNoForkOfAnApplyThatOnlyAbsentBoxesHave) {
  const Contents store = model.store().contents;
  const Contents disk = model.node(2).disk.contents;
  model.node(1).power_off();
  ASSERT_EQ(ask(ApplyShow{}, 5s).outcome, Outcome::acknowledged);
  for (const NodeId away : {0, 3}) model.node(away).cut = {true, true};
  reboot_with(model.controller(), store);
  reboot_with(model.node(2), disk);
  model.node(1).power_on();
  model.run_for(5s);
  const Reply waiting = ask(ApplyShow{}, 5s);
  EXPECT_EQ(waiting.outcome, Outcome::unavailable);
  EXPECT_THAT(waiting.reason, testing::AllOf(HasSubstr("desk"), HasSubstr("--switched-off")));
  for (const NodeId away : {0, 3}) model.node(away).cut = {};
  model.run_for(5s);
  EXPECT_THAT(desk().forks(), testing::IsEmpty());
}

}  // namespace
}  // namespace corvane::control::test
