// How a restore gives a stream its saved sound back, and which mutes it lifts.
#include "patch_files/running_plant.hpp"
#include "show/revise.hpp"

namespace corvane::patch_files::test {
namespace {

using control::Outcome;
using control::Patch;
using control::Setting;
using control::Verb;
using testing::HasSubstr;

constexpr NodeId kAmp = 0;
constexpr NodeId kWedge = 1;
constexpr NodeId kPlayer = 2;
constexpr NodeId kKeepers[] = {3, 4, 5};

constexpr char kLoud[] = "from = 'player', wav = 'loud.wav'";
constexpr char kSoft[] = "from = 'player', wav = 'soft.wav'";

show::Show with_mics(std::string_view keys, std::string_view amp = "name = 'amp'") {
  return parsed(fmt::format(R"(
name = "Gig"
controller = [{{ name = "control" }}]
device = [
  {{ {}, kind = "amplifier", outputs = 4, keeper = false }},
  {{ name = "wedge", kind = "amplifier", outputs = 2, keeper = false }},
  {{ name = "player", kind = "console", keeper = false }},
  {{ name = "desk", kind = "console", grandmaster = true, keeper = true }},
  {{ name = "box-{{1..2}}", kind = "stage-box", keeper = true }},
]
stream = [{{ name = "mix", from = "desk", channels = 2 }}, {{ name = "mics", channels = 2, {} }}]
route = [{{ stream = "mics", to = "wedge" }}]
)",
                            amp, keys));
}

TEST(ARestore, GivesAStreamANewSsrcOnlyForAnotherFileInputOrSender) {
  const auto changes = [](std::string_view saved, std::string_view later) {
    const show::Show running = sound(revise(with_mics(saved), with_mics(later)));
    const Restore restore = sound(restore_of(backup_of(with_mics(saved), {}), running, {}));
    const show::Show next = sound(revise(running, sound(show::from_document(restore.edit.file)), 77));
    EXPECT_EQ(next.streams[0].media, running.streams[0].media);
    EXPECT_EQ(next.streams[1].media.flows.red.group, running.streams[1].media.flows.red.group);
    return next.streams[1].media.birth == 77 && next.streams[1].media.ssrc_salt != running.streams[1].media.ssrc_salt;
  };
  EXPECT_TRUE(changes(kLoud, kSoft));
  EXPECT_TRUE(changes(kLoud, "from = 'player'"));
  EXPECT_TRUE(changes(kLoud, "from = 'desk', wav = 'loud.wav'"));
  EXPECT_TRUE(changes("from = 'player', card_inputs = '1-2'", "from = 'player', card_inputs = '1, 3'"));
  EXPECT_FALSE(changes("from = 'player'", "from = 'player', labels = ['Kick']"));
}

/// The backup has a loud `mics` on amp:1-2 at -60 dB, and `mix` on amp:3-4. Since then `mics` has got a soft file, at
/// full level and locked, and has been patched to the wedge too. The amp has been renamed.
class LoudBackup : public testing::Test {
 protected:
  LoudBackup() {
    ask(Patch{.edits = {{Verb::add, "amp", 0, "mics"}, {Verb::add, "amp", 2, "mix"}, {Verb::remove, "wedge", 0}},
              .settings = {{"amp", 0, 2, Setting::gain, -6000}}});
    backup = plant.back_up();
    EXPECT_THAT(plant.apply(with_mics(kSoft, "name = 'left', was = 'amp'")), IsAcknowledged());
    ask(Patch{.edits = {{Verb::add, "wedge", 0, "mics"}},
              .settings = {{"left", 0, 2, Setting::gain, 0}, {"left", 0, 1, Setting::lock, 1}}});
    steps = plant.steps_to_restore(backup);
    later_birth = plant.show().streams[1].media.birth;
    plant.model.on_tick = [this] { was_loud |= is_loud(kAmp) || is_loud(kWedge); };
  }

