// A show that changes while it plays: applies, other files and disks, and spares. Some faults are planted, to prove the
// checker.
#include <gmock/gmock.h>

#include <fstream>

#include "checker/check.hpp"
#include "plant/show_edits.hpp"
#include "show/export.hpp"

namespace corvane::test {
namespace {

const Replacements kRenamedClock{{R"(name = "gm", switch)", R"(name = "clock", was = "gm", switch)"}};

/// The keepers are then gm, desk and amp.
const Replacements kWedgeIsNoKeeper{
    {R"({ name = ["amp", "wedge"],)", R"({ name = "amp", kind = "amplifier", switch = "stage", outputs = 4 },
  { name = "wedge", keeper = false,)"}};

/// The keepers are then gm, desk and wedge, so a new leader's first apply does not wait for amp.
const Replacements kAmpIsNoKeeper{
    {R"({ name = ["amp", "wedge"],)",
     R"({ name = "amp", keeper = false, kind = "amplifier", switch = "stage", outputs = 4 },
  { name = "wedge",)"}};

const Replacements kSwappedNames{{R"(name = "mix")", R"(name = "talkback", was = "mix")"},
                                 {R"({ name = "talkback", from)", R"({ name = "mix", was = "talkback", from)"},
                                 {R"(stream = "mix")", R"(stream = "talkback")"}};

/// The controller is back at 7 s, with that `disk`.
std::string wedge_misses_the_rename(std::string_view disk) {
  return fmt::format(R"({{ at = "1.5s", for = "4.5s", do = "cut", node = "wedge", traffic = "control" }},
    {{ at = "5s", do = "apply-show", file = "swapped.toml" }},
    {{ at = "5.9s", for = "1.1s", do = "power-off", node = "control", disk = "{}" }},)",
                     disk);
}

constexpr std::string_view kPatchAndSave = R"(
  { at = "3s", do = "add-route", node = "wedge", stream = "talkback", output = 3 },
  { at = "3.5s", do = "save-scene", node = ["amp", "wedge"], scene = "one" },)";

/// The verdict once the last `old` in a node's evidence has been changed.
checker::Report with_planted(const Rehearsal& run, const std::string& node, std::string_view old,
                             std::string_view with) {
  const std::filesystem::path path = run.folder() / "evidence" / "nodes" / (node + ".txt");
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  std::ofstream(path) << text.replace(text.rfind(old), old.size(), with);
  return checker::check({run.folder()}).value();
}

TEST_F(ShowEdits, AGuestDeskIsAddedAndNothingElseLosesASample) {
  write("guest.toml", kGuest);
  const Rehearsal run = play(R"({ at = "4s", do = "apply-show", file = "guest.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"dj"});
  EXPECT_EQ(ends_playing(run, "guest"), Names{"mix"});
  EXPECT_TRUE(played_throughout(run, "amp"));
}

/// The stage's trunk has room for one stream, and the file moves it from the amplifier's mix to the wedge's talkback.
class TightTrunk : public ShowEdits {
 protected:
  TightTrunk() {
    start_with("tight.toml", with_routes(R"({ stream = "mix", to = "amp" })"));
    write("moved.toml", with_routes(R"({ stream = "talkback", to = "wedge" })"));
  }

  static Replacements with_routes(std::string_view routes) {
    return {{R"(uplink = "core")", R"(uplink = "core", link = { rate = "10M" })"},
            {R"(name = "Gig")", "name = 'Gig'\nlatency = '20ms'"},
            {R"(name = "mix")", R"(name = "mix", channels = 4)"},
            {R"(name = "talkback")", R"(name = "talkback", channels = 4)"},
            {R"({ stream = "mix", to = "amp" })", routes}};
  }
};

TEST_F(TightTrunk, AnApplyIsNotGivenTheRoomOfARemovalThatIsPending) {
  const Rehearsal run = play(R"({ at = "3s", for = "4s", do = "cut", node = "amp", traffic = "control" },
    { at = "3.5s", do = "remove-route", node = "amp", output = 1 },
    { at = "4s", do = "apply-show", file = "moved.toml" },
    { at = "9s", do = "apply-show", file = "moved.toml" })");
  EXPECT_EQ(outcomes(run), (std::vector{control::Outcome::refused, kAcknowledged, kAcknowledged}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(TightTrunk, ARemovedReceiverKeepsItsRoomUntilItHasFallenSilent) {
  Replacements less = with_routes("");
  less.emplace_back(R"(["amp", "wedge"])", R"("wedge")");
  write("less.toml", less);
  for (const char* restart : {"", R"({ at = "5s", for = "100ms", do = "power-off", node = "control" },)"}) {
    const Rehearsal run =
        play(std::string(restart) + R"({ at = "3s", for = "6s", do = "cut", node = "amp", traffic = "control" },
      { at = "3.5s", do = "apply-show", file = "less.toml", remove_routes = true },
      { at = "7s", do = "add-route", node = "wedge", stream = "talkback", output = 1 },
      { at = "11s", do = "add-route", node = "wedge", stream = "talkback", output = 1 })");
    EXPECT_EQ(outcomes(run), (std::vector{control::Outcome::refused, kAcknowledged, kAcknowledged})) << restart;
  }
}

TEST_F(TightTrunk, ARemovalThatHasEndedTakesNoRoomAgainWhenTheStoreIsLost) {
  Replacements less = with_routes("");
  less.emplace_back(R"(["amp", "wedge"])", R"("wedge")");
  write("less.toml", less);
  for (const char* disk : {"empty", "older"}) {
    for (const char* when : {"6.5s", "9s"}) {
      const Rehearsal run =
          play(fmt::format(R"({{ at = "3s", do = "apply-show", file = "less.toml", remove_routes = true }},
        {{ at = "5s", do = "power-off", node = "amp" }},
        {{ at = "6s", for = "1s", do = "power-off", node = "control", disk = "{}" }},
        {{ at = "{}", do = "add-route", node = "wedge", stream = "talkback", output = 1 }})",
                           disk, when));
      EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged)) << disk << when;
      EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"}) << disk << when;
    }
  }
}

TEST_F(TightTrunk, ARetryAfterALostStoreDoesNotEndARemovalThatIsPending) {
  Replacements less = with_routes("");
  less.emplace_back(R"(["amp", "wedge"])", R"("wedge")");
  write("less.toml", less);
  const Rehearsal run = play(R"({ at = "2s", do = "cut", node = "amp", traffic = "control" },
    { at = "2.5s", do = "apply-show", file = "less.toml", remove_routes = true },
    { at = "3s", do = "apply-show", file = "less.toml" },
    { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "8.5s", for = "100ms", do = "power-off", node = "control" },
    { at = "10s", do = "add-route", node = "wedge", stream = "talkback", output = 1 })");
  EXPECT_EQ(outcomes(run), (std::vector{kAcknowledged, control::Outcome::refused}));
}

TEST_F(TightTrunk, AfterALostStoreAnApplyWaitsForAReceiverThatMayFillIt) {
  start_with("none.toml", with_routes(""));
  const Rehearsal run = play(R"({ at = "3s", do = "add-route", node = "amp", stream = "mix", output = 1 },
    { at = "4s", for = "5s", do = "cut", node = "amp", traffic = "control" },
    { at = "4.1s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "6s", do = "apply-show", file = "moved.toml" })");
  EXPECT_EQ(outcomes(run), (std::vector{kAcknowledged, control::Outcome::refused}));
}

TEST_F(ShowEdits, AGuestThatIsPluggedInEarlyGoesByItsFileUntilTheApply) {
  write("guest.toml", kGuest);
  const Rehearsal run = play(R"({ at = "3s", do = "power-on", node = "guest" },
    { at = "9s", do = "apply-show", file = "guest.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "guest"), Names{"mix"});
}

TEST_F(ShowEdits, ASceneThatWasSavedBeforeAGuestCameLeavesItsRoutesAlone) {
  write("guest.toml", kGuest);
  const Rehearsal run = play(R"({ at = "3s", do = "save-scene", scene = "one" },
    { at = "4s", do = "apply-show", file = "guest.toml" },
    { at = "8s", do = "recall-scene", scene = "one" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "guest"), Names{"mix"});
}

TEST_F(ShowEdits, AControllerWhoseStoreLosesAGuestTakesTheNextApply) {
  write("guest.toml", kGuest);
  write("click.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "guest.toml" },
    { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "6.1s", do = "apply-show", file = "click.toml", remove_routes = true },
    { at = "9s", do = "apply-show", file = "guest.toml", remove_routes = true })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run).back(), kAcknowledged);
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"dj-2"});  // it was removed, so it is another stream now
}

TEST_F(ShowEdits, AnApplyWaitsForItsRouteThoughAPendingEditAskedForTheSame) {
  write("more.toml", {{"route = [", R"(route = [{ stream = "talkback", to = "wedge", output = 3 }, )"}});
  const Rehearsal run = play(R"({ at = "3s", for = "3s", do = "freeze", node = "wedge" },
    { at = "4s", do = "add-route", node = "wedge", stream = "talkback", output = 3 },
    { at = "5s", do = "apply-show", file = "more.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  for (const auto& told : run.facts<evidence::Told>("")) EXPECT_GE(told.took, 1s);
}

TEST_F(ShowEdits, AnApplyWaitsForItsRouteThoughAWiderOneIsAboutToSwitch) {
  write("more.toml", {{"route = [", R"(route = [{ stream = "talkback", to = "wedge", output = 3, channels = 1 }, )"}});
  const Rehearsal run = play(R"(
    { at = "4s", do = "add-route", node = "wedge", stream = "talkback", output = 3, together = true },
    { at = "4.01s", do = "apply-show", file = "more.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_TRUE(played_throughout(run, "wedge"));
}

TEST_F(ShowEdits, WhenBothCopiesOfATableAreLostTheRoutesAreThoseOfTheLatestFile) {
  write("none.toml",
        {{R"(route = [{ stream = "mix", to = "amp" }])", R"(route = [{ stream = "mix", to = "wedge" }])"}});
  const Rehearsal run = play(R"({ at = "2s", do = "swap-route", node = "amp", output = 1, stream = "talkback" },
    { at = "3s", do = "apply-show", file = "none.toml" },
    { at = "4s", for = "100ms", do = "power-off", node = ["control", "amp"], disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
}

TEST_F(ShowEdits, AnApplyWaitsToRemoveARouteThoughAPendingEditSeemsToHaveReplacedIt) {
  write("none.toml", {{R"(route = [{ stream = "mix", to = "amp" }])", ""}});
  const Rehearsal run = play(R"({ at = "3s", for = "3s", do = "freeze", node = "amp" },
    { at = "4s", do = "remove-route", node = "amp" },
    { at = "5s", do = "apply-show", file = "none.toml", remove_routes = true })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  for (const auto& told : run.facts<evidence::Told>("")) EXPECT_GE(told.took, 1s);
}

TEST_F(ShowEdits, RoutesAndScenesOutliveTwoRenames) {
  write("second.toml", {{R"(name = "talkback")", R"(name = "shout", was = "talkback")"}});
  write("third.toml", {{R"(name = "talkback")", R"(name = "comms", was = "shout")"}});
  const Rehearsal run = play(std::string(kPatchAndSave) + R"(
    { at = "4s", do = "apply-show", file = "second.toml" },
    { at = "5s", do = "apply-show", file = "third.toml" },
    { at = "6s", do = "remove-route", node = "wedge" },
    { at = "7s", for = "100ms", do = "power-off", node = ["wedge", "control"] },
    { at = "10s", do = "recall-scene", scene = "one" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack, Promise::keep}));
  EXPECT_EQ(outcomes(run), std::vector(6, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(ShowEdits, ARequestEndsAtARemovedReceiverWhoseNameIsGivenToAnotherAndChangedAtOnce) {
  write("none.toml", {{R"(["amp", "wedge"])", R"("amp")"}});
  write("again.toml", {});
  write("renamed.toml", {{R"({ name = ["amp", "wedge"],)",
                          R"({ name = "fill", was = "wedge", kind = "amplifier", switch = "stage", outputs = 4 },
                             { name = "amp",)"}});
  const Rehearsal run = play(R"(
    { at = "2s", for = "5s", do = "power-off", node = "wedge" },
    { at = "3s", do = "add-route", node = "wedge", stream = "talkback", output = 3 },
    { at = "4s", do = "apply-show", file = "none.toml", remove_routes = true },
    { at = "4s", do = "apply-show", file = "again.toml", remove_routes = true },
    { at = "4s", do = "apply-show", file = "renamed.toml", remove_routes = true })");
  EXPECT_EQ(outcomes(run).size(), 4);
}

/// A patch for the wedge is pending in most copies of the store, and is acknowledged at about 4.5 s.
class AnOldStoresPatch : public ShowEdits {
 protected:
  AnOldStoresPatch() { write("none.toml", {{R"(["amp", "wedge"])", R"("amp")"}}); }

  void expect_it_to_keep_its_word(const std::string& later) {
    std::size_t repeats = 0;
    for (std::uint64_t seed = 1; seed <= 4; ++seed) {
      const Rehearsal run = play(R"({ at = "1.5s", for = "2.5s", do = "cut", node = "wedge", traffic = "control" },
        { at = "1.6s", do = "add-route", node = "wedge", stream = "talkback", output = 3 },
        { at = "1.7s", do = "delay-route", node = "amp", output = 1, every = "50ms", times = 40 },)" +
                                     later,
                                 {.seed = seed});
      const evidence::NameKey patch = run.facts<evidence::Requested>("control").at(0).request;
      std::vector<control::Outcome> words;
      for (const auto& reply : run.facts<evidence::Replied>("control")) {
        if (reply.request == patch && reply.outcome != control::Outcome::pending) words.push_back(reply.outcome);
      }
      EXPECT_THAT(words, testing::Each(kAcknowledged)) << seed;
      EXPECT_EQ(run.report().routes.pending, 0) << seed;
      repeats += words.size() > 1;
    }
    EXPECT_GT(repeats, 0) << "no old store had it pending";
  }
};

TEST_F(AnOldStoresPatch, KeepsItsWordThoughThatStoreRemovesItsReceiverUnheard) {
  for (const char* fault : {R"(do = "cut", traffic = "control")", R"(do = "power-off")"}) {
    expect_it_to_keep_its_word(fmt::format(R"({{ at = "5.5s", for = "4.5s", node = "wedge", {} }},
      {{ at = "5.6s", for = "100ms", do = "power-off", node = "control", disk = "older" }},
      {{ at = "8s", do = "apply-show", file = "none.toml", remove_routes = true }})",
                                           fault));
  }
}

TEST_F(AnOldStoresPatch, KeepsItsWordThoughThatStoreIsToldThatItsReceiverIsOff) {
  expect_it_to_keep_its_word(R"({ at = "5.5s", for = "4.5s", do = "power-off", node = "wedge" },
    { at = "5.6s", for = "100ms", do = "power-off", node = "control", disk = "older" },
    { at = "8s", do = "apply-show", file = "none.toml", remove_routes = true, switched_off = true })");
}

TEST_F(AnOldStoresPatch, KeepsItsWordThroughARestartWhileItsRemovedReceiverIsAway) {
  expect_it_to_keep_its_word(R"({ at = "5.5s", do = "apply-show", file = "none.toml", remove_routes = true },
    { at = "6.4s", for = "3.5s", do = "power-off", node = "wedge" },
    { at = "6.5s", for = "100ms", do = "power-off", node = "control", disk = "older" },
    { at = "8.5s", for = "100ms", do = "power-off", node = "control" })");
}

TEST_F(AnOldStoresPatch, KeepsItsWordThoughNoDeviceShowsThatStoreToBeOld) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const Rehearsal run = play(R"({ at = "1.5s", for = "2.5s", do = "cut", node = "wedge", traffic = "control" },
      { at = "1.6s", do = "add-route", node = "wedge", stream = "talkback", output = 3 },
      { at = "1.7s", do = "delay-route", node = "wedge", output = 3, every = "50ms", times = 40 },
      { at = "5.5s", do = "power-off", node = "wedge" },
      { at = "5.6s", for = "100ms", do = "power-off", node = "control", disk = "older" },
      { at = "8s", do = "apply-show", file = "none.toml", remove_routes = true, switched_off = true })",
                               {.seed = seed});
    std::set<evidence::NameKey> acknowledged;
    for (const auto& reply : run.facts<evidence::Replied>("control")) {
      if (reply.outcome == kAcknowledged) acknowledged.insert(reply.request);
      ASSERT_FALSE(reply.outcome == control::Outcome::superseded && acknowledged.contains(reply.request)) << seed;
    }
  }
}

TEST_F(ShowEdits, APatchForADeadReceiverEndsWithItsRemovalAfterARestartOrALostStore) {
  write("none.toml", {{R"(["amp", "wedge"])", R"("amp")"}});
  // An empty store cannot know that the rack never took it.
  for (const auto& [disk, ending] :
       {std::pair("kept", control::Outcome::superseded), std::pair("empty", control::Outcome::unavailable)}) {
    const Rehearsal run = play(fmt::format(R"({{ at = "2s", do = "power-off", node = "wedge" }},
      {{ at = "2.5s", do = "add-route", node = "wedge", stream = "talkback", output = 3 }},
      {{ at = "3s", for = "100ms", do = "power-off", node = "control", disk = "{}" }},
      {{ at = "7s", do = "apply-show", file = "none.toml", remove_routes = true, switched_off = true }})",
                                           disk));
    EXPECT_THAT(outcomes(run), testing::UnorderedElementsAre(ending, kAcknowledged)) << disk;
  }
}

TEST_F(ShowEdits, ASaveEndsAtAReceiverThatOnlyTheFileOfAControllerWithAnEmptyStoreHad) {
  write("more.toml", {{R"("amp", "wedge")", R"("amp", "wedge", "fill")"}});
  const Rehearsal run = play(R"(
    { at = "3s", for = "100ms", do = "power-off", node = "control", disk = "empty", show = "more.toml" },
    { at = "3s", for = "6s", do = "cut", node = "control", traffic = "control" },
    { at = "3.2s", do = "save-scene", node = ["amp", "fill"], scene = "one" })");
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged}) << "it is forgotten, and sent again";
  EXPECT_EQ(run.report().routes.pending, 0);
}

TEST_F(ShowEdits, ARecallThatARemovedReceiverNeverTookStaysSupersededThoughTheStoreIsLost) {
  write("none.toml", {{R"(["amp", "wedge"])", R"("amp")"}});
  std::size_t copies = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const Rehearsal run = play(R"(
      { at = "1.5s", do = "save-scene", node = ["amp", "wedge"], scene = "one" },
      { at = "1.8s", do = "power-off", node = "wedge" },
      { at = "2s", do = "recall-scene", scene = "one" },
      { at = "2.5s", do = "apply-show", file = "none.toml", remove_routes = true },
      { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" })",
                               {.seed = seed, .late_copies_until = 11s});
    const evidence::NameKey recall = run.facts<evidence::Requested>("control").at(1).request;
    for (const auto& reply : run.facts<evidence::Replied>("control")) {
      if (reply.request != recall) continue;
      EXPECT_NE(reply.outcome, control::Outcome::acknowledged) << seed;
      copies += reply.outcome == control::Outcome::superseded;
    }
  }
  EXPECT_GT(copies, 8) << "no late copy met the empty store";
}

TEST_F(ShowEdits, AnApplyRemovesRoutesOnlyWhenToldTo) {
  write("less.toml", kNoTalkback);
  const std::string apply = std::string(kPatchAndSave) + R"({ at = "5s", do = "apply-show", file = "less.toml")";
  const Rehearsal refused = play(apply + " }");
  EXPECT_TRUE(refused.holds({Promise::play}));
  EXPECT_EQ(outcomes(refused).back(), control::Outcome::refused);
  EXPECT_EQ(ends_playing(refused, "wedge"), Names{"talkback"});

  const Rehearsal told = play(apply + ", remove_routes = true }");
  EXPECT_TRUE(told.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(told).back(), kAcknowledged);
  EXPECT_EQ(ends_playing(told, "wedge"), Names{});
}

TEST_F(ShowEdits, ASenderThatBootsWithAnEditedFileAndNoControllerGivesAReportedSilence) {
  write("click.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "4s", do = "power-off", node = "control" },
    { at = "5s", for = "1s", do = "power-off", node = "desk", show = "click.toml", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
  EXPECT_EQ(run.facts<media::Gap>("amp").back().cause, media::GapCause::wrong_stream);
}

TEST_F(ShowEdits, AnAmplifierWithAnotherLatencyInItsFilePlaysWithTheRest) {
  write("slow.toml", {{"switch = [", "latency = '54ms'\nswitch = ["}});
  const Rehearsal run =
      play(R"({ at = "5s", for = "1s", do = "power-off", node = "amp", show = "slow.toml", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, ANodeWhoseFileHasOtherVotersKeepsItsClockWhenItGetsTheShow) {
  write("voters.toml", {{"switch = [", "voters = 'devices'\nswitch = ["},
                        {R"(["amp", "wedge"])", R"(["amp", "wedge", "fill-{1..4}"])"}});
  for (const char* node : {"amp", "gm"}) {
    const Rehearsal run = play(fmt::format(R"({{ at = "2s", for = "5s", do = "power-off", node = "control" }},
      {{ at = "2.5s", for = "100ms", do = "power-off", node = "{}", show = "voters.toml", disk = "empty" }})",
                                           node));
    EXPECT_TRUE(run.holds({Promise::play, Promise::time, Promise::slew})) << node;
    for (const auto& stopped : run.facts<evidence::RouteStopped>("amp"))
      ADD_FAILURE() << seconds(stopped.when - TrueTime{});
    for (const auto& status : run.facts<timing::ClockStatus>(node)) {
      EXPECT_TRUE(status.when < TrueTime{} + 6s || status.reason != timing::Reason::no_show_time) << node;
    }
    EXPECT_EQ(run.facts<timing::ClockStatus>("amp").back().state, timing::LockState::locked) << node;
  }
}

// ---- A name that is used again

const Replacements kRenamed{{R"(name = "mix")", R"(name = "support", was = "mix")"},
                            {R"(stream = "mix")", R"(stream = "support")"}};
const Replacements kReused{{R"(name = "mix")", R"(name = "support", was = "mix", from = "desk" }, { name = "mix")"},
                           {R"(stream = "mix")", R"(stream = "support")"}};
const Replacements kTidied{{R"(name = "mix")", R"(name = "support", from = "desk" }, { name = "mix")"}};

/// With no controller and nothing on its disk.
std::string boots_alone(std::string_view node, std::string_view file) {
  return fmt::format(R"({{ at = "5s", do = "power-off", node = "control" }},
    {{ at = "5.5s", for = "1s", do = "power-off", node = "{}", show = "{}", disk = "empty" }},)",
                     node, file);
}

/// A rack that has lost its table withholds the packets that it takes for its route's, and refuses any others.
bool ends_taking_the_mix(const Rehearsal& run, std::string_view booted) {
  if (booted != "amp") return ends_playing(run, "amp") == Names{"mix"};
  const auto gap = run.facts<media::Gap>("amp").back();
  return gap.cause == media::GapCause::no_table && run.show().streams[gap.stream].name == "mix" &&
         gap.when > TrueTime{} + 11500ms;
}

constexpr auto kApplied = R"({ at = "3s", do = "apply-show", file = "applied.toml" },)";

TEST_F(ShowEdits, AFileThatHasLostItsWasNeverPlaysTheNewStreamForTheOld) {
  write("tidied.toml", kTidied);
  for (const Replacements& applied : {kReused, kRenamed}) {
    write("applied.toml", applied);
    for (const char* node : {"desk", "amp"}) {
      SCOPED_TRACE(node);
      const Rehearsal run = play(kApplied + boots_alone(node, "tidied.toml"));
      EXPECT_TRUE(run.holds({Promise::play}));
      EXPECT_EQ(ends_playing(run, "amp"), Names{});
      EXPECT_EQ(run.facts<media::Gap>("amp").back().cause, media::GapCause::wrong_stream);
    }
  }
}

TEST_F(ShowEdits, NorDoesItWithAnEndThatHasNeverHeardOfTheRename) {
  write("applied.toml", kRenamed);
  write("tidied.toml", kTidied);
  write("first.toml", {});
  for (const auto& [tidied, other] : {std::pair("desk", "amp"), std::pair("amp", "desk")}) {
    const auto away = [name = other](std::string_view how) {
      return fmt::format(R"({{ at = "2.9s", for = "3s", node = "{}", {} }},)", name, how);
    };
    std::vector nights{away("do = 'cut'"), away("do = 'power-off'"), boots_alone(other, "first.toml")};
    if (std::string_view(other) == "amp") nights.push_back(away("do = 'cut', traffic = 'control'"));
    for (const std::string& unaware : nights) {
      SCOPED_TRACE(unaware);
      const Rehearsal run = play(kApplied + unaware + boots_alone(tidied, "tidied.toml"));
      EXPECT_NE(run.report().verdict(Promise::play), checker::Verdict::broken);
      EXPECT_EQ(ends_playing(run, "amp"), Names{});
      EXPECT_EQ(run.facts<media::Gap>("amp").back().cause, media::GapCause::wrong_stream);
    }
  }
}

// A stream that is added again has a second uid, and a file gives that to a new stream whose name is another's `was`.
TEST_F(ShowEdits, NorDoesAFileThatKeepsItsWasIfTheStreamHasBeenRemovedAndAddedAgain) {
  write("less.toml", {{R"({ name = "mix", from = "desk" }, )", ""}, {R"({ stream = "mix", to = "amp" })", ""}});
  write("applied.toml", {});
  write("reused.toml", kReused);
  const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "less.toml", remove_routes = true },)" +
                             (kApplied + boots_alone("desk", "reused.toml")));
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
  EXPECT_EQ(run.facts<media::Gap>("amp").back().cause, media::GapCause::wrong_stream);
}

TEST_F(ShowEdits, NorDoesTheNewStreamOfAnAppliedFileThatIsNoExport) {
  write("applied.toml", {kReused[0]});
  for (const char* node : {"desk", "amp"}) {
    const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "applied.toml", remove_routes = true },)" +
                               boots_alone(node, "applied.toml"));
    EXPECT_TRUE(run.holds({Promise::play})) << node;
    EXPECT_EQ(ends_playing(run, "amp"), Names{}) << node;
    EXPECT_EQ(run.facts<media::Gap>("amp").back().cause, media::GapCause::wrong_stream);
  }
}

