// Scenes: saved in two places, and switched on one sample.
#include "control/desk_fixture.hpp"
#include "control/stored.hpp"
#include "control/table/route_client.hpp"
#include "control/table/settings.hpp"

namespace corvane::control::test {
namespace {

class Scenes : public AtTheDesk {
 protected:
  Scenes() {
    const std::vector routes{add(0, 2, 1), add(1, 2, 2), add(2, 2, 3)};
    EXPECT_EQ(ask(SaveScene{"encore", {}, routes}).outcome, Outcome::acknowledged);
  }
};

TEST_F(Scenes, ARecallSwitchesEveryRackOnOneSampleDespiteLoss) {
  model.loss = 0.3;
  const Reply reply = ask(RecallScene{"encore"}, 1s);
  EXPECT_EQ(reply.outcome, Outcome::acknowledged);
  EXPECT_EQ(reply.reason, "");
  for (NodeId node = 0; node < 3; ++node) {
    EXPECT_EQ(model.node(node).last_switch, reply.at);
    EXPECT_EQ(playing(node), Feeds{stereo(2, node + 1)});
  }
}

TEST_F(Scenes, ARackKeepsTheSampleThoughItsControlGetsNoTurnForLong) {
  struct Starved {
    Duration from;  ///< before the sample
    Duration length;
  };
  for (const auto [from, length] : {Starved{150ms, 146ms}, Starved{95ms, 200ms}}) {
    ask(Patch{{add(0, 2, 7), add(1, 2, 7), add(2, 2, 7)}});
    const Reply first = ask(RecallScene{"encore"}, 1ms);
    model.run_for(media::time_of(first.at.value()) - from - model.show_time());
    model.node(0).frozen = true;
    model.run_for(length);
    model.node(0).frozen = false;
    ASSERT_EQ(outcome_after(1s, first), Outcome::acknowledged);
    EXPECT_EQ(model.outcome_of(first.id).reason, "");
    EXPECT_EQ(model.node(0).last_switch, first.at);
  }
}

TEST_F(Scenes, AStoreThatStallsPastTheSampleMovesItForAll) {
  for (const bool behind_an_edit : {false, true}) {
    ask(Patch{{add(0, 2, 7), add(1, 2, 7), add(2, 2, 7)}});
    model.store().slowness = 1500ms;
    if (behind_an_edit) ask(add(0, 6, 5), 1ms);
    const Reply first = ask(RecallScene{"encore"}, 1ms);
    model.store().slowness = {};
    ASSERT_EQ(outcome_after(3s, first), Outcome::acknowledged);
    const Reply reply = model.outcome_of(first.id);
    EXPECT_EQ(reply.reason, "");
    for (NodeId node = 0; node < 3; ++node) EXPECT_EQ(model.node(node).last_switch, reply.at);
  }
}

TEST_F(Scenes, ARetryOfASaveThatAnOlderBuildDidNotCountGoesToNoOtherRack) {
  ASSERT_EQ(ask(SaveScene{"one", {rack(0), rack(1)}}).outcome, Outcome::acknowledged);
  const Request retry = request(SaveScene{"one"});
  model.controller().power_off();
  for (const NodeId node : {0, 1}) {
    Contents disk = model.node(node).disk.contents;
    Table table = RouteClient::stored_table(disk, "").value();
    proto::Receipt converted;
    converted.set_request(key_of(retry.id));
    converted.set_result(proto::Receipt::SUPERSEDED);
    converted.set_legacy_parts(0);
    table.put(converted);
    Transaction transaction;
    table.begin_save(transaction, RouteClient::kTablePrefix);
    corvane::apply(transaction, disk);
    reboot_with(model.node(node), disk);
  }
  for (int lost = 0; lost < 2; ++lost) {
    reboot_with(model.controller(), {});
    model.run_for(8s);
    EXPECT_EQ(ask(retry).outcome, Outcome::superseded);
    EXPECT_FALSE(RouteClient::stored_table(model.node(2).disk.contents, "").value().share("one"));
  }
}

/// The leader saves a recall, and dies before `unarmed` have heard of it.
class InheritedScenes : public Scenes {
 protected:
  Reply bequeath(const std::vector<NodeId>& unarmed, const std::vector<Action>& before = {}) {
    for (const NodeId node : unarmed) model.node(node).cut = {true, true};
    for (const Action& action : before) ask(action, 0s);
    const Reply recall = ask(RecallScene{"encore"}, 40ms);
    model.controller().power_off();
    model.run_for(2s);
    for (const NodeId node : unarmed) model.node(node).cut = {};
    model.jitter = 15ms;
    model.controller().power_on();
    return recall;
  }
};

TEST_F(InheritedScenes, OneThatNobodyWasArmedForMovesAsAWhole) {
  const Reply recall = bequeath({0, 1, 2});
  ASSERT_EQ(outcome_after(1s, recall), Outcome::acknowledged);
  const Reply reply = model.outcome_of(recall.id);
  EXPECT_EQ(reply.reason, "");
  for (NodeId node = 0; node < 3; ++node) EXPECT_EQ(model.node(node).last_switch, reply.at);
}

TEST_F(InheritedScenes, StragglersSwitchTogetherAndAreNamed) {
  const Reply recall = bequeath({1, 2});
  ASSERT_EQ(outcome_after(1s, recall), Outcome::acknowledged);
  const Reply reply = model.outcome_of(recall.id);
  EXPECT_EQ(reply.reason, "switched late: rack-1, rack-2");
  EXPECT_EQ(model.node(0).last_switch, reply.at);
  EXPECT_EQ(model.node(1).last_switch, model.node(2).last_switch);
}

TEST_F(InheritedScenes, AStragglerDoesNotPlayThemOneByOneWhileAVersionOfTheShowWaits) {
  model.node(0).cut = {true, true};
  for (int each = 0; each < 20; ++each) ask(RecallScene{"encore"}, 300ms);
  const Blob file = model.edited_file([](Plant& it) { it.devices[0].feeds.push_back(stereo(6, 7)); });
  const Reply apply = ask(ApplyShow{file, {}, {"*"}});
  model.controller().reboot();
  model.node(0).cut = {};
  EXPECT_EQ(outcome_after(2s, apply), Outcome::acknowledged) << desk().reply(apply.id)->reason;
  EXPECT_THAT(playing(0), testing::Contains(stereo(6, 7)));
}

TEST_F(InheritedScenes, ARackThatIsAwayHoldsUpNoOther) {
  const Reply recall = bequeath({0, 1, 2});
  model.node(2).cut = {true, true};
  model.run_for(600ms);
  EXPECT_EQ(playing(0), Feeds{stereo(2, 1)});
  EXPECT_EQ(model.node(0).last_switch, model.node(1).last_switch);
  model.node(2).cut = {};
  ASSERT_EQ(outcome_after(1s, recall), Outcome::acknowledged);
  EXPECT_EQ(model.outcome_of(recall.id).reason, "switched late: rack-2");
}

TEST_F(InheritedScenes, TheyMoveAsAWholeThoughTheLeadersLinksComeUpAfterItHasStarted) {
  for (Duration down = 150ms; down < 1200ms; down += 100ms) {
    ask(Patch{{add(0, 2, 7), add(1, 2, 7), add(2, 2, 7)}});
    const Reply recall = bequeath({0, 1, 2});
    model.loss = 1;
    model.run_for(down);
    model.loss = 0;
    ASSERT_EQ(outcome_after(2s, recall), Outcome::acknowledged);
    for (NodeId node = 0; node < 3; ++node)
      EXPECT_EQ(model.node(node).last_switch, model.outcome_of(recall.id).at) << down / 1ms << " ms, rack " << node;
  }
}

TEST_F(InheritedScenes, TheyMoveAsAWholeThoughTheLeaderMustLearnEachAddressFromAReport) {
  model.learns_addresses = true;
  const Reply recall = bequeath({0, 1, 2});
  std::set<NodeId> known;
  model.loss = 1;
  model.wiretap.clear();
  model.on_tick = [&] {
    for (const Model::Datagram& it : std::exchange(model.wiretap, {})) {
      known.insert(it.from);
      if (it.to == model.controller().id || known.contains(it.to)) model.inject(it);
    }
  };
  ASSERT_EQ(outcome_after(3s, recall), Outcome::acknowledged);
  for (NodeId node = 0; node < 3; ++node) EXPECT_EQ(model.node(node).last_switch, model.outcome_of(recall.id).at);
}

TEST_F(InheritedScenes, TheyKeepTheirOrderAndComeBeforeANewOne) {
  bequeath({0, 1, 2}, {Patch{{add(0, 2, 5), add(1, 2, 5)}, true}});
  const Request next = request(Patch{{add(1, 2, 7), add(2, 2, 7)}, true});
  while (ask(next, 0s).outcome == Outcome::unavailable) model.run_for(1ms);
  EXPECT_EQ(ask(next, 2s).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(2, 1)});
  EXPECT_EQ(playing(1), Feeds{stereo(2, 7)});
}

TEST_F(InheritedScenes, OneThatIsStillAheadIsNotBroughtBeforeThoseThatARackIsArmedFor) {
  for (int mix = 4; mix < 8; ++mix) ask(Patch{{add(0, 2, mix)}, true}, 20ms);
  model.node(0).cut = {true, true};
  const Reply recall = ask(RecallScene{"encore"}, 20ms);
  model.controller().power_off();
  model.run_for(200ms);
  model.node(0).cut = {};
  model.controller().power_on();
  EXPECT_EQ(outcome_after(2s, recall), Outcome::acknowledged);
  EXPECT_EQ(model.node(0).last_switch, recall.at);
  EXPECT_EQ(playing(0), Feeds{stereo(2, 1)});
}

class Releases : public Scenes {
 protected:
  static bool is_release(const Model::Datagram& it) {
    return ControlTransport::recipient_of(it.bytes) == ControlTransport::kEveryone;
  }

