// A new leader cannot tell whether its store is old, so it waits for those who could know better.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

/// Racks 0 to 2 are not keepers.
class ANewLeader : public AtTheDesk {
 protected:
  ANewLeader() : AtTheDesk(small_plant(5)) {}

  void cut(NodeId node, bool is_cut = true) { model.node(node).cut = {is_cut, is_cut}; }
  void mend(NodeId node) {
    cut(node, false);
    model.run_for(3s);
  }
  void start_on(Contents store, Duration then_wait = 3s) {
    reboot_with(model.controller(), std::move(store));
    model.run_for(then_wait);
  }
  void restart() { start_on(model.store().contents); }
  Request ticketed(Action action) {
    Request asked = request(std::move(action));
    asked.ticket = desk().ticket();
    return asked;
  }
  /// As a client that is still waiting does.
  Reply retry(Request& asked) {
    asked.ticket = desk().submit(asked).ticket;
    return ask(asked, 2s);
  }
  static Patch set(int to, Setting setting, int value, media::OutputId first = 0, std::uint16_t count = 2) {
    return {.settings = {{rack(to), first, count, setting, value}}};
  }
  static Patch at_both(int mix, media::OutputId output = 0) { return {{add(0, output, mix), add(1, output, mix)}}; }
  bool is_muted(NodeId node, media::OutputId output) { return model.node(node).settings[output][Setting::mute] != 0; }
};

TEST_F(ANewLeader, NamesTheRackThatARequestWithoutATicketWaitsFor) {
  cut(2);
  restart();
  const Request patch = request(add(0, 4, 1));
  const Reply waiting = desk().submit(patch);
  EXPECT_EQ(waiting.outcome, Outcome::unavailable);
  EXPECT_THAT(waiting.reason, testing::AllOf(HasSubstr(rack(2)), HasSubstr("ticket")));
  mend(2);
  EXPECT_EQ(outcome_after(1s, desk().submit(patch)), Outcome::acknowledged);
}