  /// A rack takes the saved file only under the stream's new birth, which decides the SSRC.
  bool is_loud(NodeId rack) {
    control::test::Model::Node& node = plant.model.node(rack);
    if (!node.agent) return false;
    const control::Table& table = node.agent->table();
    return std::ranges::any_of(table.routes(table.outputs()), [&](const media::Route& route) {
      const media::OutputLevel heard = level(rack, route.output);
      return route.stream.id == 1 && route.stream.birth != later_birth && !heard.muted && heard.gain != -6000 &&
             std::ranges::count(node.playing(), control::feed_of(route)) > 0;
    });
  }

  /// The names of the streams on the amp's outputs, and then on the wedge's.
  std::string playing() {
    std::string text;
    for (const NodeId rack : {kAmp, kWedge}) {
      for (const control::Feed& feed : plant.model.node(rack).playing()) text += feed.stream == 1 ? "mics " : "mix ";
      text += "|";
    }
    return text;
  }

  void ask(const Patch& patch) { EXPECT_THAT(plant.ask(patch), IsAcknowledged()); }
  void mute(const std::string& rack, media::OutputId output, bool value = true) {
    ask(Patch{.settings = {{rack, output, 1, Setting::mute, value}}});
  }
  void cut(std::span<const NodeId> nodes, bool is_cut = true) {
    for (const NodeId node : nodes) plant.model.node(node).cut = {is_cut, is_cut};
    plant.model.run_for(5s);
  }
  media::OutputLevel level(NodeId rack, media::OutputId output) {
    return plant.model.node(rack).settings[output].level();
  }

  /// A letter for each output of the amp and the wedge: whether it is muted.
  std::string mutes() {
    std::string letters;
    for (media::OutputId each = 0; each < 6; ++each) {
      const media::OutputLevel heard = each < 4 ? level(kAmp, each) : level(kWedge, each - 4);
      letters += heard.muted ? 'M' : '-';
    }
    return letters;
  }

  /// What a client is told once it has waited.
  std::string told() {
    plant.run(steps);
    const StepReply standing = go_on(plant.desk(), steps);
    return fmt::format("{}: {}", name(standing.reply.outcome),
                       in_words(standing, mutes_left(plant.desk(), steps, standing.reply.outcome)));
  }

  /// As a client that sends the file again under its id.
  void plan_again() {
    const std::string id = steps.request.id;
    steps = plant.steps_to_restore(backup);
    steps.request.id = id;
  }

  void stop_after_the_apply() {
    while (go_on(plant.desk(), steps).reply.outcome == Outcome::unavailable &&
           plant.desk().log(plant.desk().last_order() - 1, 1).at(0).id.find(kEditIdPrefix) != 0)
      plant.model.run_for(1ms);
    plant.model.run_for(1s);
  }