  /// Returns as the release leaves the leader.
  Reply recall_until_released() {
    model.wiretap.clear();
    const Reply reply = desk().submit(request(RecallScene{"encore"}));
    for (int ticks = 0; ticks < 500 && std::ranges::none_of(model.wiretap, is_release); ++ticks) model.run_for(1ms);
    return reply;
  }
  void expect_one_sample(const Reply& asked) {
    ASSERT_EQ(outcome_after(2s, asked), Outcome::acknowledged);
    for (NodeId node = 0; node < 3; ++node) EXPECT_EQ(model.node(node).last_switch, desk().reply(asked.id)->at) << node;
  }
  void restart_the_leader() {
    model.controller().power_off();
    model.run_for(1s);
    model.controller().power_on();
    model.run_for(100ms);
  }
};

TEST_F(Releases, ARackThatLosesOneStillSwitchesWithTheOthers) {
  const Reply reply = recall_until_released();
  model.node(1).cut = {true, true};
  model.run_for(30ms);
  model.node(1).cut = {};
  expect_one_sample(reply);
}

TEST_F(Releases, ARecordedOneArmsNoRackForALaterScene) {
  recall_until_released();
  std::vector<Model::Datagram> recorded = model.wiretap;
  std::erase_if(recorded, [](const auto& it) { return !is_release(it) || it.to != 0; });
  ASSERT_FALSE(recorded.empty());
  model.run_for(500ms);
  for (int lives = 0; lives < 2; ++lives) {
    ask(Patch{{add(0, 2, 7), add(1, 2, 7), add(2, 2, 7)}});
    model.on_tick = [&] { std::ranges::for_each(recorded, [&](const auto& it) { model.inject(it); }); };
    const Reply reply = recall_until_released();
    for (NodeId node = 0; node < 3; ++node) model.node(node).cut = {true, true};
    model.controller().power_off();
    model.run_for(1ms);
    for (NodeId node = 0; node < 3; ++node) model.node(node).cut = {};
    restart_the_leader();
    expect_one_sample(reply);
    model.on_tick = nullptr;
  }
}

TEST_F(Releases, NoRackIsArmedWhileAnotherHasTheSceneBehindAnEditThatWaits) {
  model.silent_streams = {6};
  for (const Duration dies_after : {40ms, 120ms}) {
    ask(Patch{{add(0, 2, 7), add(1, 2, 7), add(2, 2, 7)}});
    ask(add(0, 6, 6), 10ms);
    ask(add(0, 6, 5), 1ms);
    const Reply reply = ask(RecallScene{"encore"}, dies_after);
    restart_the_leader();
    expect_one_sample(reply);
  }
}

TEST_F(Releases, NoRackIsArmedWhileAnotherHasTheSceneBehindAnEditThatWaitsForAnEarlierScene) {
  for (const Duration dies_after : {40ms, 150ms}) {
    ask(Patch{{add(0, 2, 7), add(1, 2, 7), add(2, 2, 7)}, true}, 30ms);
    ask(add(0, 2, 5), 1ms);
    const Reply reply = ask(RecallScene{"encore"}, dies_after);
    restart_the_leader();
    expect_one_sample(reply);
  }
}

TEST_F(Releases, TheReleaseOfOneSceneArmsNoRackForTheNextWhileAnotherHasThatBehindAnEdit) {
  for (const Duration dies_after : {100ms, 150ms, 200ms, 250ms}) {
    desk().submit(request(Patch{{add(0, 2, 7), add(1, 2, 7), add(2, 2, 7)}, true}));
    desk().submit(request(add(0, 2, 5)));
    const Reply reply = ask(RecallScene{"encore"}, dies_after);
    restart_the_leader();
    expect_one_sample(reply);
  }
}

/// Its tables take the leader some milliseconds to send.
class ManyRacks : public AtTheDesk {
 protected:
  static constexpr NodeId kRacks = 200;

