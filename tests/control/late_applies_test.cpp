// Applies that a leader learns of only after it has taken patches, and outcomes that only the keepers have.
#include "control/desk_fixture.hpp"
#include "control/leader/mirror.hpp"
#include "control/stored.hpp"

namespace corvane::control::test {
namespace {

/// Racks 2 and 3 and the desk, which is node 4, are the keepers.
class WithKeepersAway : public AtTheDesk {
 protected:
  explicit WithKeepersAway(Plant plant = small_plant(4)) : AtTheDesk(std::move(plant)) {}

  void cut(std::initializer_list<NodeId> nodes, bool is_cut = true) {
    for (const NodeId node : nodes) model.node(node).cut = {is_cut, is_cut};
  }
  void heal() {
    cut({0, 1, 2, 3, 4}, false);
    model.run_for(5s);
  }
  Reply retry(Request& asked) {
    asked.ticket = desk().submit(asked).ticket;
    return ask(asked, 2s);
  }
  void give_mix_7(std::uint16_t channels) {
    const Blob file = model.edited_file(
        [&](Plant& it) { std::get<media::AudioFormat>(it.streams[7].source.stream.format).channels = channels; });
    EXPECT_NE(ask(ApplyShow{.file = file, .may_remove = {"*"}}).outcome, Outcome::unavailable);
  }
  void expect_the_route() { EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 7)})); }

  const Contents old_store = model.store().contents;
  Request removal = request(ApplyShow{model.edited_file([](Plant& it) { it.streams[7].removed = true; })});
};

TEST_F(WithKeepersAway, ALeaderThatHasJustStartedTakesNoPatchOfAStreamThatItsStoredApplyRemoves) {
  model.learns_addresses = true;
  cut({2, 3});
  ASSERT_EQ(ask(removal).outcome, Outcome::pending);
  model.controller().reboot();
  while (desk().ticket() == 0) model.run_for(1ms);
  EXPECT_THAT(ask(add(0, 4, 7)).reason, HasSubstr("an apply that changes mix-7 is pending"));
  heal();
  EXPECT_EQ(ask(removal).outcome, Outcome::acknowledged);
}

/// It puts mix-1 on outputs 2 and 3 of rack 0, whose link has no room for both that and mix-7.
class AStuckApply : public WithKeepersAway {
 protected:
  AStuckApply() : WithKeepersAway(plant()) {
    cut({2, 3});
    CORVANE_ASSERT(ask(addition).outcome == Outcome::pending);
  }
  static Plant plant() {
    Plant plant = small_plant(4);
    plant.links[0].bits_per_second = plant.links[1].bits_per_second = 45e6;
    plant.streams[7].bits_per_second = 30e6;
    return plant;
  }

  Request addition =
      request(ApplyShow{model.edited_file([](Plant& it) { it.devices[0].feeds.push_back(stereo(2, 1)); })});
};

TEST_F(AStuckApply, StopsNoGainAndNoPatchOfOtherOutputs) {
  EXPECT_EQ(ask(Patch{.settings = {{rack(0), 0, {}, Setting::gain, -1200}}}).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(add(0, 4, 5)).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(swap(0, 0, 6)).outcome, Outcome::acknowledged);
  heal();
  EXPECT_EQ(ask(addition).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 6), stereo(2, 1), stereo(4, 5)}));
}

TEST_F(AStuckApply, KeepsItsOutputsAndItsRoom) {
  for (const Edit& edit : {add(0, 1, 5), add(0, 3, 5), swap(0, 2, 5), remove(0, 3), add(0, 4, 7)})
    EXPECT_THAT(ask(edit).reason, HasSubstr("an apply that changes rack-0 is pending"));
}

TEST_F(AStuckApply, DISABLED_StopsNoScene) {
  EXPECT_NE(ask(SaveScene{"song", {rack(0)}}).outcome, Outcome::unavailable);
}