  RunningPlant plant{with_mics(kLoud)};
  Backup backup;
  FileSteps steps;
  std::uint32_t later_birth = 0;
  bool was_loud = false;
};

TEST_F(LoudBackup, SoundsTheSavedFileOnNoLaterRouteAndAtNoLaterLevel) {
  EXPECT_EQ(told(), "acknowledged: ");
  EXPECT_FALSE(was_loud);
  EXPECT_EQ(mutes(), "------");
  EXPECT_EQ(level(kAmp, 0).gain, -6000);
  EXPECT_EQ(playing(), "mics mix ||");
}

TEST_F(LoudBackup, SoundsTheSavedFileOnlyAsSavedWhereverTheControllerDiesAndLosesItsStore) {
  for (int turns = 1; turns < 400 && plant.desk().reply(steps.request.id).value_or(control::Reply{}).order == 0;
       turns *= 2) {
    for (int each = 0; each < turns; ++each) {
      go_on(plant.desk(), steps);
      plant.model.run_for(1ms);
    }
    plant.model.controller().power_off();
    plant.model.store().contents.clear();
    plant.model.controller().power_on();
    plant.model.run_for(3s);
    plan_again();
  }
  EXPECT_EQ(told(), "acknowledged: ");
  EXPECT_FALSE(was_loud);
  EXPECT_EQ(playing(), "mics mix ||");
}

TEST_F(LoudBackup, RaisesALevelOnlyOnceTheLaterFileHasLeftItsDelay) {
  ask(Patch{{{Verb::add, "left", 1, "mics", 1, 1, media::kSampleRate}}});
  backup = plant.back_up();
  mute("left", 1);
  EXPECT_THAT(plant.apply(with_mics(kLoud, "name = 'left'")), IsAcknowledged());
  steps = plant.steps_to_restore(backup);
  ShowTime last_of_old_show;
  ShowTime last_muted;
  plant.model.on_tick = [&] {
    if (plant.desk().show()->version == steps.base) last_of_old_show = plant.model.show_time();
    if (level(kAmp, 1).muted) last_muted = plant.model.show_time();
  };
  EXPECT_EQ(told(), "acknowledged: ");
  EXPECT_GT(last_muted - last_of_old_show, 1s);
  EXPECT_EQ(mutes(), "------");
}

TEST_F(LoudBackup, PlaysOnOneNetworkAndCompletesByItself) {
  plant.model.node(kAmp).cut = {false, true};
  EXPECT_EQ(plant.run(steps).outcome, Outcome::pending);
  EXPECT_EQ(playing(), "mics mix ||");
  EXPECT_EQ(mutes(), "------");
  plant.model.node(kAmp).cut = {};
  plant.model.run_for(3s);
  EXPECT_THAT(plant.desk().reply(steps.request.id).value(), IsAcknowledged());
  EXPECT_FALSE(was_loud);
}

TEST_F(LoudBackup, PlaysButIsNotAcknowledgedOnAnyTryUntilTheSenderHasSavedTheShow) {
  plant.model.node(kPlayer).disk.full = true;
  EXPECT_THAT(told(), HasSubstr("pending: player: the disk is full"));
  EXPECT_EQ(playing(), "mics mix ||");
  steps = plant.steps_to_restore(backup);
  EXPECT_THAT(told(), HasSubstr("pending: player: the disk is full"));
  EXPECT_EQ(plant.desk().reply(steps.request.id).value().outcome, Outcome::pending);
  plant.model.node(kPlayer).disk.full = false;
  plant.model.run_for(5s);
  EXPECT_THAT(plant.desk().reply(steps.request.id).value(), IsAcknowledged());
}

TEST_F(LoudBackup, SilencesNoOtherRouteOfARackThatThisLeaderHasNotHeard) {
  plant.model.node(kAmp).cut = {true, true};
  plant.model.controller().reboot();
  plant.model.run_for(5s);
  steps.request.has_new_id = true;
  EXPECT_EQ(plant.run(steps).outcome, Outcome::pending);
  plant.model.node(kAmp).cut = {};
  plant.model.on_tick = [&] { ASSERT_TRUE(mutes() == "------" && playing().find("mix") != std::string::npos); };
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
}

TEST_F(LoudBackup, GoesOnToItsPatchBesideADeadRackThoughTheStoreIsLost) {
  plant.model.node(kWedge).power_off();
  plant.model.run_for(5s);
  steps.switched_off = {"wedge"};
  steps.request.ticket = plant.desk().ticket();
  stop_after_the_apply();
  plant.model.controller().power_off();
  plant.model.store().contents.clear();
  plant.model.controller().power_on();
  plant.model.run_for(5s);
  const control::Request first_try = steps.request;
  plan_again();
  steps.switched_off = {"wedge"};
  steps.request.ticket = first_try.ticket;
  const control::Reply reply = plant.until_final([&] {
    control::Reply its = go_on(plant.desk(), steps).reply;
    if (its.ticket != 0) steps.request.ticket = its.ticket;
    return its;
  });
  EXPECT_EQ(reply.outcome, Outcome::pending) << reply.reason;
  EXPECT_EQ(playing().substr(0, 9), "mics mix ");
}

TEST_F(LoudBackup, RestoresTheRestWithoutARackThatIsOff) {
  plant.model.node(kWedge).power_off();
  plant.model.run_for(5s);
  EXPECT_EQ(plant.run(steps).outcome, Outcome::pending);
  EXPECT_EQ(level(kAmp, 0), media::OutputLevel{.gain = -6000});
  plant.model.node(kWedge).power_on();
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_EQ(mutes(), "------");
}

TEST_F(LoudBackup, LiftsEarlierMutesAndNoLaterOneThoughTheStoreIsLost) {
  mute("left", 2);
  mute("left", 3);
  mute("wedge", 1);
  plan_again();
  cut(kKeepers);
  EXPECT_THAT(told(), HasSubstr("stopped at its apply step"));
  EXPECT_EQ(mutes(), "--MM-M");
  mute("left", 0);
  mute("left", 3);
  plant.model.controller().power_off();
  plant.model.store().contents.clear();
  plant.model.controller().power_on();
  cut(kKeepers, false);
  EXPECT_EQ(told(), "acknowledged: left muted: amp:1, amp:4");
  EXPECT_EQ(mutes(), "M--M--");
  EXPECT_FALSE(was_loud);
}

TEST_F(LoudBackup, KeepsTheMutesThatCameWhileItsFileWasRead) {
  mute("left", 0);
  mute("left", 1);
  plan_again();
  mute("left", 1);
  plant.desk().submit(plant.request_for(Patch{.settings = {{"wedge", 1, 1, Setting::mute, 1}}}));
  EXPECT_EQ(told(), "acknowledged: left muted: amp:2, wedge:2");
}

TEST_F(LoudBackup, KeepsALaterMuteThatNoLeaderHasSavedAndLiftsAnEarlierOne) {
  const auto mute_with_no_store = [&](const char* rack, media::OutputId output) {
    plant.model.store().full = true;
    plant.model.controller().reboot();
    plant.model.run_for(3s);
    const control::Request request{fmt::format("mute-{}", output), "crew",
                                   Patch{.settings = {{rack, output, 1, Setting::mute, 1}}}};
    plant.desk().leadership().leading ? void(plant.desk().submit(request)) : void(plant.desk().mute_ahead(request));
    plant.model.run_for(1s);
    plant.model.controller().power_off();
    plant.model.store().full = false;
    plant.model.controller().power_on();
    plant.model.run_for(5s);
  };
  mute_with_no_store("left", 2);
  plan_again();
  go_on(plant.desk(), steps);
  plant.model.run_for(1s);
  mute_with_no_store("amp", 3);
  ASSERT_EQ(mutes(), "--MM--");
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_EQ(mutes(), "---M--");
}

TEST_F(LoudBackup, ChangesNothingWhileItWaitsForTheKeepers) {
  cut(kKeepers);
  EXPECT_THAT(told(), HasSubstr("unavailable: it stopped at its apply step"));
  EXPECT_EQ(playing() + mutes(), "mics mix |mics |------");
}

TEST_F(LoudBackup, ChangesNothingIfItsApplyIsRefused) {
  steps.edit.value().mistake = "it does not fit";
  EXPECT_EQ(told(), "refused: it does not fit");
  EXPECT_EQ(playing() + mutes(), "mics mix |mics |------");
}

TEST_F(LoudBackup, ChangesNothingIfItIsRefusedAtOnce) {
  steps.why_not_to_begin = "the preview is stale";
  EXPECT_EQ(told(), "refused: the preview is stale");
  EXPECT_EQ(playing() + mutes(), "mics mix |mics |------");
}

TEST(ARestore, WhosePatchWouldOverloadALinkIsRefusedBeforeItsApplyAndInItsPreview) {
  const auto file = [](std::string_view wav) {
    return parsed(fmt::format(R"(name = "Gig"
      latency = "20ms"
      controller = [{{ name = "control" }}]
      device = [{{ name = "rec", kind = "amplifier", outputs = 8, link = {{ rate = "20M" }} }},
                {{ name = "amp", kind = "amplifier", outputs = 2 }}, {{ name = "desk", kind = "console", grandmaster = true }}]
      stream = [{{ name = "mix", from = "desk", channels = 2, wav = "{}" }}, {{ name = ["a", "b"], from = "desk", channels = 8 }}]
      route = [{{ stream = "mix", to = "amp" }}])",
                              wav));
  };
  RunningPlant plant(file("friday.wav"));
  ASSERT_THAT(plant.ask(Patch{{{Verb::add, "rec", 0, "a"}}}), IsAcknowledged());
  const Backup backup = plant.back_up();
  ASSERT_THAT(plant.ask(Patch{{{Verb::remove, "rec", 0}}}), IsAcknowledged());
  ASSERT_THAT(plant.ask(Patch{{{Verb::add, "rec", 0, "b"}}}), IsAcknowledged());
  ASSERT_THAT(plant.apply(file("saturday.wav")), IsAcknowledged());
  FileSteps steps = plant.steps_to_restore(backup);
  EXPECT_THAT(plant.desk().check(steps.edit.value()).error().message, HasSubstr("rec."));
  EXPECT_EQ(plant.run(steps).outcome, Outcome::refused);
  EXPECT_EQ(plant.desk().show()->version, steps.base);
  EXPECT_FALSE(plant.model.node(1).playing().empty());
}

