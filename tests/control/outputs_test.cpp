// Outputs' settings: mutes that wait for nothing, locks, tones and patterns.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

Patch set(std::string receiver, Setting setting, int value, std::optional<std::uint16_t> channels = {}) {
  return {.settings = {{std::move(receiver), 0, channels, setting, value}}};
}

Patch tone(Duration length) { return {.settings = {{rack(0), 0, 1, Setting::tone, 0, {-2000, 1000, length}}}}; }

class Settings : public AtTheDesk {
 protected:
  bool is_muted(NodeId node) { return model.node(node).settings[0][Setting::mute] != 0; }
  Outcome mute_all() { return ask(set("*", Setting::mute, 1), 20ms).outcome; }
};

TEST_F(Settings, AMuteWaitsNeitherForASlowStoreNorForAnAbsentReceiver) {
  model.store().slowness = 2s;
  model.node(2).power_off();
  EXPECT_EQ(mute_all(), Outcome::pending);
  EXPECT_TRUE(is_muted(0) && is_muted(1));
  model.store().slowness = 0s;
  model.node(2).power_on();
  model.on_tick = [&] { ASSERT_TRUE(is_muted(0) && (is_muted(2) || playing(2).empty())); };
  model.run_for(5s);
  EXPECT_EQ(desk().reply("request-1")->outcome, Outcome::acknowledged);
  EXPECT_FALSE(playing(2).empty());
}

TEST_F(Settings, AMuteThatAFullStoreCannotSaveTakesEffectAndCanBeTakenBack) {
  model.store().full = true;
  ask(add(0, 2, 1));
  EXPECT_EQ(mute_all(), Outcome::pending);
  EXPECT_TRUE(is_muted(0));
  const Reply unmute = ask(set(rack(0), Setting::mute, 0), 20ms);
  model.store().full = false;
  model.on_tick = [&] { ASSERT_TRUE(!is_muted(0) && is_muted(1)); };
  EXPECT_EQ(outcome_after(5s, unmute), Outcome::acknowledged);
}

TEST_F(Settings, APendingMuteReachesABoxThatIsPutBackAfterTheControllersRestart) {
  const auto place = [&](ShowVersion placed, const Contents& disk) {
    ask(ApplyShow{model.edited_file([&](Plant& it) { it.devices[0].placed = placed; })}, 5s);
    model.node(0).power_on();
    reboot_with(model.node(0), disk);
    model.run_for(5s);
  };
  const Contents repaired = model.node(0).disk.contents;
  model.node(0).power_off();
  place(2, {});
  model.node(0).power_off();
  const Reply pending = ask(set(rack(0), Setting::mute, 1));
  model.controller().reboot();
  model.run_for(5s);
  place(3, repaired);
  EXPECT_TRUE(is_muted(0));
  EXPECT_EQ(outcome_after(0s, pending), Outcome::acknowledged);
}

TEST(ARackThatWasNeverHeard, HasItsMutesListedAsPending) {
  Model model(small_plant(4));
  model.node(0).power_off();
  model.run_for(5s);
  ControllerApi& desk = *model.controller().desk;
  ASSERT_EQ(desk.submit({"mute", "crew", set(rack(0), Setting::mute, 1, 1)}).outcome, Outcome::pending);
  model.run_for(1s);
  EXPECT_TRUE(desk.devices().at(0).outputs.at(0).is_mute_pending);
  EXPECT_FALSE(desk.devices().at(0).outputs.at(1).is_pending);
  model.node(0).power_on();
  model.run_for(5s);
  EXPECT_FALSE(desk.devices().at(0).outputs.at(0).is_mute_pending);
}

TEST(ARackThatReturns, GetsEveryMuteThatAFullStoreHasNotSaved) {
  constexpr int kOutputs = 100;
  Model model(small_plant(3, kOutputs));
  model.run_for(2s);
  model.node(0).power_off();
  model.store().full = true;
  for (media::OutputId output = 0; output < kOutputs; ++output) {
    const Patch mute{.settings = {{rack(0), output, 1, Setting::mute, 1}}};
    ASSERT_EQ(model.controller().desk->submit({std::to_string(output), "crew", mute}).outcome, Outcome::pending);
  }
  model.node(0).power_on();
  model.run_for(3s);
  for (media::OutputId output = 0; output < kOutputs; ++output)
    EXPECT_EQ(model.node(0).settings[output][Setting::mute], 1) << output;
}