/// The file writes down the crew's backup source. While it waits, the crew chooses another.
class ALaterBackup : public WithKeepersAway {
 protected:
  StreamId after_a_stuck_apply(bool adds_a_route) {
    EXPECT_EQ(ask(Edit{Verb::backup, rack(0), 0, "mix-1"}).outcome, Outcome::acknowledged);
    cut({2, 3});
    const Request apply = request(ApplyShow{model.edited_file([&](Plant& it) {
      it.devices[0].feeds[0].backup = {.stream = 1};
      if (adds_a_route) it.devices[0].feeds.push_back(stereo(2, 3));
    })});
    EXPECT_EQ(ask(apply).outcome, Outcome::pending);
    const Request later = request(Patch{{Edit{Verb::backup, rack(0), 0, "mix-2"}}});
    ask(later);
    heal();
    ask(apply);
    EXPECT_EQ(ask(later).outcome, Outcome::acknowledged);
    return playing(0).at(0).backup.value().stream;
  }
};

TEST_F(ALaterBackup, OutlastsAStuckApplyThatAddsARoute) { EXPECT_EQ(after_a_stuck_apply(true), 2); }

TEST_F(ALaterBackup, OutlastsAStuckApplyThatAddsNoRoute) { EXPECT_EQ(after_a_stuck_apply(false), 2); }

/// The store loses a patch of rack 0, and takes an apply before it has heard that rack again.
class AnApplyThatMissedAPatch : public WithKeepersAway {
 protected:
  Outcome outcome_of(const Patch& patch, const std::function<void(Feeds&)>& edit) {
    EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
    cut({0});
    reboot_with(model.controller(), old_store);
    model.run_for(5s);
    const Blob file = model.edited_file([&](Plant& it) { edit(it.devices[0].feeds); });
    const Reply apply = ask(ApplyShow{.file = file, .may_remove = {"*"}});
    EXPECT_EQ(apply.outcome, Outcome::pending) << apply.reason;
    heal();
    return outcome_after(0s, apply);
  }
};

TEST_F(AnApplyThatMissedAPatch, LeavesItsRouteAndSaysSo) {
  EXPECT_EQ(outcome_of({{add(0, 2, 7)}}, [](Feeds& it) { it.push_back(stereo(2, 1)); }), Outcome::superseded);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(2, 7)}));
}

TEST_F(AnApplyThatMissedAPatch, IsNotAcknowledgedWhileARouteThatItDropsPlaysOn) {
  EXPECT_EQ(outcome_of({{swap(0, 0, 1), swap(0, 0, 0)}}, [](Feeds& it) { it.clear(); }), Outcome::superseded);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(AnApplyThatMissedAPatch, NorWhileARouteLacksItsDelay) {
  const Edit delay{.verb = Verb::delay, .receiver = rack(0), .delay_samples = 48};
  EXPECT_EQ(outcome_of({{delay}}, [](Feeds& it) { it[0].delay_samples = 96; }), Outcome::superseded);
  EXPECT_EQ(playing(0).at(0).delay_samples, 48);
}

TEST_F(AnApplyThatMissedAPatch, IsAcknowledgedIfThatWasOfOtherOutputs) {
  EXPECT_EQ(outcome_of({{add(0, 4, 7)}}, [](Feeds& it) { it = {stereo(2, 1)}; }), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(2, 1), stereo(4, 7)}));
}

/// Only rack 2 has saved the apply when the store goes back.
class AnUncommittedApply : public WithKeepersAway {
 protected:
  AnUncommittedApply() {
    cut({3, 4});
    EXPECT_EQ(ask(removal).outcome, Outcome::pending);
    cut({2});
    reboot_with(model.controller(), old_store);
    cut({4}, false);
    model.run_for(3s);
  }
  void hear_rack_2() {
    cut({2}, false);
    model.run_for(3s);
    heal();
  }
};

TEST_F(AnUncommittedApply, GivesWayToARouteThatWasAcknowledgedSince) {
  ASSERT_EQ(ask(add(0, 4, 7)).outcome, Outcome::acknowledged);
  model.controller().reboot();
  hear_rack_2();
  expect_the_route();
  EXPECT_EQ(ask(removal).outcome, Outcome::superseded);
  EXPECT_THAT(desk().forks(), testing::IsEmpty());
}

TEST_F(AnUncommittedApply, AndToAScene) {
  ASSERT_EQ(ask(SaveScene{"act", {}, std::vector{add(0, 0, 0), add(0, 4, 7)}}).outcome, Outcome::pending);
  hear_rack_2();
  ASSERT_EQ(ask(RecallScene{"act"}, 1s).outcome, Outcome::acknowledged);
  expect_the_route();
}