TEST(ARestore, RemovesLaterRoutesBeforeItSlowsTheirLink) {
  const auto file = [](std::string_view rate) {
    return parsed(fmt::format(R"(name = "Gig"
      latency = "20ms"
      controller = [{{ name = "control" }}]
      device = [{{ name = "amp", kind = "amplifier", outputs = 8, link = {{ rate = "{}" }} }},
                {{ name = "desk", kind = "console", grandmaster = true }}]
      stream = [{{ name = "s{{1..4}}", from = "desk", channels = 2 }}]
      route = [{{ stream = "s1", to = "amp" }}])",
                              rate));
  };
  RunningPlant plant(file("10M"));
  const Backup backup = plant.back_up();
  ASSERT_THAT(plant.apply(file("100M")), IsAcknowledged());
  ASSERT_THAT(plant.ask(Patch{{{Verb::add, "amp", 2, "s2"}, {Verb::add, "amp", 4, "s3"}, {Verb::add, "amp", 6, "s4"}}}),
              IsAcknowledged());
  FileSteps steps = plant.steps_to_restore(backup);
  ASSERT_FALSE(plant.desk().check(steps.edit.value()));
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_EQ(plant.model.node(0).playing().size(), 1);
}

TEST(ARestore, FreesRoomOnOutputsWhoseSavedStreamHasGone) {
  const auto file = [](std::string_view rate, std::string_view first) {
    return parsed(fmt::format(R"(name = "Gig"
      latency = "20ms"
      controller = [{{ name = "control" }}]
      device = [{{ name = "amp", kind = "amplifier", outputs = 8, link = {{ rate = "{0}" }} }},
                {{ name = "desk", kind = "console", grandmaster = true }}]
      stream = [{{ name = "{1}", from = "desk", channels = 8 }}, {{ name = "s{{2..4}}", from = "desk", channels = 2 }}])",
                              rate, first));
  };
  RunningPlant plant(file("20M", "band"));
  ASSERT_THAT(plant.ask(Patch{{{Verb::add, "amp", 0, "band"}}}), IsAcknowledged());
  const Backup backup = plant.back_up();
  ASSERT_THAT(plant.apply(file("100M", "dj")), IsAcknowledged());
  ASSERT_THAT(plant.ask(Patch{{{Verb::add, "amp", 2, "s2"}, {Verb::add, "amp", 4, "s3"}, {Verb::add, "amp", 6, "s4"}}}),
              IsAcknowledged());
  FileSteps steps = plant.steps_to_restore(backup);
  ASSERT_FALSE(plant.desk().check(steps.edit.value()));
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_THAT(differences(backup.tables, plant.tables()), testing::IsEmpty());
}

