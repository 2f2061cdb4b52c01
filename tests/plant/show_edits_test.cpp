// A show that changes while it plays: applies, other files and disks, and spares. Some faults are planted, to prove the
// checker.
#include <gmock/gmock.h>

#include <fstream>

#include "plant/rehearsal.hpp"
#include "show/load.hpp"

namespace corvane::test {
namespace {

using audit::Promise;
using testing::HasSubstr;
using Replacements = std::vector<std::pair<std::string_view, std::string_view>>;

constexpr std::string_view kShow = R"(
name = "Gig"
switch = [{ name = "core" }, { name = "stage", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" },
          { name = ["amp", "wedge"], kind = "amplifier", switch = "stage", outputs = 4 }]
stream = [{ name = "mix", from = "desk" }, { name = "talkback", from = "desk" }]
route = [{ stream = "mix", to = "amp" }]
)";

const Replacements kClickFirst{{"stream = [", R"(stream = [{ name = "click", from = "desk" }, )"}};
const Replacements kGuest{
    {"device = [", R"(device = [{ name = "guest", kind = "console", switch = "stage" }, )"},
    {"stream = [", R"(stream = [{ name = "dj", from = "guest" }, )"},
    {"route = [", R"(route = [{ stream = "dj", to = "wedge" }, { stream = "mix", to = "guest" }, )"}};
const Replacements kNoTalkback{{R"(, { name = "talkback", from = "desk" })", ""}};

constexpr std::string_view kPatchAndSave = R"(
  { at = "3s", do = "add-route", node = "wedge", stream = "talkback", output = 3 },
  { at = "3.5s", do = "save-scene", node = ["amp", "wedge"], scene = "one" },)";

class ShowEdits : public testing::Test {
 protected:
  void write(const std::string& name, const Replacements& replacements) {
    std::string text(kShow);
    for (const auto& [old, with] : replacements) text.replace(text.find(old), old.size(), with);
    std::ofstream(files_.path() / name) << text;
  }

  Result<show::Scenario> scenario(std::string_view events) const {
    return show::parse_scenario(fmt::format("duration = '12s'\nevent = [{}]", events), show_,
                                files_.path() / "night.toml");
  }

  Rehearsal play(std::string_view events, worlds::RunOptions options = {}) const {
    const Result<show::Scenario> night = scenario(events);
    if (!night) throw std::runtime_error(night.error().message);
    return {show_, *night, std::move(options)};
  }

  const show::Show show_ = show::parse_show(kShow).value();
  const evidence::Scratch files_;
};

std::vector<routing::Outcome> outcomes(const Rehearsal& run) {
  std::vector<routing::Outcome> all;
  for (const auto& told : run.facts<evidence::Told>("")) all.push_back(told.outcome);
  return all;
}

/// The names of the streams that the device was playing in the run's last second.
std::set<std::string> ends_playing(const Rehearsal& run, const std::string& device) {
  const media::SampleTime late = media::sample_at(run.show().start + 11500ms);
  std::set<std::string> streams;
  for (const auto& played : run.facts<evidence::Played>(device)) {
    if (played.stamp + played.samples > late) streams.insert(run.show().streams[played.stream].name);
  }
  return streams;
}

bool played_throughout(const Rehearsal& run, const std::string& device) {
  return run.facts<media::Gap>(device).empty() && run.facts<evidence::RouteStopped>(device).empty();
}

using Names = std::set<std::string>;
constexpr auto kAcknowledged = routing::Outcome::acknowledged;

TEST_F(ShowEdits, AGuestDeskIsAddedAndNothingElseLosesASample) {
  write("guest.toml", kGuest);
  const Rehearsal run = play(R"({ at = "4s", do = "apply-show", file = "guest.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"dj"});
  EXPECT_EQ(ends_playing(run, "guest"), Names{"mix"});
  EXPECT_TRUE(played_throughout(run, "amp"));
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

TEST_F(ShowEdits, AnApplyRemovesRoutesOnlyWhenToldTo) {
  write("less.toml", kNoTalkback);
  const std::string apply = std::string(kPatchAndSave) + R"({ at = "5s", do = "apply-show", file = "less.toml")";
  const Rehearsal refused = play(apply + " }");
  EXPECT_TRUE(refused.holds({Promise::play}));
  EXPECT_EQ(outcomes(refused).back(), routing::Outcome::refused);
  EXPECT_EQ(ends_playing(refused, "wedge"), Names{"talkback"});

  const Rehearsal told = play(apply + ", remove_routes = true }");
  EXPECT_TRUE(told.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(outcomes(told).back(), kAcknowledged);
  EXPECT_EQ(ends_playing(told, "wedge"), Names{});
}

TEST_F(ShowEdits, ASenderThatBootsWithAnEditedFileAndNoControllerStillSendsTheMix) {
  write("click.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "4s", do = "power-off", node = "control" },
    { at = "5s", for = "1s", do = "power-off", node = "desk", show = "click.toml", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowEdits, AnAmplifierWithAnotherLatencyInItsFilePlaysWithTheRest) {
  write("slow.toml", {{"switch = [", "latency = '54ms'\nswitch = ["}});
  const Rehearsal run =
      play(R"({ at = "5s", for = "1s", do = "power-off", node = "amp", show = "slow.toml", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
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

TEST_F(ShowEdits, ASpareIsSilentUntilItIsGivenTheDeadBoxsPlace) {
  const std::string dies =
      std::string(kPatchAndSave) + R"({ at = "5s", for = "1s", do = "power-off", node = "wedge", spare = "spare" })";
  EXPECT_EQ(ends_playing(play(dies), "wedge"), Names{});
  const Rehearsal run = play(dies + R"(, { at = "8s", do = "replace", node = "wedge" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::keep}));
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
}

TEST_F(ShowEdits, AScenarioThatMovesACableIsRefusedWithTheReason) {
  write("moved.toml", {{R"(kind = "console", switch = "core")", R"(kind = "console", switch = "stage")"}});
  EXPECT_THAT(scenario(R"({ at = "1s", do = "apply-show", file = "moved.toml" })").error().message,
              HasSubstr("night.toml:2: moved.toml: it moves desk to another switch"));
}

}  // namespace
}  // namespace corvane::test
