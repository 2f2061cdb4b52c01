// Changes that are armed for a given time: listed, withdrawn, and never fired after the crew was told otherwise.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Armed : public AtTheDesk {
 protected:
  Armed() {
    ask(SaveScene{"encore", {}, std::vector{add(0, 2, 1), add(1, 2, 2), add(2, 2, 3)}});
    recall.at = model.show_time() + 10s;
    EXPECT_EQ(ask(recall).outcome, Outcome::pending);
  }

  void run_past_its_time() { model.run_for(*recall.at + 1s - model.show_time()); }
  Outcome outcome_of_recall() { return desk().reply(recall.id).value().outcome; }
  void expect_that_none_fired() {
    for (NodeId node = 0; node < 3; ++node) EXPECT_EQ(playing(node), Feeds{stereo(0, 0)}) << rack(node);
  }

  Request recall = request(RecallScene{"encore"});
};

TEST_F(Armed, ARecallIsNotCalledSupersededBecauseTheStoreLostItsTables) {
  Contents damaged = model.store().contents;
  std::erase_if(damaged, [](const auto& record) { return record.first.starts_with("receiver/"); });
  reboot_with(model.controller(), damaged);
  model.run_for(1s);
  EXPECT_EQ(outcome_of_recall(), Outcome::pending);
  run_past_its_time();
  EXPECT_EQ(playing(0), Feeds{stereo(2, 1)});
  EXPECT_EQ(outcome_of_recall(), Outcome::acknowledged);
}

TEST_F(Armed, ARecallKeepsItsSampleAtARackThatStallsAcrossIt) {
  model.node(0).engine_waits = true;
  model.run_for(*recall.at - 200ms - model.show_time());
  model.node(0).frozen = true;
  model.run_for(500ms);
  model.node(0).frozen = false;
  run_past_its_time();
  EXPECT_EQ(playing(0), Feeds{stereo(2, 1)});
  EXPECT_EQ(model.node(0).last_switch, model.node(1).last_switch);
  EXPECT_EQ(outcome_of_recall(), Outcome::acknowledged);
}

/// The rack takes an armed change, and is off at its time. Before it has proved the change, it is given an edit that
/// was made before that time.
class AnEditBeneathAFiredChange : public AtTheDesk {
 protected:
  Outcome outcome_of(Patch change, Edit earlier) {
    return reply_to(std::move(change), Patch{{std::move(earlier)}}).outcome;
  }

  Reply reply_to(Action change, Action earlier) {
    Request armed = request(std::move(change));
    armed.at = model.show_time() + 2s;
    const Reply reply = ask(armed);
    model.node(0).power_off();
    ask(std::move(earlier), 2s);
    model.node(0).power_on();
    model.node(0).cut.blue = true;
    model.run_for(2s);
    model.node(0).cut.blue = false;
    model.run_for(3s);
    return desk().reply(reply.id).value();
  }

  static Edit delay(std::int32_t samples) {
    return {.verb = Verb::delay, .receiver = rack(0), .delay_samples = samples};
  }
};

TEST_F(AnEditBeneathAFiredChange, DoesNotSupersedeASourceByItsDelay) {
  EXPECT_EQ(outcome_of({{add(0, 0, 1)}}, delay(48)), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{{{0, 2}, 1, 0, 48}}));
}

TEST_F(AnEditBeneathAFiredChange, DoesNotSupersedeADelayByItsSource) {
  EXPECT_EQ(outcome_of({{delay(48)}}, swap(0, 0, 1)), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{{{0, 2}, 1, 0, 48}}));
}

TEST_F(AnEditBeneathAFiredChange, SupersedesASwapWhoseRouteItRemoves) {
  EXPECT_EQ(outcome_of({{swap(0, 0, 1)}}, remove(0, 0)), Outcome::superseded);
  EXPECT_THAT(playing(0), IsEmpty());
}

TEST_F(AnEditBeneathAFiredChange, LetsARecallSetAnOutputThatItUnlocks) {
  ask(SaveScene{"other", {}, {{add(0, 0, 1)}}});
  ask(Patch{.settings = {{rack(0), 0, {}, Setting::lock, 1}}});
  const Reply reply = reply_to(RecallScene{"other"}, Patch{.settings = {{rack(0), 0, {}, Setting::lock, 0}}});
  EXPECT_EQ(reply.outcome, Outcome::acknowledged);
  EXPECT_EQ(reply.receivers.at(0).reason, "");
  EXPECT_EQ(playing(0), Feeds{stereo(0, 1)});
}