TEST_F(ShowEdits, NorDoesItIfNoControllerHadTheRenameAndTheRoutesHaveGoneWithIt) {
  write("tidied.toml", {kTidied[0], kRenamed[1]});
  const Rehearsal run = play(boots_alone("desk", "tidied.toml"));
  EXPECT_NE(run.report().verdict(Promise::play), checker::Verdict::broken);
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
}

// Both ends see just what they see if the file only adds a stream, so that is silent too: see docs/reference/limits.md.
TEST_F(ShowEdits, NorDoesItIfBothEndsMissedTheRenameAndTheFileAddsARoute) {
  write("applied.toml", kRenamed);
  write("tidied.toml", {kTidied[0], {"route = [", R"(route = [{ stream = "mix", to = "wedge" }, )"}});
  const Rehearsal run = play(R"({ at = "2.9s", do = "cut", node = ["desk", "amp"], traffic = "control" },)" +
                             (kApplied + boots_alone("desk", "tidied.toml")));
  EXPECT_NE(run.report().verdict(Promise::play), checker::Verdict::broken);
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
}

TEST_F(ShowEdits, NorOnceTheSenderHearsAControllerThatHasNotHadTheRename) {
  write("tidied.toml", {kTidied[0], {"route = [", R"(route = [{ stream = "mix", to = "wedge" }, )"}});
  const Rehearsal run = play(R"({ at = "1s", for = "4s", do = "power-off", node = "control" },
    { at = "1s", do = "cut", node = "amp", traffic = "control" },
    { at = "2s", for = "1s", do = "power-off", node = "amp", show = "tidied.toml", disk = "empty" })");
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
}

TEST_F(ShowEdits, NorWhileAControllerThatIsBackHasSentTheSettingsButNotYetTheTable) {
  write("applied.toml", kReused);
  write("tidied.toml", {kTidied[0], {R"(to = "amp")", R"(to = "amp", output = 3)"}});
  for (const char* nodes : {R"("amp")", R"(["amp", "desk"])"}) {
    const Rehearsal run =
        play(kApplied + fmt::format(R"({{ at = "5s", for = "4s", do = "cut", node = "control", traffic = "control" }},
      {{ at = "5s", for = "0.3s", do = "power-off", node = {}, show = "tidied.toml", disk = "empty" }})",
                                    nodes));
    EXPECT_TRUE(run.holds({Promise::play})) << nodes;
    EXPECT_EQ(ends_playing(run, "amp").size(), 1u) << nodes;
    // The file's route is silent from when the desk sends the old stream until the table takes the route away.
    const auto gap = run.facts<media::Gap>("amp").back();
    EXPECT_EQ(gap.cause, media::GapCause::wrong_stream) << nodes;
    for (const auto& played : run.facts<evidence::Played>("amp"))
      EXPECT_TRUE(played.output == 0 || played.stamp + played.samples <= media::SampleTime{48 * gap.first}) << nodes;
  }
}

TEST_F(ShowEdits, AFileThatGivesANameToAThirdStreamDoesNotPlayTheSecondForIt) {
  const std::pair first{"stream = [", R"(stream = [{ name = "support", was = "mix", from = "desk" }, )"};
  const std::pair kept{R"(stream = "mix")", R"(stream = "support")"};
  write("second.toml", {first, kept});
  write("third.toml", {first,
                       kept,
                       {"stream = [", R"(stream = [{ name = "band", was = "mix", from = "desk" }, )"},
                       {"route = [", R"(route = [{ stream = "mix", to = "wedge" }, )"}});
  const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "second.toml" },
    { at = "5s", for = "4s", do = "power-off", node = "control" },
    { at = "5.5s", for = "0.3s", do = "power-off", node = "wedge", show = "third.toml", disk = "empty" },
    { at = "10s", do = "apply-show", file = "third.toml" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "wedge").size(), 1u);
}

TEST_F(ShowEdits, AnEndWithTheFirstFileOrAnExportPlaysThoughItsSenderHasOtherStreamsSince) {
  write("first.toml", {});
  std::ofstream(files_.path() / "export.toml") << to_toml(show_);
  write("applied.toml", kClickFirst);
  write("less.toml", kNoTalkback);
  const std::string applies = kApplied + std::string(R"({ at = "4s", do = "apply-show", file = "less.toml" },)");
  for (const char* file : {"first.toml", "export.toml"}) {
    for (const char* node : {"desk", "amp"}) {
      const Rehearsal run = play(applies + boots_alone(node, file));
      EXPECT_TRUE(ends_taking_the_mix(run, node)) << node << " " << file;
      for (const auto& gap : run.facts<media::Gap>("amp"))
        EXPECT_TRUE(gap.when < TrueTime{} + 9s || gap.cause == media::GapCause::no_table) << node << " " << file;
    }
  }
}

TEST_F(ShowEdits, NorWhereBothEndsMissedTheRenameAndTheFileReadsAsAnHonestOne) {
  write("applied.toml", kRenamed);
  write("tidied.toml", kTidied);
  // Both miss the rename, and to both it looks as if the controller had died before a stream was added to the file.
  const Rehearsal run = play(R"({ at = "2.9s", do = "cut", node = ["desk", "amp"], traffic = "control" },)" +
                             (kApplied + boots_alone("desk", "tidied.toml")));
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
  EXPECT_EQ(run.facts<media::Gap>("amp").back().cause, media::GapCause::wrong_stream);
  EXPECT_NE(run.report().verdict(Promise::play), checker::Verdict::broken);
}

TEST_F(ShowEdits, AWasThatMayMeanEitherHolderOfAReusedNameIsNotTrusted) {
  write("applied.toml", kReused);
  write("other.toml", {{R"(name = "mix")", R"(name = "lead", was = "mix", from = "desk" }, { name = "mix")"}});
  const Rehearsal run = play(kApplied + boots_alone("desk", "other.toml"));
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
}

TEST_F(ShowEdits, TheControllersReturnEndsTheSilenceOfAMistakenFile) {
  write("applied.toml", kReused);
  write("tidied.toml", kTidied);
  const Rehearsal run =
      play(kApplied + boots_alone("desk", "tidied.toml") + R"({ at = "9s", do = "power-on", node = "control" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, AnEndWithTheFirstFileStillPlaysARenamedStream) {
  for (const auto& [applied, booted] : {std::pair(kRenamed, Replacements{}), std::pair(kReused, Replacements{})}) {
    write("applied.toml", applied);
    write("booted.toml", booted);
    for (const char* node : {"desk", "amp"}) {
      const Rehearsal run = play(kApplied + boots_alone(node, "booted.toml"));
      EXPECT_TRUE(run.holds({Promise::play}));
      EXPECT_TRUE(ends_taking_the_mix(run, node)) << node;
    }
  }
}

TEST_F(ShowEdits, AStreamThatWasRemovedAndAddedAgainCanBeRenamedAndItsNameReused) {
  write("less.toml", kNoTalkback);
  write("again.toml", {});
  write("reused.toml",
        {{R"(name = "talkback")", R"(name = "a", was = "talkback", from = "desk" }, { name = "talkback")"}});
  const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "less.toml" },
    { at = "4s", do = "apply-show", file = "again.toml" },
    { at = "5s", do = "apply-show", file = "reused.toml" })");
  EXPECT_EQ(outcomes(run), std::vector(3, kAcknowledged));
}

TEST_F(ShowEdits, ALiveRenameThatReusesTheNameLosesNoSample) {
  write("applied.toml", kReused);
  const Rehearsal run = play(kApplied);
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_TRUE(played_throughout(run, "amp"));
}

// ---- The latency

Replacements with_latency(std::string_view line) {
  return {{"route = [", R"(route = [{ stream = "mix", to = "wedge" }, )"}, {"\n", line}};
}

Duration last_latency(const Rehearsal& run, const std::string& device) {
  const evidence::Played last = run.facts<evidence::Played>(device).back();
  return media::time_of({last.fire - last.stamp}) - ShowTime{};
}

constexpr auto kSlower = R"({ at = "3s", do = "apply-show", file = "same.toml" },
  { at = "4s", do = "apply-show", file = "slow.toml" },)";

class LatencyEdits : public ShowEdits {
 protected:
  LatencyEdits() {
    write("same.toml", with_latency("\n"));
    write("slow.toml", with_latency("latency = '54ms'\n"));
  }
};

TEST_F(LatencyEdits, EveryOutputChangesOnTheSampleThatTheReplyNames) {
  const Rehearsal run = play(std::string(kSlower) + R"({ at = "8s", do = "apply-show", file = "same.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::align, Promise::slew}));
  EXPECT_EQ(outcomes(run), std::vector(3, kAcknowledged));
  std::set<std::int64_t> recorded;
  for (const auto& reply : run.facts<evidence::Replied>("control")) {
    if (reply.stamp) recorded.insert(*reply.stamp);
  }
  ASSERT_EQ(recorded.size(), 2u);
  for (const char* device : {"amp", "wedge"}) {
    std::set<std::int64_t> stops;
    for (const auto& stopped : run.facts<evidence::RouteStopped>(device)) stops.insert(stopped.from.n);
    EXPECT_EQ(stops, recorded);
    EXPECT_TRUE(run.facts<media::Gap>(device).empty());
  }
}

TEST_F(LatencyEdits, AnOutputThatWaitsOutALongDelayHoldsNoOtherOutputBack) {
  const Rehearsal run =
      play(R"({ at = "2s", do = "add-route", node = "amp", stream = "talkback", output = 3, delay_samples = 96000 },
    { at = "3s", do = "add-route", node = "amp", stream = "talkback", output = 3, delay_samples = 0 },
    { at = "3.1s", do = "apply-show", file = "slow.toml", switched_off = true })");
  EXPECT_TRUE(run.holds({Promise::play}));
}

TEST_F(LatencyEdits, AControllerThatRestartsStillAcknowledgesOnlyAfterTheSample) {
  const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "slow.toml", switched_off = true },
    { at = "3.1s", for = "10ms", do = "power-off", node = "control" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
  EXPECT_GE(run.facts<evidence::Told>("").at(0).took, 600ms);
}