  ManyRacks() : AtTheDesk(small_plant(kRacks)) { model.store().keeps_past = false; }

  Request swap_all(int mix) {
    Patch patch{.together = true};
    for (NodeId node = 0; node < kRacks; ++node) patch.edits.push_back(swap(node, 0, mix));
    return request(patch);
  }

  void kill_the_leader_amid_sending(const Request& asked) {
    model.wiretap.clear();
    ASSERT_EQ(desk().submit(asked).outcome, Outcome::pending);
    const auto is_table = [](const Model::Datagram& it) { return it.from > kRacks && it.bytes.size() > 110; };
    while (std::ranges::none_of(model.wiretap, is_table)) model.run_for(1ms);
    ASSERT_LT(std::ranges::count_if(model.wiretap, is_table), 2 * kRacks);
    model.controller().power_off();
    model.run_for(1s);
    model.controller().power_on();
    model.run_for(1s);
  }
};

TEST_F(ManyRacks, SwitchOnOneSampleThoughTheLeaderDiesAmidTheirTables) {
  const Request scene = swap_all(1);
  kill_the_leader_amid_sending(scene);
  const Reply reply = model.outcome_of(scene.id);
  ASSERT_EQ(reply.outcome, Outcome::acknowledged);
  for (NodeId node = 0; node < kRacks; ++node) ASSERT_EQ(model.node(node).last_switch, reply.at) << node;
}

class AThousandRacks : public AtTheDesk {
 protected:
  AThousandRacks() : AtTheDesk(small_plant(1000)) { model.store().keeps_past = false; }
};

TEST_F(AThousandRacks, ARecallAllowsNoTimeForTheListOfReceiversThatTheSaveBrought) {
  ASSERT_EQ(ask(SaveScene{"encore"}, 1s).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(RecallScene{"encore"}, 520ms).outcome, Outcome::acknowledged);
}

TEST_F(ManyRacks, AllOrNoneAreDisarmedIfTheLeaderDiesAmidAWithdrawal) {
  Request scene = swap_all(1);
  scene.at = model.show_time() + 1s;
  ask(scene);
  std::set<Feeds::size_type> switched;
  model.on_tick = [&] {
    std::size_t racks = 0;
    for (NodeId node = 0; node < kRacks; ++node) racks += playing(node) == Feeds{stereo(0, 1)};
    if (!model.controller().has_power()) switched.insert(racks);
  };
  kill_the_leader_amid_sending(request(Withdraw{scene.id}));
  EXPECT_THAT(switched, testing::IsSubsetOf({0u, 0u + kRacks}));
}

TEST_F(Scenes, AStoreThatIsAlwaysSlowStillLetsARecallThrough) {
  model.store().slowness = 900ms;
  EXPECT_EQ(ask(RecallScene{"encore"}, 10s).outcome, Outcome::acknowledged);
}

TEST_F(Scenes, ARecallKeepsItsSampleThoughAStreamHasNotCome) {
  model.silent_streams = {7};
  const Reply reply = ask(Patch{{swap(0, 0, 7), swap(1, 0, 6)}, true});
  EXPECT_EQ(model.node(0).last_switch, reply.at);
  EXPECT_EQ(model.node(1).last_switch, reply.at);
}

TEST_F(Scenes, AStragglerIsNamedAndAppliesLate) {
  model.node(1).cut = {true, true};
  const Reply reply = ask(RecallScene{"encore"});
  EXPECT_EQ(reply.reason, "rack-1: it has not received the change yet");
  EXPECT_EQ(model.node(2).last_switch, reply.at);

  model.node(1).cut = {};
  EXPECT_EQ(outcome_after(500ms, reply), Outcome::acknowledged);
  EXPECT_EQ(model.outcome_of(reply.id).reason, "switched late: rack-1");
}

TEST_F(Scenes, AScheduledRecallFiresWithoutTheControllerAndThroughAReboot) {
  Request recall = request(RecallScene{"encore"});
  recall.at = model.show_time() + 5s + 123us;
  EXPECT_THAT(ask(recall).reason, HasSubstr("it is armed"));
  EXPECT_EQ(ask(add(0, 0, 7), 40ms).outcome, Outcome::acknowledged) << "edits go on meanwhile";

  model.controller().power_off();
  model.node(1).reboot();
  model.run_for(4s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 7)});
  model.run_for(1s);
  for (NodeId node = 0; node < 3; ++node) EXPECT_EQ(model.node(node).last_switch, media::sample_at(*recall.at));

  model.controller().power_on();
  model.run_for(500ms);
  EXPECT_EQ(model.outcome_of(recall.id).outcome, Outcome::acknowledged);
  EXPECT_EQ(model.outcome_of(recall.id).reason, "");
}