TEST_F(Settings, ARackWithAnEmptyOrOldDiskGetsItsMutesAndRoutesFromAStoreThatIsFull) {
  const Contents old = model.node(0).disk.contents;
  ask(swap(0, 0, 1));
  ask(set("*", Setting::mute, 1));
  model.on_tick = [&] { ASSERT_TRUE(playing(0).empty() || (is_muted(0) && playing(0) == Feeds{stereo(0, 1)})); };
  for (const Contents& disk : {Contents{}, old}) {
    model.store().full = true;
    reboot_with(model.node(0), disk);
    model.run_for(2s);
    EXPECT_FALSE(playing(0).empty());
    model.store().full = false;
    model.run_for(2s);
    EXPECT_EQ(ask(set(rack(0), Setting::gain, -300)).outcome, Outcome::acknowledged);
  }
}

TEST_F(Settings, AMuteOvertakesARecallAndAnUnmuteDoesNot) {
  ask(SaveScene{"other", {}, {{add(0, 0, 1)}}});
  desk().submit(request(RecallScene{"other"}));
  mute_all();
  EXPECT_TRUE(is_muted(0));
  ask(swap(0, 0, 2), 1s);
  desk().submit(request(RecallScene{"other"}));
  model.on_tick = [&] { ASSERT_TRUE(is_muted(0) || playing(0) == Feeds{stereo(0, 1)}); };
  EXPECT_EQ(ask(set("*", Setting::mute, 0), 1s).outcome, Outcome::acknowledged);
}

TEST_F(Settings, AMuteThatDiesWithItsLeaderIsListedAndLastsUntilAnUnmute) {
  model.store().full = true;
  model.wiretap.clear();
  mute_all();
  const std::vector<Model::Datagram> recording = model.wiretap;
  model.controller().power_off();
  model.run_for(10s);
  model.store().full = false;
  model.controller().power_on();
  model.run_for(20s);
  EXPECT_TRUE(is_muted(0));
  EXPECT_EQ(desk().devices().at(0).outputs.at(0).settings[Setting::mute], 1);
  EXPECT_EQ(ask(set(rack(0), Setting::mute, 0, 1)).outcome, Outcome::acknowledged);
  EXPECT_EQ(desk().devices().at(0).outputs.at(0).settings[Setting::mute], 0);
  model.run_for(4s);
  EXPECT_EQ(model.node(0).settings[1][Setting::mute], 1);
  for (const Model::Datagram& datagram : recording) model.inject(datagram);
  model.run_for(100ms);
  EXPECT_FALSE(is_muted(0));
}

TEST_F(Settings, AMuteThatDiedWithItsLeaderYieldsToAnUnmuteThoughTheStoreIsStillFull) {
  model.store().full = true;
  mute_all();
  model.controller().reboot();
  model.run_for(5s);
  ask(set(rack(0), Setting::mute, 0));
  EXPECT_TRUE(!is_muted(0) && is_muted(1));
  EXPECT_EQ(desk().devices().at(1).outputs.at(0).settings[Setting::mute], 1);
}

TEST_F(Settings, AMuteThatDiedWithItsLeaderRefusesAToneUntilAnUnmute) {
  model.store().full = true;
  mute_all();
  model.controller().power_off();
  model.store().full = false;
  model.controller().power_on();
  model.run_for(5s);
  const Reply refused = ask(tone(10s));
  EXPECT_EQ(refused.outcome, Outcome::refused);
  EXPECT_THAT(refused.reason, HasSubstr("output 1 of rack-0 is muted"));
  EXPECT_TRUE(model.node(0).tones.empty());
  ask(set(rack(0), Setting::mute, 0), 0s);
  EXPECT_EQ(ask(tone(10s)).outcome, Outcome::acknowledged);
}

TEST_F(Settings, ARequestIsSupersededOnlyOnAnOutputWhereItSetThatSetting) {
  const auto outcome_after_muting = [&](media::OutputId output, int value) {
    model.node(0).cut.blue = true;
    const Reply both =
        ask(Patch{.settings = {{rack(0), 0, 1, Setting::mute, 1}, {rack(0), 1, 1, Setting::gain, -300}}});
    ask(Patch{.settings = {{rack(0), output, 1, Setting::mute, value}}});
    model.node(0).cut.blue = false;
    return outcome_after(3s, both);
  };
  EXPECT_EQ(outcome_after_muting(1, 1), Outcome::acknowledged);
  EXPECT_EQ(outcome_after_muting(0, 0), Outcome::superseded);
}

