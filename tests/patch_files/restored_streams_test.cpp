// What a restore mutes while it gives a stream its saved sound back, and which mutes it lifts.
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
)",
                            amp, keys));
}

TEST(ARestore, CountsAStreamAsChangedOnlyForAnotherFileInputOrSender) {
  const auto changes = [](std::string_view saved, std::string_view later) {
    const show::Show running = sound(revise(with_mics(saved), with_mics(later)));
    return !sound(restore_of(backup_of(with_mics(saved), {}), running, {})).changed_streams.empty();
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
    ask(Patch{.edits = {{Verb::add, "amp", 0, "mics"}, {Verb::add, "amp", 2, "mix"}},
              .settings = {{"amp", 0, 2, Setting::gain, -6000}}});
    backup = plant.back_up();
    EXPECT_THAT(plant.apply(with_mics(kSoft, "name = 'left', was = 'amp'")), IsAcknowledged());
    ask(Patch{.edits = {{Verb::add, "wedge", 0, "mics"}},
              .settings = {{"left", 0, 2, Setting::gain, 0}, {"left", 0, 1, Setting::lock, 1}}});
    steps = plant.steps_to_restore(backup);
    plant.model.on_tick = [this] {
      if (!plant.model.controller().desk || plant.desk().show()->version == steps.base) return;
      for (const NodeId rack : {kAmp, kWedge}) {
        for (const control::Feed& feed : plant.model.node(rack).playing()) {
          const media::OutputLevel heard = level(rack, feed.outputs.first);
          was_loud |= feed.stream == 1 && !heard.muted && heard.gain != -6000;
        }
      }
    };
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

  /// A letter for each output of the amp and the wedge: muted by a restore, by the crew, or not at all.
  std::string mutes() {
    std::string letters;
    for (media::OutputId each = 0; each < 6; ++each) {
      const media::OutputLevel heard = each < 4 ? level(kAmp, each) : level(kWedge, each - 4);
      letters += !heard.muted ? '-' : heard.is_restoring ? 'R' : 'M';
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

  RunningPlant plant{with_mics(kLoud)};
  Backup backup;
  FileSteps steps;
  bool was_loud = false;
};

TEST_F(LoudBackup, SoundsTheSavedFileOnNoLaterRouteAndAtNoLaterLevel) {
  EXPECT_EQ(told(), "acknowledged: ");
  EXPECT_FALSE(was_loud);
  EXPECT_EQ(mutes(), "------");
  EXPECT_EQ(level(kAmp, 0).gain, -6000);
}

TEST_F(LoudBackup, BeginsEachStepOnlyOnceTheOneBeforeIsAcknowledged) {
  const std::uint64_t before = plant.desk().log(0, 100).back().order;
  plant.until_final([&] {
    control::Reply reply = go_on(plant.desk(), steps).reply;
    // The first entry only tells the receivers that the restore begins.
    const std::vector<control::LogEntry> log = plant.desk().log(before + 1, 100);
    for (std::size_t each = 0; each + 1 < log.size(); ++each) EXPECT_EQ(log[each].outcome, Outcome::acknowledged);
    return reply;
  });
  EXPECT_EQ(plant.desk().log(before + 1, 100).size(), 3);
}

TEST_F(LoudBackup, UnmutesAnOutputOnlyOnceTheLaterFileHasLeftItsDelay) {
  ask(Patch{{{Verb::add, "left", 1, "mics", 1, 1, media::kSampleRate}}});
  backup = plant.back_up();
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

TEST_F(LoudBackup, LeavesTheShowAsItIsWhileARackCannotBeMuted) {
  cut(std::array{kWedge});
  EXPECT_THAT(told(), testing::AllOf(HasSubstr("unavailable: it stopped at its mute step: wedge: "),
                                     testing::EndsWith("left muted: left:1-2, wedge:1-2")));
  EXPECT_EQ(plant.desk().show()->version, steps.base);
  EXPECT_EQ(mutes(), "RR----");
  cut(std::array{kWedge}, false);
  EXPECT_EQ(told(), "acknowledged: ");
  EXPECT_FALSE(was_loud);
}

TEST_F(LoudBackup, RestoresTheRestWithoutARackThatIsNamedAsOff) {
  plant.model.node(kWedge).power_off();
  plant.model.run_for(5s);
  plant.model.on_tick = {};
  steps.switched_off = {"wedge"};
  EXPECT_EQ(plant.run(steps).outcome, Outcome::pending);
  EXPECT_EQ(level(kAmp, 0), media::OutputLevel{.gain = -6000});
  plant.model.node(kWedge).power_on();
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_EQ(mutes(), "------");
}

TEST_F(LoudBackup, MutesNothingWhileTheSenderCannotBeReached) {
  cut(std::array{kPlayer});
  EXPECT_THAT(told(), HasSubstr("mute step: player: "));
  EXPECT_EQ(mutes(), "------");
}

TEST_F(LoudBackup, UnmutesNothingUntilTheSenderHasTheSavedShow) {
  plant.model.node(kPlayer).cut = {true, true};
  EXPECT_THAT(told(), HasSubstr("apply step: player: "));
  steps = plant.steps_to_restore(backup);
  EXPECT_THAT(told(), HasSubstr("apply step: player: "));
  EXPECT_EQ(mutes(), "RR--RR");
  plant.model.node(kPlayer).cut = {};
  EXPECT_EQ(told(), "acknowledged: ");
  EXPECT_EQ(mutes(), "------");
}

TEST_F(LoudBackup, LiftsEarlierMutesAndNoLaterOneThoughTheStoreIsLost) {
  mute("left", 2);
  mute("left", 3);
  mute("wedge", 1);
  cut(kKeepers);
  EXPECT_THAT(told(), HasSubstr("stopped at its apply step"));
  EXPECT_EQ(mutes(), "RRMMRR");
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

TEST_F(LoudBackup, KeepsAMuteThatCameBetweenItsBeginningAndItsOwnMute) {
  cut(std::array{kPlayer});
  told();
  mute("left", 1);
  cut(std::array{kPlayer}, false);
  EXPECT_EQ(told(), "acknowledged: left muted: amp:2");
}

TEST_F(LoudBackup, KeepsALaterMuteThatNoLeaderHasSavedAndLiftsAnEarlierOne) {
  const auto mute_with_no_store = [&](media::OutputId output) {
    plant.model.store().full = true;
    plant.model.controller().reboot();
    plant.model.run_for(3s);
    const control::Request request{fmt::format("mute-{}", output), "crew",
                                   Patch{.settings = {{"left", output, 1, Setting::mute, 1}}}};
    plant.desk().leadership().leading ? void(plant.desk().submit(request))
                                      : void(plant.desk().mute_without_leader(request));
    plant.model.run_for(1s);
    plant.model.controller().power_off();
    plant.model.store().full = false;
    plant.model.controller().power_on();
    plant.model.run_for(5s);
  };
  mute_with_no_store(2);
  go_on(plant.desk(), steps);
  plant.model.run_for(1s);
  mute_with_no_store(3);
  ASSERT_EQ(mutes(), "RRMMRR");
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_EQ(mutes(), "---M--");
}

TEST_F(LoudBackup, DoesNotGoOnOverAnOutputThatTheCrewHasUnmuted) {
  cut(kKeepers);
  told();
  mute("wedge", 0, false);
  cut(kKeepers, false);
  EXPECT_THAT(told(), testing::AllOf(HasSubstr("superseded: it stopped at its mute step"), HasSubstr("wedge has been"),
                                     testing::EndsWith("left muted: left:1-2, wedge:2")));
  EXPECT_EQ(plant.desk().show()->version, steps.base);
}

TEST_F(LoudBackup, IsSupersededWithItsMutesIfItsApplyIsRefusedAndTheNextRestoreLiftsThose) {
  steps.edit.value().mistake = "it does not fit";
  EXPECT_THAT(told(), testing::AllOf(HasSubstr("superseded: it stopped at its apply step"), HasSubstr("does not fit"),
                                     testing::EndsWith("left muted: left:1-2, wedge:1-2")));
  EXPECT_EQ(plant.desk().reply(steps.request.id).value().outcome, Outcome::superseded);
  EXPECT_THAT(plant.restore(backup), IsAcknowledged());
  EXPECT_EQ(mutes(), "------");
}

TEST_F(LoudBackup, MutesNothingIfItIsRefusedAtOnce) {
  steps.why_not_to_begin = "the preview is stale";
  EXPECT_EQ(told(), "refused: the preview is stale");
  EXPECT_EQ(mutes(), "------");
}

TEST_F(LoudBackup, MutesTheRoutesThatMayFailOverToTheStream) {
  ask(Patch{{{Verb::backup, "left", 2, "mics", 0, 2}}});
  cut(kKeepers);
  told();
  EXPECT_EQ(mutes(), "RRRRRR");
}

/// The restore has stopped after its apply, and another file is applied before it is sent again.
class OvertakenRestore : public LoudBackup {
 protected:
  OvertakenRestore() {
    plant.model.node(kPlayer).cut = {true, true};
    EXPECT_THAT(told(), HasSubstr("apply step: player: "));
    cut(std::array{kPlayer}, false);
  }

  void plan_again() {
    const std::string id = steps.request.id;
    steps = plant.steps_to_restore(backup);
    steps.request.id = id;
  }
};

TEST_F(OvertakenRestore, GivesAnotherFileNeitherItsLevelsNorItsUnmute) {
  EXPECT_THAT(plant.apply(with_mics("from = 'player', wav = 'other.wav'")), IsAcknowledged());
  EXPECT_THAT(told(), HasSubstr("unavailable: it stopped at its patch step: the show is changing"));
  plan_again();
  EXPECT_THAT(told(), testing::AllOf(HasSubstr("superseded: "), HasSubstr("another version of the show"),
                                     testing::EndsWith("left muted: amp:1-2, wedge:1-2")));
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