TEST_F(Scenes, AnEditThatFollowsARecallComesAfterIt) {
  const Reply recall = ask(RecallScene{"encore"}, 0s);
  EXPECT_EQ(ask(swap(0, 2, 7)).outcome, Outcome::acknowledged);
  EXPECT_EQ(outcome_after(0s, recall), Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(2, 7)});
}

TEST_F(Scenes, AnEditOfARouteWaitsForAnEarlierChangeThatNarrowsIt) {
  ask(Patch{.edits = {add(0, 1, 1)}, .together = true}, 50ms);
  Edit delay{Verb::delay, rack(0), 0};
  delay.delay_samples = 96;
  EXPECT_EQ(ask(delay).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{{{0, 1}, 0, 0, 96}, stereo(1, 1)}));
}

/// The racks' first two outputs have the file's route, and two more of rack 0 have the crew's.
class AboutToSwitch : public AtTheDesk {
 protected:
  AboutToSwitch() {
    ask(add(0, 4, 5));
    ask(SaveScene{"song"});
  }

  void apply_after(Action earlier, const std::function<void(Plant::Device&)>& edit) {
    const Reply first = ask(std::move(earlier), 30ms);
    ASSERT_EQ(first.outcome, Outcome::pending);
    const Blob file = model.edited_file([&](Plant& it) { edit(it.devices[0]); });
    ask(ApplyShow{file}, 3s);
    EXPECT_EQ(outcome_after(0s, first), Outcome::acknowledged);
  }
  static void give_backup(Plant::Device& device) { device.feeds[0].backup = FeedBackup{.stream = 1}; }
  bool has_backup() { return desk().devices().at(0).routes.at(0).route.backup.has_value(); }