TEST_F(Settings, OnOneNetworkAMuteIsPendingAndOnlyAnUnmuteSupersedesIt) {
  model.node(0).cut.blue = true;
  const Reply mute = ask(set(rack(0), Setting::mute, 1));
  const Reply route = ask(swap(0, 0, 1));
  const Reply gain = ask(set(rack(0), Setting::gain, -300));
  EXPECT_EQ(outcome_after(0s, mute), Outcome::pending);
  ask(set(rack(0), Setting::mute, 0));
  model.node(0).cut.blue = false;
  EXPECT_EQ(outcome_after(3s, mute), Outcome::superseded);
  EXPECT_EQ(outcome_after(0s, route), Outcome::acknowledged);
  EXPECT_EQ(outcome_after(0s, gain), Outcome::acknowledged);
}

TEST_F(Settings, ARetryOfAMuteDoesNotMuteAgainEvenOnAnEmptyStore) {
  const Request mute = request(set("*", Setting::mute, 1));
  ask(mute);
  ask(set("*", Setting::mute, 0));
  reboot_with(model.controller(), {});
  model.run_for(3s);
  model.on_tick = [&] { ASSERT_FALSE(is_muted(0)); };
  EXPECT_EQ(ask(mute).outcome, Outcome::acknowledged);
}

TEST_F(Settings, ALockedOutputRefusesEveryEditButAMute) {
  ask(set(rack(0), Setting::lock, 1, 1));
  for (const Patch& patch : {Patch{{swap(0, 1, 1)}}, Patch{{add(1, 0, 1), remove(0, 0)}}, set("*", Setting::gain, 100),
                             set(rack(0), Setting::polarity, 1), tone(1s)})
    EXPECT_EQ(ask(patch).refusal, Refusal::locked);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
  EXPECT_EQ(model.node(1).settings[0], OutputSettings{});
  for (const int value : {1, 0}) EXPECT_EQ(ask(set("*", Setting::mute, value)).outcome, Outcome::acknowledged);
  ask(set(rack(0), Setting::lock, 0));
  EXPECT_EQ(ask(swap(0, 1, 1)).outcome, Outcome::acknowledged);
}

TEST_F(Settings, ARecallLeavesOutAnOutputThatWasLockedAfterItWasArmed) {
  ask(SaveScene{"other", {}, {{add(0, 0, 1)}}});
  Request recall = request(RecallScene{"other"});
  recall.at = model.show_time() + 2s;
  const Reply armed = ask(recall);
  ask(set(rack(0), Setting::lock, 1, 1));
  EXPECT_EQ(desk().scenes().at(0).routes.at(0).channels, 2);
  EXPECT_EQ(outcome_after(2s, armed), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{{{0, 1}, 0}, {{1, 1}, 1, 1}}));
  EXPECT_EQ(desk().reply(armed.id)->reason, rack(0) + ": the recall left out what is locked: output 1");
}

TEST_F(Settings, ARecallNamesTheLockedOutputsThatItWouldHaveChanged) {
  ask(SaveScene{"same"});
  ask(SaveScene{"other", {}, {{add(0, 0, 1), add(1, 0, 0)}}});
  ask(Patch{.settings = {{rack(0), 0, {}, Setting::lock, 1}}});
  EXPECT_EQ(ask(RecallScene{"same"}).reason, "");
  const Reply reply = ask(RecallScene{"other"});
  EXPECT_EQ(reply.outcome, Outcome::acknowledged);
  EXPECT_EQ(reply.reason, rack(0) + ": the recall left out what is locked: output 1-2");
}

TEST(AReply, TellsWhatAReceiverLeftOutBesideWhatBecameOfTheOthers) {
  Reply reply{.receivers = {{"amp", Outcome::acknowledged, "locked"}, {"side", Outcome::pending, "off"}}};
  sum_up(reply);
  EXPECT_EQ(reply.reason, "side: off; amp: locked");
  reply.receivers[1] = {.receiver = "side", .outcome = Outcome::acknowledged, .late = true};
  sum_up(reply);
  EXPECT_EQ(reply.reason, "switched late: side; amp: locked");
}