TEST_F(LatencyEdits, ADeviceThatMissedTheChangeLearnsItFromItsSenderInTime) {
  // Its reports get out, so the apply is accepted, but nothing from the controller gets in.
  const Rehearsal run = play(std::string(kSlower) + R"(
    { at = "3.9s", do = "cut", link = "amp.*", direction = "down", traffic = "control" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  const auto changes = run.facts<evidence::LatencyChanged>("amp");
  ASSERT_EQ(changes.size(), 1u);
  EXPECT_TRUE(changes.front().by_sender);
  EXPECT_EQ(changes.front().from, run.facts<evidence::LatencyChanged>("wedge").at(0).from);
}

TEST_F(LatencyEdits, ADeviceThatHeardNothingPlaysNoSampleAtTheOldLatencyOnItsReturn) {
  const Rehearsal run = play(std::string(kSlower) + R"(
    { at = "3.9s", do = "cut", link = "amp.*", direction = "down", traffic = "control" },
    { at = "3.9s", for = "4s", do = "cut", link = "amp.*", direction = "down", traffic = "audio" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(last_latency(run, "amp"), 54ms);
  for (const auto& played : run.facts<evidence::Played>("amp")) {
    EXPECT_TRUE(played.when < TrueTime{} + 5s || played.fire - played.stamp == media::samples_in(54ms));
  }
}

TEST_F(LatencyEdits, WhereASenderMissedTheChangeTooTheEchoIsMarkedAndCounted) {
  const Rehearsal run = play(std::string(kSlower) + R"(
    { at = "3.9s", for = "4s", do = "cut", link = ["amp.*", "desk.*"], direction = "down", traffic = "control" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::align}));
  EXPECT_GT(run.report().clocks.echo, 2s);
  EXPECT_TRUE(std::ranges::any_of(run.facts<evidence::Played>("wedge"),
                                  [](const auto& played) { return played.unlocked && played.when > TrueTime{} + 6s; }));
  EXPECT_FALSE(run.facts<evidence::Played>("wedge").back().unlocked);
}

TEST_F(LatencyEdits, SuchAnEchoIsMarkedToItsLastSampleWhenTheChangeIsTakenBack) {
  const Rehearsal run = play(std::string(kSlower) + R"(
    { at = "3.9s", for = "7s", do = "cut", link = ["amp.*", "desk.*"], direction = "down", traffic = "control" },
    { at = "7s", do = "apply-show", file = "same.toml", switched_off = true })");
  EXPECT_EQ(last_latency(run, "wedge"), 4ms);
  for (const auto& played : run.facts<evidence::Played>("wedge"))
    EXPECT_TRUE(played.unlocked || played.fire - played.stamp != media::samples_in(54ms)) << played.samples;
}

TEST_F(LatencyEdits, ADeviceWhoseSenderMissedTheChangeTooLearnsItFromANeighbourWithNoController) {
  const Rehearsal run = play(std::string(kSlower) + R"(
    { at = "3.9s", for = "2s", do = "cut", link = ["amp.*", "desk.*"], direction = "down", traffic = "control" },
    { at = "5s", do = "power-off", node = "control" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(last_latency(run, "wedge"), 54ms);
  EXPECT_EQ(last_latency(run, "amp"), 54ms);
  EXPECT_LT(run.report().clocks.echo, 1700ms);
}

TEST_F(LatencyEdits, ALatencyThatWasLearntFromANeighbourOutlastsThatNeighbour) {
  const Rehearsal run = play(std::string(kSlower) + R"(
    { at = "3.9s", for = "2s", do = "cut", link = ["amp.*", "desk.*"], direction = "down", traffic = "control" },
    { at = "5s", do = "power-off", node = "control" }, { at = "7s", for = "3s", do = "power-off", node = "wedge" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(last_latency(run, "amp"), 54ms);
  EXPECT_EQ(run.facts<evidence::LatencyChanged>("amp").size(), 1);
}

TEST_F(LatencyEdits, ADeviceThatCannotLearnAChangeFromARestartedNeighbourFallsSilent) {
  const Rehearsal run = play(std::string(kSlower) + R"(
    { at = "3.9s", for = "4s", do = "cut", link = ["amp.*", "desk.*"], direction = "down", traffic = "control" },
    { at = "5s", do = "power-off", node = "control" }, { at = "6s", for = "1s", do = "power-off", node = "wedge" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_EQ(last_latency(run, "wedge"), 54ms);
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"});
  const evidence::Played last = run.facts<evidence::Played>("amp").back();
  EXPECT_LT(media::time_of(last.stamp + last.samples), run.show().start + 10s);
  EXPECT_TRUE(ends_taking_the_mix(run, "amp"));
}

TEST_F(LatencyEdits, AnAmplifierWithOnlyAWrongFileTakesTheLatencyFromItsSender) {
  start_with("same.toml", with_latency("\n"));
  const std::string never_a_controller = R"({ at = "0s", do = "power-off", node = "control" },)";
  for (const std::string& first : {std::string(), never_a_controller}) {
    const Rehearsal run = play(first + boots_alone("amp", "slow.toml"));
    EXPECT_NE(run.report().verdict(Promise::play), checker::Verdict::broken);
    EXPECT_TRUE(ends_taking_the_mix(run, "amp"));
    for (const auto& played : run.facts<evidence::Played>("amp")) EXPECT_EQ(played.fire - played.stamp, 192);
    EXPECT_EQ(run.facts<evidence::LatencyChanged>("amp").back().latency, 4ms);
    EXPECT_TRUE(run.facts<evidence::LatencyChanged>("amp").back().by_sender);
  }
}

TEST_F(LatencyEdits, AnAmplifierWithOnlyAWrongFileTakesTheOldLatencyUntilAChangesSample) {
  start_with("same.toml", with_latency("\n"));
  write("wrong.toml", with_latency("latency = '9ms'\n"));
  const Rehearsal run = play(R"({ at = "2s", do = "cut", link = "amp.*", traffic = "control" },
    { at = "2.5s", for = "100ms", do = "power-off", node = "amp", show = "wrong.toml", disk = "empty" },
    { at = "3.6s", do = "apply-show", file = "slow.toml", switched_off = true })");
  EXPECT_TRUE(run.holds({Promise::play}));
  std::vector<Duration> latencies;
  for (const auto& change : run.facts<evidence::LatencyChanged>("amp")) latencies.push_back(change.latency);
  EXPECT_THAT(latencies, testing::ElementsAre(9ms, 4ms, 54ms));
}

TEST_F(LatencyEdits, ASenderWithOnlyAWrongFileMovesNobodyWhomAControllerHasTold) {
  const Rehearsal run = play(boots_alone("desk", "slow.toml"));
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(last_latency(run, "amp"), 4ms);
}

TEST_F(LatencyEdits, AnAmplifierAndItsSenderThatHaveOnlyFilesFollowANeighbourThatWasTold) {
  start_with("same.toml", with_latency("\n"));
  write("wrong.toml", with_latency("latency = '9ms'\n"));
  for (const char* file : {"slow.toml", "same.toml", "wrong.toml"}) {
    const Rehearsal run = play(fmt::format(R"({}
      {{ at = "7s", do = "power-off", node = "control" }},
      {{ at = "7s", for = "0.3s", do = "power-off", node = "desk", show = "same.toml", disk = "empty" }},
      {{ at = "7s", for = "0.3s", do = "power-off", node = "amp", show = "{}", disk = "empty" }})",
                                           kSlower, file));
    EXPECT_TRUE(run.holds({Promise::play, Promise::align})) << file;
    EXPECT_TRUE(ends_taking_the_mix(run, "amp")) << file;
    EXPECT_EQ(run.facts<evidence::LatencyChanged>("amp").back().latency, 54ms) << file;
    EXPECT_EQ(run.report().clocks.echo, 0ns) << file;
  }
}

TEST_F(LatencyEdits, AnAmplifierThatGivesUpItsFileForItsSendersAndHearsNoNeighbourIsSilent) {
  const Rehearsal run = play(std::string(kSlower) + R"(
    { at = "7s", do = "cut", node = ["desk", "amp"], traffic = "control" },
    { at = "7s", for = "0.3s", do = "power-off", node = "desk", show = "same.toml", disk = "empty" },
    { at = "7s", for = "0.3s", do = "power-off", node = "amp", show = "slow.toml", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::align}));
  EXPECT_EQ(run.facts<evidence::LatencyChanged>("amp").back().latency, 4ms);
  EXPECT_TRUE(ends_taking_the_mix(run, "amp"));
  EXPECT_EQ(run.report().clocks.echo, 0ns);
}

TEST_F(ShowEdits, ARemovedGrandmasterStopsLeading) {
  const Replacements two{{R"(name = "gm")", R"(name = ["gm", "backup"])"}};
  write("two.toml", two);
  write("one.toml", {{R"(name = "gm")", R"(name = "backup")"}});
  const show::Show show = show::load_show(files_.path() / "two.toml").value();
  const std::string night = "duration = '12s'\nevent = [{ at = '5s', do = 'apply-show', file = 'one.toml' }]";
  const Rehearsal run(show, show::parse_scenario(night, show, files_.path() / "night.toml").value());
  EXPECT_TRUE(run.holds({Promise::play, Promise::time}));
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
  EXPECT_TRUE(played_throughout(run, "amp"));
  const auto last_leader = [&](const char* node) { return run.facts<timing::ClockStatus>(node).back().grandmaster; };
  EXPECT_EQ(last_leader("amp"), last_leader("backup"));
  EXPECT_NE(last_leader("amp"), last_leader("gm"));
}

TEST_F(ShowEdits, AStoreThatIsLostWhileAnApplyIsHandedOutLeavesThePlantOpenToEdits) {
  write("click.toml", kClickFirst);
  for (const int microseconds : {4'000, 5'000, 6'000, 7'000, 9'000}) {
    const Rehearsal run = play(fmt::format(R"(
      {{ at = "3s", do = "apply-show", file = "click.toml" }},
      {{ at = "{}us", for = "100ms", do = "power-off", node = "control", disk = "empty" }},
      {{ at = "6s", do = "add-route", node = "wedge", stream = "talkback" }})",
                                           3'000'000 + microseconds));
    EXPECT_TRUE(run.holds({Promise::play, Promise::ack})) << microseconds;
    EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"}) << microseconds;
  }
}

TEST_F(ShowEdits, NoTableGoesOutAheadOfItsShowWhenTwoAppliesComeAtOnce) {
  Replacements moved{{R"(name = "mix", from = "desk")", R"(name = "mix", from = "amp")"},
                     {R"(to = "amp")", R"(to = "wedge")"}};
  write("first.toml", moved);
  moved.emplace_back("outputs = 4", "outputs = 6");
  write("second.toml", moved);
  for (int microseconds = 2'000; microseconds <= 9'000; microseconds += 500) {
    const Rehearsal run = play(fmt::format(R"(
      {{ at = "3s", do = "apply-show", file = "first.toml" }},
      {{ at = "3.0005s", do = "apply-show", file = "second.toml" }},
      {{ at = "3.05s", for = "3s", do = "cut", node = ["gm", "amp"], traffic = "control" }},
      {{ at = "{}us", for = "100ms", do = "power-off", node = "control", disk = "empty" }})",
                                           3'000'000 + microseconds));
    EXPECT_TRUE(run.holds({Promise::play})) << microseconds;
    // No version routes the desk's mix to the wedge, which must therefore play nothing from before the amp sent it.
    const auto sent = run.facts<evidence::Captured>("amp");
    const auto played = run.facts<evidence::Played>("wedge");
    ASSERT_FALSE(sent.empty() || played.empty()) << microseconds;
    EXPECT_GE(played.front().stamp.n, sent.front().first * media::samples_in(1ms)) << microseconds;
  }
}

TEST_F(ShowEdits, AnApplyThatWasAcknowledgedWithNoShowTimeOutranksAnEarlierOneThatANodeBringsBack) {
  write("click.toml", kClickFirst);
  write("more.toml", {{"stream = [", R"(stream = [{ name = "fill", from = "desk" }, )"},
                      {"route = [", R"(route = [{ stream = "fill", to = "wedge" }, )"}});
  const Rehearsal run = play(R"({ at = "2s", do = "apply-show", file = "click.toml" },
    { at = "3s", for = "4s", do = "power-off", node = ["gm", "desk", "amp"] },
    { at = "3s", for = "100ms", do = "power-off", node = ["control", "wedge", "core*", "stage*"], disk = "empty" },
    { at = "5s", do = "apply-show", file = "more.toml", remove_routes = true })");
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"fill"});
}

TEST_F(ShowEdits, AnApplyThatWasAcknowledgedWithNoShowTimeStillOutranksItAfterARestartOfTheController) {
  write("click.toml", kClickFirst);
  write("more.toml", {{"stream = [", R"(stream = [{ name = "fill", from = "desk" }, )"},
                      {"route = [", R"(route = [{ stream = "fill", to = "wedge" }, )"}});
  const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "click.toml" },
    { at = "2s", for = "6.5s", do = "power-off", node = ["gm", "desk"] },
    { at = "2s", for = "100ms", do = "power-off", node = ["control", "amp", "core*", "stage*"], disk = "empty" },
    { at = "2s", for = "100ms", do = "power-off", node = "wedge", disk = "empty" },
    { at = "3s", do = "apply-show", file = "more.toml", remove_routes = true, switched_off = true },
    { at = "8.2s", for = "100ms", do = "power-off", node = "control" },
    { at = "10.5s", do = "keep-show" })");
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"fill"});
}

TEST_F(ShowEdits, AnApplyWithNoKeepersIsJudgedByTheAcknowledgedOneThatItsStoreLacked) {
  write("click.toml", kClickFirst);
  write("fill.toml", {{"stream = [", R"(stream = [{ name = "fill", from = "desk" }, )"}});
  for (const char* restart : {"", R"({ at = "9s", for = "100ms", do = "power-off", node = "control" },)"}) {
    const Rehearsal run = play(std::string(restart) + R"({ at = "1.5s", do = "apply-show", file = "click.toml" },
      { at = "2s", do = "add-route", node = "wedge", stream = "click" },
      { at = "3s", for = "6.5s", do = "cut", node = ["gm", "desk", "wedge"], traffic = "control" },
      { at = "3s", for = "100ms", do = "power-off", node = ["control", "amp"], disk = "empty" },
      { at = "8s", for = "2.5s", do = "power-off", node = "amp" },
      { at = "8.5s", do = "apply-show", file = "fill.toml" })");
    EXPECT_EQ(ends_playing(run, "wedge"), Names{"click"}) << restart;
    EXPECT_EQ(outcomes(run).back(), control::Outcome::refused) << restart;
    EXPECT_TRUE(played_throughout(run, "wedge")) << restart;
  }
}