TEST_F(AnUncommittedApply, IsCompletedIfItRemovesNothingThatWasPatchedSince) {
  ASSERT_EQ(ask(add(0, 4, 6)).outcome, Outcome::acknowledged);
  hear_rack_2();
  EXPECT_EQ(ask(removal).outcome, Outcome::acknowledged);
}

TEST_F(WithKeepersAway, ACommittedApplyNeedsNewConsentToRemoveWhatAnOldStoreHasAcknowledgedSince) {
  cut({0, 4});
  ASSERT_EQ(ask(removal, 5s).outcome, Outcome::acknowledged);
  cut({1, 2, 3});
  reboot_with(model.controller(), old_store);
  cut({0, 4}, false);
  model.run_for(3s);
  ASSERT_EQ(ask(add(0, 4, 7)).outcome, Outcome::acknowledged);
  heal();
  expect_the_route();
  EXPECT_THAT(desk().forks(), testing::SizeIs(1));
}

TEST_F(WithKeepersAway, ARetryAtAnEmptyStoreWaitsForThemSinceTheyMayHaveItsOutcome) {
  cut({0});
  Request patch = request(remove(0, 0));
  patch.ticket = desk().ticket();
  ASSERT_EQ(ask(patch).outcome, Outcome::pending);
  const Blob file = model.edited_file([](Plant& plant) {
    plant.devices[0].removed = true;
    plant.devices[0].outputs = 0;
    plant.devices[0].feeds.clear();
  });
  ask(ApplyShow{.file = file, .may_remove = {"*"}}, 5s);
  ASSERT_EQ(ask(patch).outcome, Outcome::superseded);
  cut({1, 2, 3, 4});
  reboot_with(model.controller(), {});
  cut({0}, false);
  model.run_for(3s);
  const Reply waiting = retry(patch);
  EXPECT_EQ(waiting.outcome, Outcome::unavailable);
  EXPECT_THAT(waiting.reason, HasSubstr("keepers"));
  model.controller().reboot();
  model.run_for(3s);
  EXPECT_EQ(retry(patch).outcome, Outcome::unavailable);
  EXPECT_EQ(ask(remove(0, 4)).outcome, Outcome::acknowledged) << "a new request needs no keepers";
  heal();
  EXPECT_EQ(retry(patch).outcome, Outcome::superseded);
}

TEST_F(WithKeepersAway, ThatWaitEndsWhenTheCrewSaysThatTheyAreOff) {
  Request patch = request(add(0, 4, 7));
  patch.ticket = desk().ticket();
  cut({2, 3});
  reboot_with(model.controller(), {});
  model.run_for(3s);
  EXPECT_THAT(retry(patch).reason, HasSubstr("--switched-off"));
  ASSERT_EQ(ask(ApplyShow{.switched_off = {"*"}}, 3s).outcome, Outcome::acknowledged);
  EXPECT_EQ(retry(patch).outcome, Outcome::acknowledged);
}

TEST_F(WithKeepersAway, ARetryIsNotRefusedIfItsFirstTryMayBeInAnotherStore) {
  ASSERT_EQ(ask(add(0, 4, 6)).outcome, Outcome::acknowledged);
  model.silent_streams = {7};
  Request patch = request(swap(0, 4, 7));
  patch.ticket = desk().ticket();
  ASSERT_EQ(ask(patch).outcome, Outcome::pending);
  const Contents first_store = model.store().contents;
  reboot_with(model.node(0), {});
  reboot_with(model.controller(), {});
  model.run_for(3s);
  EXPECT_EQ(retry(patch).outcome, Outcome::superseded);

  model.silent_streams = {};
  cut({2, 3});
  reboot_with(model.node(0), {});
  reboot_with(model.controller(), first_store);
  model.run_for(3s);
  EXPECT_EQ(desk().reply(patch.id).value().outcome, Outcome::pending);
  heal();
  EXPECT_EQ(retry(patch).outcome, Outcome::superseded);
}

TEST_F(WithKeepersAway, ARetrysAcknowledgementBindsAStoreThatHasAnotherReceiptOfIt) {
  cut({1});
  model.silent_streams = {7};
  Request patch = request(Patch{{add(0, 4, 7), add(1, 4, 7)}});
  patch.ticket = desk().ticket();
  ASSERT_EQ(ask(patch).outcome, Outcome::pending);
  ASSERT_EQ(ask(add(0, 4, 6)).outcome, Outcome::acknowledged);
  ASSERT_EQ(ask(patch).receivers.at(0).outcome, Outcome::superseded);
  const Contents first_store = model.store().contents;

  model.silent_streams = {};
  reboot_with(model.node(0), {});
  reboot_with(model.controller(), {});
  heal();
  ASSERT_EQ(retry(patch).outcome, Outcome::acknowledged);
  reboot_with(model.controller(), first_store);
  model.run_for(3s);
  EXPECT_EQ(retry(patch).outcome, Outcome::acknowledged);
}

