// A last word is true when it is said, and stays so after the store is lost.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

Edit delay(int at, media::OutputId output, std::int32_t samples) {
  return {.verb = Verb::delay, .receiver = rack(at), .output = output, .delay_samples = samples};
}
Feed delayed(Feed feed, std::int32_t samples) { return feed.delay_samples = samples, feed; }

class Words : public AtTheDesk {
 protected:
  using AtTheDesk::AtTheDesk;

  Request timed(Duration ahead, std::vector<Edit> edits) {
    Request armed = request(Patch{std::move(edits)});
    armed.at = model.show_time() + ahead;
    return armed;
  }
  void lose_the_store(Duration then_wait = 2s) {
    reboot_with(model.controller(), {});
    model.run_for(then_wait);
  }
  void restart_without(NodeId node) {
    model.node(node).power_off();
    model.controller().reboot();
    model.run_for(2s);
  }
  void cut(NodeId node) { model.node(node).cut = {true, true}; }
  void mend(NodeId node) {
    model.node(node).cut = {};
    model.run_for(2s);
  }
  Request ticketed(Action action) { return with_ticket(request(std::move(action))); }
  Request with_ticket(Request asked) {
    asked.ticket = desk().ticket();
    return asked;
  }
  Blob file_that_calls(NodeId node, const std::string& name) {
    return model.edited_file([&](Plant& plant) { plant.devices[node].name = name; });
  }
  void rename_stream(StreamId stream, std::string name) { model.plant().streams[stream].source.name = std::move(name); }
};

// ---- An armed change acts on what the output plays at its time

TEST_F(Words, AnArmedDelayKeepsTheStreamThatALaterSwapBrought) {
  const Reply armed = ask(timed(3s, {delay(0, 0, 480)}));
  ASSERT_EQ(ask(swap(0, 0, 1)).outcome, Outcome::acknowledged);
  EXPECT_EQ(outcome_after(3s, armed), Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{delayed(stereo(0, 1), 480)});
}

TEST_F(Words, AnArmedDelayDoesNotBringBackARouteThatWasRemoved) {
  const Reply armed = ask(timed(3s, {delay(0, 0, 480)}));
  ASSERT_EQ(ask(remove(0, 0)).outcome, Outcome::acknowledged);
  EXPECT_EQ(outcome_after(1s, armed), Outcome::pending) << "the output may be fed again by its time";
  EXPECT_EQ(outcome_after(2s, armed), Outcome::superseded);
  EXPECT_EQ(playing(0), Feeds{});
}

TEST_F(Words, AnArmedSwapKeepsALaterDelayThoughTheStoreIsLostAndNoControllerRuns) {
  ask(timed(5s, {swap(0, 0, 1)}));
  lose_the_store();
  ASSERT_EQ(ask(delay(0, 0, 480)).outcome, Outcome::acknowledged);
  model.controller().power_off();
  model.run_for(3s);
  EXPECT_EQ(playing(0), Feeds{delayed(stereo(0, 1), 480)});
}

TEST_F(Words, AnArmedDelayDoesNotCarryOutASwapThatWasWithdrawn) {
  const Reply swapped = ask(timed(3s, {swap(0, 0, 1)}));
  ask(timed(3s, {delay(0, 0, 480)}));
  ASSERT_EQ(ask(Withdraw{swapped.id}).outcome, Outcome::acknowledged);
  model.run_for(3s);
  EXPECT_EQ(playing(0), Feeds{delayed(stereo(0, 0), 480)});
}

TEST_F(Words, ARackThatWasAwayTakesArmedChangesInOrderOfTime) {
  restart_without(1);
  for (const int rack : {0, 1}) ask(timed(4s, {add(rack, 0, 1)}));
  for (const int rack : {0, 1}) ask(timed(1s, {add(rack, 0, 2)}));
  model.run_for(4s);
  model.node(1).power_on();
  model.run_for(2s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 1)});
  EXPECT_EQ(playing(1), playing(0));
}

TEST_F(Words, ARackThatWasAwayTakesEachEditOnTheSameSideOfAnArmedChangeAsItsTwin) {
  ask(timed(5s, {add(0, 4, 5), add(1, 4, 5)}));
  restart_without(1);
  for (const int rack : {0, 1}) ask(timed(2s, {add(rack, 0, 1)}), 0s);
  for (const int mix : {2, 3}) {
    for (const int rack : {0, 1}) ask(Patch{{add(rack, 0, mix), add(rack, 4, mix)}}, 100ms);
  }
  model.run_for(3s);
  for (const int rack : {0, 1}) ask(delay(rack, 0, 48), 100ms);
  model.node(1).power_on();
  model.run_for(2s);
  EXPECT_EQ(playing(0), (Feeds{delayed(stereo(0, 1), 48), stereo(4, 5)}));
  EXPECT_EQ(playing(1), playing(0));
}

TEST_F(Words, AnEditThatALeaderTookBeforeItKnewTheTimeStillComesBeforeALaterArmedChange) {
  for (const bool restarts_again : {false, true}) {
    // A store that knew of the armed change would not take the edit.
    const Contents unaware = model.store().contents;
    ask(timed(10s, {add(0, 0, 1)}));
    model.controller().cut = {true, true};
    reboot_with(model.controller(), unaware);
    model.run_for(2s);
    ASSERT_EQ(ask(add(0, 0, 2)).outcome, Outcome::pending);
    if (restarts_again) model.controller().reboot();
    model.run_for(10s);
    model.controller().cut = {};
    model.run_for(3s);
    EXPECT_EQ(playing(0), Feeds{stereo(0, 1)}) << restarts_again;
  }
}

TEST_F(Words, ANewLeaderMovesNoScenePastAnArmedChangeForARackThatWasAway) {
  ASSERT_EQ(ask(SaveScene{"first", {}, std::vector{add(0, 0, 1), add(1, 0, 1)}}).outcome, Outcome::acknowledged);
  cut(1);
  model.controller().reboot();
  model.run_for(2s);
  ASSERT_EQ(ask(RecallScene{"first"}).outcome, Outcome::pending);
  for (const int rack : {0, 1}) ask(timed(1s, {add(rack, 0, 2)}), 2s);
  model.controller().reboot();
  mend(1);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 2)});
  EXPECT_EQ(playing(1), playing(0));
}

// A scene that some rack has played keeps its sample anyway.
TEST_F(Words, ANewLeaderMovesNoScenePastAnArmedChangeThoughNoRackHasPlayedIt) {
  ASSERT_EQ(ask(SaveScene{"first", {}, std::vector{add(1, 0, 1), add(1, 2, 1)}}).outcome, Outcome::acknowledged);
  cut(1);
  model.controller().reboot();
  model.run_for(2s);
  ASSERT_EQ(ask(RecallScene{"first"}).outcome, Outcome::pending);
  ask(timed(1s, {add(1, 0, 2)}), 2s);
  model.controller().reboot();
  mend(1);
  EXPECT_EQ(playing(1), (Feeds{stereo(0, 2), stereo(2, 1)}));
}