  const Patch no_backup{.edits = {{Verb::remove_backup, rack(0), 0}}, .together = true};
};

TEST_F(AboutToSwitch, ARecallLeavesTheBackupOfALaterApply) {
  apply_after(RecallScene{"song"}, give_backup);
  EXPECT_TRUE(has_backup());
}

TEST_F(AboutToSwitch, ARecallLeavesTheDelayThatALaterApplyGivesTheDevice) {
  apply_after(RecallScene{"song"}, [](Plant::Device& it) { it.delay_samples = 96; });
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), {{4, 2}, 5, 0, 96}}));
}

TEST_F(AboutToSwitch, ARecallLeavesTheOutputsThatALaterApplyAdds) {
  apply_after(RecallScene{"song"}, [](Plant::Device& it) {
    it.feeds.push_back(stereo(it.outputs, 1));
    it.outputs += 2;
  });
  EXPECT_THAT(desk().devices().at(0).routes, testing::SizeIs(3));
}

TEST_F(AboutToSwitch, ARemovalThatFoundNoBackupLeavesThatOfALaterApply) {
  apply_after(no_backup, give_backup);
  EXPECT_TRUE(has_backup());
}

TEST_F(AboutToSwitch, ARemovalThatFoundNoBackupLeavesThatOfALaterEdit) {
  ask(no_backup, 30ms);
  ask(Edit{Verb::backup, rack(0), 0, "mix-1"}, 1s);
  EXPECT_TRUE(has_backup());
}