TEST_F(ShowEdits, AnEmptyStoreThatHasJustCaughtUpSendsNoTableOfItsFile) {
  write("wide.toml", {{R"(name = "mix")", R"(name = "mix", channels = 4)"}});
  const Rehearsal run = play(R"({ at = "0s", for = "4s", do = "power-off", node = "amp" },
    { at = "2s", do = "apply-show", file = "wide.toml", remove_routes = true },
    { at = "3s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "7s", do = "power-off", node = "wedge" },
    { at = "8s", for = "100ms", do = "power-off", node = "control", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_TRUE(played_throughout(run, "amp"));
}

TEST_F(ShowEdits, AnEmptyStoreFetchesTheShowFromWhicheverNodeAnswers) {
  write("click.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "click.toml" },
    { at = "5s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "4s", do = "cut", node = ["gm", "desk", "amp"], direction = "down", traffic = "control" },
    { at = "4s", for = "2s", do = "freeze", node = "wedge" },
    { at = "7s", do = "add-route", node = "wedge", stream = "click" })");
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
}

TEST_F(ShowEdits, ARemovedDeviceFallsSilentThoughAnotherControllerLeadsWhenItReturns) {
  const Replacements::value_type two{R"(name = "control")", R"(name = ["control", "standby"])"};
  start_with("two.toml", {two});
  write("less.toml", {two, {R"(["amp", "wedge"])", R"("wedge")"}, {R"({ stream = "mix", to = "amp" })", ""}});
  for (const char* fails : {"control", "standby"}) {
    const Rehearsal run = play(fmt::format(R"(
      {{ at = "2s", for = "7s", do = "cut", node = "amp", traffic = "control" }},
      {{ at = "2.5s", do = "save-scene", scene = "one" }},
      {{ at = "3s", do = "apply-show", file = "less.toml", remove_routes = true }},
      {{ at = "4s", do = "power-off", node = "{}" }},
      {{ at = "8s", do = "recall-scene", scene = "one" }})",
                                           fails));
    EXPECT_TRUE(run.holds({Promise::play})) << fails;
    EXPECT_EQ(ends_playing(run, "amp"), Names{}) << fails;
  }
}

TEST_F(ShowEdits, ADeviceThatIsCatchingUpDoesNotBeginAFilesRouteThatTheCrewRemoved) {
  write("more.toml", {{"route = [", R"(route = [{ stream = "talkback", to = "wedge" }, )"}});
  const Rehearsal run = play(R"({ at = "2s", do = "apply-show", file = "more.toml" },
    { at = "3s", do = "remove-route", node = "wedge" },
    { at = "4s", for = "4s", do = "power-off", node = "control" },
    { at = "4s", for = "100ms", do = "power-off", node = "wedge", disk = "empty" },
    { at = "7s", do = "delay", node = "control", by = "20ms" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::keep}));
  EXPECT_EQ(run.facts<evidence::RouteStarted>("wedge").size(), 1);
}

TEST_F(ShowEdits, ADeviceLeavesItsOwnFilesRouteThoughTheShowsStreamDoesNotCome) {
  start_with("guest.toml", kGuest);
  Replacements draft = kGuest;
  draft.emplace_back(R"(stream = "dj", to = "wedge")", R"(stream = "talkback", to = "wedge")");
  write("draft.toml", draft);
  const Rehearsal run = play(R"({ at = "3s", do = "power-off", node = "guest" },
    { at = "3s", for = "4s", do = "power-off", node = "control" },
    { at = "3s", for = "100ms", do = "power-off", node = "wedge", show = "draft.toml", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{});
}

TEST_F(ShowEdits, AnEmptyStoreDoesNotPatchTheStreamThatOnceHadTheName) {
  write("swapped.toml", {{R"(name = "mix")", R"(name = "talkback", was = "mix")"},
                         {R"({ name = "talkback", from)", R"({ name = "mix", was = "talkback", from)"},
                         {R"(stream = "mix")", R"(stream = "talkback")"}});
  const Rehearsal run = play(R"({ at = "2s", do = "apply-show", file = "swapped.toml" },
    { at = "4s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "4s", for = "1s", do = "cut", node = "control" },
    { at = "4.5s", do = "add-route", node = "wedge", stream = "mix" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(outcomes(run).back(), kAcknowledged);
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"}) << "by its first name";
}

TEST_F(ShowEdits, NorDoesItPatchThatStreamAtAReceiverThatMissedTheRename) {
  write("swapped.toml", {{R"(name = "mix")", R"(name = "talkback", was = "mix")"},
                         {R"({ name = "talkback", from)", R"({ name = "mix", was = "talkback", from)"},
                         {R"(stream = "mix")", R"(stream = "talkback")"}});
  const Rehearsal run = play(R"({ at = "1.5s", for = "5s", do = "cut", node = "wedge", traffic = "control" },
    { at = "5s", do = "apply-show", file = "swapped.toml" },
    { at = "6s", for = "1s", do = "power-off", node = "control", disk = "empty" },
    { at = "6s", for = "3s", do = "cut", node = ["gm", "desk", "amp"], direction = "down", traffic = "control" },
    { at = "8s", do = "add-route", node = "wedge", stream = "mix" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"}) << "by its first name";
}

TEST_F(ShowEdits, NorDoesItWhileThatReceiverIsAllThatItHasHeard) {
  write("swapped.toml", kSwappedNames);
  for (const char* disk : {"empty", "older"}) {
    const Rehearsal run = play(wedge_misses_the_rename(disk) + R"(
      { at = "6s", for = "4s", do = "cut", node = ["gm", "desk", "amp"], traffic = "control" },
      { at = "8s", do = "add-route", node = "wedge", stream = "mix" })");
    EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged)) << disk;
    EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"}) << "by its first name";
  }
}

TEST_F(ShowEdits, NorDoesItWhenThatReceiverReturnsFirstToAPatchThatWasQueued) {
  start_with("first.toml", kWedgeIsNoKeeper);
  write("swapped.toml", kSwappedNames);
  const Rehearsal run = play(R"({ at = "1.5s", for = "7s", do = "cut", node = "wedge", traffic = "control" },
    { at = "1.5s", for = "5s", do = "cut", node = "gm", traffic = "control" },
    { at = "5s", do = "apply-show", file = "swapped.toml" },
    { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "6s", for = "4.5s", do = "cut", node = ["desk", "amp"], traffic = "control" },
    { at = "8s", do = "add-route", node = "wedge", stream = "mix" })");
  EXPECT_EQ(outcomes(run).size(), 2);
  for (const auto& played : run.facts<evidence::Played>("wedge")) ASSERT_EQ(played.stream, 0);
}

TEST_F(ShowEdits, NorDoesItForEditsThatSwitchTogetherWhileTheFirstNodesReport) {
  write("swapped.toml", kSwappedNames);
  const Rehearsal run = play(wedge_misses_the_rename("empty") + R"(
    { at = "6s", for = "2s", do = "delay", by = "100ms", node = ["gm", "desk", "amp"], traffic = "control" },
    { at = "7.02s", do = "add-route", node = "wedge", stream = "mix", together = true })");
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"}) << "by its first name";
}

TEST_F(ShowEdits, AStoreThatHasHeardOnlyAFewNodesRemovesNoStreamThatItDoesNotKnow) {
  write("click.toml", kClickFirst);
  write("fill.toml", {{"stream = [", R"(stream = [{ name = "fill", from = "desk" }, )"}});
  const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "click.toml" },
    { at = "2s", do = "add-route", node = "wedge", stream = "click" },
    { at = "3s", for = "7s", do = "cut", node = ["gm", "desk", "wedge"], traffic = "control" },
    { at = "3s", for = "100ms", do = "power-off", node = ["control", "amp"], disk = "empty" },
    { at = "8.5s", do = "apply-show", file = "fill.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::keep}));
  EXPECT_EQ(outcomes(run).back(), control::Outcome::refused);
  EXPECT_TRUE(played_throughout(run, "wedge"));
}

/// No apply of the new store acted before `until`, no promise broke, and the nodes that are on end in one version.
testing::AssertionResult changed_nothing_until(const Rehearsal& run, Duration until) {
  for (const char* node : {"gm", "desk", "amp", "wedge"}) {
    for (const auto& runs : run.facts<evidence::Runs>(node)) {
      if (runs.when > TrueTime{} + 7s && runs.when < TrueTime{} + until)
        return testing::AssertionFailure() << node << " changed early";
    }
  }
  if (run.facts<evidence::Runs>("gm").back().version != run.facts<evidence::Runs>("amp").back().version)
    return testing::AssertionFailure() << "the show has forked";
  return run.holds({Promise::play});
}

TEST_F(ShowEdits, AnApplyWithNoKeepersPatchesNoReceiverUntilItFollowsThePlantsVersion) {
  write("click.toml", kClickFirst);
  write("bare.toml", {{R"({ stream = "mix", to = "amp" })", ""}});
  const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "click.toml" },
    { at = "3s", for = "6.5s", do = "cut", node = ["gm", "desk", "amp"], traffic = "control" },
    { at = "3s", for = "100ms", do = "power-off", node = ["control", "wedge"], disk = "empty" },
    { at = "8s", do = "power-off", node = "wedge" },
    { at = "8.5s", do = "apply-show", file = "bare.toml", remove_routes = true })");
  EXPECT_EQ(outcomes(run).back(), kAcknowledged);
  EXPECT_TRUE(changed_nothing_until(run, 9500ms));
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
}

TEST_F(ShowEdits, AQueuedPatchThatAnApplyVoidsGetsNoLastWordThatAnOlderStoreCouldBelie) {
  write("less.toml", kNoTalkback);
  const Rehearsal run = play(R"({ at = "3s", for = "2s", do = "cut", node = "control" },
    { at = "3.01s", do = "remove-route", node = "amp" },
    { at = "3.03s", do = "add-route", node = "amp", stream = "talkback" },
    { at = "3.1s", do = "apply-show", file = "less.toml", remove_routes = true },
    { at = "4s", for = "100ms", do = "power-off", node = "control", disk = "older" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(outcomes(run).size(), 3);
  for (const auto& told : run.facts<evidence::Told>("")) EXPECT_GT(told.took, 1900ms) << "before amp was in reach";
}

TEST_F(ShowEdits, AnApplyThatMostNodesRunOutranksOneOfAnotherHistoryThoughTheStoreIsLostAgain) {
  write("click.toml", kClickFirst);
  write("speech.toml", {{R"(name = "talkback")", R"(name = "speech", was = "talkback")"}});
  const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "click.toml" },
    { at = "2s", for = "6s", do = "power-off", node = "gm" },
    { at = "2s", for = "100ms", do = "power-off", node = ["control", "desk", "amp", "core*", "stage*"], disk = "empty" },
    { at = "2s", for = "100ms", do = "power-off", node = "wedge", disk = "empty" },
    { at = "3.5s", do = "apply-show", file = "speech.toml", remove_routes = true },
    { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "10s", do = "add-route", node = "wedge", stream = "talkback" })");
  EXPECT_EQ(outcomes(run), std::vector(3, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"}) << "by its first name";
}

/// When the crew had its last word for each request, in that order.
std::vector<Duration> told_at(const Rehearsal& run) {
  std::vector<Duration> times;
  for (const auto& told : run.facts<evidence::Told>("")) times.push_back(told.when - TrueTime{});
  return times;
}

TEST_F(ShowEdits, AnApplyIsNotAcknowledgedUntilHalfOfTheNodesHaveSavedIt) {
  write("click.toml", {{"stream = [", R"(stream = [{ name = "click", from = "amp" }, )"}});
  const Rehearsal run = play(R"({ at = "1s", for = "6s", do = "cut", node = "gm", traffic = "control" },
    { at = "1s", do = "cut", node = ["desk", "wedge"], traffic = "control" },
    { at = "5s", do = "apply-show", file = "click.toml", remove_routes = true })");
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
  EXPECT_THAT(told_at(run), testing::Each(testing::Gt(7s)));
}

TEST_F(ShowEdits, ARenameThatSomeNodesMissedStillCountsWhenANewStoreHearsOnlyThose) {
  write("swapped.toml", kSwappedNames);
  for (const auto& [missed, took] :
       {std::pair(R"("gm", "desk", "wedge")", R"("amp")"), std::pair(R"("desk", "wedge")", R"("gm", "amp")")}) {
    start_with("first.toml", std::string_view(took) == R"("amp")" ? kAmpIsNoKeeper : Replacements{});
    const Rehearsal run = play(fmt::format(R"(
      {{ at = "1s", for = "6s", do = "cut", node = [{}], traffic = "control" }},
      {{ at = "5s", do = "apply-show", file = "swapped.toml" }},
      {{ at = "6s", for = "5s", do = "cut", node = [{}], traffic = "control" }},
      {{ at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" }},
      {{ at = "9s", do = "add-route", node = "wedge", stream = "mix" }})",
                                           missed, took));
    // The rename is pending until the sender has it, and a patch that is made meanwhile may go by either name.
    ASSERT_THAT(told_at(run), testing::Each(testing::Gt(7s))) << missed;
    if (std::string_view(took) == R"("amp")") {
      EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"}) << "by its first name";
    }
  }
}

TEST_F(ShowEdits, ARouteFromAStreamThatMostNodesMissedIsAcknowledgedOnlyWhenItCannotBeLost) {
  write("own.toml", {{"stream = [", R"(stream = [{ name = "own", from = "wedge" }, )"}});
  write("fill.toml", {{"stream = [", R"(stream = [{ name = "fill", from = "desk" }, )"}});
  const Rehearsal run =
      play(R"({ at = "1s", for = "6s", do = "cut", node = ["gm", "desk", "amp"], traffic = "control" },
    { at = "5s", do = "apply-show", file = "own.toml" },
    { at = "8.4s", do = "add-route", node = "wedge", stream = "own" },
    { at = "8.8s", for = "2s", do = "cut", node = "wedge", traffic = "control" },
    { at = "8.8s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "9s", do = "apply-show", file = "fill.toml" })");
  EXPECT_EQ(outcomes(run), (std::vector{kAcknowledged, kAcknowledged, control::Outcome::refused}));
  EXPECT_THAT(told_at(run), testing::Each(testing::Gt(7s)));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"own"});
}

TEST_F(ShowEdits, APatchIsNotRefusedOnTheWordOfAnApplyThatMostNodesLack) {
  write("more.toml",
        {{"stream = [", R"(stream = [{ name = "own", from = "wedge" }, )"}, {"outputs = 4", "outputs = 2"}});
  const Rehearsal run =
      play(R"({ at = "1s", for = "8s", do = "cut", node = ["gm", "desk", "amp"], traffic = "control" },
    { at = "5s", do = "apply-show", file = "more.toml" },
    { at = "5.5s", do = "swap-route", node = "wedge", output = 1, stream = "mix" })");
  EXPECT_EQ(outcomes(run).size(), 2);
  // The wedge refuses the swap on its own word, since the apply has not acted.
  EXPECT_GT(told_at(run).back(), 9s);
  EXPECT_GT(run.facts<evidence::Runs>("wedge").back().when, TrueTime{} + 9s);
  EXPECT_TRUE(run.holds());
}

TEST_F(ShowEdits, AnOldStoreHoldsAQueuedPatchUntilItKnowsThatItsNamesAreCurrent) {
  start_with("first.toml", kWedgeIsNoKeeper);
  write("swapped.toml", kSwappedNames);
  const Rehearsal run = play(R"({ at = "1.5s", for = "7s", do = "cut", node = "wedge", traffic = "control" },
    { at = "1s", every = "100ms", times = 20, do = "delay-route", node = "amp", output = 1, delay = "1ms" },
    { at = "1.5s", for = "5s", do = "cut", node = "gm", traffic = "control" },
    { at = "5s", do = "apply-show", file = "swapped.toml" },
    { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "older" },
    { at = "6s", for = "4.5s", do = "cut", node = ["desk", "amp"], traffic = "control" },
    { at = "8s", do = "add-route", node = "wedge", stream = "mix" })");
  EXPECT_EQ(outcomes(run).size(), 22);
  for (const auto& played : run.facts<evidence::Played>("wedge")) ASSERT_EQ(played.stream, 0);
}

/// Only gm and a spare for amp are in reach of the old store until 10.5 s, and gm has missed the apply. The delays fill
/// the store's log, so that an older one is from before the apply.
constexpr std::string_view kOldStoreAndASpare = R"(
  { at = "0.8s", for = "4s", do = "cut", node = "gm", traffic = "control" },
  { at = "1s", every = "100ms", times = 20, do = "delay-route", node = "amp", output = 1, delay = "1ms" },
  { at = "4.1s", do = "apply-show", file = "click.toml" },
  { at = "4.2s", do = "add-route", node = "wedge", stream = "click" },
  { at = "4.4s", for = "100ms", do = "power-off", node = "control", disk = "older" },
  { at = "4.4s", for = "100ms", do = "power-off", node = "amp", spare = "spare" },
  { at = "4.4s", for = "6.1s", do = "cut", node = ["desk", "wedge"], traffic = "control" },)";

TEST_F(ShowEdits, ASpareThatWaitsDoesNotLetAnOldStoreRemoveAStreamThatItDoesNotKnow) {
  write("click.toml", kClickFirst);
  write("fill.toml", {{"stream = [", R"(stream = [{ name = "fill", from = "desk" }, )"}});
  const Rehearsal run = play(std::string(kOldStoreAndASpare) + R"({ at = "7s", do = "apply-show", file = "fill.toml" },
    { at = "10.9s", do = "apply-show", file = "click.toml", switched_off = true })");
  EXPECT_THAT(outcomes(run), testing::AllOf(testing::SizeIs(24), testing::Contains(control::Outcome::refused).Times(1)))
      << "it is judged once the crew has said that the keeper amp is off";
  const auto told = run.facts<evidence::Told>("");
  const auto refusal = std::ranges::find(told, control::Outcome::refused, [](const auto& it) { return it.outcome; });
  ASSERT_NE(refusal, told.end());
  EXPECT_GT(refusal->when, TrueTime{} + 10900ms) << "the spare on amp's cables is not that keeper";
  EXPECT_TRUE(played_throughout(run, "wedge"));
}

TEST_F(ShowEdits, ASpareThatAnOldStoreIsToPlaceWaitsForTheKeepersAndUndoesNothing) {
  write("click.toml", kClickFirst);
  write("spare.toml", {kClickFirst[0],
                       {R"({ name = ["amp", "wedge"], kind)",
                        R"({ name = "amp", box = "spare", kind = "amplifier", switch = "stage", outputs = 4 },
                           { name = "wedge", kind)"}});
  const Rehearsal run =
      play(std::string(kOldStoreAndASpare) + R"({ at = "7s", do = "apply-show", file = "spare.toml" })");
  EXPECT_EQ(outcomes(run), std::vector(23, kAcknowledged));
  EXPECT_GT(told_at(run).back(), 10500ms);
  EXPECT_TRUE(played_throughout(run, "wedge"));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, ConsentOnAStoreThatHasNotHeardMostNodesUndoesNoAcknowledgedVersion) {
  start_with("first.toml", kWedgeIsNoKeeper);
  write("click.toml", kClickFirst);
  write("own.toml", {kClickFirst[0], {"stream = [", R"(stream = [{ name = "own", from = "wedge" }, )"}});
  for (const char* emptied : {R"("control", "gm")", R"("control", "gm", "wedge")"}) {
    const Rehearsal run = play(fmt::format(R"({{ at = "1.5s", do = "apply-show", file = "click.toml" }},
      {{ at = "2s", do = "add-route", node = "amp", stream = "click", output = 3 }},
      {{ at = "2.5s", for = "7s", do = "cut", node = ["desk", "amp"], traffic = "control" }},
      {{ at = "2.5s", for = "7s", do = "power-off", node = "wedge" }},
      {{ at = "2.6s", for = "100ms", do = "power-off", node = [{}], disk = "empty" }},
      {{ at = "8.5s", do = "apply-show", file = "own.toml", remove_routes = true }})",
                                           emptied));
    EXPECT_EQ(outcomes(run), std::vector(3, kAcknowledged)) << emptied;
    EXPECT_TRUE(changed_nothing_until(run, 9500ms));
    EXPECT_EQ(ends_playing(run, "amp"), (Names{"click", "mix"})) << emptied;
  }
}

TEST_F(ShowEdits, AppliesThatTouchNoSoundWaitForTheKeepersToo) {
  write("click.toml", kClickFirst);
  write("clock.toml", kRenamedClock);
  const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "click.toml" },
    { at = "2.5s", for = "7s", do = "cut", node = ["desk", "amp", "wedge"], traffic = "control" },
    { at = "2.6s", for = "100ms", do = "power-off", node = ["control", "gm"], disk = "empty" },
    { at = "8.5s", every = "100ms", times = 2, do = "apply-show", file = "clock.toml", remove_routes = true })");
  EXPECT_EQ(outcomes(run), std::vector(3, kAcknowledged));
  EXPECT_TRUE(changed_nothing_until(run, 9500ms));
}

TEST_F(ShowEdits, AnApplyOnANewPlantThatIsMostlyOffIsAcknowledgedOnceTheCrewSaysSo) {
  write("clock.toml", kRenamedClock);
  const Rehearsal run = play(R"({ at = "0s", do = "power-off", node = ["desk", "amp", "wedge"] },
    { at = "6s", do = "apply-show", file = "clock.toml", remove_routes = true },
    { at = "8s", do = "apply-show", file = "clock.toml", remove_routes = true, switched_off = true })");
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged}) << "the first stays unavailable";
  EXPECT_THAT(told_at(run), testing::Each(testing::Gt(8s)));
}

TEST_F(ShowEdits, ASpareLetsNoApplyThroughWithoutTheKeepers) {
  start_with("first.toml", kAmpIsNoKeeper);
  write("click.toml", {kClickFirst[0], kAmpIsNoKeeper[0]});
  write("clock.toml", {kRenamedClock[0], kAmpIsNoKeeper[0]});
  const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "click.toml" },
    { at = "2.5s", for = "7s", do = "cut", node = ["gm", "desk", "wedge"], traffic = "control" },
    { at = "2.6s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "2.6s", for = "100ms", do = "power-off", node = "amp", spare = "spare" },
    { at = "8.5s", do = "apply-show", file = "clock.toml", remove_routes = true },
    { at = "8.7s", do = "replace", node = "amp", insist = true })");
  const auto told = run.facts<evidence::Told>("");
  const auto renaming = std::ranges::find(told, TrueTime{} + 8500ms, [](auto& it) { return it.when - it.took; });
  ASSERT_NE(renaming, told.end());
  EXPECT_GT(renaming->when, TrueTime{} + 9500ms);
  EXPECT_TRUE(changed_nothing_until(run, 9500ms));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, AfterMostDisksAreLostWithTheStoreAnAcknowledgedApplyLetsNewKeysOut) {
  write("same.toml", {});
  const char* const replaced = R"({ at = "2s", for = "100ms", do = "power-off", node = "wedge", spare = "spare" },
    { at = "8s", do = "replace", node = "wedge" },)";
  const char* const dead = R"({ at = "2s", do = "power-off", node = "wedge" },
    { at = "8s", do = "apply-show", file = "same.toml", remove_routes = true, switched_off = true },)";
  for (const std::string wedge : {replaced, dead}) {
    const Rehearsal run = play(wedge + R"({ at = "9s", do = "change-keys" }, { at = "9s", do = "retire-keys" },
      { at = "2s", for = "100ms", do = "power-off", node = ["control", "gm", "amp"], disk = "empty" },
      { at = "11s", do = "add-route", node = "amp", stream = "talkback", output = 3 })");
    EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged)) << wedge;
  }
}

TEST_F(ShowEdits, WithHalfOfThePlantOffAnApplyThatSaysSoLetsNewKeysOut) {
  start_with("same.toml", {{R"(kind = "console")", R"(kind = "console", outputs = 2)"}});
  const Rehearsal run = play(R"({ at = "2s", do = "power-off", node = ["amp", "wedge"] },
    { at = "2s", for = "100ms", do = "power-off", node = "control" },
    { at = "8s", do = "apply-show", file = "same.toml", remove_routes = true, switched_off = true },
    { at = "9s", do = "change-keys" }, { at = "9s", do = "retire-keys" },
    { at = "11s", do = "add-route", node = "desk", stream = "talkback" })");
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
}

TEST_F(ShowEdits, AnApplyThatOverrulesTheUnheardNodesDoesNotTakeASparesPlaceAway) {
  write("own.toml", {{"stream = [", R"(stream = [{ name = "own", from = "wedge" }, )"}});
  const Rehearsal run = play(R"({ at = "1s", for = "100ms", do = "power-off", node = "amp", spare = "spare" },
    { at = "2s", do = "replace", node = "amp" },
    { at = "2.5s", for = "6.5s", do = "cut", node = ["gm", "desk", "amp"], traffic = "control" },
    { at = "2.5s", for = "100ms", do = "power-off", node = ["control", "wedge"], disk = "empty" },
    { at = "8s", do = "apply-show", file = "own.toml", remove_routes = true, switched_off = true },
    { at = "10.3s", do = "keep-show" },
    { at = "10.6s", do = "add-route", node = "amp", stream = "talkback", output = 3 })");
  EXPECT_EQ(outcomes(run), std::vector(4, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "amp"), (Names{"mix", "talkback"}));
}

TEST_F(ShowEdits, AnApplyThatOverrulesTheUnheardNodesKeepsThePlaceOfASpareThatHasLostItsDisk) {
  write("click.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "1s", for = "100ms", do = "power-off", node = "amp", spare = "spare" },
    { at = "2s", do = "replace", node = "amp" },
    { at = "2.5s", for = "7s", do = "cut", node = ["gm", "desk"], traffic = "control" },
    { at = "2.5s", for = "100ms", do = "power-off", node = ["control", "amp", "wedge"], disk = "empty" },
    { at = "8s", do = "apply-show", file = "click.toml", remove_routes = true, switched_off = true },
    { at = "10.7s", do = "keep-show" },
    { at = "11s", do = "add-route", node = "amp", stream = "talkback", output = 3 })");
  EXPECT_EQ(outcomes(run), (std::vector{kAcknowledged, control::Outcome::superseded, kAcknowledged, kAcknowledged}));
  EXPECT_EQ(ends_playing(run, "amp"), (Names{"mix", "talkback"}));
}

TEST_F(ShowEdits, AnApplyWithNoShowTimeThatMostNodesRunWinsWhicheverNodeANewStoreHearsFirst) {
  write("click.toml", kClickFirst);
  write("speech.toml", {{R"(name = "talkback")", R"(name = "speech", was = "talkback")"}});
  for (const char* unheard : {R"("amp", "desk", "wedge")", R"("desk", "wedge")", R"("gm", "desk", "wedge")"}) {
    const Rehearsal run = play(fmt::format(R"({{ at = "1.5s", do = "apply-show", file = "click.toml" }},
      {{ at = "2s", for = "5s", do = "power-off", node = "gm" }},
      {{ at = "2s", for = "100ms", do = "power-off", node = ["control", "amp", "desk", "wedge", "core*", "stage*"], disk = "empty" }},
      {{ at = "3.5s", do = "apply-show", file = "speech.toml", remove_routes = true }},
      {{ at = "6s", for = "2s", do = "power-off", node = "control", disk = "empty" }},
      {{ at = "7.5s", for = "2s", do = "cut", node = [{}], traffic = "control" }},
      {{ at = "11s", do = "add-route", node = "wedge", stream = "talkback" }})",
                                           unheard));
    EXPECT_EQ(outcomes(run), std::vector(3, kAcknowledged)) << "the crew asks for speech; unheard: " << unheard;
  }
}

TEST_F(ShowEdits, AnApplyWithNoKeepersLeavesTheTablesAsTheyAre) {
  write("click.toml", kClickFirst);
  write("bare.toml", {{R"({ stream = "mix", to = "amp" })", ""}});
  write("less.toml", {{R"({ stream = "mix", to = "amp" })", ""}, {R"({ name = "mix", from = "desk" }, )", ""}});
  for (const char* file : {"bare.toml", "less.toml"}) {
    const Rehearsal run = play(fmt::format(R"({{ at = "1.5s", do = "apply-show", file = "click.toml" }},
      {{ at = "3s", do = "cut", node = ["gm", "desk", "wedge"], traffic = "control" }},
      {{ at = "3s", for = "100ms", do = "power-off", node = ["control", "amp"], disk = "empty" }},
      {{ at = "6s", do = "delay-route", node = "amp", output = 1, delay = "1ms" }},
      {{ at = "8s", for = "2.5s", do = "cut", node = "amp", traffic = "control" }},
      {{ at = "8.5s", do = "apply-show", file = "{}", remove_routes = true }})",
                                           file));
    EXPECT_EQ(outcomes(run), (std::vector{kAcknowledged, kAcknowledged})) << file;
    EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"}) << file;
    EXPECT_EQ(run.facts<evidence::RouteStarted>("amp").back().delay_samples, 48) << file;
  }
}

TEST_F(ShowEdits, AnApplyWithNoKeepersTakesNothingOutOfAnArmedChange) {
  const Replacements::value_type from_amp{R"("talkback", from = "desk")", R"("talkback", from = "amp")"};
  start_with("own.toml", {from_amp});
  write("click.toml", {from_amp, kClickFirst.front()});
  write("less.toml", kNoTalkback);
  for (const char* edit : {R"("add-route", output = 3)", R"("swap-route", output = 1)"}) {
    const Rehearsal run = play(fmt::format(R"({{ at = "1.5s", do = "apply-show", file = "click.toml" }},
      {{ at = "3s", do = "cut", node = ["gm", "desk", "wedge"], traffic = "control" }},
      {{ at = "3s", for = "100ms", do = "power-off", node = ["control", "amp"], disk = "empty" }},
      {{ at = "6s", do = {}, node = "amp", stream = "talkback", in = "5s" }},
      {{ at = "8.5s", do = "apply-show", file = "less.toml", remove_routes = true }})",
                                           edit));
    EXPECT_EQ(outcomes(run), (std::vector{kAcknowledged, kAcknowledged})) << edit;
    EXPECT_TRUE(ends_playing(run, "amp").contains("talkback")) << edit;
  }
}

TEST_F(ShowEdits, AStoreOpensThoughARouteWasEditedWhileAnApplyThatNarrowsItWaited) {
  write("mono.toml", {{R"(name = "mix")", R"(name = "mix", channels = 1)"}});
  const Rehearsal run = play(R"({ at = "2.9s", do = "cut", node = "gm", traffic = "control" },
    { at = "3s", do = "apply-show", file = "mono.toml", remove_routes = true },
    { at = "3.5s", do = "add-route", node = "amp", stream = "talkback", output = 3 },
    { at = "4s", for = "100ms", do = "power-off", node = "control" })");
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
}

