// What each edit does, when it is acknowledged, and what is refused.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

using Editing = AtTheDesk;

TEST_F(Editing, AddsSwapsDelaysAndRemoves) {
  EXPECT_EQ(ask(add(0, 4, 1), 40ms).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(Edit{.verb = Verb::delay, .receiver = rack(0), .output = 5, .delay_samples = 96}, 40ms).outcome,
            Outcome::acknowledged);
  EXPECT_EQ(ask(swap(0, 4, 2), 40ms).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(remove(0, 1), 40ms).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{{{4, 2}, 2, 0, 96}}));
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

TEST_F(Editing, OneChannelOverHalfARouteLeavesTheOtherHalf) {
  ask(Edit{Verb::add, rack(0), 0, "mix-3", 1, 1});
  EXPECT_EQ(playing(0), (Feeds{{{0, 1}, 3, 1}, {{1, 1}, 0, 1}}));
}

TEST_F(Editing, ABackupThatFollowsAnAddCoversAllOfItThoughItsOutputsDifferInDelay) {
  ask(Edit{.verb = Verb::delay, .receiver = rack(0), .output = 1, .channels = 1, .delay_samples = 96});
  EXPECT_EQ(ask(Patch{{add(0, 0, 1), Edit{Verb::backup, rack(0), 0, "mix-2"}}}).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{{{0, 1}, 1, 0, 0, FeedBackup{2, 0}}, {{1, 1}, 1, 1, 96, FeedBackup{2, 1}}}));
}

TEST_F(Editing, AnApplyThatOnlyDelaysAFilesRouteNeedsNoConsentAndKeepsTheCrewsSourceThere) {
  ask(Edit{Verb::add, rack(0), 0, "mix-3", 1, 1});
  const Blob file = model.edited_file([](Plant& plant) { plant.devices[0].feeds[0].delay_samples = 96; });
  EXPECT_EQ(ask(ApplyShow{file}, 2s).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{{{0, 1}, 3, 1, 96}, {{1, 1}, 0, 1, 96}}));
}