TEST_F(WithKeepersAway, ARetrysRefusalBindsAStoreThatWouldTakeItForOneThatMayHaveRun) {
  ASSERT_EQ(ask(add(1, 4, 6)).outcome, Outcome::acknowledged);
  Request patch = request(swap(0, 4, 7));
  patch.ticket = desk().ticket();
  model.controller().reboot();
  model.run_for(3s);
  ASSERT_EQ(retry(patch).outcome, Outcome::refused);
  reboot_with(model.node(0), {});
  reboot_with(model.controller(), old_store);
  model.run_for(3s);
  EXPECT_EQ(retry(patch).outcome, Outcome::refused);
}

/// Its client has retried it after a lost store, so the keepers have its outcome.
class ARecordedSuccess : public WithKeepersAway {
 protected:
  void make_it(Patch edits) {
    patch = request(std::move(edits));
    patch.ticket = desk().ticket();
    first = ask(patch, 2s);
    lose_the_store_and({});
    ASSERT_EQ(retry(patch).outcome, Outcome::acknowledged);
  }
  void lose_the_store_and(std::initializer_list<NodeId> racks) {
    for (const NodeId node : racks) reboot_with(model.node(node), {});
    reboot_with(model.controller(), {});
    model.run_for(3s);
  }

  Request patch;
  Reply first;
};

TEST_F(ARecordedSuccess, StillReachesARackThatLacksIt) {
  make_it({{add(0, 4, 7), add(1, 4, 7)}});
  ASSERT_EQ(ask(add(0, 4, 6)).outcome, Outcome::acknowledged);
  lose_the_store_and({1});
  EXPECT_EQ(retry(patch).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 6)}));
  EXPECT_EQ(playing(1), (Feeds{stereo(0, 0), stereo(4, 7)}));
}

TEST_F(ARecordedSuccess, StillReachesItsOnlyRack) {
  make_it({{add(0, 4, 7)}});
  lose_the_store_and({0});
  EXPECT_EQ(retry(patch).outcome, Outcome::acknowledged);
  expect_the_route();
}

TEST_F(ARecordedSuccess, StillGivesItsSampleAndItsReceivers) {
  make_it({.edits = {add(0, 4, 7), add(1, 4, 7)}, .together = true});
  ASSERT_TRUE(first.at);
  lose_the_store_and({});
  const Reply last = retry(patch);
  EXPECT_EQ(last.outcome, Outcome::acknowledged);
  EXPECT_EQ(last.at, first.at);
  EXPECT_THAT(last.receivers, testing::SizeIs(2));
}

TEST_F(ARecordedSuccess, StandsThoughItWouldNowBeRefused) {
  ASSERT_EQ(ask(add(0, 4, 6)).outcome, Outcome::acknowledged);
  make_it({{swap(0, 4, 7)}});
  lose_the_store_and({0});
  EXPECT_EQ(retry(patch).outcome, Outcome::acknowledged);
}

TEST_F(ARecordedSuccess, StandsThoughOneRackCanNoLongerTakeIt) {
  ASSERT_EQ(ask(add(0, 4, 6)).outcome, Outcome::acknowledged);
  make_it({{swap(0, 4, 7), add(1, 4, 7)}});
  lose_the_store_and({0});
  EXPECT_EQ(retry(patch).outcome, Outcome::acknowledged);
}

TEST_F(WithKeepersAway, AnEditThatALeaderHasInheritedGoesAheadOnceTheyAreNamedAsOff) {
  cut({0});
  const Reply patch = ask(swap(0, 0, 7));
  cut({2, 3});
  model.controller().reboot();
  cut({0}, false);
  ASSERT_EQ(outcome_after(5s, patch), Outcome::pending);
  EXPECT_EQ(ask(Patch{.edits = {add(1, 4, 1)}, .together = true}).outcome, Outcome::acknowledged) << "at another rack";
  ask_until_available(request(ApplyShow{.file = model.file, .switched_off = {"*"}}));
  EXPECT_EQ(outcome_after(2s, patch), Outcome::acknowledged);
}