TEST(ARestore, OfALatencySwitchesNothingIfAReceiverHasJustDied) {
  const auto file = [](std::string_view latency, std::string_view streams) {
    return parsed(fmt::format(R"(name = "Gig"
      latency = "{}"
      controller = [{{ name = "control" }}]
      device = [{{ name = "amp{{1..2}}", kind = "amplifier", outputs = 4 }},
                {{ name = "desk", kind = "console", grandmaster = true }}]
      stream = [{{ name = {}, from = "desk", channels = 2 }}]
      route = [{{ stream = "mix", to = "amp*" }}])",
                              latency, streams));
  };
  RunningPlant plant(file("20ms", R"("mix")"));
  const Backup backup = plant.back_up();
  ASSERT_THAT(plant.apply(file("10ms", R"(["mix", "extra"])")), IsAcknowledged());
  ASSERT_THAT(plant.ask(Patch{{{Verb::add, "amp1", 2, "extra"}}}), IsAcknowledged());
  plant.model.run_for(4s);
  plant.model.node(1).power_off();
  const control::Reply reply = plant.restore(backup);
  EXPECT_EQ(reply.outcome, control::Outcome::refused);
  EXPECT_THAT(reply.reason, testing::HasSubstr("would echo"));
  EXPECT_EQ(plant.model.node(0).playing().size(), 2);
}