TEST_F(Editing, AnUnmuteWaitsUntilAStreamsFormerFileOrInputHasPlayedOut) {
  const auto mute = [](int value) { return Patch{.settings = {{rack(0), 0, {}, Setting::mute, value}}}; };
  ask(Edit{.verb = Verb::delay, .receiver = rack(0), .output = 0, .channels = 2, .delay_samples = 48'000}, 2s);
  ask(mute(1));
  const Blob file = model.edited_file([](Plant& plant) { plant.streams[0].source.stream.ssrc_salt ^= 0x100; });
  ask(ApplyShow{file}, 200ms);
  const Reply unmute = ask(mute(0), 300ms);
  EXPECT_EQ(model.node(0).settings[0][Setting::mute], 1);
  EXPECT_EQ(outcome_after(3s, unmute), Outcome::acknowledged);
  EXPECT_EQ(model.node(0).settings[0][Setting::mute], 0);
}

TEST_F(Editing, AnApplyOfADevicesDelayWaitsForTheCrewsRoutesToHaveIt) {
  ask(ApplyShow{model.edited_file([](Plant& plant) { plant.devices[0].feeds.clear(); })}, 2s);
  ask(add(0, 4, 1));
  model.node(0).cut = {true, true};
  model.run_for(5s);
  const Blob file = model.edited_file([](Plant& plant) {
    plant.devices[0].feeds.clear();
    plant.devices[0].delay_samples = 96;
  });
  const Reply applied = ask(ApplyShow{file}, 2s);
  EXPECT_EQ(applied.outcome, Outcome::pending);
  model.node(0).cut = {};
  EXPECT_EQ(outcome_after(3s, applied), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{{{4, 2}, 1, 0, 96}}));
}

TEST_F(Editing, WithANetworkDownItPlaysButIsPendingUntilThatReturns) {
  model.node(0).cut.blue = true;
  const Reply addition = ask(add(0, 4, 1));
  const Reply removal = ask(remove(0, 0));
  EXPECT_EQ(addition.reason, "rack-0: waiting for mix-1 to arrive on blue");
  EXPECT_EQ(removal.reason, "rack-0: waiting to hear from it on blue");
  EXPECT_EQ(playing(0), Feeds{stereo(4, 1)});
  EXPECT_EQ(standing(0, 0), Standing::pending);

  model.node(0).cut.blue = false;
  EXPECT_EQ(outcome_after(500ms, addition), Outcome::acknowledged);
  EXPECT_EQ(outcome_after(0s, removal), Outcome::acknowledged);
}

TEST_F(Editing, APendingPatchNamesTheMissingStreamAndNotABackupThatArrives) {
  model.silent_streams = {2};
  const Reply reply = ask(Patch{{Edit{Verb::backup, rack(0), 0, "mix-1", kSameChannels, 2}, add(0, 4, 2)}});
  EXPECT_EQ(reply.reason, "rack-0: waiting for mix-2 to arrive on red and blue");
}

TEST_F(Editing, AnApplyThatAltersEitherSourceOfARouteWaitsForTheSelectedOne) {
  ASSERT_EQ(ask(Edit{Verb::backup, rack(0), 0, "mix-1"}).outcome, Outcome::acknowledged);
  model.silent_streams = {0};
  const Blob file = model.edited_file(
      [](Plant& it) { std::get<media::AudioFormat>(it.streams[1].source.stream.format).channels = 4; });
  const Reply apply = ask(ApplyShow{file}, 2s);
  EXPECT_THAT(apply.reason, HasSubstr("waiting for mix-0 to arrive"));
  model.silent_streams = {};
  EXPECT_EQ(outcome_after(2s, apply), Outcome::acknowledged);
}

TEST_F(Editing, AnApplyThatChangesABackupWaitsForItsRackThoughAPendingPatchIsToReplaceThatRoute) {
  model.node(0).power_off();
  ASSERT_EQ(ask(add(0, 0, 2)).outcome, Outcome::pending);
  const Reply apply =
      ask(ApplyShow{model.edited_file([](Plant& it) { it.devices[0].feeds[0].backup = {.stream = 1}; })}, 6s);
  EXPECT_EQ(apply.outcome, Outcome::pending);
  model.node(0).power_on();
  EXPECT_EQ(outcome_after(3s, apply), Outcome::acknowledged);
}

TEST_F(Editing, RedAndThenBlueIsNotBothAtOnce) {
  model.node(0).cut = {false, true};
  const Reply addition = ask(add(0, 4, 1));
  const Reply removal = ask(remove(0, 0), 30ms);
  model.node(0).cut = {true, false};
  EXPECT_EQ(outcome_after(2s, addition), Outcome::pending);
  EXPECT_EQ(outcome_after(0s, removal), Outcome::pending);
}

TEST_F(Editing, AnEmergencyPatchIsUnprotectedAndNeverAcknowledged) {
  model.node(0).cut.red = true;
  Request emergency = request(add(0, 0, 1));
  emergency.emergency = true;
  EXPECT_EQ(ask(emergency, 60ms).outcome, Outcome::unprotected);
  EXPECT_EQ(standing(0, 0), Standing::unprotected);

  model.node(0).cut.red = false;
  model.run_for(2s);
  EXPECT_EQ(ask(emergency).outcome, Outcome::unprotected);
}

TEST_F(Editing, AnUnreachableRackHoldsUpNoOther) {
  model.node(0).cut = {true, true};
  model.run_for(4s);
  const Reply stuck = ask(add(0, 4, 1), 1ms);
  EXPECT_EQ(ask(add(1, 4, 1), 40ms).outcome, Outcome::acknowledged);
  EXPECT_EQ(desk().reply(stuck.id)->reason, "rack-0: it cannot be reached on either network");
  EXPECT_EQ(standing(0, 0), Standing::unconfirmed);

  model.node(0).cut = {};
  EXPECT_EQ(outcome_after(500ms, stuck), Outcome::acknowledged);
}

TEST_F(Editing, ABurstOnOneOutputIsAcknowledgedInOrder) {
  std::vector<Reply> replies;
  for (int i = 1; i <= 20; ++i) replies.push_back(ask(swap(0, 0, i % 8), 0s));
  model.run_for(1s);
  media::SampleTime last;
  for (const Reply& each : replies) {
    const Reply& reply = model.outcome_of(each.id);
    ASSERT_EQ(reply.outcome, Outcome::acknowledged);
    EXPECT_LT(std::exchange(last, *reply.receivers[0].from), *reply.receivers[0].from);
  }
  EXPECT_EQ(playing(0), Feeds{stereo(0, 4)});
}

TEST_F(Editing, NoEditWaitsForAProofAheadOfAVersionThatAltersAStream) {
  model.silent_streams = {1, 2};
  model.node(0).cut = {true, true};
  for (int i = 0; i < 40; ++i) ask(add(0, 4, 1 + i % 2), 0s);
  ask(add(0, 4, 3), 0s);
  const auto narrow = [](Plant& it) { std::get<media::AudioFormat>(it.streams[0].source.stream.format).channels = 1; };
  ASSERT_EQ(ask(ApplyShow{.file = model.edited_file(narrow), .may_remove = {"*"}}).outcome, Outcome::pending);
  model.node(0).cut = {};
  model.run_for(2s);
  EXPECT_EQ(playing(0), (Feeds{{{0, 1}, 0}, stereo(4, 3)}));
}

TEST_F(Editing, WhatIsOverwrittenBeforeItIsProvedIsSuperseded) {
  model.node(0).cut.blue = true;
  const Reply first = ask(add(0, 0, 1));
  const Reply second = ask(add(0, 0, 2));
  model.node(0).cut.blue = false;
  EXPECT_EQ(outcome_after(500ms, first), Outcome::superseded);
  EXPECT_EQ(outcome_after(0s, second), Outcome::acknowledged);
}

TEST_F(Editing, WhatWasSaidToBeSupersededStaysSoThroughACrashAtThatMoment) {
  model.node(0).cut.blue = true;
  const Reply first = ask(add(0, 0, 1));
  desk().submit(request(add(0, 0, 2)));
  for (int ms = 0; ms < 500 && outcome_after(1ms, first) == Outcome::pending;) ++ms;
  ASSERT_EQ(outcome_after(0s, first), Outcome::superseded);

  model.node(0).cut.red = true;
  model.controller().reboot();
  EXPECT_EQ(outcome_after(100ms, first), Outcome::superseded);
}

TEST_F(Editing, ASwapKeepsTheOldRouteUntilItsStreamComesAndHoldsUpNoOtherOutput) {
  model.silent_streams = {7};
  const Reply swapped = ask(swap(0, 0, 7), 3s);
  EXPECT_THAT(swapped.reason, HasSubstr("waiting for mix-7 to arrive on red and blue; the old route plays on"));
  EXPECT_EQ(ask(add(0, 4, 2), 50ms).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 2)}));

  model.silent_streams = {};
  EXPECT_EQ(outcome_after(60ms, swapped), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 7), stereo(4, 2)}));
  EXPECT_EQ(model.outcome_of(swapped.id).receivers.at(0).from, model.node(0).last_switch);
}