TEST_F(WithKeepersAway, AnEditThatALeaderHasInheritedHoldsUpNoEmergency) {
  cut({0});
  const Reply patch = ask(add(0, 4, 7));
  cut({2, 3});
  model.controller().reboot();
  cut({0}, false);
  ASSERT_EQ(outcome_after(5s, patch), Outcome::pending);
  ASSERT_EQ(playing(0), (Feeds{stereo(0, 0)}));
  Request urgent = request(swap(0, 0, 1));
  urgent.emergency = true;
  urgent.ticket = desk().ticket();
  EXPECT_EQ(ask(urgent).outcome, Outcome::unprotected);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 1), stereo(4, 7)}));
  EXPECT_EQ(outcome_after(1s, patch), Outcome::pending) << "only the keepers know what its client was told";
  heal();
  EXPECT_EQ(outcome_after(1s, patch), Outcome::acknowledged);
}

TEST_F(WithKeepersAway, AnOldStoreDoesNotGiveABlankRackAPatchThatAnotherHasRefused) {
  cut({0});
  Request patch = request(swap(0, 0, 7));
  patch.ticket = desk().ticket();
  ASSERT_EQ(ask(patch).outcome, Outcome::pending);
  const Contents first_store = model.store().contents;
  reboot_with(model.controller(), old_store);
  heal();
  ASSERT_EQ(ask(remove(0, 0)).outcome, Outcome::acknowledged);
  ASSERT_EQ(retry(patch).outcome, Outcome::refused);

  // The rack is heard long before the keepers.
  cut({2, 3});
  reboot_with(model.node(0), {});
  reboot_with(model.controller(), first_store);
  model.on_tick = [&] { ASSERT_THAT(playing(0), testing::Not(testing::Contains(stereo(0, 7)))); };
  model.run_for(20s);
  EXPECT_THAT(desk().reply(patch.id).value().reason, HasSubstr("--switched-off"));
  heal();
  EXPECT_EQ(retry(patch).outcome, Outcome::refused);
  EXPECT_THAT(playing(0), testing::Not(testing::Contains(stereo(0, 7))));
}

TEST_F(WithKeepersAway, AStreamThatTheStoreDidNotKnowToBePatchedIsCutOnlyByTheVersionThatRemovesIt) {
  ASSERT_EQ(ask(add(0, 4, 7)).outcome, Outcome::acknowledged);
  cut({0});
  reboot_with(model.controller(), {});
  model.run_for(5s);
  const auto apply = [&](const std::function<void(Plant&)>& edit) {
    EXPECT_NE(ask(ApplyShow{.file = model.edited_file(edit), .may_remove = {"*"}}).outcome, Outcome::unavailable);
  };
  apply([](Plant& it) { it.streams[6].removed = true; });
  const Reply patch = ask(swap(0, 4, 1));
  ASSERT_EQ(patch.outcome, Outcome::pending) << patch.reason;
  apply([](Plant& it) { it.streams[6].removed = it.streams[7].removed = true; });
  heal();
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 1)}));
}

TEST_F(WithKeepersAway, TheStoreTellsTheNextLeaderThatTheEarlierVersionsSpareThatStream) {
  ASSERT_EQ(ask(add(0, 4, 7)).outcome, Outcome::acknowledged);
  cut({0});
  reboot_with(model.controller(), {});
  model.run_for(5s);
  for (const int last : {6, 7}) {
    const Blob file = model.edited_file([&](Plant& it) { it.streams[6].removed = it.streams[last].removed = true; });
    EXPECT_NE(ask(ApplyShow{.file = file, .may_remove = {"*"}}).outcome, Outcome::unavailable);
  }
  model.controller().reboot();
  model.run_for(3s);
  std::vector<bool> spares;
  for (const auto& [key, value] : model.store().contents) {
    if (!key.starts_with(Mirror::prefix_of(desk().devices()[0].uid) + "mail/")) continue;
    const proto::Op op = from_stored<proto::MailEntry>(value).value().op();
    spares.push_back(std::ranges::count(op.sources(), "mix-7", &mapped::Source::name) > 0);
  }
  EXPECT_EQ(spares, (std::vector{true, true, true, false}));
  heal();
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0)}));
}