TEST_F(Words, AnEditComesAfterAnArmedChangeThatHasSwitchedThoughItsRacksReportsAreSlow) {
  const Reply armed = ask(timed(4s, {add(0, 0, 1)}));
  // The test carries every datagram itself.
  std::multimap<ShowTime, Model::Datagram> on_their_way;
  model.loss = 1;
  model.wiretap.clear();
  model.on_tick = [&] {
    for (const Model::Datagram& it : std::exchange(model.wiretap, {}))
      on_their_way.emplace(model.show_time() + (it.from == 0 ? 800ms : 0ms), it);
    while (!on_their_way.empty() && on_their_way.begin()->first <= model.show_time())
      model.inject(on_their_way.extract(on_their_way.begin()).mapped());
  };
  model.run_for(3600ms);
  ASSERT_EQ(playing(0), Feeds{stereo(0, 1)});
  EXPECT_EQ(ask(add(0, 0, 2), 8s).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 2)});
  EXPECT_NE(outcome_after(0s, armed), Outcome::pending);
}

TEST_F(Words, AnEditComesAfterAnArmedChangeThatHasSwitchedThoughTheLinksTurnedSlowDuringItsLongWait) {
  std::multimap<ShowTime, Model::Datagram> on_their_way;
  Duration journey{};
  model.loss = 1;
  model.wiretap.clear();
  model.on_tick = [&] {
    for (const Model::Datagram& it : std::exchange(model.wiretap, {}))
      on_their_way.emplace(model.show_time() + journey, it);
    while (!on_their_way.empty() && on_their_way.begin()->first <= model.show_time())
      model.inject(on_their_way.extract(on_their_way.begin()).mapped());
  };
  for (const Duration slow_for : {10s, 590s}) {
    journey = 0s;
    model.run_for(2s);
    const ShowTime due = model.show_time() + 600s;
    ask(timed(600s, {add(0, 0, 1)}));
    model.run_for(due - slow_for - model.show_time());
    journey = 800ms;
    model.run_for(due + 20ms - model.show_time());
    ASSERT_EQ(playing(0), Feeds{stereo(0, 1)});
    EXPECT_EQ(ask(add(0, 0, 2), 8s).outcome, Outcome::acknowledged) << slow_for.count();
    EXPECT_EQ(playing(0), Feeds{stereo(0, 2)}) << slow_for.count();
  }
}

TEST_F(Words, AnEditComesAfterAnArmedChangeThatHasSwitchedThoughTheControllersOwnLinksAreSlow) {
  std::multimap<ShowTime, Model::Datagram> on_their_way;
  Duration journey{};
  model.loss = 1;
  model.wiretap.clear();
  model.on_tick = [&] {
    for (const Model::Datagram& it : std::exchange(model.wiretap, {}))
      on_their_way.emplace(model.show_time() + journey, it);
    while (!on_their_way.empty() && on_their_way.begin()->first <= model.show_time())
      model.inject(on_their_way.extract(on_their_way.begin()).mapped());
  };
  // The second leader never knows the links quick.
  for (const bool restarts : {false, true}) {
    const ShowTime due = model.show_time() + 15s;
    ask(timed(15s, {add(0, 0, 1)}));
    journey = 800ms;
    model.run_for(3s);
    if (restarts) model.controller().reboot();
    model.run_for(due + 100ms - model.show_time());
    ASSERT_EQ(playing(0), Feeds{stereo(0, 1)});
    EXPECT_EQ(ask(add(0, 0, 2), 8s).outcome, Outcome::acknowledged) << restarts;
    EXPECT_EQ(playing(0), Feeds{stereo(0, 2)}) << restarts;
  }
}

// ---- Refusals

TEST_F(Words, NoRackCarriesOutAPatchThatAnUnheardRackMayHaveToRefuse) {
  restart_without(0);
  const Request patch = request(Patch{{delay(0, 4, 7), add(1, 4, 1)}});
  EXPECT_EQ(ask(patch).outcome, Outcome::unavailable);
  model.node(0).power_on();
  model.run_for(1s);
  EXPECT_EQ(ask(patch).outcome, Outcome::refused);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

TEST_F(Words, NoRackCarriesOutASwapThatWasCheckedAgainstATableThatTheStoreHasLost) {
  const Contents older = model.store().contents;
  ask(Patch{{add(0, 4, 2), remove(1, 0)}});
  for (const Contents& store : {Contents{}, older}) {
    cut(1);
    reboot_with(model.controller(), store);
    model.run_for(2s);
    const Request both = request(Patch{{swap(0, 0, 3), swap(1, 0, 3)}});
    EXPECT_EQ(ask(both).outcome, Outcome::unavailable);
    mend(1);
    EXPECT_EQ(ask(both).outcome, Outcome::refused);
    EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 2)}));
  }
}

TEST_F(Words, NoRackSwitchesForASwapWhoseRouteAnArmedChangeIsAboutToRemove) {
  ask(timed(600ms, {remove(1, 0)}));
  EXPECT_EQ(ask(Patch{{swap(0, 0, 3), swap(1, 0, 3)}, true}).outcome, Outcome::refused);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(Words, APatchThatOneRackHasCarriedOutIsNotRefused) {
  cut(1);
  const Request both = request(Patch{{swap(0, 0, 3), swap(1, 0, 3)}});
  ask(both);
  lose_the_store(0s);
  mend(1);
  ask(remove(1, 0));
  EXPECT_EQ(ask(both).outcome, Outcome::superseded);
}

TEST_F(Words, APatchThatOneRackHasSwitchedForOnItsSampleIsNotRefused) {
  cut(1);
  const Request both = request(Patch{{swap(0, 0, 3), swap(1, 0, 3)}, true});
  ask(both);
  lose_the_store(0s);
  mend(1);
  ask(Patch{{add(0, 4, 1), remove(1, 0)}});
  EXPECT_EQ(ask(both).outcome, Outcome::superseded);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 3), stereo(4, 1)}));
}

TEST_F(Words, ARefusalDoesNotWaitForARackThatIsNeverWithoutAnEdit) {
  const Reply refused = desk().submit(request(swap(0, 4, 1)));
  for (int i = 0; i < 100; ++i) ask(swap(0, 6, 1), 1ms);
  EXPECT_EQ(outcome_after(0s, refused), Outcome::refused);
}

