// What a restore makes of votes, boxes, WAV files and earlier backups, and how it ends if it is left half done.
#include "assembly/timing_settings.hpp"
#include "patch_files/random_crew.hpp"
#include "show/boxes.hpp"
#include "show/labels.hpp"
#include "show/revise.hpp"
#include "show/stream_edits.hpp"
#include "show/tree.hpp"

namespace corvane::patch_files::test {
namespace {

using control::Outcome;
using control::Patch;
using control::Verb;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string kGig = R"(
name = "Gig"
controller = [{ name = "control" }]
device = [{ name = "amp", kind = "amplifier", outputs = 4 }, { name = "desk", kind = "console", grandmaster = true }]
stream = [{ name = "mix", from = "desk", channels = 2, wav = "mix.wav" }, { name = "mics", from = "desk" }]
route = [{ stream = "mix", to = "amp" }]
)";

show::Show restored(const Backup& backup, const show::Show& running, const HeardBoxes& heard = {}) {
  const Restore restore = sound(restore_of(backup, running, heard));
  return restore.needs_edit ? sound(revise(running, sound(show::from_document(restore.edit.file)))) : running;
}

show::Node& amp_of(show::Show& show) { return show.nodes[find_node(show, "amp").value()]; }
std::string box_of_amp(show::Show show) { return amp_of(show).box; }

void must_take(const control::Reply& reply) { CORVANE_ASSERT(testing::Matches(IsAcknowledged())(reply)); }

Backup as_the_first_builds_wrote(Backup backup) {
  backup.as_written.reset();
  return backup;
}

TEST(ARestore, LeavesABlankPlantTheVotersThatItChose) {
  const show::Show two = parsed(kGig + "grandmaster = [{ name = 'gm2' }]");
  EXPECT_FALSE(sound(restore_of(backup_of(sound(revise(parsed(kGig), two)), {}), two, {})).needs_edit);
}

TEST(ARestore, GivesASpareItsPlaceUnlessALaterOneHasItOrOnlyTheFirstBoxIsRunning) {
  show::Show running = parsed(kGig);
  const Backup backup = backup_of(sound(with_spare(running, "amp", "spare-1")), {});
  const NodeId amp = find_node(running, "amp").value();
  EXPECT_EQ(box_of_amp(restored(backup, running)), "spare-1");
  EXPECT_EQ(box_of_amp(restored(backup, running, {{amp}, {"spare-1"}})), "spare-1");
  EXPECT_EQ(box_of_amp(restored(backup, running, {{amp}, {}})), "");
  EXPECT_THAT(restore_of(backup, running, {{amp}, {}})->notes, ElementsAre(HasSubstr("spare-1")));
  amp_of(running).box = "spare-2";
  amp_of(running).placed = 2;
  EXPECT_EQ(box_of_amp(restored(backup, running, {{}, {"spare-1"}})), "spare-2");
}

TEST(ARestore, BringsBackARemovedNodeOnItsLastSpareAndLeavesItThere) {
  const auto with = [](const std::string& names) {
    return parsed(std::string(kGig).insert(
        kGig.find(R"({ name = "amp")"), "{ name = " + names + ", kind = 'amplifier', outputs = 2, voter = false }, "));
  };
  const auto replaced = [](const show::Show& running, const char* node, const char* spare) {
    show::Show next = sound(revise(running, sound(with_spare(running, node, spare))));
    next.nodes[find_node(next, node).value()].placed = 2;
    return next;
  };
  const auto box_of = [](const show::Show& it, const char* node) { return it.nodes[find_node(it, node).value()].box; };
  const show::Show friday = replaced(replaced(with("['foyer', 'bar']"), "foyer", "hired"), "bar", "spare-1");
  const Backup backup = backup_of(friday, {});

  show::Show running = replaced(friday, "bar", "spare-2");
  for (const bool is_left_out : {true, false, true}) {
    if (is_left_out) running = sound(revise(running, parsed(kGig)));
    running = restored(backup, running, {{}, {"spare-1"}});
    EXPECT_EQ(box_of(running, "bar"), "spare-2");
    EXPECT_EQ(box_of(running, "foyer"), "hired");
  }
  const show::Show blank = sound(revise(with("['foyer', 'bar']"), parsed(kGig)));
  EXPECT_EQ(box_of(restored(backup, blank), "bar"), "spare-1");
  const show::Show lent = replaced(sound(revise(friday, with("'bar'"))), "bar", "hired");
  EXPECT_EQ(box_of(restored(backup, sound(revise(lent, parsed(kGig)))), "foyer"), "hired");
}

TEST(ARestore, LeavesALaterSpareItsOwnAddresses) {
  const auto at = [](int host) {
    return parsed(std::string(kGig).insert(
        kGig.find("grandmaster"), fmt::format("red_address = '10.1.0.{0}', blue_address = '10.2.0.{0}', ", host)));
  };
  const auto addresses = [](const show::Show& it) {
    const PerLeg<wire::Ipv4>& own = it.nodes[find_node(it, "desk").value()].addresses;
    return std::pair(own.red, own.blue);
  };
  const show::Show moved = sound(revise(at(5), at(9)));
  const show::Show replaced = sound(revise(moved, sound(with_spare(moved, "desk", "spare-1"))));
  EXPECT_EQ(addresses(restored(backup_of(at(5), {}), replaced)), addresses(at(9)));
  EXPECT_EQ(addresses(restored(backup_of(at(5), {}), moved)), addresses(at(5)));
  EXPECT_EQ(addresses(restored(backup_of(replaced, {}), sound(revise(replaced, at(7))))), addresses(at(9)));
}

TEST(ARestore, BringsBackANodeWhoseBoxHasBecomeASpare) {
  std::string with_bar = kGig;
  with_bar.replace(with_bar.find("\"amp\""), 5, "['amp', 'bar']");
  const show::Show without_bar = sound(revise(parsed(with_bar), parsed(kGig)));
  const show::Show running = sound(revise(without_bar, sound(with_spare(without_bar, "amp", "bar"))));
  const show::Show next = restored(backup_of(parsed(with_bar), {}), running);
  EXPECT_TRUE(find_node(next, "bar"));
  EXPECT_EQ(box_of_amp(next), "bar");
}

TEST(ARestore, KeepsTheWavsOfAShowWhoseFolderHasMoved) {
  const Backup backup = backup_of(parsed(kGig, "/anna"), {});
  for (const Backup& each : {backup, as_the_first_builds_wrote(backup)}) {
    EXPECT_EQ(restored(each, parsed(kGig, "/ben")).streams[0].wav, "/ben/mix.wav");
    const ExtractedShow extracted = sound(extract_show(each, "/ben"));
    EXPECT_EQ(parsed(extracted.text, "/ben").streams[0].wav, "/ben/mix.wav");
    EXPECT_THAT(extracted.missing_wavs, ElementsAre("mix.wav"));
  }
}

TEST(ARestore, OfAnEarlierBackupDoesNotTakeAWavOfTheSameNameFromAnotherFolderOfTheShow) {
  std::string friday = kGig;
  friday.insert(friday.find("mix.wav"), "friday/");
  const Backup backup = as_the_first_builds_wrote(backup_of(parsed(friday, "/anna"), {}));
  EXPECT_EQ(restored(backup, parsed(kGig, "/anna")).streams[0].wav, "/anna/friday/mix.wav");
}

TEST(ARestore, OfAnEarlierBackupLeavesLabelsThatTheCrewsFileDoesNotTakeAway) {
  const show::Show labelled = sound(with_labels(parsed(kGig), std::array{control::Label{"mics", 0, "Kick"}}));
  const Backup backup = as_the_first_builds_wrote(backup_of(labelled, {}));
  const show::Show blank = parsed(sound(extract_show(backup, "/anna")).text);
  EXPECT_THAT(sound(revise(restored(backup, blank), parsed(kGig))).streams[1].labels.texts, ElementsAre("Kick"));
}

TEST(ABackup, ThatCouldNotBeRestoredIsNotGivenOut) {
  show::Show running = parsed(kGig);
  running.latency = 1ms;
  EXPECT_THAT(write_and_read_back(backup_of(running, {}), running).error().message, HasSubstr("could not be restored"));
}

TEST(ABackup, CanBeRestoredAfterTheBackupSourceOfAForeignRouteIsRemoved) {
  const show::Show first =
      parsed(kGig.substr(0, kGig.find("route")) + R"(route = [{ stream = "dj", to = "amp", backup = "mics", sdp = """
v=0
o=- 1 1 IN IP4 10.1.0.4
s=dj
t=0 0
m=audio 5004 RTP/AVP 96
c=IN IP4 239.69.1.1/32
a=rtpmap:96 L24/48000/2
""" }])");
  const show::Show running = sound(revise(first, sound(without_stream(first, "mics"))));
  EXPECT_FALSE(running.foreign_routes.at(0).route.media.backup);
  EXPECT_TRUE(write_and_read_back(backup_of(running, {}), running));
}

TEST(ABackup, CanBeMadeOfEveryShowThatComesWithTheProduct) {
  for (const auto& file : std::filesystem::directory_iterator(CORVANE_SOURCE_DIR "/shows")) {
    if (file.path().extension() != ".toml") continue;
    const show::Show loaded =
        sound(show::load_show(file, {.sites = file.path().stem() == "ten-sites" ? std::optional(1U) : std::nullopt,
                                     .wall_clock_rehearsal = true}));
    for (const show::Show& running : {loaded, assembly::with_kernel_stamps(loaded)}) {
      const Result<std::string> written = write_and_read_back(backup_of(running, {}), running);
      EXPECT_TRUE(written) << file << written.error().message;
    }
  }
}

TEST(ARestore, NeverSoundsARouteOfTheFileThatTheCrewHadRemoved) {
  RunningPlant plant(parsed(kGig));
  ASSERT_THAT(plant.ask(Patch{{{Verb::remove, "amp", 0}}}), IsAcknowledged());
  const Backup backup = plant.back_up();
  ASSERT_THAT(plant.apply(sound(without_stream(plant.show(), "mix"))), IsAcknowledged());
  bool has_sounded = false;
  plant.model.on_tick = [&] { has_sounded |= !plant.model.node(0).playing().empty(); };
  EXPECT_THAT(plant.restore(backup), IsAcknowledged());
  EXPECT_THAT(plant.apply(parsed(kGig)), IsAcknowledged());
  EXPECT_FALSE(has_sounded);
}

TEST(ARestore, MayHoldMoreEditsThanAClientsRequest) {
  std::string large = kGig;
  large.insert(large.find("{ name = \"amp"),
               "{ name = 'rack-{1..800}', kind = 'amplifier', outputs = 64, keeper = false, voter = false }, ");
  RunningPlant plant(parsed(large), parsed(kGig));
  Backup backup = plant.back_up();
  for (auto& [receiver, outputs] : backup.tables.outputs) {
    for (std::size_t output = 0; output < outputs.size(); output += 2) outputs[output] = {{{0, -300}}, 7};
  }
  FileSteps steps = plant.steps_to_restore(backup);
  steps.request.ticket = plant.desk().ticket();
  const Patch& patch = std::get<Patch>(steps.request.action);
  ASSERT_GT(std::min(patch.edits.size(), patch.settings.size()), control::kMostEdits);
  const control::Reply reply = go_on(plant.desk(), steps).reply;
  EXPECT_GT(reply.order, 0) << reply.reason;
}

TEST(ARestore, OnBlankBoxesKnowsThatALabelIsTheCrewsThoughTheFileHasItToo) {
  const std::array kick{control::Label{"mics", 0, "Kick"}};
  const show::Show file_with_it =
      parsed(std::string(kGig).insert(kGig.find(R"(name = "mics")"), "labels = ['Kick'], "));
  show::Show running = sound(revise(parsed(kGig), sound(with_labels(parsed(kGig), kick))));
  running = sound(revise(running, file_with_it));
  const Backup backup = sound(read_backup(write_backup(backup_of(running, {}))));
  EXPECT_FALSE(sound(restore_of(backup, running, {})).needs_edit);
  for (const show::Show& blank : {parsed(kGig), file_with_it}) {
    const show::Show later = sound(revise(restored(backup, blank), parsed(kGig)));
    EXPECT_THAT(later.streams[find_stream(later, "mics").value()].labels.texts, ElementsAre("Kick"));
  }
}

TEST(ARestore, BringsBackWhichRenamesOfTheCrewsFileHaveBeenUsed) {
  const auto file = [](std::string_view first, std::string_view second) {
    return parsed(fmt::format(R"(name = "Gig"
      controller = [{{ name = "control" }}]
      device = [{{ {0}, kind = "amplifier", outputs = 2 }}, {{ {1}, kind = "amplifier", outputs = 4 }},
                {{ name = "desk", kind = "console", grandmaster = true }}]
      stream = [{{ {0}, from = "desk", channels = 1 }}, {{ {1}, from = "desk" }}])",
                              first, second));
  };
  const auto saved = [](const show::Show& it) { return sound(read_backup(write_backup(backup_of(it, {})))); };
  const show::Show before = file("name = 'a'", "name = 'b'");
  const show::Show swap = file("name = 'b', was = 'a'", "name = 'a', was = 'b'");
  const show::Show swapped = sound(revise(before, swap));
  const auto moved_on = [&](const show::Show& it) {
    return sound(revise(it, file("name = 'left', was = 'b'", "name = 'right', was = 'a'")));
  };
  const show::Show back = restored(saved(swapped), moved_on(swapped));
  const show::Show undone = restored(saved(before), swapped);
  for (const show::Show& running : {back, restored(saved(back), moved_on(back)), undone}) {
    EXPECT_THAT(differences(running, sound(revise(running, without_removed(running)))), testing::IsEmpty());
    const show::Show next = sound(revise(running, swap));
    EXPECT_THAT(differences(swapped, next), testing::IsEmpty());
    EXPECT_THAT(differences(swapped, sound(revise(next, swap))), testing::IsEmpty());
  }
}

class ARestoreThatRemovesAnUnheardRack : public testing::Test {
 protected:
  ARestoreThatRemovesAnUnheardRack() {
    must_take(plant.ask(Patch{{{Verb::add, "guest", 0, "mix"}}}));
    plant.model.node(0).cut = {true, true};
    plant.model.run_for(5s);
  }

  void expect_to_wait(FileSteps& steps) {
    const control::Reply waiting = plant.run(steps);
    EXPECT_THAT(waiting.reason, HasSubstr("guest: it may play on"));
    EXPECT_EQ(waiting.outcome, Outcome::pending);
    EXPECT_EQ(plant.desk().reply(steps.request.id).value().outcome, Outcome::pending);
  }

  RunningPlant plant{parsed(std::string(kGig).insert(
      kGig.find(R"({ name = "amp")"),
      R"({ name = "guest", kind = "amplifier", outputs = 2, voter = false, keeper = false }, )"))};
  Backup backup = RunningPlant(parsed(kGig)).back_up();
  FileSteps first = plant.steps_to_restore(backup);
};

TEST_F(ARestoreThatRemovesAnUnheardRack, WaitsWhileThatMayPlayOn) {
  expect_to_wait(first);
  plant.model.controller().reboot();
  plant.model.run_for(5s);
  expect_to_wait(first);
  plant.model.node(0).cut = {};
  EXPECT_THAT(plant.run(first), IsAcknowledged());
}

TEST_F(ARestoreThatRemovesAnUnheardRack, WaitsTooWhenItIsRunAgainUntilTheRackIsNamedAsOff) {
  expect_to_wait(first);
  FileSteps again = plant.steps_to_restore(backup);
  expect_to_wait(again);
  again.switched_off = {"guest"};
  EXPECT_THAT(plant.run(again), IsAcknowledged());
}

TEST_F(ARestoreThatRemovesAnUnheardRack, EndsUnderItsOwnIdOnceTheRackIsNamedAsOff) {
  expect_to_wait(first);
  first.switched_off = {"guest"};
  EXPECT_THAT(plant.run(first), IsAcknowledged());
}

TEST(ARestore, PlaysALaterStreamUntilItsRoutesSwitch) {
  RunningPlant plant(parsed(kGig));
  const Backup backup = plant.back_up();
  const std::string later =
      std::string(kGig).insert(kGig.find(R"({ name = "mics")"), "{ name = 'dj', from = 'desk' }, ");
  must_take(plant.apply(parsed(later)));
  must_take(
      plant.ask(Patch{.edits = {{Verb::add, "amp", 0, "dj"}}, .settings = {{"amp", 0, 2, control::Setting::lock, 1}}}));
  bool was_silent = false;
  plant.model.on_tick = [&] { was_silent |= plant.model.node(0).playing().empty(); };
  must_take(plant.restore(backup));
  EXPECT_FALSE(was_silent);
}

TEST(ARestore, ThatHasSwitchedItsRoutesAndIsThenRefusedIsSupersededThoughTheStoreIsLost) {
  RunningPlant plant(parsed(kGig));
  const Backup backup = plant.back_up();
  must_take(plant.apply(sound(with_stream(plant.show(), {.name = "dj", .from = "desk"}))));
  must_take(plant.ask(Patch{{{Verb::add, "amp", 0, "dj"}}}));
  FileSteps steps = plant.steps_to_restore(backup);
  steps.edit.value().mistake = "it does not fit";
  for (const bool loses_store : {false, true, false}) {
    EXPECT_EQ(plant.run(steps).outcome, Outcome::superseded);
    plant.model.controller().power_off();
    if (loses_store) plant.model.store().contents.clear();
    plant.model.controller().power_on();
    plant.model.run_for(3s);
  }
}

/// The backup has `mics` on 239.1.0.77. That stream has been removed since, and a foreign one patched.
control::Reply restore_beside_a_guest_on(wire::Ipv4 group) {
  RunningPlant plant(parsed(std::string(kGig).insert(kGig.find(R"(name = "mics")"), "group = '239.1.0.77', ")));
  const Backup backup = plant.back_up();
  must_take(plant.apply(sound(without_stream(plant.show(), "mics"))));
  const media::Flow flow{{}, {group, 5004}};
  const media::Stream guest{0, media::AudioFormat{}, {flow, flow}, {{96, 16, 0}}};
  must_take(plant.ask(Patch{{{.receiver = "amp", .output = 2, .stream = "guest", .foreign = guest}}}));
  plant.model.on_tick = [&] {
    const bool is_saved_show = find_stream(plant.show(), "mics").has_value();
    const bool clashes = group == wire::Ipv4::of(239, 1, 0, 77);
    EXPECT_FALSE(clashes && is_saved_show && plant.model.node(0).playing().size() > 1);
  };
  return plant.restore(backup);
}

TEST(ARestore, IsNotStoppedByTheGroupOfALaterForeignRoute) {
  must_take(restore_beside_a_guest_on(wire::Ipv4::of(239, 1, 0, 78)));
  EXPECT_THAT(restore_beside_a_guest_on(wire::Ipv4::of(239, 1, 0, 77)), IsAcknowledged());
}

TEST(ASheet, MayRepeatAForeignRouteThatTheShowNowTakesInAndNamesTheRowOfANewOne) {
  RunningPlant plant(parsed(kGig));
  const media::Stream guest = media::foreign_stream(sound(wire::parse_sdp(kFeedSdp)));
  must_take(plant.ask(Patch{{{.receiver = "amp", .output = 2, .stream = "guest", .foreign = guest}}}));
  must_take(plant.apply(parsed(
      std::string(kGig).insert(kGig.find(R"({ name = "mics")"),
                               fmt::format("{{ name = 'truck', from = 'desk', sdp = '''{}''' }}, ", kFeedSdp)))));
  const auto import = [&](const std::string& text) {
    return import_of(sound(read_sheet(text)), plant.show(), plant.tables(), {}, false);
  };
  Patch same = sound(import(write_sheet(rows_of(plant.show(), plant.tables(), true)))).patch;
  same.purpose = "import";
  EXPECT_THAT(plant.ask(same), IsAcknowledged());
  EXPECT_THAT(import("receiver,output,stream,channel\namp,1,guest,1").error().message,
              testing::AllOf(HasSubstr("row 2: "), HasSubstr("takes in as truck")));
}

TEST(ASheet, ForAPlantThatIsOffIsQueuedWithItsLabels) {
  RunningPlant plant(parsed(kGig));
  for (NodeId id = 0; id < plant.model.controller().id; ++id) plant.model.node(id).power_off();
  plant.model.run_for(5s);
  const show::Show labelled = sound(with_labels(plant.show(), std::array{control::Label{"mics", 0, "Kick"}}));
  FileSteps steps{{"sheet", "crew", Patch{.edits = {{Verb::add, "amp", 2, "mics"}}, .purpose = "import"}},
                  {{.file = to_document(labelled)}},
                  plant.desk().show()->version,
                  {"*"}};
  steps.request.has_new_id = true;
  const control::Reply queued = plant.run(steps);
  EXPECT_EQ(queued.outcome, Outcome::pending) << queued.reason;
  for (NodeId id = 0; id < plant.model.controller().id; ++id) plant.model.node(id).power_on();
  plant.model.run_for(5s);
  EXPECT_THAT(plant.desk().reply("sheet").value(), IsAcknowledged());
}

/// A sheet whose label has been taken, and whose patch has not.
class HalfDone : public testing::Test {
 protected:
  HalfDone() {
    const StepReply first = go_on(plant.desk(), steps);
    EXPECT_EQ(std::pair(first.step, first.reply.outcome), std::pair(Step::apply, Outcome::unavailable));
  }

  void restart(const std::optional<Contents>& store = {}) {
    plant.model.run_for(1s);
    plant.model.controller().power_off();
    if (store) plant.model.store().contents = *store;
    plant.model.controller().power_on();
    while (!plant.desk().leadership().leading) plant.model.run_for(1ms);
  }
  std::string on_its_output() {
    for (const control::Edit& route : snapshot_of(plant.desk().devices(), {}).routes) {
      if (route.receiver == "amp" && route.output == 2 && route.verb == Verb::add) return route.stream;
    }
    return {};
  }

  void lock() {
    ASSERT_THAT(plant.ask(Patch{.settings = {{"amp", 2, 1, control::Setting::lock, 1}}}), IsAcknowledged());
  }

  RunningPlant plant{parsed(std::string(kGig).insert(kGig.find(R"({ name = "amp")"),
                                                     R"({ name = "wedge", kind = "amplifier", outputs = 2 }, )"))};
  FileSteps steps{
      {"sheet", "crew", Patch{.edits = {{Verb::add, "amp", 2, "mics"}}, .purpose = "import"}},
      {{.file = to_document(sound(with_labels(plant.show(), std::array{control::Label{"mics", 0, "Kick"}})))}},
      plant.desk().show()->version};
};

TEST_F(HalfDone, IsSupersededForWhoeverAsksIfItsPatchIsRefused) {
  lock();
  for (const bool loses_store : {false, true, false}) {
    EXPECT_EQ(plant.run(steps).outcome, Outcome::superseded);
    EXPECT_EQ(plant.desk().reply("sheet").value().outcome, Outcome::superseded);
    plant.model.controller().power_off();
    if (loses_store) plant.model.store().contents.clear();
    plant.model.controller().power_on();
    plant.model.run_for(3s);
  }
}

TEST_F(HalfDone, IsInTheLogOnceItIsSuperseded) {
  lock();
  ASSERT_EQ(plant.run(steps).outcome, Outcome::superseded);
  const control::LogEntry last = plant.desk().log(0, 100).back();
  EXPECT_EQ(last.id, "sheet");
  EXPECT_EQ(last.outcome, Outcome::superseded);
}

TEST_F(HalfDone, HasItsEditLoggedWithWhatThatWaitsForNow) {
  plant.model.node(0).disk.full = true;
  plant.model.run_for(2s);
  EXPECT_THAT(plant.desk().log(0, 1).at(0).reason, HasSubstr("wedge: the disk is full"));
}

TEST_F(HalfDone, IsNotHeldUpByAnotherRacksFullDisk) {
  plant.model.node(0).disk.full = true;
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_THAT(plant.desk().log(0, 1).at(0).reason, HasSubstr("wedge: the disk is full"));
}

TEST_F(HalfDone, StoresNothingAndPatchesNothingUntilItIsSentAgain) {
  restart();
  plant.model.run_for(10s);
  EXPECT_THAT(plant.desk().memos(), testing::IsEmpty());
  EXPECT_EQ(on_its_output(), "");
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_EQ(on_its_output(), "mics");
}

TEST_F(HalfDone, GoesOnFromItsPatchThoughTheStoreIsLost) {
  restart(Contents{});
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_EQ(on_its_output(), "mics");
  EXPECT_EQ(plant.desk().show()->version, steps.base + 1);
}

TEST_F(HalfDone, GivesAnOutputTheDelayOfItsRowThoughSomebodyHasSetAnotherMeanwhile) {
  const auto delay = [&] { return snapshot_of(plant.desk().devices()).outputs.at("amp")[2].delay_samples; };
  auto& patch = std::get<Patch>(steps.request.action);
  patch.edits[0].channels = 1;
  steps.unnamed_delays = {{0, 0}};
  name_changed_delays(patch, steps.unnamed_delays, plant.desk().devices());
  EXPECT_FALSE(patch.edits[0].delay_samples);
  must_take(plant.ask(Patch{{{Verb::add, "amp", 2, "mix", 0, 1, 2415}}}));
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_EQ(delay(), 0);
}

TEST(ASheet, ForAnInstalledPlantThatIsOffGoesOnAfterARestart) {
  RunningPlant plant(parsed(kGig));
  plant.model.real().controller.sends_beacons = true;
  const auto restart = [&](bool is_plant_on) {
    for (NodeId id = 0; id < plant.model.controller().id; ++id) plant.model.node(id).cut = {!is_plant_on, !is_plant_on};
    plant.model.controller().reboot();
    plant.model.run_for(6s);
  };
  restart(false);
  FileSteps steps{
      {"sheet", "crew", Patch{.edits = {{Verb::add, "amp", 2, "mics"}}, .purpose = "import"}},
      {{.file = to_document(sound(with_labels(plant.show(), std::array{control::Label{"mics", 0, "Kick"}})))}},
      plant.desk().show()->version,
      {"*"}};
  steps.request.has_new_id = true;
  go_on(plant.desk(), steps);
  plant.model.run_for(1s);
  restart(true);
  EXPECT_THAT(plant.run(steps), IsAcknowledged());
  EXPECT_THAT(plant.show().streams[1].labels.texts, ElementsAre("Kick"));
}

TEST_F(HalfDone, IsNotAcknowledgedWithoutItsLabel) {
  for (NodeId id = 0; id < plant.model.controller().id; ++id) plant.model.node(id).cut = {true, true};
  plant.model.run_for(1s);
  const Contents uncommitted = plant.model.store().contents;
  restart(Contents{});
  for (NodeId id = 0; id < plant.model.controller().id; ++id) plant.model.node(id).cut = {};
  ASSERT_THAT(plant.apply(parsed(kGig)), IsAcknowledged());
  restart(uncommitted);
  plant.model.run_for(3s);
  steps.base = plant.desk().show()->version;
  EXPECT_EQ(plant.run(steps).outcome, Outcome::superseded);
}

}  // namespace
}  // namespace corvane::patch_files::test