TEST_F(Editing, TheOldRoutePlaysOnThroughRestartsWithOrWithoutAController) {
  model.silent_streams = {7};
  const Reply swapped = ask(swap(0, 0, 7));
  model.node(0).reboot();
  model.run_for(2s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
  EXPECT_THAT(desk().reply(swapped.id)->reason, HasSubstr("the old route plays on"));

  model.controller().power_off();
  model.node(0).reboot();
  model.run_for(2s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
  model.controller().power_on();
  model.run_for(2s);
  EXPECT_EQ(ask(add(0, 4, 2)).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 2)}));

  model.silent_streams = {};
  EXPECT_EQ(outcome_after(100ms, swapped), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 7), stereo(4, 2)}));
}

TEST_F(Editing, NoDiskBringsTheOldRouteBackOnceTheSwapIsAcknowledged) {
  model.silent_streams = {7};
  const Reply swapped = ask(swap(0, 0, 7));
  const Contents waiting = model.node(0).disk.contents;
  model.silent_streams = {};
  ASSERT_EQ(outcome_after(100ms, swapped), Outcome::acknowledged);
  model.silent_streams = {7};
  for (const Contents& disk : {Contents(model.node(0).disk.contents), waiting}) {
    reboot_with(model.node(0), disk);
    model.on_tick = [&] { ASSERT_NE(playing(0), Feeds{stereo(0, 0)}); };
    model.run_for(2s);
    EXPECT_EQ(playing(0), Feeds{stereo(0, 7)});
  }
}

TEST_F(Editing, NorDoesARestartOnceItsSuccessorHasSounded) {
  model.silent_streams = {7};
  ask(swap(0, 0, 7));
  model.controller().power_off();
  model.silent_streams = {};
  model.run_for(100ms);
  model.silent_streams = {7};
  model.node(0).reboot();
  model.run_for(2s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 7)});
}

TEST_F(Editing, OfTwoOldRoutesOnlyTheOneWhoseSwapIsAcknowledgedStaysAway) {
  ask(add(0, 4, 2));
  model.silent_streams = {6, 7};
  ask(swap(0, 0, 7));
  const Reply other = ask(swap(0, 4, 6));
  const Contents waiting = model.node(0).disk.contents;
  model.silent_streams = {7};
  ASSERT_EQ(outcome_after(100ms, other), Outcome::acknowledged);
  model.silent_streams = {6, 7};
  reboot_with(model.node(0), waiting);
  model.run_for(2s);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 6)}));
}