TEST_F(WithKeepersAway, AMuteForAnAbsentRackOutlastsTheLaterShowThatTheyBring) {
  ASSERT_EQ(ask(removal).outcome, Outcome::acknowledged);
  cut({0, 1, 2, 3, 4});
  reboot_with(model.controller(), old_store);
  model.run_for(3s);
  const Reply mute = ask(Patch{.settings = {{rack(0), 0, {}, Setting::mute, 1}}});
  ASSERT_EQ(mute.outcome, Outcome::pending) << mute.reason;
  cut({1, 2, 3, 4}, false);
  model.run_for(5s);
  heal();
  EXPECT_EQ(model.node(0).settings[0][Setting::mute], 1);
  EXPECT_EQ(desk().reply(mute.id).value().outcome, Outcome::acknowledged);
}

TEST_F(WithKeepersAway, ADelayOfZeroThatFollowsTheirPendingApplyStands) {
  for (const bool is_the_devices : {false, true}) {
    cut({2, 3});
    const Reply applied = ask(ApplyShow{model.edited_file([&](Plant& it) {
      if (is_the_devices) it.devices[1].delay_samples = 96;
      it.devices[is_the_devices].feeds[0].delay_samples = 96;
    })});
    ASSERT_EQ(applied.outcome, Outcome::pending);
    Request zero =
        request(Edit{.verb = Verb::delay, .receiver = rack(is_the_devices), .channels = 2, .delay_samples = 0});
    ask(zero);
    heal();
    EXPECT_EQ(retry(zero).outcome, Outcome::acknowledged);
    EXPECT_EQ(playing(is_the_devices), Feeds{stereo(0, 0)}) << is_the_devices;
  }
}

TEST_F(WithKeepersAway, ARefusalThatWaitsForThemSaysSoAndGivesItsReason) {
  cut({2, 3});
  const Reply reply = ask(ApplyShow{.switched_off = {"*"}, .mistake = "line 3 is wrong"}, 100ms);
  EXPECT_EQ(reply.outcome, Outcome::pending);
  EXPECT_EQ(reply.order, 0);
  EXPECT_THAT(reply.reason, testing::AllOf(HasSubstr("will be refused"), HasSubstr("line 3"),
                                           testing::Not(HasSubstr("switched-off"))));
  heal();
  EXPECT_EQ(desk().reply(reply.id).value().outcome, Outcome::refused);
}

TEST_F(WithKeepersAway, AChannelThatAnApplyRemovedDoesNotReturnInAPatchThatTheStoreHadLost) {
  ASSERT_EQ(ask(add(0, 4, 7)).outcome, Outcome::acknowledged);
  cut({0});
  reboot_with(model.controller(), old_store);
  model.run_for(3s);
  give_mix_7(1);
  give_mix_7(2);
  model.controller().reboot();
  model.run_for(3s);
  heal();
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), {{4, 1}, 7}}));
}

TEST_F(WithKeepersAway, AChannelThatAnApplyRemovedDoesNotReturnInAPatchThatTheStoreThoughtLocked) {
  const auto lock = [](int is_on) { return Patch{.settings = {{rack(0), 4, {}, Setting::lock, is_on}}}; };
  ASSERT_EQ(ask(lock(1)).outcome, Outcome::acknowledged);
  const Contents locked = model.store().contents;
  ASSERT_EQ(ask(lock(0)).outcome, Outcome::acknowledged);
  cut({0});
  reboot_with(model.controller(), locked);
  model.run_for(3s);
  ASSERT_EQ(ask(add(0, 4, 7)).outcome, Outcome::pending);
  give_mix_7(1);
  give_mix_7(2);
  heal();
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), {{4, 1}, 7}}));
}

TEST_F(WithKeepersAway, ARefusalThatOnlyItsRackRemembersWaitsForTheKeepersThoughTheStoreLooksCurrent) {
  Request patch = request(swap(0, 4, 7));
  patch.ticket = desk().ticket();
  reboot_with(model.controller(), {});
  model.run_for(5s);
  const Contents of_this_life = model.store().contents;
  ASSERT_EQ(retry(patch).outcome, Outcome::superseded) << "an earlier try may have run";
  cut({2, 3});
  reboot_with(model.controller(), of_this_life);
  model.run_for(3s);
  EXPECT_EQ(retry(patch).outcome, Outcome::pending);
  heal();
  EXPECT_EQ(retry(patch).outcome, Outcome::superseded);
}