TEST_F(Words, ARefusalOutlivesTheStoreHoweverSoonItsCopyComes) {
  const Request refused = request(Patch{{swap(0, 4, 1)}});
  ASSERT_EQ(ask(refused).outcome, Outcome::refused);
  ask(add(0, 4, 2));
  lose_the_store();
  EXPECT_EQ(ask(refused).outcome, Outcome::refused);

  cut(0);
  lose_the_store();
  EXPECT_EQ(ask(refused).outcome, Outcome::unavailable);
  mend(0);
  EXPECT_EQ(ask(refused).outcome, Outcome::refused);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 2)}));
}

TEST_F(Words, ARefusalIsOnTheRacksDiskBeforeItIsSaid) {
  const Request refused = request(Patch{{swap(0, 4, 1)}});
  const Reply reply = desk().submit(refused);
  while (outcome_after(1ms, reply) == Outcome::pending) continue;
  model.node(0).reboot();
  lose_the_store();
  ask(add(0, 4, 2));
  EXPECT_EQ(ask(refused).outcome, Outcome::refused);
}

TEST_F(Words, ALateCopyDoesNotPlayThoughItsRefusalNeverReachedItsRack) {
  const Request refused = ticketed(Patch{{swap(0, 4, 1)}});
  cut(0);
  EXPECT_THAT(ask(refused, 1100ms).reason, HasSubstr("it will be refused once rack-0 has saved that"));
  lose_the_store(0s);
  mend(0);
  ask(add(0, 4, 2));
  EXPECT_EQ(ask(refused).outcome, Outcome::unavailable);
  model.run_for(1s);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 2)}));
}

TEST_F(Words, ARefusedPatchDoesNotPlayWhenOnlyDevicesThatMissedItsRefusalAreHeard) {
  const Request refused = request(Patch{{swap(0, 4, 1)}});
  for (const NodeId node : {0, 1, 3}) cut(node);
  // A store that heard only these would grant it, so it has no last word until its rack has saved the refusal.
  const Reply reply = ask(refused, 1100ms);
  ASSERT_EQ(reply.outcome, Outcome::pending);
  ASSERT_EQ(outcome_after(5s, reply), Outcome::pending);
  mend(0);
  ASSERT_EQ(outcome_after(0s, reply), Outcome::refused);
  cut(2);
  lose_the_store(0s);
  for (const NodeId node : {1, 3}) mend(node);
  ASSERT_EQ(ask(add(0, 4, 2), 6s).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(refused).outcome, Outcome::refused);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 2)}));
}

TEST_F(Words, ARefusalWaitsForItsRackThroughARestartAndThenNeedsNoOtherDeviceOrStore) {
  const Contents older = model.store().contents;
  Request refused = request(Patch{{swap(0, 4, 1), add(1, 4, 1)}});
  cut(0);
  const Reply reply = ask(refused, 5s);
  ASSERT_EQ(reply.outcome, Outcome::pending);
  EXPECT_EQ(ask_until_available({refused.id, "crew", Patch{{add(2, 4, 1)}}}).refusal, Refusal::id_reused);
  model.controller().reboot();
  EXPECT_EQ(outcome_after(3s, reply), Outcome::pending);
  EXPECT_EQ(ask(refused).outcome, Outcome::pending);
  mend(0);
  EXPECT_EQ(model.outcome_of(refused.id).outcome, Outcome::refused);

  for (const NodeId node : {1, 2}) cut(node);
  reboot_with(model.controller(), older);
  model.run_for(2s);
  ASSERT_EQ(ask(add(0, 4, 2)).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(refused).outcome, Outcome::unavailable);
  mend(1);
  EXPECT_EQ(ask(refused).outcome, Outcome::refused);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 2)}));
}

TEST_F(Words, APatchThatWasRefusedForTheIdOfAWaitingRefusalDoesNotPlayOnceThatIsSaid) {
  const Request mistaken = request(Patch{{swap(0, 4, 1)}});
  cut(0);
  ASSERT_EQ(ask(mistaken, 2s).outcome, Outcome::pending);
  const Request other{mistaken.id, "crew", Patch{{add(2, 4, 1)}}};
  ASSERT_EQ(ask_until_available(other).outcome, Outcome::refused);
  mend(0);
  EXPECT_EQ(ask(other).outcome, Outcome::refused);
  EXPECT_EQ(playing(2), Feeds{stereo(0, 0)});
}

TEST_F(Words, ARefusalWaitsForNoDeviceButItsOwnRacks) {
  for (const NodeId node : {1, 2, 3}) cut(node);
  EXPECT_EQ(ask(swap(0, 4, 1), 50ms).outcome, Outcome::refused);
}

TEST_F(Words, ARefusalThatWasNeverSaidGivesWayToTheStoreThatGrantedItsRetry) {
  const Request patch = request(Patch{{swap(0, 4, 1)}});
  for (const NodeId node : {0, 3}) cut(node);
  ASSERT_EQ(ask(patch, 2s).outcome, Outcome::pending);
  const Contents refusing = model.store().contents;
  for (const NodeId node : {1, 2}) cut(node);
  lose_the_store(0s);
  for (const NodeId node : {0, 3}) mend(node);
  model.run_for(2s);
  ASSERT_EQ(ask(add(0, 4, 2)).outcome, Outcome::acknowledged);
  ASSERT_EQ(ask(with_ticket(patch)).outcome, Outcome::acknowledged);
  for (const NodeId node : {1, 2}) mend(node);
  for (const Contents& store : {Contents{}, refusing}) {
    reboot_with(model.controller(), store);
    model.run_for(2s);
    EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
  }
}

TEST_F(Words, ARefusedRecallDoesNotRunAtARackThatMissedTheRefusalAndJoinsLater) {
  Request recall = ticketed(RecallScene{"act"});
  for (const NodeId node : {0, 1, 3}) cut(node);
  ASSERT_EQ(ask(recall, 3s).outcome, Outcome::refused);
  for (const NodeId node : {2, 3}) cut(node);
  lose_the_store(0s);
  for (const NodeId node : {0, 1}) mend(node);
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1)}}, 3s);
  EXPECT_EQ(ask(recall).outcome, Outcome::unavailable);
  for (const NodeId node : {2, 3}) mend(node);
  recall.ticket.reset();
  EXPECT_EQ(ask(recall).outcome, Outcome::refused);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(Words, AnApplyIsRefusedOnlyWhenEveryMajorityHasADeviceThatKeepsTheRefusal) {
  model.run_for(2s);
  for (const NodeId node : {0, 1, 3}) cut(node);
  const Reply reply = ask(ApplyShow{.base = 77}, 3s);
  ASSERT_EQ(reply.outcome, Outcome::pending);
  mend(3);
  EXPECT_EQ(outcome_after(0s, reply), Outcome::refused);
}