TEST_F(ANewLeader, NamesTheKeepersThatARequestWithoutATicketWaitsFor) {
  cut(4);
  cut(5);
  restart();
  Request patch = ticketed(Patch{{remove(0, 0)}});
  patch.may_have_ended = true;
  EXPECT_THAT(desk().submit(patch).reason, HasSubstr(rack(4)));
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(ANewLeader, StartsAMuteAndWhatCannotBeARepeatAtOnce) {
  for (const NodeId away : {2, 4, 5}) cut(away);
  restart();
  EXPECT_EQ(outcome_after(500ms, desk().submit(request(set(0, Setting::mute, 1)))), Outcome::acknowledged);
  EXPECT_EQ(desk().submit(request(set(0, Setting::mute, 0))).outcome, Outcome::unavailable) << "an unmute is no mute";
  Request unnamed = request(remove(0, 0));
  unnamed.has_new_id = true;
  EXPECT_EQ(outcome_after(500ms, desk().submit(unnamed)), Outcome::acknowledged);
  EXPECT_EQ(ask(ticketed(Patch{{remove(1, 0)}})).outcome, Outcome::acknowledged);
}

TEST_F(ANewLeader, RunsNoPartOfAnEditThatAnUnheardRackMayHaveLocked) {
  ASSERT_EQ(ask(set(1, Setting::lock, 1)).outcome, Outcome::acknowledged);
  for (const Duration since_the_start : {Duration(5ms), Duration(3s)}) {
    cut(1);
    start_on({}, since_the_start);
    const Request patch = ticketed(at_both(1));
    EXPECT_EQ(ask(patch, 2s).outcome, Outcome::unavailable);
    mend(1);
    Request again = patch;
    EXPECT_EQ(retry(again).refusal, Refusal::locked);
    EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
  }
}

TEST_F(ANewLeader, NeedsTheCrewsWordOnADeadKeeperForItsFirstApplyOnly) {
  model.node(4).power_off();
  EXPECT_EQ(ask(ApplyShow{}, 5s).outcome, Outcome::acknowledged) << "this leader has heard it";
  restart();
  EXPECT_EQ(ask(ApplyShow{}, 5s).outcome, Outcome::unavailable);
  EXPECT_EQ(ask(ApplyShow{.switched_off = {rack(4)}}, 5s).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(ApplyShow{}, 5s).outcome, Outcome::acknowledged);
}

TEST_F(ANewLeader, ConfirmsNoRouteUnderANameThatItsSenderTooMayHaveMissedAChangeOf) {
  const auto swap_sides = [&] {
    for (NodeId node = 0; node <= 5; ++node) cut(node, !model.node(node).cut.red);
  };
  for (const NodeId node : {0, 5}) cut(node);
  const Blob file = model.edited_file([](Plant& it) { it.streams[0].source.name = "band"; });
  ASSERT_EQ(ask(ApplyShow{.file = file, .switched_off = {rack(0), "desk"}}, 5s).outcome, Outcome::acknowledged);
  swap_sides();
  start_on({}, 5s);
  const ListedRoute listed = desk().devices().at(0).routes.at(0);
  EXPECT_EQ(listed.standing, Standing::unconfirmed) << listed.stream;
  EXPECT_THAT(listed.reason, HasSubstr(rack(3)));
  for (const NodeId node : {3, 4}) mend(node);
  EXPECT_EQ(desk().devices().at(0).routes.at(0).stream, "band");
  EXPECT_EQ(standing(0, 0), Standing::acknowledged);
}

TEST_F(ANewLeader, RunsNoPartOfSuchAnEditThoughNothingProvesItsStoreOld) {
  const Contents before_the_lock = model.store().contents;
  ASSERT_EQ(ask(set(1, Setting::lock, 1)).outcome, Outcome::acknowledged);
  cut(1);
  start_on(before_the_lock, 10s);
  Request patch = ticketed(at_both(1));
  const Reply waiting = ask(patch, 2s);
  EXPECT_EQ(waiting.outcome, Outcome::unavailable);
  EXPECT_THAT(waiting.reason, HasSubstr(rack(1)));

  Patch mute = set(0, Setting::mute, 1);
  mute.settings.push_back(set(1, Setting::mute, 1).settings.front());
  ask(ticketed(mute), 100ms);
  EXPECT_TRUE(is_muted(0, 0));

  mend(1);
  EXPECT_EQ(retry(patch).refusal, Refusal::locked);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

/// Rack 1 misses a request that rack 0 takes, and the store is then lost.
class ALateRetry : public ANewLeader {
 protected:
  ALateRetry() {
    for (const int mix : {1, 2}) ask(SaveScene{std::to_string(mix), {}, at_both(mix).edits});
  }
  Request half_done(Action action) {
    cut(1);
    Request first = ticketed(std::move(action));
    EXPECT_EQ(ask(first, 2s).outcome, Outcome::pending);
    start_on({}, 0s);
    mend(1);
    return first;
  }
  void expect_both_play(const Feeds& feeds) {
    for (const NodeId node : {0, 1}) EXPECT_EQ(playing(node), feeds) << node;
  }
};

TEST_F(ALateRetry, OfARecallDoesNotUndoALaterOneAtOneRack) {
  Request first = half_done(RecallScene{"1"});
  ASSERT_EQ(ask(RecallScene{"2"}).outcome, Outcome::acknowledged);
  EXPECT_EQ(retry(first).outcome, Outcome::superseded);
  expect_both_play({stereo(0, 2)});
}

TEST_F(ALateRetry, NorIfShowTimeHasGoneBack) {
  Request first = half_done(at_both(1));
  for (NodeId node = 0; node <= 6; ++node) model.node(node).power_off();
  model.refounded_by = -1h;
  for (NodeId node = 0; node <= 6; ++node) model.node(node).power_on();
  model.run_for(3s);
  ASSERT_EQ(ask(at_both(2)).outcome, Outcome::acknowledged);
  EXPECT_EQ(retry(first).outcome, Outcome::superseded);
  expect_both_play({stereo(0, 2)});
}

TEST_F(ALateRetry, NorIfTheRackThatLacksItIsAwayAndTheLeaderRestarts) {
  Request first = half_done(at_both(1));
  ASSERT_EQ(ask(at_both(2)).outcome, Outcome::acknowledged);
  cut(1);
  start_on({});
  ASSERT_EQ(retry(first).outcome, Outcome::pending);
  restart();
  mend(1);
  EXPECT_EQ(retry(first).outcome, Outcome::superseded);
  expect_both_play({stereo(0, 2)});
}

TEST_F(ALateRetry, WaitsForTheOnlyRackThatTookIt) {
  Request first = half_done(at_both(1));
  cut(0);
  start_on({});
  ASSERT_EQ(ask(RecallScene{"2"}).outcome, Outcome::pending);
  EXPECT_THAT(retry(first).reason, HasSubstr("rack-0 may have taken an earlier try"));
  mend(0);
  EXPECT_EQ(retry(first).outcome, Outcome::superseded);
  expect_both_play({stereo(0, 2)});
}

TEST_F(ALateRetry, OfASaveIsNotMixedWithALaterOne) {
  Request first = half_done(SaveScene{"act", {}, at_both(3).edits});
  ASSERT_EQ(ask(SaveScene{"act", {}, at_both(4).edits}).outcome, Outcome::acknowledged);
  EXPECT_EQ(retry(first).outcome, Outcome::superseded);
  ASSERT_EQ(ask(RecallScene{"act"}).outcome, Outcome::acknowledged);
  expect_both_play({stereo(0, 4)});
}

TEST_F(ALateRetry, IsCarriedOutBehindLaterRequestsThatDoNotTouchIt) {
  ask(at_both(2));
  Request first = half_done(at_both(1));
  ASSERT_EQ(ask(at_both(3, 4)).outcome, Outcome::acknowledged);
  ASSERT_EQ(ask(set(1, Setting::gain, -10)).outcome, Outcome::acknowledged);
  EXPECT_EQ(retry(first).outcome, Outcome::acknowledged);
  expect_both_play({stereo(0, 1), stereo(4, 3)});
}

TEST_F(ALateRetry, OfAMuteIsCarriedOutBehindALaterMute) {
  Request first = half_done(Patch{.settings = {{"rack-*", 0, 2, Setting::mute, 1}}});
  ASSERT_EQ(ask(Patch{.settings = {{"rack-*", 1, 1, Setting::mute, 1}}}).outcome, Outcome::acknowledged);
  EXPECT_EQ(retry(first).outcome, Outcome::acknowledged);
  EXPECT_TRUE(is_muted(1, 0));
}

TEST_F(ALateRetry, OfAnUnmuteDoesNotLiftALaterMute) {
  Request first = half_done(Patch{.settings = {{"rack-*", 0, 2, Setting::mute, 0}}});
  ASSERT_EQ(ask(Patch{.settings = {{"rack-*", 1, 1, Setting::mute, 1}}}).outcome, Outcome::acknowledged);
  EXPECT_EQ(retry(first).outcome, Outcome::superseded);
  for (const NodeId node : {0, 1}) EXPECT_TRUE(is_muted(node, 1)) << node;
}

}  // namespace
}  // namespace corvane::control::test