TEST_F(Editing, ARemovalOnAnotherOutputDuringARestartLeavesTheOldRoutePlaying) {
  model.silent_streams = {6, 7};
  ask(swap(0, 0, 7));
  ask(add(0, 4, 6));
  model.node(0).power_off();
  ask(remove(0, 4));
  model.node(0).power_on();
  model.run_for(2s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(Editing, ARemovalSilencesAnOldRouteThatIsPlayingOn) {
  model.silent_streams = {7};
  ask(swap(0, 0, 7));
  EXPECT_EQ(ask(remove(0, 0)).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{});
}

TEST_F(Editing, ARetryTakesEffectOnceAndAReusedIdIsRefused) {
  Request first = request(add(0, 0, 1));
  ask(first);
  ask(add(0, 0, 2));
  EXPECT_EQ(ask(first).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 2)});

  first.action = Patch{{remove(0, 0)}};
  EXPECT_EQ(ask(first).refusal, Refusal::id_reused);
}

TEST_F(Editing, BadRequestsSayWhatIsWrongAndChangeNothing) {
  const auto reason = [&](Edit bad) {
    const Reply reply = ask(Patch{{add(1, 4, 1), std::move(bad)}});
    EXPECT_EQ(reply.outcome, Outcome::refused);
    return reply.reason;
  };
  EXPECT_EQ(reason(add(7, 0, 1)), "the show has no device named \"rack-7\"");
  EXPECT_EQ(reason(add(0, 0, 9)), "the show has no stream named \"mix-9\"");
  EXPECT_EQ(reason(add(0, 7, 1)), "rack-0 has no output 9: it has 8");
  EXPECT_EQ(reason(add(0, 0xffff, 1)), "rack-0 has no output 65536: it has 8");
  EXPECT_EQ(reason({Verb::add, rack(0), 0, "mix-1", 2}), "mix-1 has no channel 3: it has 2");
  EXPECT_EQ(reason({Verb::add, "desk", 0, "mix-1"}), "desk has no outputs");
  EXPECT_EQ(reason(swap(0, 4, 1)), "nothing feeds output 5 of rack-0: add a route");
  EXPECT_THAT(reason({.verb = Verb::delay, .receiver = rack(0), .delay_samples = -1}), HasSubstr("out of range"));
  EXPECT_EQ(ask(Patch{}).outcome, Outcome::refused);
  EXPECT_EQ(ask(Request{"two\nlines", "crew", Patch{{add(0, 4, 1)}}}).outcome, Outcome::refused);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
  EXPECT_TRUE(desk().log(0, 10).empty());
}

TEST(LogWords, TellEveryRangeOfOutputsFromEveryOther) {
  for (const Verb verb : {Verb::add, Verb::remove, Verb::swap, Verb::delay, Verb::backup, Verb::remove_backup}) {
    std::set<std::string> told;
    for (const std::optional<std::uint16_t> channels : std::vector<std::optional<std::uint16_t>>{{}, 1, 2, 4}) {
      for (const media::OutputId output : {0, 2}) {
        const Edit edit{verb, "amp", output, "mix", verb == Verb::backup ? kSameChannels : std::uint16_t{0}, channels};
        const std::string words = describe(Request{"id", "crew", Patch{{edit}}});
        EXPECT_TRUE(told.insert(words).second) << words;
      }
    }
  }
  EXPECT_EQ(describe(Request{"id", "crew", Patch{{{Verb::add, "amp", 2, "mix", 0, 2, 480}}}}),
            "add mix channels 1-2 to amp outputs 3-4, with a delay of 480 samples");
}

TEST_F(Editing, TheLogSaysWhoChangedWhatAndOutlivesTheController) {
  ask(Request{"a", "alice", Patch{{add(0, 4, 1), remove(1, 0)}}});
  ask(Request{"b", "bob", SaveScene{"encore"}});
  model.controller().reboot();
  model.run_for(20ms);
  const std::vector<LogEntry> log = desk().log(0, 10);
  ASSERT_EQ(log.size(), 2);
  EXPECT_EQ(log[0].who + ": " + log[0].what,
            "alice: add mix-1 to rack-0 output 5; remove the route on rack-1 output 1");
  EXPECT_EQ(log[1].who + ": " + log[1].what, "bob: save scene encore");
  EXPECT_EQ(log[1].outcome, Outcome::acknowledged);
  EXPECT_EQ(desk().log(1, 10).size(), 1);
}