TEST_F(Words, ARequestThatWasRefusedForAnUnknownNameStaysRefusedOnceTheNameExists) {
  const Request recall = request(RecallScene{"act"});
  const Request patch = request(Edit{Verb::add, rack(0), 4, "tick"});
  ASSERT_EQ(ask(recall).outcome, Outcome::refused);
  ASSERT_EQ(ask(patch).outcome, Outcome::refused);
  ask(SaveScene{"act", {}, std::vector{add(0, 2, 1)}});
  rename_stream(1, "tick");
  lose_the_store();
  EXPECT_EQ(ask(recall).outcome, Outcome::refused);
  EXPECT_EQ(ask(patch).outcome, Outcome::refused);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(Words, APatchThatWasRefusedForAnUnknownRackDoesNotPlayOnceARackHasThatName) {
  const Request patch = request(Edit{Verb::add, "stack", 4, "mix-1"});
  cut(0);
  ASSERT_EQ(ask(patch, 2s).outcome, Outcome::refused);
  mend(0);
  model.file = file_that_calls(0, "stack");
  ASSERT_EQ(ask(ApplyShow{model.file}).outcome, Outcome::acknowledged);
  for (const NodeId node : {1, 2, 3}) cut(node);
  lose_the_store(6s);
  ASSERT_EQ(ask(Edit{Verb::remove, "stack", 0}).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(patch).outcome, Outcome::refused);
  EXPECT_EQ(playing(0), Feeds{});
}

TEST_F(Words, AWithdrawalThatWasRefusedForComingFirstDoesNotDisarmItsRackLater) {
  const Request armed = timed(20s, {add(2, 4, 1)});
  const Request withdrawal = request(Withdraw{armed.id});
  model.run_for(2s);
  ASSERT_EQ(ask(withdrawal, 2s).outcome, Outcome::refused);
  ask(armed);
  for (const NodeId node : {0, 1, 3}) cut(node);
  lose_the_store(6s);
  EXPECT_NE(ask(withdrawal, 2s).outcome, Outcome::acknowledged);
  model.run_for(20s);
  EXPECT_EQ(playing(2), (Feeds{stereo(0, 0), stereo(4, 1)}));
}

TEST_F(Words, APatchThatWasRefusedForAnUnknownRackDoesNotPlayThoughTheNextControllersFileHasThatName) {
  const Request patch = request(Edit{Verb::remove, "stack", 0});
  cut(2);
  ASSERT_EQ(ask(patch, 2s).outcome, Outcome::refused);
  model.file = file_that_calls(2, "stack");
  for (const NodeId node : {0, 1, 3}) cut(node);
  lose_the_store(100ms);
  ask(patch);
  mend(2);
  model.run_for(4s);
  EXPECT_EQ(ask(patch).outcome, Outcome::unavailable);
  EXPECT_EQ(playing(2), Feeds{stereo(0, 0)});
}

TEST_F(Words, ARefusedApplyStaysRefusedWhicheverDeviceANewStoreHears) {
  const Request refused = request(ApplyShow{.base = 77});
  model.run_for(2s);
  ASSERT_EQ(ask(refused).outcome, Outcome::refused);
  for (NodeId one = 0; one <= 3; ++one) {
    for (NodeId node = 0; node <= 3; ++node) model.node(node).cut = {node != one, node != one};
    lose_the_store();
    EXPECT_THAT(ask(refused, 1100ms).outcome, testing::AnyOf(Outcome::refused, Outcome::unavailable)) << one;
    for (NodeId node = 0; node <= 3; ++node) model.node(node).cut = {node == one, node == one};
    lose_the_store();
    EXPECT_EQ(desk().submit(refused).outcome, Outcome::refused) << "at once, as it is not judged again; " << one;
  }
}

// ---- Retries

class ARecallBeforeItsSceneGrew : public Words {
 protected:
  ARecallBeforeItsSceneGrew() {
    ask(save);
    ask(recall);
  }
  void grow() { ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(1, 0, 1)}}); }
  void expect_nothing_runs_again() {
    EXPECT_EQ(ask(recall).outcome, Outcome::acknowledged);
    EXPECT_EQ(ask(save).outcome, Outcome::acknowledged);
    EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
    EXPECT_THAT(desk().scenes().at(0).receivers, testing::Contains(rack(1)));
  }
  const Request save = request(SaveScene{"act", {}, std::vector{add(0, 0, 1)}});
  const Request recall = request(RecallScene{"act"});
};

TEST_F(ARecallBeforeItsSceneGrew, DoesNotRunAtTheNewRackThoughTheLogNeverHadItWhenThatJoined) {
  lose_the_store();
  grow();
  expect_nothing_runs_again();
}

TEST_F(ARecallBeforeItsSceneGrew, DoesNotRunAtTheNewRackWhileTheOldOneIsAway) {
  grow();
  cut(0);
  lose_the_store();
  EXPECT_EQ(ask(recall).outcome, Outcome::unavailable) << "only the old rack knows its outcome";
  EXPECT_EQ(ask(save).outcome, Outcome::unavailable);
  mend(0);
  expect_nothing_runs_again();
}

TEST_F(ARecallBeforeItsSceneGrew, DoesNotRunAtARackThatJoinedWhileTheStoreWasLostAndTheOldRackAway) {
  cut(0);
  lose_the_store();
  grow();
  EXPECT_EQ(ask(recall).outcome, Outcome::unavailable);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
  mend(0);
  expect_nothing_runs_again();
}

TEST_F(ARecallBeforeItsSceneGrew, DoesNotRunAtTheNewRackWhileTheSenderIsAwayToo) {
  constexpr NodeId kSender = 3;
  cut(0);
  cut(kSender);
  lose_the_store();
  grow();
  ask(recall);
  mend(kSender);
  mend(0);
  expect_nothing_runs_again();
}

TEST_F(ARecallBeforeItsSceneGrew, ALateCopyOfItsSaveDoesNotTakeTheNewRackOutAgain) {
  cut(0);
  lose_the_store();
  grow();
  EXPECT_EQ(ask(save).outcome, Outcome::unavailable);
  mend(0);
  expect_nothing_runs_again();
}

TEST_F(Words, ASaveWhoseFirstTryWentToAnUnheardRackTooKeepsItsWordOnceItsNamesHaveGone) {
  const Request save = request(SaveScene{"act", {}, std::vector{add(0, 0, 1)}});
  cut(1);
  lose_the_store();
  ASSERT_EQ(ask(save).outcome, Outcome::pending);
  lose_the_store(0s);
  mend(1);
  ASSERT_EQ(ask(save).outcome, Outcome::acknowledged);
  rename_stream(1, "words");
  lose_the_store();
  EXPECT_EQ(ask(save).outcome, Outcome::acknowledged);
}