TEST(ARestore, MovesAFeedBackToItsNetwork) {
  const auto on = [](const char* leg) {
    return with_mics(
        fmt::format(R"(from = 'player', sdp = "v=0\no=- 9 1 IN IP4 10.0.0.3\ns=x\nt=0 0\nm=audio 5004 RTP/AVP 97\n)"
                    R"(c=IN IP4 239.9.0.3/32\na=rtpmap:97 L24/48000/2\na=mid:{}-only\n")",
                    leg));
  };
  const Restore restore = sound(restore_of(backup_of(on("red"), {}), sound(revise(on("red"), on("blue"))), {}));
  EXPECT_TRUE(restore.needs_edit);
}

/// The restore has stopped after its apply, and another file is applied before it is sent again.
class OvertakenRestore : public LoudBackup {
 protected:
  OvertakenRestore() { stop_after_the_apply(); }
};

TEST_F(OvertakenRestore, GivesAnotherFileNeitherItsLevelsNorItsRoutes) {
  EXPECT_THAT(plant.apply(with_mics("from = 'player', wav = 'other.wav'")), IsAcknowledged());
  EXPECT_THAT(told(), HasSubstr("unavailable: it stopped at its patch step: the show is changing"));
  plan_again();
  EXPECT_THAT(told(), testing::AllOf(HasSubstr("superseded: "), HasSubstr("another version of the show")));
  EXPECT_EQ(playing(), "mix ||");
  EXPECT_EQ(level(kAmp, 0).gain, 0);
  EXPECT_THAT(plant.restore(backup), IsAcknowledged());
  EXPECT_EQ(mutes(), "------");
}

TEST_F(OvertakenRestore, GoesOnIfTheShowIsAsItWasSavedAllTheSame) {
  EXPECT_THAT(plant.apply(with_mics(kSoft)), IsAcknowledged());
  EXPECT_THAT(plant.apply(with_mics(kLoud)), IsAcknowledged());
  plan_again();
  EXPECT_EQ(told(), "acknowledged: ");
  EXPECT_EQ(mutes(), "------");
}

}  // namespace
}  // namespace corvane::patch_files::test