/// The controller hears nobody, and restarts before the edit and after the recall's time.
class AnEditThatNoLeaderCouldDate : public Armed {
 protected:
  void make_it(bool is_before_the_recall) {
    model.controller().cut = {true, true};
    model.controller().reboot();
    is_before_the_recall ? model.run_for(6s) : run_past_its_time();
    EXPECT_EQ(ask(edit).outcome, Outcome::unavailable);
    run_past_its_time();
    model.controller().reboot();
    model.controller().cut = {};
    model.run_for(5s);
  }

  const Request edit = request(add(0, 2, 7));
};

TEST_F(AnEditThatNoLeaderCouldDate, OutlastsARecallThatCameBeforeOnceItIsSentAgain) {
  make_it(false);
  EXPECT_EQ(ask(edit).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(2, 7)});
}

TEST_F(AnEditThatNoLeaderCouldDate, DoesNotUndoARecallThatCameAfter) {
  make_it(true);
  EXPECT_EQ(playing(0), Feeds{stereo(2, 1)});
}

/// The recall has fired, but the controller has heard nobody since before that.
class AnApplyThatNoLeaderCouldDate : public Armed {
 protected:
  AnApplyThatNoLeaderCouldDate() {
    model.controller().cut = {true, true};
    model.controller().reboot();
    run_past_its_time();
  }

  Request apply(const std::function<void(Plant&)>& edit) {
    return request(ApplyShow{.file = model.edited_file(edit), .may_remove = {"*"}, .switched_off = {"*"}});
  }
};

TEST_F(AnApplyThatNoLeaderCouldDate, WaitsAndThenReplacesARecallThatCameBefore) {
  const Request patch = apply([](Plant& it) { it.devices[0].feeds = {stereo(2, 7)}; });
  const Reply first = ask(patch);
  EXPECT_EQ(first.outcome, Outcome::unavailable);
  EXPECT_THAT(first.reason, HasSubstr("rack-0 has an armed change"));
  model.controller().cut = {};
  model.run_for(5s);
  EXPECT_EQ(ask(patch, 2s).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(2, 7)});
}

TEST_F(AnApplyThatNoLeaderCouldDate, IsTakenIfItChangesNoRoute) {
  EXPECT_EQ(ask(apply([](Plant& it) { it.devices[0].name = "renamed"; })).outcome, Outcome::pending);
}

TEST_F(Armed, ALeaderThatLacksTheTimeStillTakesAMute) {
  model.controller().cut = {true, true};
  model.controller().reboot();
  model.run_for(6s);
  EXPECT_EQ(ask(Patch{.settings = {{rack(0), 0, {}, Setting::mute, 1}}}).outcome, Outcome::pending);
}

TEST_F(Armed, ItIsListedAsArmedUntilItsSampleThoughAnEditWaitsBehindIt) {
  model.run_for(*recall.at - 160ms - model.show_time());
  ASSERT_EQ(ask(Patch{.edits = {add(0, 6, 4)}, .together = true}, 0s).outcome, Outcome::pending);
  for (; model.show_time() < *recall.at - 1ms; model.run_for(1ms)) {
    ASSERT_EQ(feed_of(desk().devices().at(0).routes.at(0).route), stereo(0, 0));
    ASSERT_THAT(desk().armed(), testing::Contains(testing::Field(&ArmedChange::id, recall.id)));
  }
}

TEST_F(Armed, ItsSceneIsNotCalledUnknownAfterADeletionThatTheRacksWillRefuse) {
  model.run_for(*recall.at - 160ms - model.show_time());
  ask(RecallScene{"encore"}, 0s);
  const Reply deletion = ask(DeleteScene{"encore"}, 0s);
  EXPECT_EQ(ask(RecallScene{"encore"}, 1s).outcome, Outcome::acknowledged);
  EXPECT_EQ(outcome_after(0s, deletion), Outcome::refused);
}