/// A store that has gone back reads its keepers, and then loses them. Another store may be giving them an outcome.
class ARetryAfterTheKeepersHaveLeft : public WithKeepersAway {
 protected:
  ARetryAfterTheKeepersHaveLeft() {
    patch.ticket = desk().ticket();
    reboot_with(model.controller(), {});
    model.run_for(3s);
    cut({2, 3});
    model.run_for(5s);
    const Reply reply = retry(patch);
    EXPECT_EQ(reply.outcome, Outcome::pending);
    EXPECT_THAT(reply.reason, HasSubstr("keepers may have the outcome"));
  }

  Request patch = request(add(0, 4, 7));
};

TEST_F(ARetryAfterTheKeepersHaveLeft, PlaysAndIsAnsweredWhenTheyReturn) {
  expect_the_route();
  heal();
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
}

TEST_F(ARetryAfterTheKeepersHaveLeft, IsAnsweredOnceTheCrewSaysThatTheyAreOff) {
  ask(ApplyShow{.file = model.edited_file([](Plant&) {}), .switched_off = {"*"}}, 2s);
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
}

/// It named a rack just before an apply gave that name. Its client has missed the refusal, and the store is lost.
class ARefusalThatOnlyTheKeepersHave : public WithKeepersAway {
 protected:
  ARefusalThatOnlyTheKeepersHave() {
    patch.ticket = desk().ticket();
    cut({1});
    desk().submit(request(ApplyShow{model.edited_file([](Plant& it) { it.devices[1].name = rack(9); })}));
    model.run_for(1ms);
    ask(patch);
    cut({2, 3});
    reboot_with(model.controller(), {});
  }
  void expect_no_run_if_they_are_heard_after(Duration wait) {
    for (Duration waited{}; waited < wait + 3s; waited += 1ms) {
      if (waited == wait) cut({1, 2, 3}, false);
      if (const Ticket ticket = desk().submit(patch).ticket; ticket != 0) patch.ticket = ticket;
      model.run_for(1ms);
    }
    EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
  }

  Request patch = request(Patch{{add(0, 4, 7), add(9, 4, 7)}});
};

TEST_F(ARefusalThatOnlyTheKeepersHave, StopsItsRetry) {
  expect_no_run_if_they_are_heard_after(500ms);
  EXPECT_EQ(ask(patch).outcome, Outcome::refused);
}

TEST_F(ARefusalThatOnlyTheKeepersHave, StopsItsRetryThoughTheyAreAwayForLong) {
  expect_no_run_if_they_are_heard_after(5s);
}

/// A controller that hears nobody commits it by force, and another store then refuses its retry.
class AnApplyThatAnotherStoreRefused : public WithKeepersAway {
 protected:
  void expect_it_to_reach_no_box() {
    const Contents first_store = model.store().contents;
    reboot_with(model.controller(), old_store);
    heal();
    ASSERT_EQ(ask(add(0, 4, 7)).outcome, Outcome::acknowledged);
    ASSERT_EQ(ask(removal).outcome, Outcome::refused);

    reboot_with(model.controller(), first_store);
    model.run_for(5s);
    expect_the_route();
    EXPECT_EQ(ask(removal).outcome, Outcome::refused);
    EXPECT_EQ(desk().show()->version, 1);
    EXPECT_EQ(ask(add(1, 4, 7)).outcome, Outcome::acknowledged);
  }
};

TEST_F(AnApplyThatAnotherStoreRefused, ReachesNoBoxThoughItWasForced) {
  std::get<ApplyShow>(removal.action).switched_off = {"*"};
  cut({0, 1, 2, 3, 4});
  model.run_for(5s);
  ASSERT_EQ(ask(removal).outcome, Outcome::pending);
  expect_it_to_reach_no_box();
}

TEST_F(AnApplyThatAnotherStoreRefused, NorIfOneTryOfALaterApplyForcedIt) {
  cut({0, 1, 2, 3, 4});
  ASSERT_EQ(ask(removal, 5s).outcome, Outcome::pending);
  ASSERT_EQ(ask(ApplyShow{.switched_off = {"*"}}).outcome, Outcome::unavailable);
  model.run_for(1s);
  ASSERT_EQ(desk().show()->version, 2);
  expect_it_to_reach_no_box();
}

}  // namespace
}  // namespace corvane::control::test