/// Rack 1 takes the recall, and loses its disk as the store is lost. So one of the two receipts is gone.
class ARecallThatARackHasForgotten : public Words {
 protected:
  ARecallThatARackHasForgotten() : Words(small_plant(6)) {
    ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(1, 0, 1)}});
    EXPECT_EQ(ask(recall).outcome, Outcome::acknowledged);
    reboot_with(model.node(1), {});
    lose_the_store();
  }
  void expect_no_switch_once_it_has_joined(int newcomer) {
    const SaveScene grown{"act", {}, std::vector{add(0, 0, 2), add(newcomer, 0, 2)}};
    ASSERT_EQ(ask(grown).outcome, Outcome::acknowledged);
    EXPECT_EQ(ask(recall).outcome, Outcome::acknowledged);
    EXPECT_EQ(playing(0), Feeds{stereo(0, 1)});
    EXPECT_EQ(playing(newcomer), Feeds{stereo(0, 0)});
    EXPECT_EQ(ask(RecallScene{"act"}).outcome, Outcome::acknowledged);
    EXPECT_EQ(playing(newcomer), Feeds{stereo(0, 2)});
  }
  const Request recall = request(RecallScene{"act"});
};

TEST_F(ARecallThatARackHasForgotten, DoesNotRunAtANewRackAfterARetryAndASecondLostStore) {
  ASSERT_EQ(ask(recall).outcome, Outcome::acknowledged);
  lose_the_store();
  expect_no_switch_once_it_has_joined(5);
}

TEST_F(ARecallThatARackHasForgotten, DoesNotRunAtANewRack) { expect_no_switch_once_it_has_joined(2); }

TEST_F(ARecallThatARackHasForgotten, DoesNotRunAtTheLastRackOnceThatHasJoined) {
  expect_no_switch_once_it_has_joined(5);
}

TEST_F(Words, ARetryOfARecallReachesARackThatHadJoinedItsSceneAndMissedTheFirstTry) {
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1)}});
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(1, 0, 1)}});
  cut(1);
  const Request recall = request(RecallScene{"act"});
  ASSERT_EQ(ask(recall, 2s).outcome, Outcome::pending);
  lose_the_store(0s);
  mend(1);
  EXPECT_EQ(ask(recall).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 1)});
}

TEST_F(Words, ALateRecallDoesNotRunAtTheOnlyRackThatNeverHeardOfIt) {
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1)}});
  cut(1);
  Request recall = ticketed(RecallScene{"act"});
  ASSERT_EQ(ask(recall).outcome, Outcome::acknowledged);
  for (const NodeId node : {0, 2, 3}) cut(node);
  lose_the_store(0s);
  mend(1);
  model.run_for(5s);
  ask(SaveScene{"act", {}, std::vector{add(1, 0, 1)}});
  ASSERT_EQ(desk().scenes().size(), 1);
  EXPECT_EQ(ask(recall).outcome, Outcome::unavailable);
  for (const NodeId node : {0, 2, 3}) mend(node);
  recall.ticket.reset();
  EXPECT_EQ(ask(recall).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

/// Rack 5 takes the recall, and only racks 2 and 3 can keep its receipt. The store is lost. While none of those is
/// heard, the scene is saved with racks 3 and 4 in it, and a copy of the recall is queued for them.
class ALateRecallBesideUnheardRacks : public Words {
 protected:
  ALateRecallBesideUnheardRacks() : Words(small_plant(6)) {
    constexpr NodeId kSender = 6;
    ask(SaveScene{"act", {}, std::vector{add(5, 0, 1)}});
    for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{4}, kSender}) cut(node);
    EXPECT_EQ(ask(recall, 1s).outcome, Outcome::acknowledged);
    EXPECT_EQ(playing(5), Feeds{stereo(0, 1)});
    for (const NodeId node : {2, 3, 5}) cut(node);
    lose_the_store(0s);
    for (const NodeId node : {NodeId{0}, NodeId{1}, kSender}) mend(node);
    ask(SaveScene{"act", {}, std::vector{add(3, 0, 2), add(4, 0, 2)}});
    EXPECT_EQ(ask(recall).outcome, Outcome::unavailable);
  }
  void expect_no_switch_as_they_return(const std::vector<NodeId>& racks) {
    for (const NodeId node : racks) mend(node);
    EXPECT_EQ(ask(recall).outcome, Outcome::acknowledged);
    for (const NodeId node : {3, 4}) EXPECT_EQ(playing(node), Feeds{stereo(0, 0)}) << node;
    EXPECT_EQ(ask(RecallScene{"act"}).outcome, Outcome::acknowledged);
    for (const NodeId node : {3, 4}) EXPECT_EQ(playing(node), Feeds{stereo(0, 2)}) << node;
  }
  const Request recall = request(RecallScene{"act"});
};

TEST_F(ALateRecallBesideUnheardRacks, DoesNotRunOnceItsFirstRackIsHeard) {
  expect_no_switch_as_they_return({5, 4, 3, 2});
}

TEST_F(ALateRecallBesideUnheardRacks, DoesNotRunAtARackThatKeptItsReceipt) {
  expect_no_switch_as_they_return({3, 5, 4, 2});
}

TEST_F(ALateRecallBesideUnheardRacks, WaitsAndHoldsUpNoEditWhileItsFirstRackIsAway) {
  for (const NodeId node : {3, 2}) mend(node);
  EXPECT_EQ(ask(add(3, 4, 1)).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(3), (Feeds{stereo(0, 0), stereo(4, 1)}));
  EXPECT_EQ(ask(recall).outcome, Outcome::unavailable);
}

TEST_F(Words, ANewRecallReachesARackThatJoinedTheSceneUnheardAfterTheStoreWasLost) {
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1)}});
  cut(1);
  lose_the_store();
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(1, 0, 1)}});
  const Reply recall = ask(RecallScene{"act"});
  mend(1);
  EXPECT_EQ(outcome_after(0s, recall), Outcome::acknowledged);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 1)});
}

/// Only the devices that were away for its first try are heard by the next store.
TEST_F(Words, ALateRecallDoesNotRunThoughMostDevicesWereAwayForItsFirstTry) {
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1)}});
  for (const NodeId node : {1, 2, 3}) cut(node);
  const Request recall = ticketed(RecallScene{"act"});
  const Reply reply = ask(recall);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 1)});
  model.controller().reboot();
  if (outcome_after(3s, reply) == Outcome::pending) mend(2);
  ASSERT_EQ(model.outcome_of(recall.id).outcome, Outcome::acknowledged);
  cut(0);
  lose_the_store(0s);
  for (const NodeId node : {1, 2, 3}) mend(node);
  ask(SaveScene{"act", {}, std::vector{add(1, 0, 1)}});
  ask(recall);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