TEST_F(AtTheDesk, AnArmedBackupOfAWholeRackOutlivesAnApply) {
  Request backup = request(Edit{Verb::backup, rack(0), 0, "mix-1", kSameChannels, kAllOutputs.count});
  backup.at = model.show_time() + 3s;
  const Reply armed = ask(backup);
  ASSERT_EQ(ask(ApplyShow{}, 2s).outcome, Outcome::acknowledged);
  EXPECT_EQ(outcome_after(1s, armed), Outcome::acknowledged);
  EXPECT_TRUE(playing(0).at(0).backup);
}

TEST_F(AtTheDesk, AnArmedEditIsNotAcknowledgedWhileItsOutputsLackADelayThatCameAfterTheyWereMadeReady) {
  ASSERT_EQ(ask(add(0, 2, 5)).outcome, Outcome::acknowledged);
  Request edit = request(add(0, 2, 1));
  edit.at = model.show_time() + 2s;
  const Reply armed = ask(edit);
  Request next = request(add(0, 6, 4));
  next.at = *edit.at + 55ms;
  ask(next);
  model.run_for(*edit.at - 40ms - model.show_time());
  Edit delay{Verb::delay, rack(0), 2};
  delay.delay_samples = 96;
  ask(delay, 0s);
  for (int turn = 0; turn < 500 && outcome_after(0s, armed) == Outcome::pending; ++turn) model.run_for(1ms);
  ASSERT_EQ(outcome_after(0s, armed), Outcome::acknowledged);
  EXPECT_EQ(playing(0).at(1), (Feed{{2, 2}, 1, 0, 96}));
}

TEST_F(Armed, ItsSceneCanBeNeitherDeletedNorSavedOverUntilItHasSwitched) {
  for (const Action& action : {Action{DeleteScene{"encore"}}, Action{SaveScene{"encore", {rack(1)}}}}) {
    const Reply reply = ask(action);
    EXPECT_EQ(reply.outcome, Outcome::refused);
    EXPECT_THAT(reply.reason, HasSubstr("is armed by request " + recall.id));
  }
  run_past_its_time();
  EXPECT_EQ(ask(DeleteScene{"encore"}).outcome, Outcome::acknowledged);
}

// ---- Listing and withdrawing

TEST_F(Armed, TheListSaysWhichRacksHaveConfirmed) {
  model.node(1).cut = {true, true};
  Request patch = request(Patch{{add(0, 4, 5), add(1, 4, 5)}});
  patch.at = *recall.at - 5s;
  ask(patch);
  const std::vector<ArmedChange> listed = desk().armed();
  ASSERT_EQ(listed.size(), 2);
  EXPECT_EQ(listed[0].id, patch.id);
  EXPECT_THAT(listed[0].armed, ElementsAre(rack(0)));
  EXPECT_THAT(listed[0].unconfirmed, ElementsAre(rack(1)));
  EXPECT_EQ(listed[1].what, "recall scene encore");
  run_past_its_time();
  EXPECT_THAT(desk().armed(), IsEmpty());
}

TEST_F(Armed, AnAcknowledgedWithdrawalHoldsThroughRebootsWithoutAController) {
  model.loss = 0.3;
  const Reply reply = ask(Withdraw{recall.id}, 2s);
  EXPECT_EQ(reply.outcome, Outcome::acknowledged);
  EXPECT_EQ(reply.reason, "");
  EXPECT_EQ(outcome_of_recall(), Outcome::superseded);
  EXPECT_THAT(desk().armed(), IsEmpty());
  EXPECT_EQ(ask(Withdraw{recall.id}).refusal, Refusal::unknown_name);
  EXPECT_EQ(ask(DeleteScene{"encore"}, 1s).outcome, Outcome::acknowledged);
  model.controller().power_off();
  model.node(1).reboot();
  run_past_its_time();
  expect_that_none_fired();
}