TEST_F(AboutToSwitch, ASettingLeavesALaterOne) {
  const auto mute = [](int value) { return std::vector<OutputEdit>{{rack(0), 0, 1, Setting::mute, value}}; };
  ask(Patch{.together = true, .settings = mute(0)}, 30ms);
  EXPECT_EQ(ask(Patch{.settings = mute(1)}, 1s).outcome, Outcome::acknowledged);
  const Table table = RouteClient::stored_table(model.node(0).disk.contents, "").value();
  EXPECT_EQ(setting_of(table.outputs()[0], Setting::mute), 1);
}

TEST_F(Scenes, TheLivePatchCanBeSavedAndReturnedTo) {
  ask(add(0, 4, 5), 0s);
  ask(SaveScene{"soundcheck"}, 0s);
  ask(RecallScene{"encore"}, 0s);
  EXPECT_EQ(ask(RecallScene{"soundcheck"}, 1s).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 5)}));
}

TEST_F(Scenes, SavingAgainWithFewerRacksLeavesTheOthersOut) {
  ask(SaveScene{"encore", {rack(1)}, std::vector{add(0, 6, 6)}});
  ask(RecallScene{"encore"});
  EXPECT_EQ(playing(0), Feeds{stereo(6, 6)});
  EXPECT_EQ(playing(1), Feeds{});
  EXPECT_EQ(playing(2), Feeds{stereo(0, 0)});
}

TEST_F(Scenes, ASaveDoesNotRestOnAQueuedOneToTakeOutARackWhoseShareIsQueuedToo) {
  model.node(0).cut = {true, true};
  ask(SaveScene{"late", {rack(0), rack(1)}});
  ask(SaveScene{"late", {rack(1)}});
  const Reply last = ask(SaveScene{"late", {rack(1)}}, 5s);
  EXPECT_EQ(last.outcome, Outcome::pending);
  model.node(0).cut = {};
  EXPECT_EQ(outcome_after(2s, last), Outcome::acknowledged);
}

TEST_F(Scenes, TheyOutliveTheStoreAndSoDoesADeletion) {
  ask(SaveScene{"scrapped"});
  const Contents older = model.store().contents;
  ask(DeleteScene{"scrapped"});
  for (const Contents& store : {Contents{}, older}) {
    reboot_with(model.controller(), store);
    model.run_for(100ms);
    ASSERT_EQ(desk().scenes().size(), 1);
    EXPECT_EQ(desk().scenes()[0].routes.size(), 3);
    EXPECT_EQ(ask(RecallScene{"scrapped"}).refusal, Refusal::unknown_name);
  }
}