TEST_F(ShowEdits, ARouteIsNotProvedByTheStreamThatAnApplyPutsInItsPlace) {
  write("moved.toml", {{R"(name = "talkback", from = "desk")", R"(name = "talkback", from = "amp")"},
                       {"route = [", R"(route = [{ stream = "mix", to = "wedge", output = 4, channels = 1 }, )"}});
  const Rehearsal run = play(R"({ at = "3s", do = "cut", node = "desk", traffic = "media" },
    { at = "4s", do = "add-route", node = "wedge", stream = "talkback" },
    { at = "4.15s", do = "apply-show", file = "moved.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
}

TEST_F(ShowEdits, AnOldRouteThatWaitsForItsSuccessorPlaysOnThoughAnApplyAltersItsStream) {
  start_with("guest.toml", {kGuest[0], kGuest[1]});
  for (const char* altered :
       {R"("mix", channels = 4, from = "desk")", R"("mix", channels = 1, from = "desk")", R"("mix", from = "wedge")"}) {
    write("altered.toml", {kGuest[0], kGuest[1], {R"("mix", from = "desk")", altered}});
    const Rehearsal run = play(R"({ at = "2s", do = "power-off", node = "guest" },
      { at = "3s", do = "swap-route", node = "amp", stream = "dj", output = 1 },
      { at = "6s", do = "apply-show", file = "altered.toml", remove_routes = true })");
    EXPECT_TRUE(run.holds({Promise::play})) << altered;
    EXPECT_EQ(ends_playing(run, "amp"), Names{"mix-2"}) << altered;
  }
}

TEST_F(ShowEdits, AnApplyProvesAnAlteredRouteAtAReceiverThatTakesAnEditAndTwoVersionsAtOnce) {
  const Replacements::value_type moved{R"(name = "mix", from = "desk")", R"(name = "mix", from = "wedge")"};
  write("moved.toml", {moved});
  write("mono.toml", {moved, {R"(name = "talkback")", R"(name = "talkback", channels = 1)"}});
  const Rehearsal run = play(R"({ at = "2s", for = "5s", do = "power-off", node = "amp" },
    { at = "2s", for = "100ms", do = "power-off", node = "control" },
    { at = "4s", do = "add-route", node = "amp", stream = "talkback", output = 3 },
    { at = "5s", do = "apply-show", file = "moved.toml" },
    { at = "5.5s", do = "apply-show", file = "mono.toml", remove_routes = true },
    { at = "6s", for = "4s", do = "cut", node = "wedge", traffic = "media" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  const auto after_the_cut = [](const auto& told) {
    return told.outcome == kAcknowledged && told.when > TrueTime{} + 10s;
  };
  EXPECT_TRUE(std::ranges::any_of(run.facts<evidence::Told>(""), after_the_cut));
}

TEST_F(ShowEdits, TwoControllersThatHearOnlySparesStillGiveThemTheirPlaces) {
  start_with("two.toml", {{R"(name = "control")", R"(name = ["control", "standby"])"}});
  write("spare.toml", {{R"(name = "control")", R"(name = ["control", "standby"])"},
                       {R"({ name = ["amp", "wedge"],)",
                        R"({ name = "wedge", box = "spare", kind = "amplifier", switch = "stage", outputs = 4 },
                          { name = "amp",)"}});
  const Rehearsal run = play(R"({ at = "1s", do = "power-off", node = ["desk", "amp"] },
    { at = "1s", for = "100ms", do = "power-off", node = ["control", "standby"] },
    { at = "1s", for = "100ms", do = "power-off", node = "wedge", spare = "spare" },
    { at = "3s", do = "apply-show", file = "spare.toml", switched_off = true })");
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
}

TEST_F(ShowEdits, ARenamedRackThatIsRemovedAndPutBackPlaysAgain) {
  start_with("first.toml",
             {{"device = [",
               R"(device = [{ name = "rack", kind = "amplifier", switch = "core", outputs = 2, voter = false }, )"}});
  write("renamed.toml",
        {{"device = [",
          R"(device = [{ name = "fill", was = "rack", kind = "amplifier", switch = "core", outputs = 2 }, )"},
         {R"(to = "amp")", R"(to = ["amp", "fill"])"}});
  write("less.toml", {});
  const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "renamed.toml" },
    { at = "4s", do = "apply-show", file = "less.toml", remove_routes = true },
    { at = "5s", do = "apply-show", file = "renamed.toml" })");
  EXPECT_EQ(outcomes(run), std::vector(3, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "rack"), Names{"mix"});
}

TEST_F(ShowEdits, ARackThatIsRemovedAfterASwapOfNamesDoesNotTakeTheOthersPlace) {
  const auto racks = [](const std::string& names) {
    return "device = [{ " + names + R"(, kind = "amplifier", switch = "core", outputs = 2, voter = false }, )";
  };
  const std::string first = racks("name = ['a', 'b']");
  const std::string swapped = racks("name = ['b', 'a'], was = ['a', 'b']");
  const std::string less = racks("name = 'a', was = 'b'");
  start_with("first.toml", {{"device = [", first}, {R"(to = "amp")", R"(to = "b")"}});
  write("swapped.toml", {{"device = [", swapped}, {R"(to = "amp")", R"(to = "a")"}});
  write("less.toml", {{"device = [", less}, {R"(to = "amp")", R"(to = "a")"}});
  const Rehearsal run = play(R"({ at = "1s", for = "500ms", do = "power-off", node = "b" },
    { at = "4s", do = "apply-show", file = "swapped.toml" },
    { at = "5s", do = "apply-show", file = "less.toml", remove_routes = true })");
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "b"), Names{"mix"});
  EXPECT_EQ(ends_playing(run, "a"), Names{});
}

TEST_F(ShowEdits, NorDoesItOnceTheOtherIsRenamedBack) {
  const auto racks = [](const std::string& names) {
    return "device = [{ " + names + R"(, kind = "amplifier", switch = "core", outputs = 2, voter = false }, )";
  };
  const std::string first = racks("name = ['a', 'b']");
  const std::string swapped = racks("name = ['b', 'a'], was = ['a', 'b']");
  const std::string less = racks("name = 'a', was = 'b'");
  const std::string back = racks("name = 'b'");
  start_with("first.toml", {{"device = [", first}, {R"(to = "amp")", R"(to = "b")"}});
  write("swapped.toml", {{"device = [", swapped}, {R"(to = "amp")", R"(to = "a")"}});
  write("less.toml", {{"device = [", less}, {R"(to = "amp")", R"(to = "a")"}});
  write("back.toml", {{"device = [", back}, {R"(to = "amp")", R"(to = "b")"}});
  const Rehearsal run = play(R"({ at = "1s", for = "500ms", do = "power-off", node = "b" },
    { at = "4s", do = "apply-show", file = "swapped.toml" },
    { at = "5s", do = "apply-show", file = "less.toml", remove_routes = true },
    { at = "6s", do = "apply-show", file = "back.toml" })");
  EXPECT_EQ(ends_playing(run, "a"), Names{});
}

TEST_F(ShowEdits, ARackThatIsPutBackUnderItsMiddleNamePlaysAgain) {
  const auto rack = [](const std::string& names) {
    return "device = [{ " + names + R"(, kind = "amplifier", switch = "core", outputs = 2, voter = false }, )";
  };
  const std::string first = rack("name = 'rack'");
  const std::string second = rack("name = 'fill', was = 'rack'");
  const std::string third = rack("name = 'side', was = 'fill'");
  start_with("first.toml", {{"device = [", first}});
  write("second.toml", {{"device = [", second}, {R"(to = "amp")", R"(to = ["amp", "fill"])"}});
  write("third.toml", {{"device = [", third}});
  write("less.toml", {});
  const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "second.toml" },
    { at = "4s", do = "apply-show", file = "third.toml", remove_routes = true },
    { at = "5s", do = "apply-show", file = "less.toml", remove_routes = true },
    { at = "6s", do = "apply-show", file = "second.toml" })");
  ASSERT_EQ(outcomes(run), std::vector(4, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "rack"), Names{"mix"});
}

TEST_F(ShowEdits, AFileFromBeforeARenameGivesNodesTheirNamesBack) {
  write("first.toml", {});
  write("renamed.toml", {{R"(name = "gm")", R"(name = "clock", was = "gm")"},
                         {R"(name = ["amp", "wedge"])", R"(name = ["left", "right"], was = ["amp", "wedge"])"},
                         {R"(to = "amp")", R"(to = "left")"}});
  const Rehearsal run = play(std::string(kPatchAndSave) + R"(
    { at = "4s", do = "apply-show", file = "renamed.toml" },
    { at = "6s", do = "apply-show", file = "first.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::keep}));
  EXPECT_EQ(outcomes(run), std::vector(4, kAcknowledged));
  EXPECT_TRUE(played_throughout(run, "amp") && played_throughout(run, "wedge"));
}

TEST_F(ShowEdits, ADeviceThatLeavesAnotherShowsFileDoesNotSetItsClockAgain) {
  write("other.toml", {{R"(name = "Gig")", R"(name = "Another gig")"}});
  const Rehearsal run = play(R"({ at = "3s", for = "4s", do = "power-off", node = "control" },
    { at = "3s", for = "100ms", do = "power-off", node = "amp", show = "other.toml", disk = "empty" },
    { at = "6.9s", do = "delay", node = "amp", direction = "down", traffic = "timing", by = "10us" })");
  EXPECT_TRUE(run.holds({Promise::slew}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, ADeviceThatLeavesAnotherShowsFileLetsItsDelayedSamplesRunOut) {
  write("other.toml",
        {{R"(name = "Gig")", R"(name = "Another gig")"}, {R"(to = "amp")", R"(to = "amp", delay = "2s")"}});
  const Rehearsal run = play(R"({ at = "3s", for = "4s", do = "power-off", node = "control" },
    { at = "3s", for = "100ms", do = "power-off", node = "amp", show = "other.toml", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, AnEditThatWaitsThroughANarrowingAndAWideningPlaysWhole) {
  write("mono.toml", {{R"(name = "talkback")", R"(name = "talkback", channels = 1)"}});
  write("wide.toml", {{R"(name = "talkback")", R"(name = "talkback", channels = 4)"}});
  const Rehearsal run = play(R"({ at = "4s", for = "5s", do = "power-off", node = "wedge" },
    { at = "4s", for = "100ms", do = "power-off", node = "control" },
    { at = "6s", do = "add-route", node = "wedge", stream = "talkback" },
    { at = "7s", do = "apply-show", file = "mono.toml", remove_routes = true },
    { at = "8s", do = "apply-show", file = "wide.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback-3"});
}

TEST_F(ShowEdits, ASwitchThatTheShowLacksHasNoTimeAfterAChangeOfKeysUntilItIsAdded) {
  const Replacements::value_type two{R"(name = "gm")", R"(name = ["gm", "backup"])"};
  start_with("two.toml", {two});
  write("more.toml", {two, {"switch = [", R"(switch = [{ name = "foyer", uplink = "core" }, )"}});
  const Rehearsal run = play(R"({ at = "0.5s", do = "power-on", node = "foyer*" },
    { at = "1s", do = "change-keys" },
    { at = "6.5s", do = "power-off", role = "grandmaster" },
    { at = "10s", do = "apply-show", file = "more.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::election}));
  EXPECT_EQ(run.facts<timing::ClockStatus>("foyer-red").back().grandmaster,
            run.facts<timing::ClockStatus>("amp").back().grandmaster);
}

TEST_F(ShowEdits, ASceneThatComesTooLateToJoinItsStreamSwitchesLateAndLosesNothing) {
  for (int microseconds = 5'206'000; microseconds < 5'213'000; microseconds += 1'000) {
    const Rehearsal run = play(fmt::format(R"(
      {{ at = "3s", do = "add-route", node = "wedge", stream = "talkback" }},
      {{ at = "3.5s", do = "save-scene", node = "wedge", scene = "one" }},
      {{ at = "4s", do = "remove-route", node = "wedge" }},
      {{ at = "4s", do = "delay", node = "wedge", direction = "up", traffic = "control", by = "2ms" }},
      {{ at = "4.9s", for = "{}us", do = "freeze", node = "wedge" }},
      {{ at = "5s", do = "recall-scene", scene = "one" }})",
                                           microseconds - 4'900'000));
    EXPECT_THAT(run.facts<media::Gap>("wedge"), testing::IsEmpty()) << microseconds;
  }
}

TEST_F(ShowEdits, ADiskFromAnotherShowOverwritesNothing) {
  const Rehearsal run = play(std::string(kPatchAndSave) + R"(
    { at = "5s", for = "1s", do = "power-off", node = "wedge", disk = "foreign" },
    { at = "9s", do = "recall-scene", scene = "one" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::keep}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(ShowEdits, AnApplyOutlivesTheControllersStore) {
  write("guest.toml", kGuest);
  const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "guest.toml" },
    { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "9s", do = "add-route", node = "amp", stream = "dj", output = 3 })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::keep}));
  EXPECT_EQ(ends_playing(run, "amp"), (Names{"mix", "dj"}));
}

const Replacements kOtherRoutes{
    {R"({ stream = "mix", to = "amp" })", R"({ stream = "talkback", to = ["amp", "wedge"] })"}};

TEST_F(ShowEdits, AControllerWithAnotherFileAndNoStoreTakesTheShowAndItsRoutesFromTheNodes) {
  write("other.toml", kOtherRoutes);
  const Rehearsal run = play(R"({ at = "5s", for = "1s", do = "power-off", node = "wedge", disk = "empty" },
    { at = "5s", for = "2s", do = "power-off", node = "control", disk = "empty", show = "other.toml" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_TRUE(played_throughout(run, "amp"));
  EXPECT_THAT(run.facts<evidence::RouteStarted>("wedge"), testing::IsEmpty());
}

TEST_F(ShowEdits, AFileThatNoNodeHasTakenDoesNotBecomeTheShowByARestartOfTheController) {
  write("other.toml", kOtherRoutes);
  const Rehearsal run = play(R"({ at = "4s", for = "4s", do = "cut", link = "control.*" },
    { at = "5s", for = "100ms", do = "power-off", node = "control", disk = "empty", show = "other.toml" },
    { at = "7s", for = "100ms", do = "power-off", node = "control" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_TRUE(played_throughout(run, "amp"));
}

TEST_F(ShowEdits, ADraftThatOneNodeWithAnEmptyDiskTookDoesNotReplaceTheShowThatTheRestRun) {
  write("other.toml", kOtherRoutes);
  for (const char* file : {"", R"(, show = "other.toml")"}) {
    const Rehearsal run = play(fmt::format(R"(
      {{ at = "2s", for = "6s", do = "cut", node = ["gm", "desk", "amp"], traffic = "control" }},
      {{ at = "2s", for = "100ms", do = "power-off", node = "wedge", disk = "empty" }},
      {{ at = "2s", for = "100ms", do = "power-off", node = "control", disk = "empty", show = "other.toml" }},
      {{ at = "5s", for = "100ms", do = "power-off", node = "control", disk = "empty"{} }})",
                                           file));
    EXPECT_TRUE(played_throughout(run, "amp")) << file;
    EXPECT_EQ(ends_playing(run, "wedge"), Names{}) << file;
  }
}

TEST_F(ShowEdits, NorDoesADraftThatFewerNodesTookIfTheyAreTheFirstToReport) {
  const std::pair<std::string_view, std::string_view> more{R"(["amp", "wedge"])", R"(["amp", "wedge", "fill-{1..3}"])"};
  start_with("big.toml", {more});
  write("other.toml", {more, {R"(to = "amp")", R"(to = "wedge")"}});
  const Rehearsal run = play(R"(
    { at = "2s", for = "5s", do = "cut", node = ["amp", "desk"], traffic = "control" },
    { at = "2s", for = "5.6s", do = "cut", node = ["gm", "fill-3"], traffic = "control" },
    { at = "2s", for = "100ms", do = "power-off", node = ["wedge", "fill-1", "fill-2"], disk = "empty" },
    { at = "2s", for = "100ms", do = "power-off", node = "control", disk = "empty", show = "other.toml" },
    { at = "5s", for = "100ms", do = "power-off", node = "control", disk = "empty" })");
  EXPECT_TRUE(played_throughout(run, "amp"));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{});
}

/// The show has had an apply. Then all but the wedge, which is off until 7 s, start afresh from a newer file.
class StartedAfresh : public ShowEdits {
 protected:
  Rehearsal play_with(std::string_view events) {
    write("less.toml", kNoTalkback);
    write("new.toml", kClickFirst);
    return play(std::string(events) + R"({ at = "1.5s", do = "apply-show", file = "less.toml" },
      { at = "2.5s", for = "4.5s", do = "power-off", node = "wedge" },
      { at = "2.5s", for = "100ms", do = "power-off", node = ["gm", "desk", "amp"], disk = "empty", show = "new.toml" },
      { at = "2.5s", for = "100ms", do = "power-off", node = "control", disk = "empty", show = "new.toml" },
      { at = "5s", do = "add-route", node = "amp", stream = "talkback", output = 3 },
      { at = "10.3s", do = "keep-show" },
      { at = "10.5s", do = "add-route", node = "wedge", stream = "talkback" })");
  }

  /// The wedge's own box is off, and the spare that had its place in the earlier plant is switched on.
  Rehearsal play_with_old_spare(std::string_view events) {
    write("new.toml", kClickFirst);
    return play(std::string(events) + R"(
      { at = "1s", for = "100ms", do = "power-off", node = "wedge", spare = "spare" },
      { at = "2s", do = "replace", node = "wedge" },
      { at = "3s", for = "6s", do = "power-off", node = "wedge" },
      { at = "3s", for = "100ms", do = "power-off", node = ["control", "gm", "desk", "amp"], disk = "empty", show = "new.toml" },
      { at = "5s", do = "add-route", node = "amp", stream = "talkback", output = 3 },
      { at = "11s", do = "add-route", node = "wedge", stream = "talkback" })");
  }
};

TEST_F(StartedAfresh, ASpareOfTheEarlierPlantTakesNoPlaceFromABoxThatIsOff) {
  const Rehearsal run = play_with_old_spare("");
  EXPECT_EQ(ends_playing(run, "amp"), (Names{"mix", "talkback"}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{});
}

TEST_F(StartedAfresh, NorOnceTheNewPlantHasHadAnApply) {
  const Rehearsal run = play_with_old_spare(R"({ at = "7.5s", do = "apply-show", file = "new.toml" },)");
  EXPECT_EQ(ends_playing(run, "amp"), (Names{"mix", "talkback"}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{});
}

TEST_F(StartedAfresh, OneOldDiskDoesNotTakeThePlantBackToItsShow) {
  const Rehearsal run = play_with("");
  EXPECT_EQ(outcomes(run), std::vector(4, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "amp"), (Names{"mix", "talkback"}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(StartedAfresh, NorIfTheControllerHearsThatDiskFirst) {
  for (const char* disk : {"kept", "empty"}) {
    const Rehearsal run = play_with(fmt::format(R"(
      {{ at = "6s", for = "1s", do = "power-off", node = "control", disk = "{}", show = "new.toml" }},
      {{ at = "6s", for = "3s", do = "cut", node = ["gm", "desk", "amp"], traffic = "control" }},)",
                                                disk));
    EXPECT_EQ(ends_playing(run, "amp"), (Names{"mix", "talkback"})) << disk;
    EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"}) << disk;
  }
}

TEST_F(ShowEdits, OneOldDiskDoesNotTakeBackAPlantThatWasStartedAfreshFromTheSameFile) {
  write("less.toml", kNoTalkback);
  const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "less.toml" },
    { at = "2.5s", for = "4.5s", do = "power-off", node = "wedge" },
    { at = "2.5s", for = "100ms", do = "power-off", node = ["control", "gm", "desk", "amp"], disk = "empty" },
    { at = "5s", do = "add-route", node = "amp", stream = "talkback", output = 3 })");
  EXPECT_EQ(ends_playing(run, "amp"), (Names{"mix", "talkback"}));
}

TEST_F(ShowEdits, TheRouteUnderAPendingSwapOutlivesItsReceiversDisk) {
  write("guest.toml", kGuest);
  const Rehearsal run = play(R"({ at = "2s", do = "apply-show", file = "guest.toml" },
    { at = "7s", do = "power-off", node = "guest" },
    { at = "7.5s", do = "swap-route", node = "amp", stream = "dj" },
    { at = "8s", for = "100ms", do = "power-off", node = "amp", disk = "empty" })");
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, TheRouteUnderAPendingSwapOutlivesThatDiskAndTheControllerAndGivesWayWhenTheSenderComes) {
  write("guest.toml", kGuest);
  const std::string night = R"({ at = "2s", do = "apply-show", file = "guest.toml" },
    { at = "6s", do = "power-off", node = "guest" },
    { at = "6.5s", do = "swap-route", node = "amp", stream = "dj" },
    { at = "7s", for = "500ms", do = "power-off", node = "amp", disk = "empty" },
    { at = "7s", for = "100ms", do = "power-off", node = "control" },)";
  const Rehearsal waits = play(night);
  EXPECT_TRUE(waits.holds({Promise::play}));
  EXPECT_EQ(ends_playing(waits, "amp"), Names{"mix"});
  const Rehearsal ends = play(night + R"({ at = "8.5s", do = "power-on", node = "guest" },
    { at = "10s", do = "power-off", node = "guest" },
    { at = "10.1s", for = "100ms", do = "power-off", node = "amp", disk = "empty" })");
  EXPECT_EQ(outcomes(ends), std::vector(2, kAcknowledged));
  EXPECT_EQ(ends_playing(ends, "amp"), Names{});
}

TEST_F(ShowEdits, TheRouteUnderAPendingSwapOutlivesARestartDuringWhichTheSwapIsReplaced) {
  write("guest.toml", kGuest);
  const Rehearsal run = play(R"({ at = "2s", do = "apply-show", file = "guest.toml" },
    { at = "6s", do = "power-off", node = "guest" },
    { at = "6.5s", do = "swap-route", node = "amp", stream = "dj" },
    { at = "7s", for = "1s", do = "power-off", node = "amp" },
    { at = "7.2s", do = "add-route", node = "amp", output = 1, stream = "dj", delay_samples = 48 })");
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

/// The guest's desk is off from 6 s, so a swap to its stream waits.
class AWaitingSwap : public ShowEdits {
 protected:
  AWaitingSwap() { write("guest.toml", kGuest); }

  Names amp_ends_playing(const std::string& events) const {
    const Rehearsal run = play(R"({ at = "2s", do = "apply-show", file = "guest.toml" },
      { at = "6s", do = "power-off", node = "guest" },)" +
                               events);
    EXPECT_TRUE(run.holds({Promise::play}));
    return ends_playing(run, "amp");
  }
};

TEST_F(AWaitingSwap, IsSilentIfItWasAskedWhileTheReceiverWasOff) {
  EXPECT_EQ(amp_ends_playing(R"({ at = "6.2s", for = "1s", do = "power-off", node = "amp" },
    { at = "6.5s", do = "swap-route", node = "amp", stream = "dj" })"),
            Names{});
}

TEST_F(AWaitingSwap, KeepsTheOldRouteThatTheReceiverWasPlayingUnconfirmed) {
  EXPECT_EQ(amp_ends_playing(R"({ at = "6.2s", for = "100ms", do = "power-off", node = "amp" },
    { at = "6.2s", for = "3.5s", do = "cut", node = "amp", traffic = "control" },
    { at = "9s", do = "swap-route", node = "amp", stream = "dj" })"),
            Names{"mix"});
}

TEST_F(AWaitingSwap, KeepsTheOldRouteThroughARestartThoughItsOtherOutputWasPatchedAgain) {
  EXPECT_EQ(amp_ends_playing(R"({ at = "6.5s", do = "swap-route", node = "amp", stream = "dj" },
    { at = "7s", do = "add-route", node = "amp", stream = "talkback", output = 2 },
    { at = "8s", for = "100ms", do = "power-off", node = "amp" })"),
            (Names{"mix", "talkback"}));
}

TEST_F(AWaitingSwap, KeepsTheOldRouteThroughAnArmedDelay) {
  EXPECT_EQ(amp_ends_playing(R"({ at = "6.5s", do = "swap-route", node = "amp", stream = "dj" },
    { at = "7s", in = "1s", do = "delay-route", node = "amp", output = 1, delay_samples = 480 })"),
            Names{"mix"});
}

TEST_F(AWaitingSwap, KeepsTheOldRouteFromAnApplyThatHasNoConsentToRemoveIt) {
  Replacements less = kGuest;
  less.push_back(kNoTalkback[0]);
  write("less.toml", less);
  EXPECT_EQ(amp_ends_playing(R"({ at = "4s", do = "swap-route", node = "amp", stream = "talkback" },
    { at = "6.5s", do = "swap-route", node = "amp", stream = "dj" },
    { at = "8s", do = "apply-show", file = "less.toml" })"),
            Names{"talkback"});
}

TEST_F(AWaitingSwap, ThatEndedWhileTheControllerWasOffIsNotUndoneByARestart) {
  EXPECT_EQ(amp_ends_playing(R"({ at = "6.2s", do = "swap-route", node = "amp", stream = "dj" },
    { at = "6.5s", for = "3s", do = "power-off", node = "control" },
    { at = "6.6s", do = "power-on", node = "guest" },
    { at = "9.4s", do = "power-off", node = "guest" },
    { at = "9.4s", for = "100ms", do = "power-off", node = "amp" })"),
            Names{});
}

TEST_F(AWaitingSwap, ThatWasPartlySupersededAndThenEndedIsNotUndoneByAPowerCut) {
  for (const char* disk : {"kept", "empty"}) {
    EXPECT_EQ(amp_ends_playing(fmt::format(R"({{ at = "6.2s", do = "swap-route", node = "amp", stream = "dj" }},
      {{ at = "6.5s", do = "add-route", node = "amp", stream = "talkback", output = 2 }},
      {{ at = "7s", do = "power-on", node = "guest" }},
      {{ at = "9.4s", do = "power-off", node = "guest" }},
      {{ at = "9.4s", for = "100ms", do = "power-off", node = "control" }},
      {{ at = "9.4s", for = "100ms", do = "power-off", node = "amp", disk = "{}" }})",
                                           disk)),
              Names{"talkback"})
        << disk;
  }
}

TEST_F(AWaitingSwap, OfAnApplyKeepsTheOldRouteThroughTwoRestarts) {
  Replacements swapped = kGuest;
  swapped.emplace_back(R"(stream = "mix", to = "amp")", R"(stream = "dj", to = "amp")");
  write("swapped.toml", swapped);
  for (const char* disk : {"kept", "empty"}) {
    EXPECT_EQ(amp_ends_playing(
                  fmt::format(R"({{ at = "6.2s", do = "apply-show", file = "swapped.toml", remove_routes = true }},
      {{ at = "7s", for = "100ms", do = "power-off", node = "amp", disk = "{}" }},
      {{ at = "9.5s", for = "100ms", do = "power-off", node = "amp" }})",
                              disk)),
              Names{"mix"})
        << disk;
  }
}

TEST_F(AWaitingSwap, OfAnApplyThatHasBeenAcknowledgedIsNotUndoneByAnOldDisk) {
  Replacements swapped = kGuest;
  swapped.emplace_back(R"(stream = "mix", to = "amp")", R"(stream = "dj", to = "amp")");
  write("swapped.toml", swapped);
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "guest.toml" },
      { at = "4s", in = "60s", do = "add-route", node = "amp", stream = "talkback", output = 3 },
      { at = "4.5s", for = "3s", do = "cut", node = "guest", traffic = "media" },
      { at = "5s", do = "apply-show", file = "swapped.toml", remove_routes = true },
      { at = "5.3s", do = "save-scene", node = "amp", scene = "one", every = "100ms", times = 15 },
      { at = "9s", do = "power-off", node = "guest" },
      { at = "9.5s", for = "100ms", do = "power-off", node = "amp", disk = "older" })",
                               {.seed = seed});
    EXPECT_EQ(ends_playing(run, "amp"), Names{}) << seed;
  }
}

TEST_F(ShowEdits, TheRouteUnderAnApplysPendingSwapOutlivesARestart) {
  write("guest.toml", kGuest);
  Replacements swapped = kGuest;
  swapped.emplace_back(R"(stream = "mix", to = "amp")", R"(stream = "dj", to = "amp")");
  write("swapped.toml", swapped);
  const Rehearsal run = play(R"({ at = "2s", do = "apply-show", file = "guest.toml" },
    { at = "6s", do = "power-off", node = "guest" },
    { at = "6.5s", do = "apply-show", file = "swapped.toml", remove_routes = true },
    { at = "8s", for = "100ms", do = "power-off", node = "amp" })");
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, OneDiskFromAnotherShowOfTheSameNameDoesNotReplaceTheShowAfterALostStore) {
  start_with("earlier.toml", {{R"(name = "Gig")", "name = 'Gig'\nid = 0x12345678"}});
  write("tonight.toml", {});
  const Rehearsal run = play(R"({ at = "1.5s", for = "4s", do = "power-off", node = "wedge", show = "tonight.toml" },
    { at = "1.5s", for = "100ms", do = "power-off", node = ["control", "gm", "desk", "amp"], disk = "empty", show = "tonight.toml" },
    { at = "4s", do = "add-route", node = "amp", stream = "talkback", output = 3 },
    { at = "5s", for = "500ms", do = "power-off", node = "control", disk = "empty", show = "tonight.toml" },
    { at = "5s", for = "3s", do = "power-off", node = ["gm", "desk", "amp"], show = "tonight.toml" },
    { at = "10.5s", do = "remove-route", node = "amp", output = 1 })");
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"talkback-2"});  // the checker's name for tonight's stream
}