/// Five of its devices have no outputs.
class WordsWithStageBoxes : public Words {
 protected:
  WordsWithStageBoxes() : Words(plant()) { ask(SaveScene{"act", {}, std::vector{add(0, 0, 1)}}); }
  static Plant plant() {
    Plant plant = small_plant(9);
    for (NodeId node = 5; node < 9; ++node) {
      plant.devices[node].outputs = 0;
      plant.devices[node].feeds.clear();
    }
    return plant;
  }
};

TEST_F(WordsWithStageBoxes, ASceneIsAnsweredWhileTwoOfThemAndSomeOtherRacksAreOff) {
  for (const NodeId node : {1, 2, 5, 6}) model.node(node).power_off();
  EXPECT_EQ(outcome_after(300ms, desk().submit(request(RecallScene{"act"}))), Outcome::acknowledged);
  EXPECT_EQ(ask(RecallScene{"none"}, 100ms).outcome, Outcome::refused);
}

TEST_F(WordsWithStageBoxes, ASceneIsAnsweredWhileMostOfThemAreOff) {
  for (const NodeId node : {5, 6, 7, 8}) model.node(node).power_off();
  EXPECT_EQ(ask(RecallScene{"act"}).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(RecallScene{"none"}).outcome, Outcome::refused);
}

TEST_F(Words, ASceneThatNeverGrewIsRecalledThoughMostDevicesAreAway) {
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(1, 0, 1)}});
  for (const NodeId node : {0, 2, 3}) cut(node);
  lose_the_store(6s);
  ask(RecallScene{"act"});
  EXPECT_EQ(playing(1), Feeds{stereo(0, 1)});
}

TEST_F(ARecallBeforeItsSceneGrew, DoesNotHoldUpANewRecallWhileTheOldRackIsAway) {
  cut(0);
  lose_the_store();
  grow();
  ask(RecallScene{"act"});
  EXPECT_EQ(playing(1), Feeds{stereo(0, 1)});
}

TEST_F(Words, ARetryOfASceneThatHasSwitchedNamesNoOtherSample) {
  const Request together = request(Patch{{add(0, 4, 1), add(1, 4, 1)}, true});
  const Reply first = ask(together);
  model.silent_streams = {0};  // so that the racks cannot prove their whole tables
  lose_the_store();
  ask(SaveScene{"act"});
  const Reply again = ask(together);
  EXPECT_EQ(again.outcome, Outcome::acknowledged);
  EXPECT_EQ(again.at.value_or(*first.at), first.at);
}

TEST_F(Words, ARetryOfARecallReachesTheRackThatItsFirstTryMissed) {
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(1, 0, 1)}});
  const Request recall = request(RecallScene{"act"});
  cut(1);
  ask(recall);
  lose_the_store(0s);
  mend(1);
  EXPECT_EQ(ask(recall).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 1)});
}

TEST_F(Words, ARetryOfASceneNamesTheRackThatItsFirstTryMissedAsLate) {
  const Request together = request(Patch{{add(0, 4, 1), add(1, 4, 1)}, true});
  cut(1);
  ask(together);
  lose_the_store(0s);
  mend(1);
  EXPECT_EQ(ask(together).reason, "switched late: rack-1");
}

TEST_F(Words, ARetryDoesNotGiveTheSampleOfTheRackThatItsFirstTryMissedAsTheScenes) {
  const Request together = request(Patch{{add(0, 4, 1), add(1, 4, 1)}, true});
  cut(1);
  const Reply first = ask(together);
  lose_the_store(0s);
  mend(1);
  const Reply again = ask(together);
  ASSERT_EQ(again.outcome, Outcome::acknowledged);
  EXPECT_EQ(again.at.value_or(*first.at), first.at);
}

TEST_F(Words, ARetryNamesARackAsLateThoughTheOneThatSwitchedFirstIsHeardOnlyAfterIt) {
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(1, 0, 1)}});
  const Request recall = request(RecallScene{"act"});
  for (const NodeId node : {1, 2, 3}) cut(node);
  ask(recall);
  cut(0);
  lose_the_store(0s);
  for (const NodeId node : {1, 2, 3}) mend(node);
  ASSERT_EQ(ask(with_ticket(recall)).outcome, Outcome::pending);
  mend(0);
  EXPECT_EQ(ask(recall).reason, "switched late: rack-1");
}

TEST_F(Words, AnAcknowledgedPatchIsNotRefusedForTheFormerNameOfARackThatIsAway) {
  const Request patch = request(add(0, 4, 1));
  ask(patch);
  ask(add(1, 4, 1));
  ASSERT_EQ(ask(ApplyShow{file_that_calls(0, "stack")}).outcome, Outcome::acknowledged);
  cut(0);
  lose_the_store(10s);
  EXPECT_EQ(ask(patch).outcome, Outcome::unavailable);
}

TEST_F(Words, AnAcknowledgedPatchStaysSoWhenItsNamesMeanNothingAnyMore) {
  const Request patch = request(add(0, 4, 1));
  ask(patch);
  rename_stream(1, "tick");
  cut(0);
  lose_the_store(5s);
  EXPECT_EQ(ask(patch).outcome, Outcome::unavailable);
  mend(0);
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
}

TEST_F(Words, AnAcknowledgedPatchStaysSoWhenItsStreamHasBeenNarrowed) {
  const Request patch = request(Edit{Verb::add, rack(0), 4, "mix-1", 1, 1});
  ask(patch);
  ask(remove(0, 4));
  std::get<media::AudioFormat>(model.plant().streams[1].source.stream.format).channels = 1;
  lose_the_store();
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
}

TEST_F(Words, AnArmedPatchWhoseNamesMeanNothingAnyMoreIsPendingUntilItSwitches) {
  const Request armed = timed(5s, {add(0, 4, 1)});
  ask(armed);
  rename_stream(1, "tick");
  lose_the_store();
  const Reply again = ask(armed);
  EXPECT_EQ(again.outcome, Outcome::pending);
  EXPECT_EQ(outcome_after(3s, again), Outcome::acknowledged);
}

TEST_F(Words, AnAcknowledgedPatchStaysSoThoughItIsOverwrittenOnlyAfterTheStoreWasLost) {
  const Request patch = request(add(0, 4, 1));
  ask(patch);
  lose_the_store();
  ask(add(0, 4, 2));
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 2)}));
}

TEST_F(Words, AnAcknowledgedPatchStaysSoThoughAnArmedChangeOverwritesItWhileTheStoreIsAway) {
  ask(timed(2s, {add(0, 4, 2)}));
  const Request patch = request(add(0, 4, 1));
  ask(patch);
  model.controller().power_off();
  model.run_for(2s);
  lose_the_store();
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
}