/// Rack 0's blue link has room for two streams.
class Admitting : public AtTheDesk {
 protected:
  Admitting() : AtTheDesk(narrow_plant()) {}

  static Plant narrow_plant() {
    Plant plant = small_plant(3);
    plant.links[1].bits_per_second = 25e6;
    return plant;
  }
};

TEST_F(Admitting, ARouteThatWouldOverloadALinkIsRefusedByItsName) {
  ask(add(0, 2, 1), 0s);
  const Reply third = ask(add(0, 4, 2));
  EXPECT_EQ(third.refusal, Refusal::overload);
  EXPECT_THAT(third.reason, HasSubstr("link rack-0.blue would carry 30.0 Mb/s down, and has room for 25.0"));
  EXPECT_EQ(ask(add(0, 4, 1)).outcome, Outcome::acknowledged) << "a stream crosses a link once";
}

TEST_F(Admitting, ALateCopyOfARefusedRequestIsRefusedThoughThereIsRoomByThen) {
  ask(add(0, 2, 1));
  const Request third = request(add(0, 4, 2));
  EXPECT_EQ(ask(third).refusal, Refusal::overload);
  ask(remove(0, 2));
  EXPECT_EQ(ask(third).refusal, Refusal::overload);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(Admitting, ARefusalIsInTheStoreBeforeItIsGivenAndOutlivesTheController) {
  ask(add(0, 2, 1));
  const Request third = request(add(0, 4, 2));
  while (desk().submit(third).outcome == Outcome::pending) model.run_for(1ms);
  model.controller().reboot();
  model.run_for(100ms);
  ask(remove(0, 2));
  EXPECT_EQ(ask(third).refusal, Refusal::overload);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(Admitting, TheStoreKeepsOnlyTheLatestRefusals) {
  for (int i = 0; i < 2500; ++i) ask(swap(0, 6, 1), 1ms);
  model.run_for(50ms);
  const auto is_refusal = [](const auto& record) { return record.first.starts_with("refused/"); };
  EXPECT_LE(std::ranges::count_if(model.store().contents, is_refusal), 1005);
  EXPECT_LT(model.store().contents.size(), 1000 + 2500 + 40) << "the mirror holds the rack's own receipts";
}

TEST_F(Admitting, ASwapCountsTheOldStreamAndTheNew) {
  ask(add(0, 2, 1));
  EXPECT_EQ(ask(swap(0, 2, 2)).refusal, Refusal::overload);
  ask(remove(0, 0));
  EXPECT_EQ(ask(swap(0, 2, 2)).outcome, Outcome::acknowledged);
}

TEST_F(Admitting, WhatWasAcceptedBeforeReconcilingIsVettedAfterwards) {
  ask(add(0, 2, 1));
  model.node(0).cut = {true, true};
  reboot_with(model.controller(), {});
  model.run_for(100ms);
  const Reply third = ask(add(0, 4, 2));
  model.node(0).cut = {};
  EXPECT_EQ(outcome_after(1s, third), Outcome::refused);
  EXPECT_THAT(desk().reply(third.id)->reason, HasSubstr("Mb/s"));
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(2, 1)}));
}

/// Rack 1 has displays, and mix 7 is video.
class AudioAndVideo : public AtTheDesk {
 protected:
  AudioAndVideo() : AtTheDesk(plant()) {}

  static Plant plant() {
    Plant plant = small_plant(2);
    plant.streams[7].source.stream.format = media::VideoFormat{};
    plant.devices[1].displays = kAllOutputs;
    plant.devices[1].feeds = {{{0, 1}, 7}};
    return plant;
  }
};

TEST_F(AudioAndVideo, EachIsRefusedOnTheOthersOutputs) {
  ask(Edit{Verb::add, rack(0), 4, "mix-1", 0, 1});
  for (const Edit& edit : {add(0, 2, 7), swap(0, 4, 7)}) {
    EXPECT_EQ(ask(edit).reason, fmt::format("mix-7 is video, and output {} of rack-0 is audio", edit.output + 1));
  }
  for (const Edit& edit : {add(1, 2, 3), swap(1, 0, 3)}) {
    EXPECT_EQ(ask(edit).reason, fmt::format("mix-3 is audio, and output {} of rack-1 is a display", edit.output + 1));
  }
  EXPECT_EQ(ask(SaveScene{"wrong", {}, std::vector{add(0, 2, 7)}}).outcome, Outcome::refused);
  EXPECT_EQ(ask(SaveScene{"right", {}, std::vector{add(1, 2, 7)}}).outcome, Outcome::acknowledged);
}

}  // namespace
}  // namespace corvane::control::test