TEST_F(Armed, ARackThatAWithdrawalDidNotReachInTimeIsNamedAndSwitchesBack) {
  model.node(1).cut = {true, true};
  const Reply reply = ask(Withdraw{recall.id});
  run_past_its_time();
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
  EXPECT_EQ(playing(1), Feeds{stereo(2, 2)});
  EXPECT_EQ(outcome_of_recall(), Outcome::pending) << "it could still fire";
  EXPECT_EQ(desk().reply(reply.id)->reason, "rack-1: it cannot be reached on either network");
  EXPECT_THAT(desk().armed().at(0).withdrawing, ElementsAre(rack(1)));

  model.node(1).cut = {};
  EXPECT_EQ(outcome_after(2s, reply), Outcome::acknowledged);
  EXPECT_THAT(desk().reply(reply.id)->reason, testing::StartsWith("rack-1: the withdrawal reached it too late"));
  EXPECT_EQ(outcome_of_recall(), Outcome::superseded);
  expect_that_none_fired();
}

TEST_F(Armed, AWithdrawalThatWaitedInTheQueuePastTheTimeStillUndoesIt) {
  model.node(1).cut = {true, true};
  model.controller().reboot();
  model.run_for(1s);
  const Reply reply = ask(Withdraw{recall.id});
  run_past_its_time();
  model.node(1).cut = {};
  EXPECT_EQ(outcome_after(2s, reply), Outcome::acknowledged);
  expect_that_none_fired();
}

TEST_F(Armed, AWithdrawalThatIsTooLateForSomeIsRefusedForAll) {
  model.run_for(*recall.at - 100ms - model.show_time());
  EXPECT_THAT(ask(Withdraw{recall.id}).reason, HasSubstr("too late"));
  EXPECT_EQ(outcome_of_recall(), Outcome::acknowledged);
}

TEST_F(Armed, AWithdrawalOutlivesTheStoreAndRetriesChangeNothing) {
  const Contents older = model.store().contents;
  const Request withdrawal = request(Withdraw{recall.id});
  ask(withdrawal);
  for (const Contents& store : {older, Contents{}}) {
    reboot_with(model.controller(), store);
    model.run_for(500ms);
    EXPECT_EQ(ask(recall).outcome, Outcome::superseded);
    EXPECT_EQ(ask(withdrawal).outcome, Outcome::acknowledged);
  }
  run_past_its_time();
  expect_that_none_fired();
}

TEST_F(Armed, ItCanBeListedAndWithdrawnAfterTheStoreIsLost) {
  reboot_with(model.controller(), {});
  model.run_for(500ms);
  ASSERT_EQ(desk().armed().size(), 1);
  EXPECT_EQ(ask(Withdraw{desk().armed()[0].id}).outcome, Outcome::acknowledged);
  run_past_its_time();
  expect_that_none_fired();
}

TEST_F(Armed, ALateRetryOfAWithdrawalThatTheStoreLostNamesTheRackThatSwitched) {
  const Contents older = model.store().contents;
  const Request withdrawal = request(Withdraw{recall.id});
  model.node(1).cut = {true, true};
  ask(withdrawal);
  model.node(0).cut = model.node(2).cut = {true, true};
  reboot_with(model.controller(), older);
  model.node(1).cut = {};
  run_past_its_time();
  model.node(0).cut = model.node(2).cut = {};
  model.run_for(2s);
  const Reply reply = ask(withdrawal);
  EXPECT_EQ(reply.outcome, Outcome::superseded) << "the other racks did take it";
  EXPECT_EQ(reply.reason, "rack-1: it has switched already");
}

TEST_F(Armed, ARetryOfAWithdrawnPatchDoesNotArmARackThatNeverHadIt) {
  ask(Withdraw{recall.id});
  Request patch = request(Patch{{add(0, 4, 5), add(1, 4, 5)}});
  patch.at = recall.at;
  model.node(1).cut = {true, true};
  ask(patch);
  ask(Withdraw{patch.id});
  reboot_with(model.controller(), {});
  model.node(1).cut = {};
  model.run_for(1s);
  EXPECT_EQ(ask(patch).outcome, Outcome::superseded);
  run_past_its_time();
  expect_that_none_fired();
}

/// The recall switches with no controller, at all racks but the last. Then a blackout takes show time back.
class SwitchedBeforeABlackout : public Armed {
 protected:
  SwitchedBeforeABlackout() {
    model.controller().power_off();
    model.node(2).power_off();
    run_past_its_time();
    for (NodeId node = 0; node <= 3; ++node) model.node(node).power_off();
    model.refounded_by -= 1h;
    for (NodeId node = 0; node <= 3; ++node) model.node(node).power_on();
    model.run_for(2s);
  }