TEST_F(Scenes, ARecallWaitsForARackWhoseShareTheStoreHasLost) {
  model.node(2).cut = {true, true};
  reboot_with(model.controller(), {});
  model.run_for(100ms);
  const Reply reply = ask(RecallScene{"encore"});
  EXPECT_EQ(reply.outcome, Outcome::pending);
  model.node(2).cut = {};
  EXPECT_EQ(outcome_after(1s, reply), Outcome::acknowledged);
  EXPECT_EQ(playing(2), Feeds{stereo(2, 3)});
}

TEST_F(Scenes, OneThatMayLackTheShareOfARackThatIsAwaySaysSo) {
  model.node(2).cut = {true, true};
  model.controller().reboot();
  model.run_for(100ms);
  EXPECT_EQ(desk().scenes().at(0).unheard, rack(2));
  reboot_with(model.controller(), {});
  model.run_for(100ms);
  EXPECT_EQ(desk().scenes().at(0).unheard, rack(2));
  ask(SaveScene{"encore", {rack(0)}});
  EXPECT_EQ(desk().scenes().at(0).unheard, "");
}

TEST_F(Scenes, ARecallThatWasPutToEveryRackNamesOnlyThoseInTheScene) {
  ask(SaveScene{"solo", {rack(0)}});
  model.node(2).cut = {true, true};
  model.controller().reboot();
  model.run_for(100ms);
  const Reply reply = ask(RecallScene{"solo"});
  ASSERT_EQ(reply.receivers.size(), 2);
  model.node(2).cut = {};
  EXPECT_EQ(outcome_after(1s, reply), Outcome::acknowledged);
  EXPECT_THAT(model.outcome_of(reply.id).receivers, testing::ElementsAre(testing::Field(&Progress::receiver, rack(0))));
}

TEST_F(Scenes, ARecallOutlivesAPowerCutAfterWhichShowTimeIsEarlier) {
  const auto power_cut = [&] {
    for (NodeId node = 0; node <= 4; ++node) model.node(node).power_off();
    model.refounded_by -= 1h;
    for (NodeId node = 0; node <= 4; ++node) model.node(node).power_on();
    model.run_for(500ms);
  };
  ask(SaveScene{"soundcheck"});
  ASSERT_EQ(ask(RecallScene{"encore"}).outcome, Outcome::acknowledged);
  power_cut();
  EXPECT_EQ(playing(0), Feeds{stereo(2, 1)});

  const Reply armed = ask(RecallScene{"soundcheck"}, 50ms);
  power_cut();
  EXPECT_EQ(outcome_after(0s, armed), Outcome::acknowledged) << "it does not wait an hour for its sample";
  EXPECT_EQ(ask(RecallScene{"encore"}).outcome, Outcome::acknowledged);
}

TEST_F(Scenes, ATimeThatHasPassedIsRefused) {
  Request recall = request(RecallScene{"encore"});
  recall.at = model.show_time() - 1s;
  EXPECT_EQ(ask(recall).reason, "that time has passed");
}

class BigTables : public AtTheDesk {
 protected:
  BigTables() : AtTheDesk(small_plant(1, 4096)) {}
};

TEST_F(BigTables, CrossBothWaysWhileHalfTheDatagramsAreLost) {
  model.loss = 0.5;
  Patch patch;
  for (media::OutputId output = 0; output < 4096; output += 2) patch.edits.push_back(add(0, output, output / 2 % 8));
  EXPECT_EQ(ask(patch, 3s).outcome, Outcome::acknowledged);
  reboot_with(model.controller(), {});
  model.run_for(5s);
  EXPECT_EQ(desk().devices().at(0).routes.size(), 2048);
}

}  // namespace
}  // namespace corvane::control::test