TEST_F(Words, AnAcknowledgedPatchStaysSoThoughItIsOverwrittenAsItsRackReturnsToAnEmptyStore) {
  const Request patch = request(add(0, 4, 1));
  ASSERT_EQ(ask(patch).outcome, Outcome::acknowledged);
  model.node(0).power_off();
  lose_the_store(5s);
  const Reply next = ask(add(0, 4, 2));
  model.node(0).power_on();
  ASSERT_EQ(outcome_after(2s, next), Outcome::acknowledged);
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
}

TEST_F(Words, AnAcknowledgedPatchStaysSoThoughItsRackLosesPowerAtThatVeryMoment) {
  const Request patch = request(add(0, 4, 1));
  const Reply first = desk().submit(patch);
  while (outcome_after(1ms, first) == Outcome::pending) continue;
  model.node(0).power_off();
  lose_the_store(5s);
  const Reply next = ask(add(0, 4, 2));
  model.node(0).power_on();
  ASSERT_EQ(outcome_after(2s, next), Outcome::acknowledged);
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
}

TEST_F(Words, ADiskThatFillsBetweenARouteAndItsReceiptIsNamedAndHoldsItUpNoLongerThanItIsFull) {
  Storage& disk = model.node(0).disk;
  for (int writes = 0; writes < 2; ++writes) {
    int left = writes;
    disk.full = left == 0;
    model.on_synced = [&](NodeId node) { disk.full |= node == 0 && --left == 0; };
    // A route is saved apart from its receipt only if its stream is slow to come.
    model.silent_streams = {static_cast<StreamId>(1 + writes)};
    const std::string id = ask(add(0, 4, 1 + writes), 50ms).id;
    model.silent_streams.clear();
    model.run_for(1950ms);
    const Reply reply = desk().reply(id).value();
    EXPECT_EQ(reply.outcome, Outcome::pending);
    EXPECT_THAT(reply.reason, HasSubstr("the disk is full")) << writes;
    model.on_synced = nullptr;
    disk.full = false;
    EXPECT_EQ(outcome_after(1s, reply), Outcome::acknowledged);
  }
}

TEST_F(Words, AFullDiskAtARackWithNoPartHoldsUpNoScene) {
  model.node(3).disk.full = model.node(2).disk.full = true;
  EXPECT_EQ(ask(SaveScene{"act", {rack(0), rack(1)}}).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(RecallScene{"act"}).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(RecallScene{"none"}, 1100ms).outcome, Outcome::refused);
}

TEST_F(Words, ASupersededPatchStaysSoThoughAnotherHasPutTheSameRouteBack) {
  model.silent_streams = {1};
  const Request patch = request(add(0, 4, 1));
  ask(patch);
  ask(add(0, 4, 2));
  ASSERT_EQ(desk().reply(patch.id)->outcome, Outcome::superseded);
  model.silent_streams = {};
  ask(add(0, 4, 1));
  lose_the_store();
  EXPECT_EQ(ask(patch).outcome, Outcome::superseded);
}

TEST_F(Words, APatchIsNotCalledSupersededBeforeItsRackCouldStopALateCopy) {
  model.silent_streams = {1};
  cut(0);
  const Reply first = ask(add(0, 4, 1));
  ask(add(0, 4, 2));
  EXPECT_EQ(outcome_after(3s, first), Outcome::pending);
  mend(0);
  EXPECT_EQ(outcome_after(0s, first), Outcome::superseded);
}

TEST_F(Words, AnIdIsNotFreeForOtherContentsAfterTheStoreIsLost) {
  Request patch = request(add(0, 4, 1));
  ask(patch);
  lose_the_store();
  patch.action = Patch{{add(1, 4, 2)}};
  EXPECT_EQ(ask_until_available(patch).refusal, Refusal::id_reused);
}

TEST_F(Words, ANewRequestIsNotAcknowledgedFromTheReceiptOfAnIdThatLooksTheSame) {
  ASSERT_EQ(key_of("4371439") << 20, key_of("5207940") << 20);
  ASSERT_EQ(ask(Request{"4371439", "crew", Patch{{add(0, 4, 1)}}}).outcome, Outcome::acknowledged);
  const Request second{"5207940", "crew", Patch{{delay(0, 4, 7)}}};
  EXPECT_EQ(ask(second).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), delayed(stereo(4, 1), 7)}));
  EXPECT_EQ(model.outcome_of(second.id).outcome, Outcome::acknowledged);
  EXPECT_EQ(desk().log(0, 2).back().id, second.id);
  for (std::int32_t samples = 8; samples < 1000; ++samples)
    ASSERT_EQ(ask(Request{"5207940", "crew", Patch{{delay(0, 4, samples)}}}).refusal, Refusal::id_reused) << samples;

  ask(delay(0, 4, 0));
  lose_the_store();
  EXPECT_EQ(ask(second).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 1)}));
}

TEST_F(Words, ANewIdThatLooksLikeAnAcknowledgedOnePlaysThoughTheLogHasLostThat) {
  const Request first{"4371439", "crew", Patch{{add(0, 4, 1), add(1, 4, 1), add(2, 4, 1)}}};
  const Request second{"5207940", "crew", Patch{{delay(0, 4, 7)}}};
  ASSERT_EQ(ask(first).outcome, Outcome::acknowledged);
  lose_the_store();
  EXPECT_EQ(ask(second).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), delayed(stereo(4, 1), 7)}));

  ask(delay(0, 4, 9));
  lose_the_store();
  EXPECT_EQ(ask(first).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(second).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), delayed(stereo(4, 1), 9)}));
}

TEST_F(Words, APatchThatWasRefusedForAReusedIdDoesNotPlayOnceTheOtherRequestIsLost) {
  cut(0);
  const Request first = request(add(0, 4, 1));
  ASSERT_EQ(ask(first).outcome, Outcome::pending);
  const Request second{first.id, "crew", Patch{{add(1, 4, 2)}}};
  ASSERT_EQ(ask_until_available(second).refusal, Refusal::id_reused);
  EXPECT_EQ(outcome_after(100ms, {first.id}), Outcome::pending);
  lose_the_store(0s);
  mend(0);
  EXPECT_EQ(ask(second).refusal, Refusal::id_reused);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
  EXPECT_EQ(ask(first).outcome, Outcome::acknowledged);
}