TEST_F(Settings, ARouteStaysWholeIfItsUnlockedSideIsPatchedAsItIs) {
  for (const media::OutputId side : {0, 1}) {
    const auto other = static_cast<media::OutputId>(1 - side);
    ask(Patch{.settings = {{rack(side), other, 1, Setting::lock, 1}}});
    const Feeds before = playing(side);
    ASSERT_EQ(before, Feeds{stereo(0, 0)});
    EXPECT_EQ(ask(Patch{{{Verb::add, rack(side), side, "mix-0", side, 1}}}).outcome, Outcome::acknowledged);
    EXPECT_EQ(playing(side), before);
    EXPECT_EQ(ask(Patch{{{Verb::add, rack(side), side, "mix-0", other, 1}}}).outcome, Outcome::acknowledged);
    EXPECT_EQ(playing(side).size(), 2);
  }
}

TEST_F(Settings, AnUnmuteSaysThatItWaitsForTheOldSource) {
  Edit delayed = add(0, 0, 1);
  delayed.delay_samples = 48'000;
  ASSERT_EQ(ask(delayed, 3s).reason, "");
  ask(set(rack(0), Setting::mute, 1));
  ask(swap(0, 0, 0), 200ms);
  EXPECT_THAT(ask(set(rack(0), Setting::mute, 0), 200ms).reason, HasSubstr("an old source to play out"));
}

TEST_F(Settings, AnUnmuteJustBeforeACueDoesNotWaitForTheDelayOfTheSourceThatComes) {
  ask(set(rack(0), Setting::mute, 1));
  Edit delayed = add(0, 0, 1);
  delayed.delay_samples = 48'000;
  Request armed = request(delayed);
  armed.at = model.show_time() + 1s;
  ask(armed, 970ms);
  EXPECT_EQ(ask(set(rack(0), Setting::mute, 0), 300ms).outcome, Outcome::acknowledged);
  EXPECT_FALSE(is_muted(0));
}

TEST_F(Settings, AnUnlockWaitsForTheRecallBeforeIt) {
  ask(SaveScene{"other", {}, {{add(0, 0, 1)}}});
  ask(set(rack(0), Setting::lock, 1));
  desk().submit(request(RecallScene{"other"}));
  EXPECT_EQ(ask(set(rack(0), Setting::lock, 0), 1s).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(Settings, AToneEndsWithNoControllerAndNeverBeginsAfterItsTime) {
  EXPECT_EQ(ask(tone(2s)).outcome, Outcome::acknowledged);
  EXPECT_GT(model.node(0).tones.at(0).length, 1900ms);
  model.node(0).cut = {true, true};
  const Reply second = ask(tone(2s), 3s);
  model.node(0).cut = {};
  model.on_tick = [&] { ASSERT_EQ(model.node(0).tones.at(0).length, 0s); };
  EXPECT_EQ(outcome_after(3s, second), Outcome::superseded);
}

TEST_F(Settings, AToneDoesNotBeginAfterItsTimeThoughShowTimeWentBackWhileItWaited) {
  ask(Patch{.edits = {swap(0, 0, 1)}, .together = true}, 0s);
  const Reply asked = ask(tone(1s), 100ms);
  model.refounded_by = -3s;
  EXPECT_EQ(outcome_after(5s, asked), Outcome::superseded);
}

TEST_F(Settings, AToneThatWasDelayedOnItsWayToTheLeaderHasOnlyTheRestOfItsTime) {
  Request late = request(tone(2s));
  late.age = 7s;
  EXPECT_EQ(ask(late).outcome, Outcome::superseded);
  Request slow = request(tone(8s));
  slow.age = 7s;
  EXPECT_EQ(ask(slow).outcome, Outcome::acknowledged);
  const auto sounds = [&] { return !desk().devices()[0].health.value_or(Health{}).line_check.tones.empty(); };
  EXPECT_TRUE(sounds());
  model.run_for(3s);
  EXPECT_FALSE(sounds());
}

TEST_F(Settings, AnEditOfRoutesTakesAPattern) {
  EXPECT_EQ(ask(Edit{Verb::swap, "rack-[12]", 0, "mix-3"}).receivers.size(), 2);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
  EXPECT_EQ(playing(2), Feeds{stereo(0, 3)});
  EXPECT_EQ(ask(Edit{Verb::swap, "amp-*", 0, "mix-3"}).refusal, Refusal::unknown_name);
  EXPECT_EQ(ask(Patch{std::vector(101, Edit{Verb::remove, "*"})}).refusal, Refusal::invalid);
}

}  // namespace
}  // namespace corvane::control::test