TEST_F(ShowEdits, ABoxThatOnlyAnotherHistoryHadAPlaceForFallsSilent) {
  write("guest.toml", kGuest);
  write("new.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "guest.toml" },
    { at = "3.5s", for = "4s", do = "power-off", node = "guest" },
    { at = "3.5s", for = "100ms", do = "power-off", node = ["control", "gm", "desk", "amp", "wedge"], disk = "empty", show = "new.toml" },
    { at = "6s", do = "apply-show", file = "new.toml" })");
  EXPECT_EQ(ends_playing(run, "guest"), Names{});
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, AControllersFileIsTheShowIfNoNodeHasMetAController) {
  write("other.toml", kOtherRoutes);
  const Rehearsal run = play(R"({ at = "0s", for = "5s", do = "power-off", node = "control", show = "other.toml" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"talkback"});
}

TEST_F(ShowEdits, AControllerWithTheFileOfAnotherShowTakesNoNodeOfARunningPlant) {
  write("other.toml", {{R"(name = "Gig")", R"(name = "Other")"}});
  const Rehearsal run =
      play(R"({ at = "5s", for = "1s", do = "power-off", node = "control", disk = "empty", show = "other.toml" },
    { at = "7s", for = "100ms", do = "power-off", node = "amp", disk = "empty" })");
  EXPECT_TRUE(ends_taking_the_mix(run, "amp"));
}

TEST_F(ShowEdits, NodesThatSuchAControllerTookReturnToTheShowOfTheirOwnFile) {
  write("other.toml", {{R"(name = "Gig")", R"(name = "Other")"}});
  const Rehearsal run = play(R"({ at = "0s", for = "10ms", do = "power-off", node = "control", show = "other.toml" },
    { at = "5s", for = "100ms", do = "power-off", node = "control", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, AControllerOnTheStoreOfAnotherShowDisturbsNothing) {
  const Rehearsal run = play(std::string(kPatchAndSave) + R"(
    { at = "5s", for = "1s", do = "power-off", node = "control", disk = "foreign" },
    { at = "8s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "9s", do = "recall-scene", scene = "one" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::keep}));
  EXPECT_EQ(outcomes(run), std::vector(3, kAcknowledged));
  EXPECT_TRUE(played_throughout(run, "wedge"));
}

TEST_F(ShowEdits, AnArmedPatchLeavesAloneTheRouteThatAnApplyAddsWhileItWaits) {
  write("click.toml", kClickFirst);
  write("guest.toml", kGuest);
  const Rehearsal run = play(
      R"({ at = "3s", do = "add-route", node = "wedge", stream = "talkback", output = 3, together = true, in = "4s" },
    { at = "4s", do = "apply-show", file = "click.toml" },
    { at = "5s", do = "apply-show", file = "guest.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "wedge"), (Names{"dj", "talkback"}));
}

TEST_F(ShowEdits, AnArmedSwapKeepsTheDelayThatItsOutputIsGivenJustBeforeItsTime) {
  const Rehearsal run =
      play(R"({ at = "3s", do = "swap-route", node = "amp", stream = "talkback", output = 1, in = "2s" },
    { at = "4.8s", do = "delay-route", node = "amp", output = 1, delay = "1ms" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(run.facts<evidence::RouteStarted>("amp").back().delay_samples, 48);
}

TEST_F(ShowEdits, AnArmedDelayActsOnAStreamThatTheShowGainedAfterItWasArmed) {
  write("clock.toml", kRenamedClock);
  write("click.toml", {kRenamedClock.front(), kClickFirst.front()});
  const Rehearsal run = play(R"({ at = "3s", do = "delay-route", node = "amp", output = 1, delay = "1ms", in = "5s" },
    { at = "4s", do = "apply-show", file = "clock.toml" },
    { at = "5s", do = "apply-show", file = "click.toml" },
    { at = "6s", do = "swap-route", node = "amp", stream = "click", output = 1 })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"click"});
  EXPECT_EQ(run.facts<evidence::RouteStarted>("amp").back().delay_samples, 48);
}

TEST_F(ShowEdits, ARecallThatWaitsBehindAnArmedOnePlaysItsSceneAsItWasBeforeALaterSave) {
  std::string night = R"({ at = "2.5s", do = "add-route", node = "amp", stream = "talkback", output = 3 },
    { at = "3s", do = "save-scene", node = "amp", scene = "one" },)";
  for (int i = 0; i < 5; ++i) night += R"({ at = "4s", do = "recall-scene", scene = "one" },)";
  const Rehearsal run = play(night + R"(
    { at = "4.01s", do = "save-scene", node = "amp", scene = "one", changes = 0.0 },
    { at = "4.02s", do = "recall-scene", scene = "one" },
    { at = "4.03s", do = "recall-scene", scene = "one", in = "0.9s" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run), std::vector(10, kAcknowledged));
}

TEST_F(ShowEdits, AnArmedSwapDoesNotBringBackAStreamThatAnApplyHasRemoved) {
  write("less.toml", kNoTalkback);
  const Rehearsal run = play(
      R"({ at = "3s", do = "swap-route", node = "amp", stream = "talkback", output = 1, in = "4s" },
    { at = "4s", do = "apply-show", file = "less.toml", remove_routes = true },
    { at = "5s", do = "delay-route", node = "amp", output = 1, delay = "1ms" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, AReplacementThatAnApplyFollowsAtOnceIsAcknowledged) {
  write("click.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "4s", for = "1s", do = "power-off", node = "wedge", spare = "spare" },
    { at = "7s", do = "replace", node = "wedge" },
    { at = "7.001s", do = "apply-show", file = "click.toml" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
}

TEST_F(ShowEdits, AnApplyThatIsRetriedAfterALossOfTheStoreReachesTheReceiverThatWasAway) {
  write("more.toml", {{"route = [", R"(route = [{ stream = "talkback", to = "wedge", output = 3 }, )"}});
  const Rehearsal run = play(R"({ at = "3s", do = "add-route", node = "wedge", stream = "mix", output = 1 },
    { at = "4s", for = "4s", do = "power-off", node = "wedge" },
    { at = "5s", do = "apply-show", file = "more.toml" },
    { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "wedge"), (Names{"mix", "talkback"}));
}

constexpr auto kWedgeIsAway = R"({ at = "3s", do = "add-route", node = "wedge", stream = "mix", output = 1 },
  { at = "4s", for = "5s", do = "power-off", node = "wedge" },)";
const Replacements kMore{{"route = [", R"(route = [{ stream = "talkback", to = "wedge", output = 3 }, )"}};

TEST_F(ShowEdits, AnApplyReachesTheReceiverThatWasAwayThoughAnotherFollowedItAndTheStoreWasLost) {
  write("more.toml", kMore);
  write("click.toml", {kMore[0], kClickFirst[0]});
  const Rehearsal run = play(kWedgeIsAway + std::string(R"({ at = "5s", do = "apply-show", file = "more.toml" },
    { at = "5.5s", do = "apply-show", file = "click.toml" },
    { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" })"));
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "wedge"), (Names{"mix", "talkback"}));
}

TEST_F(ShowEdits, OrThoughTheStoreWasLostBeforeItAndTheControllerRestartedAfterIt) {
  write("more.toml", kMore);
  const Rehearsal run = play(
      kWedgeIsAway + std::string(R"({ at = "4.1s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "6s", do = "apply-show", file = "more.toml", remove_routes = true },
    { at = "7s", for = "100ms", do = "power-off", node = "control" })"));
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "wedge"), (Names{"mix", "talkback"}));
}

TEST_F(ShowEdits, AnApplyThatComesBackWithTheShowUndoesNoLaterEdit) {
  write("more.toml", kMore);
  const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "more.toml" },
    { at = "4s", do = "swap-route", node = "wedge", stream = "mix", output = 3 },
    { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::keep}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"});
}

TEST_F(ShowEdits, AnApplyThatComesBackWithTheShowUndoesNoCueThatSwitchedAfterIt) {
  write("more.toml", kMore);
  const Rehearsal run = play(R"({ at = "3s", in = "3s", do = "add-route", node = "wedge", stream = "mix", output = 3 },
    { at = "4s", for = "5s", do = "cut", node = "wedge", traffic = "control" },
    { at = "5s", do = "apply-show", file = "more.toml", remove_routes = true },
    { at = "7s", for = "100ms", do = "power-off", node = "control", disk = "empty" })");
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"});
}

TEST_F(ShowEdits, AnApplyOverSlowLinksNeedsConsentForTheRouteOfACueThatHasJustSwitched) {
  write("filed.toml", {{R"({ stream = "mix", to = "amp" })",
                        R"({ stream = "mix", to = "amp" }, { stream = "talkback", to = "wedge", output = 1 })"}});
  for (const int ms : {9300, 9600, 9900, 10'200}) {
    const Rehearsal run = play(
        fmt::format(R"({{ at = "2s", for = "9s", do = "delay", node = "control", traffic = "control", by = "800ms" }},
      {{ at = "6s", in = "4s", do = "add-route", node = "wedge", stream = "mix", output = 1 }},
      {{ at = "{}ms", do = "apply-show", file = "filed.toml" }})",
                    ms));
    EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"}) << ms;
  }
}

/// The wedge misses an apply and has a cue that falls due. From 4.5 s to 10.5 s an empty store hears nobody else.
constexpr auto kWedgeIsHeardFirst = R"(
  { at = "2.5s", in = "1.5s", do = "add-route", node = "wedge", stream = "mix", output = 1 },
  { at = "3s", for = "1.3s", do = "cut", node = "wedge", traffic = "control" },
  { at = "3.5s", do = "apply-show", file = "more.toml" },
  { at = "3.7s", do = "apply-show", file = "click.toml" },
  { at = "4s", for = "6.5s", do = "cut", node = "amp", traffic = "control" },
  { at = "4s", for = "6.5s", do = "cut", node = "desk", traffic = "control" },
  { at = "4s", for = "6.5s", do = "cut", node = "gm", traffic = "control" },
  { at = "4s", for = "500ms", do = "power-off", node = "control", disk = "empty" },)";

TEST_F(ShowEdits, AnApplyReachesTheReceiverThatWasAwayThoughItsCueIsFoldedBeforeTheShowComesBack) {
  write("more.toml", kMore);
  write("click.toml", {kMore[0], kClickFirst[0]});
  for (const char* restart : {"", R"({ at = "10.3s", for = "100ms", do = "power-off", node = "control" })"}) {
    const Rehearsal run = play(kWedgeIsHeardFirst + std::string(restart));
    EXPECT_EQ(ends_playing(run, "wedge"), (Names{"mix", "talkback"})) << restart;
  }
}

TEST_F(ShowEdits, AnApplyReachesTheReceiverThatWasAwayThoughTheStoreThatFoldedItsCueIsLostToo) {
  write("more.toml", kMore);
  write("click.toml", {kMore[0], kClickFirst[0]});
  const Rehearsal run =
      play(kWedgeIsHeardFirst +
           std::string(R"({ at = "10.3s", for = "100ms", do = "power-off", node = "control", disk = "empty" })"));
  EXPECT_EQ(ends_playing(run, "wedge"), (Names{"mix", "talkback"}));
}

TEST_F(ShowEdits, AnApplyReachesTheReceiverThatWasAwayThoughAnEmptyStoreHasTakenAnotherRequestThere) {
  write("more.toml", kMore);
  write("click.toml", {kMore[0], kClickFirst[0]});
  for (const char* request : {R"({ at = "9.8s", do = "remove-route", node = "wedge", output = 2 },)",
                              R"({ at = "9.8s", do = "save-scene", node = "wedge", scene = "one" },)"}) {
    for (const char* restart : {"", R"({ at = "10.3s", for = "100ms", do = "power-off", node = "control" })"}) {
      const Rehearsal run = play(kWedgeIsHeardFirst + std::string(request) + restart);
      EXPECT_THAT(ends_playing(run, "wedge"), testing::Contains("talkback")) << request << restart;
    }
  }
}

TEST_F(ShowEdits, AnApplyReachesTheReceiverThatWasAwayThoughTheStoreThatEditedAnotherOutputIsLostToo) {
  write("more.toml", kMore);
  write("click.toml", {kMore[0], kClickFirst[0]});
  const Rehearsal run = play(kWedgeIsHeardFirst + std::string(R"(
    { at = "9.8s", do = "remove-route", node = "wedge", output = 2 },
    { at = "10.3s", for = "100ms", do = "power-off", node = "control", disk = "empty" })"));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(ShowEdits, SuchAnEditIsKnownAfterTheReceiverHasRestartedToo) {
  write("more.toml", kMore);
  write("click.toml", {kMore[0], kClickFirst[0]});
  const Rehearsal run = play(kWedgeIsHeardFirst + std::string(R"(
    { at = "9.8s", do = "remove-route", node = "wedge", output = 2 },
    { at = "10.1s", for = "100ms", do = "power-off", node = "wedge" },
    { at = "10.1s", for = "100ms", do = "power-off", node = "control", disk = "empty" })"));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

class AnApplyThatOutlivesTwoStores : public ShowEdits {
 protected:
  /// Each patches the output that the apply gives to talkback.
  static constexpr std::array kLaterChanges{
      R"({ at = "2.6s", in = "1.3s", do = "add-route", node = "wedge", stream = "mix", output = 3 },)",
      R"({ at = "9.8s", do = "add-route", node = "wedge", stream = "mix", output = 3, emergency = true },)"};

  Rehearsal play_with(const std::string& later, const std::string& consent = "") {
    write("click.toml", {kMore[0], kClickFirst[0]});
    std::string night = kWedgeIsHeardFirst + later;
    night.replace(night.find("more.toml"), 10, "click.toml\"" + consent);
    return play(night + R"({ at = "10.3s", for = "100ms", do = "power-off", node = "control", disk = "empty" })");
  }
};

TEST_F(AnApplyThatOutlivesTwoStores, TakesOnePlaceAmongTheLaterChanges) {
  for (const char* later : kLaterChanges) EXPECT_TRUE(play_with(later).holds({Promise::play, Promise::ack})) << later;
}

TEST_F(AnApplyThatOutlivesTwoStores, UndoesNeitherALaterCueNorALaterEdit) {
  for (const char* later : kLaterChanges) EXPECT_EQ(ends_playing(play_with(later), "wedge"), Names{"mix"}) << later;
}

TEST_F(AnApplyThatOutlivesTwoStores, StillReplacesAnEarlierPatchThatItHasConsentFor) {
  const Rehearsal run = play_with(R"({ at = "2s", do = "add-route", node = "wedge", stream = "mix", output = 3 },)",
                                  ", remove_routes = true");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "wedge"), (Names{"mix", "talkback"}));
}

TEST_F(AnApplyThatOutlivesTwoStores, KeepsALaterPatchThoughItHasConsentForTheRouteThatWasThere) {
  const Rehearsal run = play_with(R"({ at = "2s", do = "add-route", node = "wedge", stream = "mix", output = 3 },
    { at = "9.8s", do = "add-route", node = "wedge", stream = "mix", output = 3, emergency = true },)",
                                  ", remove_routes = true");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"});
}

TEST_F(AnApplyThatOutlivesTwoStores, DoesNotUndoALaterRemoval) {
  const Rehearsal run =
      play_with(R"({ at = "9.8s", do = "remove-route", node = "wedge", output = 3, channels = 2, emergency = true },)");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"mix"});
}

TEST_F(AnApplyThatOutlivesTwoStores, DoesNotDropARouteThatWasPatchedAgainLater) {
  start_with("first.toml", {{"route = [", R"(route = [{ stream = "talkback", to = "wedge", output = 1 }, )"}});
  const Rehearsal run = play_with(
      R"({ at = "9.7s", do = "add-route", node = "wedge", stream = "talkback", output = 1, emergency = true },
         { at = "9.8s", do = "remove-route", node = "wedge", output = 3, channels = 2, emergency = true },)");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(ShowEdits, AnApplyMovesAStreamOnlyOnceTheRecallsBeforeItHaveSwitched) {
  write("moved.toml", {{R"("mix", from = "desk")", R"("mix", from = "wedge")"}});
  std::string night = R"({ at = "3s", do = "save-scene", node = "amp", scene = "one" },
    { at = "4.01s", do = "delay-route", node = "amp", output = 1, delay_samples = 0 },
    { at = "4.1s", do = "apply-show", file = "moved.toml" })";
  for (int recalls = 0; recalls < 10; ++recalls) night += R"(, { at = "4s", do = "recall-scene", scene = "one" })";
  const Rehearsal run = play(night);
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::ack}));
  std::int64_t lost = 0;
  for (const auto& gap : run.facts<media::Gap>("amp")) lost += gap.packets;
  EXPECT_LT(lost, 50);
}