TEST_F(Words, AReusedIdIsRefusedOnlyOnceNoLostStoreCanGrantIt) {
  const Request first = request(add(0, 4, 1));
  ASSERT_EQ(ask(first).outcome, Outcome::acknowledged);
  const Request second{first.id, "crew", Patch{{add(1, 4, 2)}}};
  EXPECT_EQ(desk().submit(second).outcome, Outcome::unavailable) << "no disk has it yet";
  cut(1);
  model.run_for(5s);
  EXPECT_THAT(desk().submit(second).reason, HasSubstr("once rack-1 has saved that"));
  mend(1);
  ASSERT_EQ(ask_until_available(second).refusal, Refusal::id_reused);
  EXPECT_EQ(desk().reply(first.id)->outcome, Outcome::acknowledged);
  for (const NodeId node : {0, 2, 3}) cut(node);
  lose_the_store();
  EXPECT_EQ(ask_until_available(second).refusal, Refusal::id_reused);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

class WordsOfFourRacks : public Words {
 protected:
  WordsOfFourRacks() : Words(small_plant(4)) {}

  /// Enough to move what came before to the archive.
  void edit_many_times() {
    for (std::size_t i = 0; i < 2 * 128; ++i) ask(add(0, 6, 2), 30ms);
    model.run_for(1s);
  }

  const Request first{"4371439", "crew", Patch{{add(0, 4, 1), add(1, 4, 1), add(2, 4, 1), add(3, 4, 1)}}};
};

TEST_F(WordsOfFourRacks, NoOtherContentsPassForARetryThoughTheLogHasLostTheRequest) {
  ASSERT_EQ(ask(first).outcome, Outcome::acknowledged);
  for (const std::int32_t from : {1, 1001}) {
    lose_the_store();
    for (std::int32_t samples = from; samples < from + 1000; ++samples) {
      const Reply reply = ask(Request{first.id, "crew", Patch{{delay(0, 4, samples)}}});
      ASSERT_EQ(reply.refusal, Refusal::id_reused) << samples;
    }
    EXPECT_EQ(ask(first).outcome, Outcome::acknowledged);
    edit_many_times();
  }
}

TEST_F(WordsOfFourRacks, ANewIdThatLooksLikeThatOfALargeRequestPlaysThoughTheLogHasLostThat) {
  const Request second{"5207940", "crew", Patch{{delay(0, 4, 7)}}};
  ASSERT_EQ(ask(first).outcome, Outcome::acknowledged);
  lose_the_store();
  EXPECT_EQ(ask(second).outcome, Outcome::acknowledged);
  EXPECT_THAT(playing(0), testing::Contains(delayed(stereo(4, 1), 7)));

  ask(delay(0, 4, 9));
  edit_many_times();
  lose_the_store();
  EXPECT_EQ(ask(first).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(second).outcome, Outcome::acknowledged);
  EXPECT_THAT(playing(0), testing::Contains(delayed(stereo(4, 1), 9)));
}

// ---- Withdrawals and absent racks

TEST_F(Words, AWithdrawalThatOneRackRemembersDisarmsTheRackThatARetryArmed) {
  ask(SaveScene{"act", {}, std::vector{add(0, 4, 1), add(1, 4, 1)}});
  Request armed = request(RecallScene{"act"});
  armed.at = model.show_time() + 10s;
  cut(1);
  ask(armed);
  ask(Withdraw{armed.id});
  cut(0);
  lose_the_store(0s);
  mend(1);
  const Reply again = ask(with_ticket(armed));
  mend(0);
  EXPECT_EQ(outcome_after(6s, again), Outcome::superseded);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

TEST_F(Words, ARetryOfAWithdrawalStillNamesTheRackThatItReachedTooLate) {
  const Request armed = timed(2s, {add(0, 4, 1)});
  const Request withdrawal = request(Withdraw{armed.id});
  ask(armed);
  cut(0);
  ask(withdrawal, 2s);
  mend(0);
  ask(add(0, 6, 2));
  lose_the_store();
  EXPECT_THAT(ask(withdrawal).reason, HasSubstr("too late"));
}

TEST_F(Words, AWithdrawalDoesNotSayThatARackWhichNeverHadTheCueHasSwitched) {
  cut(1);
  const Request armed = timed(3s, {add(0, 4, 1), add(1, 4, 1)});
  const Request withdrawal = request(Withdraw{armed.id});
  ask(armed);
  ask(withdrawal);
  lose_the_store(4s);
  mend(1);
  ASSERT_EQ(ask(armed, 2s).outcome, Outcome::superseded);
  const Reply reply = ask(withdrawal, 2s);
  EXPECT_EQ(reply.outcome, Outcome::acknowledged) << reply.reason;
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

/// Rack 2 was unheard, so it was given the recall, though it is not in the scene. It needed no withdrawal.
class AWithdrawnRecallThatOneRackHadNoPartIn : public Words {
 protected:
  AWithdrawnRecallThatOneRackHadNoPartIn() {
    ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(1, 0, 1)}});
    restart_without(2);
    Request recall = request(RecallScene{"act"});
    recall.at = model.show_time() + 6s;
    ask(recall);
    model.node(2).power_on();
    model.run_for(1s);
    withdrawal = request(Withdraw{recall.id});
    EXPECT_EQ(ask(withdrawal).outcome, Outcome::acknowledged);
  }
  void retry_while_two_racks_are_away() {
    for (const NodeId node : {1, 2}) cut(node);
    lose_the_store();
    ask(withdrawal, 5s);
    for (const NodeId node : {1, 2}) mend(node);
    EXPECT_EQ(ask(withdrawal).outcome, Outcome::acknowledged);
    EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
  }

  Request withdrawal;
};

TEST_F(AWithdrawnRecallThatOneRackHadNoPartIn, KeepsItsWordInARetryBeforeItsTime) { retry_while_two_racks_are_away(); }

TEST_F(AWithdrawnRecallThatOneRackHadNoPartIn, KeepsItsWordInARetryAfterItsTime) {
  model.run_for(5s);
  ask(add(2, 4, 1));
  retry_while_two_racks_are_away();
}

TEST_F(Words, AWithdrawalNamesTheRackThatSwitchedBeforeShowTimeWentBack) {
  const Request armed = timed(1s, {add(0, 4, 1)});
  ask(armed);
  cut(0);
  model.controller().power_off();
  model.run_for(1s);
  ASSERT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 1)}));
  model.refounded_by -= 1h;
  for (NodeId node = 0; node <= 3; ++node) model.node(node).agent->renumber(-1h);
  model.controller().power_on();
  model.run_for(2s);
  const Reply withdrawal = ask(Withdraw{armed.id});
  mend(0);
  ASSERT_EQ(outcome_after(0s, withdrawal), Outcome::acknowledged);
  EXPECT_THAT(model.outcome_of(withdrawal.id).reason, HasSubstr("too late"));
}

TEST_F(Words, ARackThatIsAwayNeverStopsTheOthersScenes) {
  model.store().keeps_past = model.node(0).disk.keeps_past = false;
  ask(SaveScene{"song", {rack(0), rack(2)}});
  restart_without(1);
  model.node(2).power_off();
  for (int recalls = 0; recalls < 1010; ++recalls) {
    ASSERT_EQ(ask(RecallScene{"song"}, 210ms).outcome, Outcome::pending) << recalls;
    model.wiretap.clear();
  }
}

}  // namespace
}  // namespace corvane::control::test