  void start_the_controller() {
    model.controller().power_on();
    model.run_for(1s);
  }
};

TEST_F(SwitchedBeforeABlackout, ItStaysSwitchedAndALaterPatchTakesEffect) {
  EXPECT_EQ(playing(0), Feeds{stereo(2, 1)});
  start_the_controller();
  EXPECT_EQ(playing(0), Feeds{stereo(2, 1)});
  EXPECT_EQ(standing(0, 0), Standing::acknowledged);
  EXPECT_THAT(desk().armed().at(0).armed, ElementsAre(rack(2)));
  EXPECT_EQ(ask(add(0, 2, 5)).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(2, 5)});
}

TEST_F(AtTheDesk, ABlackoutLeavesACueSwitchedOnlyIfItsSampleHadCome) {
  for (const Duration after : {-50ms, -5ms, 30ms}) {
    Request cue = request(add(0, 2, 1));
    cue.at = model.show_time() + 2s;
    ask(cue);
    model.controller().power_off();
    model.run_for(*cue.at + after - model.show_time());
    for (NodeId node = 0; node <= 3; ++node) model.node(node).power_off();
    model.refounded_by -= 1h;
    for (NodeId node = 0; node <= 4; ++node) model.node(node).power_on();
    model.run_for(3s);
    EXPECT_EQ(std::ranges::count(playing(0), stereo(2, 1)), after > 0s) << after.count();
    if (after > 0s) break;
    EXPECT_EQ(ask(Withdraw{cue.id}).outcome, Outcome::acknowledged) << after.count();
  }
}

TEST_F(AtTheDesk, TheLastOfALongListOfCuesStaysSwitchedThroughABlackout) {
  const ShowTime first = model.show_time() + 30s;
  for (int n = 0; n < 20; ++n) {
    Request cue = request(Patch{{add(0, 2, n < 19 ? 1 + n % 2 : 3)}});
    cue.at = first + n * 200ms;
    ask(cue, 100ms);
  }
  model.controller().power_off();
  model.run_for(first + 5s - model.show_time());
  for (NodeId node = 0; node <= 3; ++node) model.node(node).power_off();
  model.refounded_by -= 1h;
  for (NodeId node = 0; node <= 3; ++node) model.node(node).power_on();
  model.controller().power_on();
  model.run_for(3s);
  EXPECT_THAT(playing(0), testing::Contains(stereo(2, 3)));
  EXPECT_THAT(desk().armed(), IsEmpty());
  EXPECT_EQ(ask(add(0, 2, 5)).outcome, Outcome::acknowledged);
}

TEST_F(SwitchedBeforeABlackout, AWithdrawalNamesTheRacksThatSwitched) {
  start_the_controller();
  const Reply reply = ask(Withdraw{recall.id});
  EXPECT_EQ(reply.outcome, Outcome::superseded);
  EXPECT_THAT(reply.reason, HasSubstr("rack-0: it has switched already"));
  EXPECT_THAT(desk().armed(), IsEmpty());
}

TEST_F(SwitchedBeforeABlackout, AWithdrawalStillNamesThemAfterTheyAndTheControllerHaveRestarted) {
  start_the_controller();
  for (NodeId node = 0; node < 2; ++node) {
    model.node(node).power_off();
    model.node(node).power_on();
  }
  model.controller().power_off();
  start_the_controller();
  const Reply reply = ask(Withdraw{recall.id});
  EXPECT_EQ(reply.outcome, Outcome::superseded);
  EXPECT_THAT(reply.reason, HasSubstr("rack-0: it has switched already"));
}

TEST_F(SwitchedBeforeABlackout, ARackThatIsHeardOnlyAfterTheWithdrawalIsLateAndSwitchesBack) {
  model.node(0).cut = {true, true};
  start_the_controller();
  const Reply reply = ask(Withdraw{recall.id});
  model.node(0).cut = {};
  model.run_for(2s);
  EXPECT_TRUE(desk().reply(reply.id)->receivers.at(0).late);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

}  // namespace
}  // namespace corvane::control::test