TEST_F(AnApplyThatOutlivesTwoStores, PatchesTheOutputsThatALaterEditLeftAndIsSuperseded) {
  const Rehearsal run = play_with(
      R"({ at = "9.8s", do = "add-route", node = "wedge", stream = "mix", output = 3, channels = 1, emergency = true },)");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_THAT(outcomes(run), testing::Contains(control::Outcome::superseded));
  const auto last = run.facts<evidence::RouteStarted>("wedge").back();
  EXPECT_EQ(std::tuple(last.output, last.channels, last.first_channel), std::tuple(3, 1, 1));
}

TEST_F(ShowEdits, AnApplyAddsARouteThatPlaysAlreadyOnlyAfterTheRecallThatRemovesIt) {
  write("more.toml", kMore);
  const Rehearsal run = play(R"({ at = "2s", do = "save-scene", node = "wedge", scene = "bare" },
    { at = "3s", do = "add-route", node = "wedge", stream = "talkback", output = 3 },
    { at = "4s", do = "recall-scene", scene = "bare" },
    { at = "4.02s", do = "apply-show", file = "more.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run).back(), kAcknowledged);
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(ShowEdits, AnApplyDropsARouteOnlyAfterTheRecallThatCouldPlayIt) {
  write("bare.toml", {{R"({ stream = "mix", to = "amp" })", ""}});
  const Rehearsal run = play(R"({ at = "3s", do = "save-scene", node = "amp", scene = "one" },
    { at = "4s", do = "recall-scene", scene = "one" },
    { at = "4.02s", do = "apply-show", file = "bare.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
}

TEST_F(ShowEdits, AnApplyThatDropsARouteAwaitsTheSwapUnderWhichItPlaysOn) {
  const Replacements::value_type from_wedge{R"("talkback", from = "desk")", R"("talkback", from = "wedge")"};
  start_with("first.toml", {from_wedge});
  write("bare.toml", {from_wedge, {R"({ stream = "mix", to = "amp" })", ""}});
  const Rehearsal run = play(R"({ at = "2s", for = "6s", do = "cut", node = "wedge", traffic = "media" },
    { at = "3s", do = "swap-route", node = "amp", stream = "talkback", output = 1 },
    { at = "4s", do = "apply-show", file = "bare.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_THAT(told_at(run), testing::Each(testing::Gt(8s)));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"talkback"});
}

TEST_F(ShowEdits, AnApplyNeedsConsentForTheStreamOfAnArmedSwapThatFindsNoRouteYet) {
  write("less.toml", kNoTalkback);
  const Rehearsal run =
      play(R"({ at = "3s", in = "5s", do = "swap-route", node = "amp", output = 1, stream = "talkback" },
    { at = "4s", do = "remove-route", node = "amp", output = 1 },
    { at = "5s", do = "apply-show", file = "less.toml" },
    { at = "6s", do = "add-route", node = "amp", output = 1, stream = "mix" })");
  EXPECT_EQ(outcomes(run).at(1), control::Outcome::refused);
  EXPECT_EQ(ends_playing(run, "amp"), Names{"talkback"});
}

TEST_F(ShowEdits, ADelayStaysWithItsOutputThoughAnApplyPutsAnotherRouteThere) {
  write("other.toml", {{R"({ name = "mix", from = "desk" }, )", ""}, {R"(stream = "mix")", R"(stream = "talkback")"}});
  const Rehearsal run =
      play(R"({ at = "3s", do = "delay-route", node = "amp", output = 1, delay_samples = 700, together = true },
    { at = "3.05s", do = "apply-show", file = "other.toml", remove_routes = true })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"talkback"});
  EXPECT_EQ(run.facts<evidence::RouteStarted>("amp").back().delay_samples, 700);
}

TEST_F(ShowEdits, APatchThatWasRefusedForAnUnknownReceiverDoesNotPlayOnceAnApplyHasAddedItAndItAloneIsHeard) {
  const Replacements side{{"device = [", R"(device = [{ name = "side", kind = "amplifier", switch = "stage" }, )"},
                          {"route = [", R"(route = [{ stream = "mix", to = "side" }, )"}};
  write("guest.toml", side);
  write("draft.toml", {side[0], side[1], {R"(name = "Gig")", "name = 'Gig'\ndrift_ppb = 400"}});
  const std::string night = R"({ at = "1.4s", do = "apply-show", file = "draft.toml" },
    { at = "1.5s", do = "remove-route", node = "side", output = 1 },
    { at = "2s", do = "apply-show", file = "guest.toml" },
    { at = "3.5s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "3.5s", for = "7s", do = "cut", node = ["gm", "desk", "amp", "wedge"], traffic = "control" })";
  // Only some seeds send a late copy while the new receiver alone is heard.
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const Rehearsal run = play(night, {.seed = seed, .late_copies_until = 11s});
    EXPECT_EQ(outcomes(run), (std::vector{control::Outcome::refused, control::Outcome::refused, kAcknowledged}))
        << seed;
    EXPECT_EQ(ends_playing(run, "side"), Names{"mix"}) << seed;
  }
}

TEST_F(ShowEdits, ARefusalThatWaitsThroughARestartIsInTheEvidenceAsOfWhenItWasJudged) {
  const Rehearsal run = play(R"({ at = "2.9s", for = "3s", do = "cut", node = "wedge", traffic = "control" },
    { at = "3s", do = "swap-route", node = "wedge", stream = "talkback", output = 1 },
    { at = "4s", for = "100ms", do = "power-off", node = "control" })");
  ASSERT_EQ(outcomes(run), std::vector{control::Outcome::refused});
  const auto requests = run.facts<evidence::Requested>("control");
  ASSERT_EQ(requests.size(), 1u);
  EXPECT_LT(requests.front().when, TrueTime{} + 4s);
  EXPECT_EQ(run.report().routes.requests, 1u);
  EXPECT_EQ(run.report().routes.pending, 0u);
}

TEST_F(ShowEdits, AQueuedSaveLosesOnlyTheRoutesThatALaterApplyRemoves) {
  const std::pair narrow{R"(to = "amp")", R"(to = "amp", channels = 1, output = 1)"};
  start_with("both.toml",
             {narrow, {"route = [", R"(route = [{ stream = "talkback", to = "amp", channels = 1, output = 3 }, )"}});
  write("less.toml", {narrow, kNoTalkback[0]});
  const Rehearsal run = play(R"({ at = "2s", do = "remove-route", node = "amp", output = 1 },
    { at = "3s", for = "5s", do = "power-off", node = "amp" },
    { at = "3.5s", for = "100ms", do = "power-off", node = "control" },
    { at = "5s", do = "save-scene", node = "amp", scene = "one", changes = 0.0 },
    { at = "6s", do = "apply-show", file = "less.toml", remove_routes = true },
    { at = "10s", do = "recall-scene", scene = "one" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(outcomes(run), std::vector(4, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, AReplacementIsAcknowledgedOnlyOnceTheSpareIsOnBothNetworks) {
  for (const char* node : {"amp", "desk"}) {
    const Rehearsal run = play(fmt::format(R"({{ at = "3s", for = "6s", do = "cut", link = "{0}.blue" }},
      {{ at = "4s", for = "1s", do = "power-off", node = "{0}", spare = "spare" }},
      {{ at = "6s", do = "replace", node = "{0}" }})",
                                           node));
    EXPECT_TRUE(run.holds({Promise::play}));
    ASSERT_EQ(outcomes(run), std::vector{kAcknowledged});
    EXPECT_GT(run.facts<evidence::Told>("").back().when, TrueTime{} + 9s) << node;
  }
}

TEST_F(ShowEdits, AReplacementDoesNotWaitForASenderThatIsOff) {
  const Rehearsal run = play(R"({ at = "2s", do = "power-off", node = "desk" },
    { at = "4s", for = "1s", do = "power-off", node = "amp", spare = "spare" },
    { at = "7s", do = "replace", node = "amp" })");
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
  EXPECT_FALSE(run.report().any_broken());
}

TEST_F(ShowEdits, AReplacementWaitsForASenderThatTheControllerHasHadNoTimeToHear) {
  for (const char* fault : {R"({ at = "6s", for = "100ms", do = "power-off", node = "control" },
                               { at = "6s", for = "600ms", do = "cut", node = "desk", traffic = "control" })",
                            R"({ at = "5.5s", for = "3.3s", do = "cut", node = "control" },
                               { at = "8s", for = "1s", do = "cut", node = "desk", traffic = "control" })"}) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      const Rehearsal run = play(std::string(R"({ at = "2s", for = "9s", do = "cut", link = "desk.blue" },
        { at = "2s", for = "1s", do = "power-off", node = "amp", spare = "spare" },
        { at = "4s", do = "replace", node = "amp" },)") +
                                     fault,
                                 {.seed = seed});
      ASSERT_EQ(outcomes(run), std::vector{kAcknowledged}) << fault << seed;
      EXPECT_GT(run.facts<evidence::Told>("").back().when, TrueTime{} + 11s) << fault << seed;
    }
  }
}

TEST_F(ShowEdits, AnEmergencyReplacementMakesDoWithOneNetwork) {
  const Rehearsal run = play(R"({ at = "2s", do = "cut", link = "desk.blue" },
    { at = "4s", for = "1s", do = "power-off", node = "amp", spare = "spare" },
    { at = "7s", do = "replace", node = "amp", emergency = true })");
  EXPECT_EQ(outcomes(run), std::vector{control::Outcome::unprotected});
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, AReplacementDoesNotWaitForAForeignSenderThatNobodyHears) {
  start_with("foreign.toml", {{"route = [", R"(route = [{ stream = "dj", to = "amp", sdp = """v=0
o=- 1 1 IN IP4 10.9.9.9
s=dj
t=0 0
m=audio 5004 RTP/AVP 96
c=IN IP4 239.69.1.1/32
a=rtpmap:96 L24/48000/2
a=ptime:1
a=mediaclk:direct=0
""" }, )"}});
  const Rehearsal run = play(R"({ at = "3s", for = "1s", do = "power-off", node = "amp", spare = "spare" },
    { at = "5s", do = "replace", node = "amp" })");
  ASSERT_EQ(outcomes(run), std::vector{kAcknowledged});
  EXPECT_GT(run.facts<evidence::Told>("").back().when, TrueTime{} + 8s) << "the stream is given time to arrive";
}

TEST_F(ShowEdits, APatchOfARouteThatASpareHasYetToProveDoesNotSupersedeTheReplacement) {
  for (const char* edit : {R"(do = "add-route", stream = "talkback")", R"(do = "remove-route")"}) {
    const Rehearsal run = play(fmt::format(R"({{ at = "3s", for = "7s", do = "cut", link = "desk.blue" }},
      {{ at = "4s", for = "1s", do = "power-off", node = "amp", spare = "spare" }},
      {{ at = "6s", do = "replace", node = "amp" }}, {{ at = "8s", {}, node = "amp", output = 1 }})",
                                           edit));
    EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged)) << edit;
    EXPECT_TRUE(run.holds({Promise::play, Promise::ack})) << edit;
  }
}

/// The last words that the controller gave in all its lives, to late copies too. The store is lost at 7 s.
class RetriedApplies : public ShowEdits {
 protected:
  void expect_only_acknowledged(const std::string& events) const {
    std::size_t after_the_loss = 0;
    for (std::uint64_t seed = 1; seed <= 12; ++seed) {
      const Rehearsal run = play(events, {.seed = seed, .late_copies_until = 11s});
      for (const auto& reply : run.facts<evidence::Replied>("control")) {
        if (reply.outcome == control::Outcome::pending || reply.outcome == control::Outcome::unavailable) continue;
        EXPECT_EQ(reply.outcome, kAcknowledged) << seed;
        after_the_loss += reply.when > TrueTime{} + 7s;
      }
    }
    EXPECT_GT(after_the_loss, 0);
  }
};

TEST_F(RetriedApplies, OneThatAnotherFollowedAtOnceKeepsItsWordThoughThereWasNoShowTimeForAMark) {
  write("clock.toml", kRenamedClock);
  expect_only_acknowledged(R"({ at = "0s", do = "power-off", node = "gm" },
    { at = "5s", do = "apply-show", file = "clock.toml", switched_off = true },
    { at = "5s", do = "apply-show", file = "clock.toml", switched_off = true },
    { at = "7s", for = "100ms", do = "power-off", node = "control", disk = "empty" })");
}

TEST_F(RetriedApplies, OneIsNotSupersededWhileTheDevicesWithItsMarkAreUnheard) {
  const Replacements::value_type fills{R"(["amp", "wedge"])", R"(["amp", "wedge", "fill-1", "fill-2"])"};
  start_with("fills.toml", {fills});
  write("more.toml", {fills, {"route = [", R"(route = [{ stream = "talkback", to = "wedge" }, )"}});
  expect_only_acknowledged(R"({ at = "5s", do = "apply-show", file = "more.toml" },
    { at = "5s", do = "apply-show", file = "more.toml" },
    { at = "7s", for = "4.5s", do = "cut", node = ["desk", "wedge"], traffic = "control" },
    { at = "7s", for = "100ms", do = "power-off", node = "control", disk = "empty" })");
}

TEST_F(ShowEdits, AnEmergencyApplyStaysUnprotectedThoughALaterChangeFollowsAndTheStoreIsLost) {
  write("more.toml", kMore);
  for (const char* later :
       {R"(do = "remove-route", node = "wedge", output = 3)", R"(do = "apply-show", file = "more.toml")"}) {
    const std::string night = fmt::format(R"({{ at = "5s", do = "apply-show", file = "more.toml", emergency = true }},
      {{ at = "5.5s", {} }},
      {{ at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" }})",
                                          later);
    std::size_t after_the_loss = 0;
    for (std::uint64_t seed = 1; seed <= 12; ++seed) {
      const Rehearsal run = play(night, {.seed = seed, .late_copies_until = 11s});
      const auto replies = run.facts<evidence::Replied>("control");
      for (const auto& reply : replies) {
        if (reply.request != replies.front().request || reply.outcome == control::Outcome::pending) continue;
        EXPECT_EQ(reply.outcome, control::Outcome::unprotected) << later << ", " << seed;
        after_the_loss += reply.when > TrueTime{} + 6s;
      }
    }
    EXPECT_GT(after_the_loss, 0);
  }
}

TEST_F(ShowEdits, TheRemovalOfAReceiverThatCannotBeHeardIsNotAcknowledgedWhileItPlays) {
  write("less.toml", {{R"(["amp", "wedge"])", R"("amp")"}});
  const Rehearsal run = play(R"({ at = "2s", do = "add-route", node = "wedge", stream = "mix" },
    { at = "3s", for = "7s", do = "cut", node = "wedge", traffic = "control" },
    { at = "7s", do = "apply-show", file = "less.toml", remove_routes = true })");
  ASSERT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_GT(run.facts<evidence::Told>("").back().when, TrueTime{} + 10s);
}

TEST_F(ShowEdits, ARemovalWaitsForItsReceiverThroughARestartOrALossOfTheStore) {
  write("less.toml", {{R"(["amp", "wedge"])", R"("amp")"}});
  for (const char* disk : {"kept", "empty"}) {
    const Rehearsal run = play(fmt::format(R"({{ at = "2s", do = "add-route", node = "wedge", stream = "mix" }},
      {{ at = "3s", for = "7s", do = "cut", node = "wedge", traffic = "control" }},
      {{ at = "4s", do = "apply-show", file = "less.toml", remove_routes = true }},
      {{ at = "7.5s", for = "100ms", do = "power-off", node = "control", disk = "{}" }})",
                                           disk));
    ASSERT_EQ(outcomes(run), std::vector(2, kAcknowledged)) << disk;
    EXPECT_GT(run.facts<evidence::Told>("").back().when, TrueTime{} + 10s) << disk;
    EXPECT_TRUE(run.holds({Promise::play, Promise::ack})) << disk;
  }
}

TEST_F(ShowEdits, TheRemovalOfADeadReceiverHoldsUpNoOtherApplyAndEndsWhenTheCrewSaysThatItIsOff) {
  write("less.toml", {{R"(["amp", "wedge"])", R"("amp")"}});
  const Rehearsal run = play(R"({ at = "2s", do = "add-route", node = "wedge", stream = "mix" },
    { at = "3s", do = "power-off", node = "wedge" },
    { at = "7s", do = "apply-show", file = "less.toml", remove_routes = true },
    { at = "8s", do = "apply-show", file = "less.toml" },
    { at = "10s", do = "apply-show", file = "less.toml", switched_off = true })");
  ASSERT_EQ(outcomes(run), std::vector(4, kAcknowledged));
  const auto told = run.facts<evidence::Told>("");
  EXPECT_LT(told[1].when, TrueTime{} + 9s);
  EXPECT_GT(told[2].when, TrueTime{} + 10s);
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
}

TEST_F(ShowEdits, ARemovalEndsWhenItsReceiverReturnsWithARetiredKey) {
  write("less.toml", {{R"(["amp", "wedge"])", R"("amp")"}});
  const Rehearsal run = play(R"({ at = "2s", do = "add-route", node = "wedge", stream = "mix" },
    { at = "3s", for = "7s", do = "power-off", node = "wedge" },
    { at = "4s", do = "apply-show", file = "less.toml", remove_routes = true }, { at = "5s", do = "change-keys" })");
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
}

TEST_F(ShowEdits, ABoxThatHasTheNameOfARemovedReceiverDoesNotAnswerForIt) {
  const std::string_view both = R"(name = ["amp", "wedge"])";
  write(
      "renamed.toml",
      {{both,
        R"(name = "wedge", was = "amp", kind = "amplifier", switch = "stage", outputs = 4 }, { name = "left", was = "wedge")"},
       {R"(to = "amp")", R"(to = "wedge")"}});
  write("less.toml", {{both, R"(name = "left", was = "wedge")"}, {R"({ stream = "mix", to = "amp" })", ""}});
  for (const char* restart : {"", R"({ at = "4s", for = "100ms", do = "power-off", node = "control" },)"}) {
    const Rehearsal run = play(std::string(restart) + R"({ at = "2s", do = "apply-show", file = "renamed.toml" },
      { at = "3s", for = "7s", do = "cut", node = "amp", traffic = "control" },
      { at = "7s", do = "apply-show", file = "less.toml", remove_routes = true })");
    ASSERT_EQ(outcomes(run), std::vector(2, kAcknowledged)) << restart;
    EXPECT_GT(run.facts<evidence::Told>("").back().when, TrueTime{} + 10s) << restart;
  }
}

TEST_F(ShowEdits, TheRemovalOfADeadReceiverThatHasNoRoutesWaitsForNothing) {
  write("less.toml", {{R"(["amp", "wedge"])", R"("amp")"}});
  const Rehearsal run = play(R"({ at = "3s", do = "power-off", node = "wedge" },
    { at = "7s", do = "apply-show", file = "less.toml" })");
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
}

TEST_F(ShowEdits, AnApplyTakesNoOutputsFromAReceiverThatAnEmptyStoreHasNotHeard) {
  write("fewer.toml", {{"outputs = 4", "outputs = 2"}});
  const Rehearsal run = play(std::string(kPatchAndSave) + R"(
    { at = "4s", for = "5s", do = "power-off", node = "wedge" },
    { at = "5s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "7s", do = "apply-show", file = "fewer.toml" })");
  EXPECT_EQ(outcomes(run).back(), control::Outcome::refused);
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(ShowEdits, AnApplyPutsNoRouteOverThoseOfAReceiverThatAnEmptyStoreHasNotHeard) {
  write("over.toml", {{"route = [", R"(route = [{ stream = "mix", to = "wedge", output = 3 }, )"}});
  const Rehearsal run = play(std::string(kPatchAndSave) + R"(
    { at = "4s", for = "5s", do = "power-off", node = "wedge" },
    { at = "5s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "7s", do = "apply-show", file = "over.toml" })");
  EXPECT_EQ(outcomes(run).back(), control::Outcome::refused);
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(ShowEdits, AnApplyThatAltersAStreamWaitsForAnUnheardReceiverThatMayPlayIt) {
  write("wide.toml", {{R"(name = "talkback")", R"(name = "talkback", channels = 4)"}});
  const Rehearsal run = play(std::string(kPatchAndSave) + R"(
    { at = "4s", for = "6s", do = "cut", node = "wedge", traffic = "control" },
    { at = "5s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "7s", do = "apply-show", file = "wide.toml" })");
  EXPECT_EQ(outcomes(run).back(), kAcknowledged);
  EXPECT_GT(run.facts<evidence::Told>("").back().when, TrueTime{} + 10s);
}

TEST_F(ShowEdits, ANodeThatTheControllersFirstFileLacksReportsItsSilence) {
  write("less.toml", {{R"(["amp", "wedge"])", R"("wedge")"}, {R"(to = "amp")", R"(to = "wedge")"}});
  const Rehearsal run = play(R"({ at = "0s", for = "2s", do = "power-off", node = "control", show = "less.toml" },
    { at = "5s", do = "apply-show", file = "less.toml" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{});
  EXPECT_EQ(run.facts<media::Gap>("amp").back().cause, media::GapCause::wrong_stream);
}

TEST_F(ShowEdits, AnApplyProvesAnAlteredStreamOnARouteThatAnEmptyStoreDidNotKnow) {
  write("wide.toml", {{R"(name = "mix", from = "desk")", R"(name = "mix", from = "desk", channels = 4)"}});
  const Rehearsal run = play(R"({ at = "3s", do = "delay-route", node = "amp", output = 1 },
    { at = "4s", for = "4s", do = "freeze", node = "amp" },
    { at = "4s", for = "6s", do = "cut", link = "desk.blue", traffic = "audio" },
    { at = "4s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "6s", do = "apply-show", file = "wide.toml", remove_routes = true })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_GE(run.facts<evidence::Told>("").back().took, 4s);
}

TEST_F(ShowEdits, AnEmptyStoreThatHasHeardNobodyTakesNoApply) {
  write("click.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "2s", for = "8s", do = "cut", link = "control.*" },
    { at = "2s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "3s", do = "apply-show", file = "click.toml", remove_routes = true })");
  EXPECT_GT(run.facts<evidence::Requested>("control").at(0).when, TrueTime{} + 10s);
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
}

TEST_F(ShowEdits, ASpareIsSilentUntilItIsGivenTheDeadBoxsPlace) {
  const std::string dies =
      std::string(kPatchAndSave) + R"({ at = "5s", for = "1s", do = "power-off", node = "wedge", spare = "spare" })";
  EXPECT_EQ(ends_playing(play(dies), "wedge"), Names{});
  const Rehearsal run = play(dies + R"(, { at = "8s", do = "replace", node = "wedge" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::keep}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

std::pair<std::string, std::string> with_wedge_as(std::string_view keys) {
  return {R"({ name = ["amp", "wedge"], )",
          fmt::format(R"({{ {}, kind = "amplifier", switch = "stage", outputs = 4 }}, {{ name = "amp", )", keys)};
}

TEST_F(ShowEdits, ARenamedNodeKeepsItsBoxIfAFileGivesItsPresentNameAsTheBoxs) {
  write("renamed.toml", {with_wedge_as("name = 'left', was = 'wedge'")});
  for (const char* keys : {"name = 'left', was = 'wedge', box = 'left'", "name = 'side', was = 'left', box = 'left'"}) {
    write("boxed.toml", {with_wedge_as(keys)});
    const Rehearsal run = play(std::string(kPatchAndSave) + R"({ at = "5s", do = "apply-show", file = "renamed.toml" },
      { at = "7s", do = "apply-show", file = "boxed.toml" })");
    EXPECT_EQ(outcomes(run).back(), kAcknowledged) << keys;
    EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"}) << keys;
  }
}

TEST_F(ShowEdits, ABoxLineThatWasIgnoredIsIgnoredWhenTheFileIsAppliedAgain) {
  write("renamed.toml", {with_wedge_as("name = 'left', was = 'wedge'")});
  const std::string replaced = R"({ at = "6s", for = "0.1s", do = "power-off", node = "wedge", spare = "spare" },
                                  { at = "7s", do = "replace", node = "wedge" },)";
  for (const char* keys : {"name = 'left', was = 'wedge', box = 'left'", "name = 'side', was = 'left', box = 'left'"}) {
    write("boxed.toml", {with_wedge_as(keys)});
    for (const std::string& meanwhile : {std::string(), replaced}) {
      const Rehearsal run = play(std::string(kPatchAndSave) + meanwhile + R"(
        { at = "4s", do = "apply-show", file = "renamed.toml" }, { at = "5s", do = "apply-show", file = "boxed.toml" },
        { at = "10s", do = "apply-show", file = "boxed.toml" })");
      EXPECT_EQ(outcomes(run), std::vector(meanwhile.empty() ? 5 : 6, kAcknowledged)) << keys << meanwhile;
      EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"}) << keys << meanwhile;
    }
  }
}

TEST_F(ShowEdits, AFileTakesNoPlaceFromARunningBoxForOneThatCannotBeHeard) {
  write("boxed.toml", {with_wedge_as("name = 'wedge', box = 'nobody'")});
  const Rehearsal run = play(std::string(kPatchAndSave) + R"({ at = "5s", do = "apply-show", file = "boxed.toml" })");
  EXPECT_EQ(outcomes(run), (std::vector{kAcknowledged, kAcknowledged, control::Outcome::refused}));
  EXPECT_TRUE(played_throughout(run, "wedge"));
}

TEST_F(ShowEdits, AFileGivesThePlaceOfABoxThatHasJustDiedToASpareThatIsNotOnYet) {
  write("boxed.toml", {with_wedge_as("name = 'wedge', box = 'spare'")});
  const Rehearsal run = play(std::string(kPatchAndSave) + R"(
    { at = "4s", for = "5s", do = "power-off", node = "wedge", spare = "spare" },
    { at = "4.1s", do = "apply-show", file = "boxed.toml" })");
  EXPECT_EQ(outcomes(run), std::vector(3, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(ShowEdits, TheCheckerExcusesNoSilenceOfABoxOrASpareThatWasAwayAndLostItsPlaceToNoBox) {
  write("boxed.toml", {with_wedge_as("name = 'wedge', box = 'nobody'")});
  const std::string replaced = R"({ at = "1.5s", for = "0.1s", do = "power-off", node = "wedge", spare = "spare" },
                                  { at = "2.5s", do = "replace", node = "wedge" },)";
  for (const std::string& before : {std::string(), replaced}) {
    const Rehearsal run = play(before + std::string(kPatchAndSave) + R"(
      { at = "4.5s", for = "4s", do = "cut", node = "wedge", traffic = "control" },
      { at = "8s", do = "apply-show", file = "boxed.toml" })");
    ASSERT_EQ(ends_playing(run, "wedge"), Names{}) << before;
    EXPECT_FALSE(run.holds({Promise::play})) << before;
  }
}

TEST_F(ShowEdits, TheCheckerLetsASpareChangePlacesWithAnotherNodesFirstBox) {
  write("swapped.toml", {{R"({ name = ["amp", "wedge"],)",
                          R"({ name = "amp", box = "spare", kind = "amplifier", switch = "stage", outputs = 4 },
                             { name = "wedge", box = "amp",)"}});
  const Rehearsal run = play(R"({ at = "3s", do = "add-route", node = "wedge", stream = "mix", output = 1 },
    { at = "4s", for = "0.2s", do = "power-off", node = "wedge", spare = "spare" },
    { at = "5s", do = "replace", node = "wedge" }, { at = "8s", do = "apply-show", file = "swapped.toml" })");
  EXPECT_EQ(outcomes(run), std::vector(3, kAcknowledged));
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
}

TEST_F(ShowEdits, TheCheckerExcusesNoSilenceForABoxThatDoesNotExist) {
  write("boxed.toml", {with_wedge_as("name = 'wedge', box = 'nobody'")});
  const Rehearsal run = play(std::string(kPatchAndSave) + R"({ at = "5s", do = "apply-show", file = "boxed.toml" })");
  EXPECT_EQ(static_cast<bool>(run.holds({Promise::play})), !ends_playing(run, "wedge").empty());
}

TEST_F(ShowEdits, AFileThatNamesABoxWhichHasGoneTakesNoPlaceFromTheSpareThatFollowed) {
  write("old.toml", {{R"({ name = ["amp", "wedge"], )", R"({ name = "wedge", kind = "amplifier", switch = "stage", )"
                                                        R"(outputs = 4, box = "spare-1" }, { name = "amp", )"}});
  const std::string dies = std::string(kPatchAndSave) + R"(
    { at = "4s", for = "0.1s", do = "power-off", node = "wedge", spare = "spare-1" },
    { at = "6s", for = "0.1s", do = "power-off", node = "wedge", spare = "spare-2" },
    { at = "7s", do = "replace", node = "wedge" },
    { at = "10.5s", do = "apply-show", file = "old.toml" },)";
  const std::string placed = R"({ at = "5s", do = "replace", node = "wedge" },)";
  const std::string cut = R"({ at = "7.2s", for = "3.6s", do = "cut", node = "wedge", traffic = "control" },)";
  for (const std::string& night : {dies + placed, dies + placed + cut}) {
    const Rehearsal run = play(night);
    EXPECT_TRUE(run.holds({Promise::play}));
    EXPECT_EQ(outcomes(run).back(), kAcknowledged) << night;
    EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"}) << night;
  }
}

TEST_F(ShowEdits, AnEmptyStoreDoesNotWaitForAFirstFileOfWhichNoNodeWasGivenACopy) {
  write("click.toml", kClickFirst);
  // The first controller is lost at each moment of handing out its file, and the next has another.
  for (int ms = 500; ms < 580; ms += 4) {
    const Rehearsal run = play(fmt::format(R"({{ at = "0s", for = "500ms", do = "power-off", node = "control" }},
      {{ at = "{}ms", for = "1s", do = "power-off", node = "control", disk = "empty", show = "click.toml" }},
      {{ at = "5s", do = "add-route", node = "wedge", stream = "talkback" }})",
                                           ms + 1));
    EXPECT_EQ(outcomes(run), std::vector{kAcknowledged}) << ms;
  }
}

TEST_F(ShowEdits, NoReceiverWaitsForAnApplyThatWasNeverCommitted) {
  write("click.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "1.5s", for = "4.5s", do = "power-off", node = "amp", disk = "empty" },
    { at = "1.5s", for = "1.8s", do = "cut", node = ["desk", "wedge"], traffic = "control" },
    { at = "2s", do = "apply-show", file = "click.toml" },
    { at = "3s", for = "500ms", do = "power-off", node = "control", disk = "empty" },
    { at = "3.6s", for = "6s", do = "cut", node = "gm", traffic = "control" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_LT(run.facts<evidence::RouteStarted>("amp").back().when, TrueTime{} + 7s);
}

TEST_F(ShowEdits, AReceiverMayWaitWhileTheStoreCannotFetchTheShowButNotIfANodeInReachCanGiveItBack) {
  write("more.toml", {{"route = [", R"(route = [{ stream = "talkback", to = "amp", output = 1 }, )"}});
  const Rehearsal run = play(R"({ at = "2s", do = "apply-show", file = "more.toml" },
    { at = "2.5s", for = "3.5s", do = "power-off", node = "amp", disk = "empty" },
    { at = "2.9s", for = "6.7s", do = "cut", node = ["gm", "desk", "wedge"], traffic = "control", direction = "down" },
    { at = "3s", for = "500ms", do = "power-off", node = "control", disk = "empty" })");
  ASSERT_TRUE(run.holds({Promise::play}));
  EXPECT_GT(run.facts<evidence::RouteStarted>("amp").back().when, TrueTime{} + 9s);
  // By this evidence, one of those cables carried control traffic throughout.
  EXPECT_EQ(with_planted(run, "../conductor", " down 2 cut", " down 16 cut").verdict(Promise::play),
            checker::Verdict::broken);
}

TEST_F(ShowEdits, AFileMeansWhatItMeantWhenItWasAppliedThoughAnEarlierOneWasRefused) {
  write("less.toml", kNoTalkback);
  write("same.toml", {});
  write("reused.toml", {{R"({ name = "talkback", from = "desk" })",
                         R"({ name = "old", was = "talkback", from = "desk" }, { name = "talkback", from = "desk" })"},
                        {"route = [", R"(route = [{ stream = "talkback", to = "wedge", output = 3 }, )"}});
  const Rehearsal run = play(R"({ at = "2s", do = "add-route", node = "amp", stream = "talkback", output = 3 },
    { at = "2.5s", do = "apply-show", file = "less.toml" },
    { at = "3s", do = "apply-show", file = "same.toml" },
    { at = "3.5s", do = "apply-show", file = "reused.toml" },
    { at = "4s", for = "3s", do = "cut", node = "desk", traffic = "control" },
    { at = "4s", for = "100ms", do = "power-off", node = "desk", disk = "empty", show = "reused.toml" })");
  ASSERT_FALSE(run.facts<evidence::ShowMistake>("").empty());
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(with_planted(run, "wedge", " intact ", " wrong ").verdict(Promise::play), checker::Verdict::broken);
}

TEST_F(ShowEdits, ABlankSenderWithAnAppliedFileNeedsNoExcuseForWrongContent) {
  write("less.toml", kNoTalkback);
  write("same.toml", {});
  write("reused.toml", {{R"({ name = "talkback", from = "desk" })",
                         R"({ name = "old", was = "talkback", from = "desk" }, { name = "talkback", from = "desk" })"},
                        {"route = [", R"(route = [{ stream = "talkback", to = "wedge", output = 3 }, )"}});
  const Rehearsal run = play(R"({ at = "2s", do = "add-route", node = "amp", stream = "talkback", output = 3 },
    { at = "2.5s", do = "apply-show", file = "less.toml" },
    { at = "3s", do = "apply-show", file = "same.toml" },
    { at = "3.5s", do = "apply-show", file = "reused.toml" },
    { at = "4s", for = "3s", do = "cut", node = "desk", traffic = "control" },
    { at = "4s", for = "100ms", do = "power-off", node = "desk", disk = "empty", show = "reused.toml" })");
  ASSERT_TRUE(run.holds({Promise::play}));
  // By this evidence, the desk was confirmed as soon as it began to go by its file.
  EXPECT_EQ(with_planted(run, "desk", " table 0 0", " table 0 1").verdict(Promise::play), checker::Verdict::held);
}

TEST_F(ShowEdits, AFileThatTheLaboratoryMisreadsIsSilentAndExcusesNoEarlierWrongContent) {
  write("less.toml", kNoTalkback);
  write("same.toml", {});
  write("reused.toml", {{R"({ name = "talkback", from = "desk" })",
                         R"({ name = "old", was = "talkback", from = "desk" }, { name = "talkback", from = "desk" })"},
                        {"route = [", R"(route = [{ stream = "talkback", to = "wedge", output = 3 }, )"}});
  const Rehearsal run = play(R"({ at = "2s", do = "add-route", node = "amp", stream = "talkback", output = 3 },
    { at = "2.5s", do = "apply-show", file = "less.toml" },
    { at = "3s", do = "apply-show", file = "same.toml" },
    { at = "3.5s", do = "apply-show", file = "reused.toml" },
    { at = "4s", do = "cut", node = ["desk", "wedge"], traffic = "control" },
    { at = "4s", for = "100ms", do = "power-off", node = ["desk", "wedge"], disk = "empty", show = "reused.toml" })");
  ASSERT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{});
  EXPECT_EQ(with_planted(run, "wedge", " intact ", " wrong ").verdict(Promise::play), checker::Verdict::broken);
}

TEST_F(ShowEdits, AScenarioThatMovesACableIsRefusedWithTheReason) {
  write("moved.toml", {{R"(kind = "console", switch = "core")", R"(kind = "console", switch = "stage")"}});
  EXPECT_THAT(scenario(R"({ at = "1s", do = "apply-show", file = "moved.toml" })").error().message,
              HasSubstr("night.toml:2: moved.toml: it moves desk to another switch"));
}

}  // namespace
}  // namespace corvane::test
