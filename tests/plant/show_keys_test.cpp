// An apply does what it says, or is refused and changes nothing: the clocks' settings, and then every key in turn.
#include <gmock/gmock.h>
#include <toml++/toml.h>
#include <sndfile.hh>

#include <array>
#include <fstream>
#include <iterator>
#include <regex>
#include <set>

#include "media/packetiser.hpp"
#include "plant/timing/witness.hpp"
#include "scenario/load.hpp"
#include "show/export.hpp"

namespace corvane::test {
namespace {

using checker::Promise;
using control::Outcome;
using Replacements = std::vector<std::pair<std::string, std::string>>;

constexpr std::string_view kShow = R"(
name = "Gig"
switch = [{ name = "core" }, { name = "stage", uplink = "core" }]
grandmaster = [{ name = "gm-1", switch = "core", priority1 = 10 }, { name = "gm-2", switch = "stage" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" },
          { name = "amp", kind = "amplifier", switch = "stage", outputs = 4 },
          { name = "wedge", kind = "amplifier", switch = "stage", outputs = 8 }]
stream = [{ name = "mix", from = "desk", channels = 1 }, { name = "talk", from = "desk" }]
route = [{ stream = "mix", to = "amp" }, { stream = "talk", to = "wedge" }]
)";

std::string edited(const Replacements& replacements, std::string text = std::string(kShow)) {
  for (const auto& [old, with] : replacements) text.replace(text.find(old), old.size(), with);
  return text;
}

Replacements::value_type on_top(const std::string& line) { return {"\n", line + "\n"}; }

const Replacements::value_type kTransparent = on_top(R"(defaults.switch.ptp = "transparent")");

/// The plant starts from `first`. The files that `events` can name are "1.toml", "2.toml" and so on.
Rehearsal play(const std::string& first, const std::vector<std::string>& files, int seconds, std::string_view events) {
  const evidence::Scratch folder;
  for (int number = 0; const std::string& text : files)
    std::ofstream(folder.path() / fmt::format("{}.toml", ++number)) << text;
  const Result<show::Show> show = show::parse_show(first);
  const Result<show::Scenario> night = show.and_then([&](const show::Show& it) {
    return show::parse_scenario(fmt::format("duration = '{}s'\nevent = [{}]", seconds, events), it,
                                folder.path() / "night.toml");
  });
  if (!night) throw std::runtime_error(night.error().message);
  return {*show, *night};
}

constexpr std::string_view kApply = R"({ at = "4s", do = "apply-show", file = "1.toml" },)";

std::vector<Outcome> outcomes(const Rehearsal& run) {
  std::vector<Outcome> all;
  for (const auto& told : run.facts<evidence::Told>("")) all.push_back(told.outcome);
  return all;
}

/// By its converters, and not by its own count of gaps.
testing::AssertionResult played_unbroken(const Rehearsal& run, const std::string& device, Duration from,
                                         Duration until) {
  const media::SampleTime first = media::sample_at(run.show().start + from);
  media::SampleTime next = first;
  for (const auto& played : run.facts<evidence::Played>(device)) {
    if (played.stamp + played.samples <= first) continue;
    if (played.stamp > next) break;
    next = played.stamp + played.samples;
  }
  if (next >= media::sample_at(run.show().start + until)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << device << " stopped at " << seconds(media::time_of(next) - run.show().start);
}

/// A rack with no table withholds each packet that it would have played. It must have a table by `sounds_by`.
testing::AssertionResult takes_its_route_unbroken(const Rehearsal& run, Duration from, Duration sounds_by,
                                                  Duration until) {
  for (const media::Gap& gap : run.facts<media::Gap>("amp")) {
    const bool is_later = gap.first + gap.packets > (run.show().start + from - ShowTime{}) / 1ms;
    if (is_later && gap.cause != media::GapCause::no_table)
      return testing::AssertionFailure() << "a gap at " << gap.first;
  }
  return run.holds({Promise::gaps}) ? played_unbroken(run, "amp", sounds_by, until) : run.holds({Promise::gaps});
}

void expect_locked_together(const Rehearsal& run, Duration at) {
  for (const char* device : {"desk", "amp", "wedge"}) EXPECT_EQ(status_at(run, device, at).state, LockState::locked);
  EXPECT_LT(spread(run, {"desk", "amp", "wedge"}, at), 200ns);
}

class AppliedCalibration : public testing::TestWithParam<std::tuple<std::string, std::string>> {
 protected:
  static std::string with(std::string_view keys) {
    const auto [links, switches] = GetParam();
    return edited({on_top(fmt::format("defaults.switch.ptp = '{}'\nlink = [{{ name = '{}', asymmetry = '6us'{} }}]",
                                      switches, links, keys))});
  }
};

TEST_P(AppliedCalibration, TakesEffectAndOutlivesARestartWithNoController) {
  const Rehearsal run = play(with(""), {with(", calibration = '6us'")}, 22, std::string(kApply) + R"(
    { at = "12s", do = "power-off", node = "control" },
    { at = "13s", for = "1s", do = "power-off", node = ["stage-red", "stage-blue", "amp"] })");
  EXPECT_EQ(outcomes(run), std::vector{Outcome::acknowledged});
  EXPECT_GT(spread(run, {"desk", "amp"}, 3900ms), 2us);
  expect_locked_together(run, 11s);
  expect_locked_together(run, 21s);
  EXPECT_TRUE(played_unbroken(run, "amp", 3s, 12s));
}

INSTANTIATE_TEST_SUITE_P(Cables, AppliedCalibration,
                         testing::Combine(testing::Values("amp.*", "stage-*.up"),
                                          testing::Values("boundary", "transparent")));

TEST(AnAppliedCalibration, ReachesTheSwitchAboveAGrandmasterThatWasRemovedAndAddedAgain) {
  const auto with = [](std::string_view keys) {
    return edited(
        {on_top(fmt::format("voters = 'devices'\nlink = [{{ name = 'gm-2.*', asymmetry = '6us'{} }}]", keys))});
  };
  const std::string without = edited({{R"(, { name = "gm-2", switch = "stage" })", ""}});
  const Rehearsal run = play(with(""), {without, with(", calibration = '6us'")}, 24, std::string(kApply) + R"(
    { at = "7s", do = "apply-show", file = "2.toml" }, { at = "12s", do = "power-off", node = "gm-1" })");
  expect_locked_together(run, 23s);
}

TEST(AnAppliedVenue, EndsTheAcceptancesOfSwitchesTooAndIsNoMoveAtTheirNextRestart) {
  const Rehearsal run = play(std::string(kShow), {edited({on_top("venue = 'Saturday'")})}, 24, R"(
    { at = "0s", do = "delay", link = "stage-*.up", by = "3us" },
    { at = "2s", do = "accept-cable", node = ["stage-red", "stage-blue"] },
    { at = "6s", do = "apply-show", file = "1.toml" },
    { at = "11s", do = "accept-cable", node = ["stage-red", "stage-blue"] },
    { at = "16s", for = "1s", do = "power-off", role = "switch" })");
  EXPECT_TRUE(stayed(run, "amp", LockState::locked, 5s, 6s));
  EXPECT_TRUE(stayed(run, "amp", LockState::holdover, 9s, 11s));
  EXPECT_TRUE(stayed(run, "amp", LockState::locked, 22s, 24s));
}

TEST(AnApplyThatAddsDevices, LeavesAClockThatHasHeardNobodyHeldToItsCables) {
  const std::string first = edited({kTransparent});
  const std::string more = edited({{R"(name = "wedge")", R"(name = ["wedge", "fill-1", "fill-2", "fill-3"])"}}, first);
  const Rehearsal run = play(first, {more}, 12, std::string(kApply) + R"(
    { at = "0s", for = "6s", do = "cut", node = "amp", traffic = "timing" },
    { at = "0s", do = "delay", node = "amp", traffic = "timing", direction = "down", by = "100us" })");
  EXPECT_EQ(run.report().verdict(Promise::time), checker::Verdict::held);
  EXPECT_TRUE(stayed(run, "amp", LockState::unlocked, 0s, 12s));
}

class ClockSetting : public testing::TestWithParam<const char*> {};

TEST_P(ClockSetting, ChangesBetweenShowsAndKeepsTheRoutes) {
  const Rehearsal run = play(edited({}), {edited({on_top(GetParam())})}, 26, R"(
    { at = "3s", do = "add-route", node = "amp", stream = "talk", output = 3 },
    { at = "4s", for = "8s", do = "power-off", node = ["amp", "wedge"] },
    { at = "9s", do = "apply-show", file = "1.toml", switched_off = true })");
  EXPECT_EQ(outcomes(run), std::vector(2, Outcome::acknowledged));
  expect_locked_together(run, 25s);
  EXPECT_EQ(run.report().verdict(Promise::slew), checker::Verdict::held);
  std::set<media::OutputId> outputs;
  for (const auto& played : run.facts<evidence::Played>("amp")) {
    if (played.when > TrueTime{} + 24s) outputs.insert(played.output);
  }
  EXPECT_THAT(outputs, testing::ElementsAre(0, 2));
}

TEST_P(ClockSetting, ChangesWithEveryDeviceOffAndBreaksNoPromise) {
  const Rehearsal run = play(edited({}), {edited({on_top(GetParam())})}, 26, R"(
    { at = "4s", for = "11s", do = "power-off", role = "device" },
    { at = "12s", do = "apply-show", file = "1.toml", switched_off = true })");
  EXPECT_EQ(outcomes(run), std::vector{Outcome::acknowledged});
  EXPECT_TRUE(run.holds({Promise::slew, Promise::status, Promise::play}));
}

INSTANTIATE_TEST_SUITE_P(Keys, ClockSetting,
                         testing::Values("drift_ppb = 400", "delay_filter = 'lucky'", "ptp_domain = 5",
                                         "election = 'stock'"));

TEST(ADeviceWhoseFileHasOtherClockSettings, LosesNoPacketWhileItsClockStartsAgain) {
  const Rehearsal run = play(edited({}), {edited({on_top("drift_ppb = 400")})}, 14, R"(
    { at = "0s", for = "8s", do = "power-off", node = "control" },
    { at = "3s", for = "100ms", do = "power-off", node = "amp", show = "1.toml", disk = "empty" })");
  EXPECT_TRUE(takes_its_route_unbroken(run, 7s, 8500ms, 13s));
  EXPECT_TRUE(run.holds({Promise::slew, Promise::align}));
  expect_locked_together(run, 13s);
}

TEST(ADeviceWhoseFileHasAnotherElection, LosesNoPacketAndStepsNoClockWhenItHearsTheController) {
  const Rehearsal run = play(edited({}), {edited({on_top("election = 'stock'")})}, 14, R"(
    { at = "0s", for = "8s", do = "power-off", node = "control" },
    { at = "3s", for = "100ms", do = "power-off", node = "amp", show = "1.toml", disk = "empty" })");
  EXPECT_TRUE(takes_its_route_unbroken(run, 7s, 8500ms, 13s));
  EXPECT_TRUE(run.holds({Promise::slew, Promise::align}));
  expect_locked_together(run, 13s);
}

TEST(APlantThatStartedFromAFileWithAnotherDomain, LosesNoPacketAndStepsNoClockWhenItHearsTheController) {
  const Rehearsal run = play(edited({kTransparent}), {"ptp_domain = 5\n" + edited({kTransparent})}, 16, R"(
    { at = "2s", for = "7s", do = "power-off", node = "control" },
    { at = "3s", for = "100ms", do = "power-off", node = ["desk", "amp", "wedge", "gm-*"], show = "1.toml", disk = "empty" })");
  EXPECT_TRUE(takes_its_route_unbroken(run, 8s, 9500ms, 15s));
  EXPECT_TRUE(run.holds({Promise::slew, Promise::align, Promise::time}));
  expect_locked_together(run, 15s);
}

TEST(AnApply, ThatGivesAStreamAnotherWavIsRefusedInARehearsal) {
  const evidence::Scratch folder;
  const std::string wav = folder.path() / "cue.wav";
  const std::array<short, 96> silence{};
  SndfileHandle(wav, SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 2, 48'000).write(silence.data(), silence.size());
  const std::string with = edited({{R"(name = "talk")", fmt::format("name = 'talk', wav = '{}'", wav)}});
  const std::vector refused{Outcome::refused};
  EXPECT_EQ(outcomes(play(edited({}), {with}, 6, kApply)), refused);
  EXPECT_EQ(outcomes(play(with, {edited({})}, 6, kApply)), refused);
  EXPECT_EQ(outcomes(play(with, {with}, 6, kApply)), std::vector{Outcome::acknowledged});
  EXPECT_EQ(outcomes(play(edited({kTransparent}), {edited({kTransparent}, with)}, 6, kApply)), refused);
}

TEST(AnApply, ThatLeavesNoMajorityOfTheVotersIsRefused) {
  const std::string four = edited({{"grandmaster = [", R"(grandmaster = [{ name = "gm-3", switch = "core" },
      { name = "gm-4", switch = "stage" }, )"}});
  const std::string fresh = edited({{"gm-1", "gm-3"}, {"gm-2", "gm-4"}});
  const Rehearsal run =
      play(edited({}), {four, fresh}, 12, std::string(kApply) + R"({ at = "7s", do = "apply-show", file = "2.toml" })");
  EXPECT_EQ(outcomes(run), (std::vector{Outcome::acknowledged, Outcome::refused}));
  expect_locked_together(run, 11s);
}

class AnAddedBackup : public testing::Test {
 protected:
  /// The show's only voter dies at 7 s.
  static Rehearsal with(std::string_view events) {
    const std::string first = edited({{R"(, { name = "gm-2", switch = "stage" })", ""}});
    const std::string more = edited({{"grandmaster = [", R"(grandmaster = [{ name = "gm-3", switch = "core" }, )"}});
    return play(first, {more}, 26,
                fmt::format(R"({}{{ at = "7s", for = "13s", do = "power-off", node = "gm-1" }}, {})", kApply, events));
  }
};

TEST_F(AnAddedBackup, GivesALockOnceTheOnlyVoterIsDeclaredOffAndKeepsItWhenThatReturns) {
  const Rehearsal run = with(R"({ at = "7s", for = "13s", do = "power-off", node = "gm-3" },
    { at = "11s", do = "declare-off", node = "gm-2" })");
  EXPECT_NE(status_at(run, "amp", 10s).state, LockState::locked);
  expect_locked_together(run, 19s);
  expect_locked_together(run, 25s);
  EXPECT_TRUE(run.holds({Promise::time, Promise::slew}));
}

TEST_F(AnAddedBackup, ThatOnlyHeardOfTheOrderGivesNoLockOnItsSideOfASplit) {
  const Rehearsal run = with(R"({ at = "11s", do = "declare-off", node = "gm-2" },
    { at = "14s", do = "cut", link = "stage-*.up" })");
  EXPECT_NE(status_at(run, "desk", 19s).state, LockState::locked);
}

TEST(ASwitch, ThatWasRemovedAndAddedAgainIsGivenNewKeys) {
  const std::string more = edited({{"switch = [", R"(switch = [{ name = "foyer", uplink = "core" }, )"}});
  const Rehearsal run = play(more, {edited({}), more}, 16, std::string(kApply) + R"(
    { at = "6s", do = "apply-show", file = "2.toml" }, { at = "8s", do = "change-keys" })");
  EXPECT_EQ(status_at(run, "foyer-red", 15s).state, LockState::locked);
}

TEST(AnApply, ThatRemovesTheControllerWhichTakesItIsRefused) {
  const Rehearsal run = play(edited({}), {edited({{R"("control")", R"("another")"}})}, 6, kApply);
  EXPECT_EQ(outcomes(run), std::vector{Outcome::refused});
}

// ---- Every key

struct Change {
  std::string key;  ///< as "block.key", or the key alone at the top of the file
  Replacements replacements;
  Outcome outcome = Outcome::acknowledged;
  Replacements base{};  ///< of the file that the plant starts from too
};

void PrintTo(const Change& change, std::ostream* out) { *out << change.key; }

Change at_top(const std::string& key, const std::string& value, Outcome outcome = Outcome::acknowledged) {
  return {key, {on_top(key + " = " + value)}, outcome};
}

/// Adds a key to the block that has `mark`.
Change beside(const std::string& mark, const std::string& key, const std::string& value,
              Outcome outcome = Outcome::acknowledged) {
  return {key, {{mark, fmt::format("{}, {} = {}", mark, key.substr(key.find('.') + 1), value)}}, outcome};
}

Change of_link(const std::string& key, const std::string& value) {
  return {"link." + key, {on_top(fmt::format("link = [{{ name = 'stage-*.up', {} = {} }}]", key, value))}};
}

Change of_video(const std::string& key, const std::string& from, const std::string& to) {
  return {
      key,
      {{from, to}},
      Outcome::acknowledged,
      {{"outputs = 8", "outputs = 8, displays = 1, first_display = 8"},
       {"stream = [", "stream = [{ name = 'view', from = 'desk', picture = '64x36', rate = 25, pacing = 'even' }, "},
       {R"(to = "wedge" }])", "to = 'wedge' }, { stream = 'view', to = 'wedge', output = 8 }]"}}};
}

std::vector<Change> changes() {
  const std::string wedge = R"(name = "wedge")";
  const std::string talk = R"(name = "talk")";
  const std::string route = R"(to = "wedge")";
  const std::string backup = R"(name = "gm-2")";
  return {
      {"name", {{R"(name = "Gig")", "name = 'Encore'\nwas = 'Gig'"}}},
      at_top("start", "2027-02-01T08:00:00Z", Outcome::refused),
      at_top("latency", "'6ms'"),
      at_top("rehearsal_latency", "'50ms'"),
      at_top("skew_window", "'1ms'"),
      at_top("stamp_noise", "'2us'"),
      at_top("uncalibrated", "'3us'"),
      at_top("venue", "'Stenholt'"),
      at_top("surveyed", "true"),
      at_top("grace", "'100ms'"),
      {"ptp_profile", {on_top("ptp_profile = 'aes67'\nelection = 'show'\nlog_announce_interval = 0")}},
      at_top("log_announce_interval", "-2"),
      at_top("time_zone_minutes", "60"),
      at_top("dscp", "{ timing = 56, audio = 46 }", Outcome::refused),
      at_top("groups", "{ red = '239.69.0.0/16' }", Outcome::refused),
      beside(R"(to = "amp")", "route.backup", "'talk'"),
      {"route.backup_first_channel", {{R"(to = "amp")", "to = 'amp', backup = 'talk', backup_first_channel = 2"}}},
      beside(wedge, "node.grandmaster", "true", Outcome::refused),
      beside(R"(name = "control")", "node.on", "'desk'"),
      at_top("ptp_domain", "5", Outcome::refused),
      at_top("election", "'stock'", Outcome::refused),
      at_top("servo", "'pi'"),
      at_top("delay_filter", "'lucky'", Outcome::refused),
      at_top("drift_ppb", "400", Outcome::refused),
      {"node.name", {{wedge, "name = 'fill', was = 'wedge'"}, {route, "to = 'fill'"}}},
      {"node.kind", {{R"("console")", R"("stage-box")"}}},
      {"node.outputs", {{"outputs = 8", "outputs = 6"}}},
      beside(wedge, "node.zone", "'pit'"),
      beside(wedge, "node.earlier_names", "['mon']"),
      beside(wedge, "node.box_names", "['wedge', 'mon']"),
      beside(wedge, "node.keeper", "true"),
      beside(talk, "stream.ssrc_offset", "4096"),
      beside(wedge, "node.delay_samples", "96"),
      beside(wedge, "node.mute_when_unlocked", "true"),
      {"node.displays", {{wedge, wedge + ", displays = 1, first_display = 8"}}},
      beside(backup, "node.priority1", "1"),
      beside(backup, "node.priority2", "1"),
      beside(backup, "node.reference", "true"),
      of_link("length_m", "20"),
      of_link("rate", "'1G'"),
      of_link("buffer", "'256KiB'"),
      of_link("calibration", "'40ns'"),
      {"stream.name", {{talk, "name = 'cue', was = 'talk'"}, {R"(stream = "talk")", "stream = 'cue'"}}},
      {"stream.from", {{talk + R"(, from = "desk")", talk + R"(, from = "amp")"}}},
      beside(talk, "stream.channels", "4"),
      beside(talk, "stream.packet_samples", "24"),
      beside(talk, "stream.card_inputs", "'7-8'"),
      {"route.stream", {{R"(stream = "talk")", "stream = 'mix'"}}},
      {"route.to", {{route, "to = 'desk'"}}},
      beside(route, "route.first_channel", "2"),
      beside(route, "route.channels", "1"),
      beside(route, "route.output", "3"),
      beside(route, "route.delay_samples", "480"),
      beside(route, "route.delay", "'10ms'"),
      beside(wedge, "node.error_ppm", "5"),
      beside(wedge, "node.wander_ppb", "2"),
      beside(R"(name = "stage")", "node.timing_priority", "false"),
      of_link("asymmetry", "'10ns'"),
      beside(R"(name = "desk")", "node.red_address", "'10.1.0.8'"),
      beside(R"(name = "desk")", "node.blue_address", "'10.2.0.8'"),
      of_video("stream.picture", "'64x36'", "'32x18'"),
      of_video("stream.rate", "rate = 25", "rate = 50"),
      of_video("stream.pacing", "'even'", "'burst'"),
      at_top("id", "77", Outcome::refused),
      at_top("voters", "'devices'", Outcome::refused),
      beside(backup, "node.voter", "false", Outcome::refused),
      beside(wedge, "node.id", "77", Outcome::refused),
      beside(talk, "stream.id", "77", Outcome::refused),
      beside(talk, "stream.group", "'239.1.0.1'", Outcome::refused),
  };
}

/// What a crew would see and hear of a plant at `at`.
std::set<std::string> behaviour(const Rehearsal& run, Duration at) {
  std::set<std::string> seen;
  for (const std::string device : {"desk", "amp", show::find_node(run.show(), "fill") ? "fill" : "wedge"}) {
    seen.insert(fmt::format("{} is in state {}", device[0] == 'f' ? "wedge" : device,
                            static_cast<int>(status_at(run, device, at).state)));
    for (const auto& it : run.facts<evidence::Played>(device)) {
      if (it.stamp + it.samples < media::sample_at(run.show().start + at)) continue;
      const show::Stream& stream = run.show().streams.at(it.stream);
      seen.insert(fmt::format("{} plays {} channels from {} of {:x} on {}, {} samples late, as {}",
                              device[0] == 'f' ? "wedge" : device, it.channels, it.first_channel,
                              media::ssrc_of(stream.media), it.output, it.fire - it.stamp,
                              static_cast<int>(it.outcome)));
    }
  }
  return seen;
}

class EveryKey : public testing::TestWithParam<Change> {};

TEST_P(EveryKey, EndsAsAPlantThatStartedFromTheFileOrIsRefusedAndChangesNothing) {
  const auto& [key, replacements, outcome, base] = GetParam();
  const std::string file = edited(replacements, edited(base));
  const Rehearsal run = play(edited(base), {file}, 9, kApply);
  EXPECT_EQ(outcomes(run), std::vector{outcome});
  EXPECT_TRUE(played_unbroken(run, "amp", 3s, 8500ms));
  for (const Promise promise : {Promise::play, Promise::time, Promise::align, Promise::slew, Promise::gaps})
    EXPECT_NE(run.report().verdict(promise), checker::Verdict::broken) << run.holds().message();
  EXPECT_TRUE(outcome != Outcome::refused || played_unbroken(run, "wedge", 3s, 8500ms));
  const Rehearsal fresh = play(outcome == Outcome::refused ? edited(base) : file, {}, 9, "");
  EXPECT_EQ(behaviour(run, 8s), behaviour(fresh, 8s));
}

INSTANTIATE_TEST_SUITE_P(ShowFile, EveryKey, testing::ValuesIn(changes()));

// An export writes every key. Whoever adds one must decide here what an apply does with it.
TEST(ShowFile, HasNoKeyThatAnApplyIsNotTestedWith) {
  // These describe hardware, which no apply can change, or say which thing a block is.
  std::set<std::string> known{"node.error_ppm", "node.wander_ppb",   "node.ptp", "node.timing_priority",
                              "node.network",   "node.uplink",       "node.red", "node.blue",
                              "link.asymmetry", "link.name",         "was",      "node.was",
                              "stream.was",     "node.first_display"};
  for (const Change& change : changes()) known.insert(change.key);
  for (const Change& change : changes()) {
    for (const auto& [top, value] :
         toml::parse(show::to_toml(show::parse_show(edited(change.replacements, edited(change.base))).value()))) {
      const std::string name(top.str());
      if (!value.is_array_of_tables()) {
        EXPECT_THAT(known, testing::Contains(name));
        continue;
      }
      const std::string kind = name == "link" || name == "stream" || name == "route" ? name : "node";
      for (const toml::node& block : *value.as_array()) {
        for (const auto& [key, ignored] : *block.as_table())
          EXPECT_THAT(known, testing::Contains(kind + "." + std::string(key.str())));
      }
    }
  }
}

// An export writes some keys only where they are used, so the readers themselves are searched too.
TEST(ShowFile, HasNoReaderOfAKeyThatAnApplyIsNotTestedWith) {
  std::set<std::string> known{// These give the file its shape, or say which thing a block is.
                              "all", "audio", "control", "deal", "defaults", "link", "route", "show", "site", "stream",
                              "switch", "timing", "video", "was",
                              // These describe hardware: see `swarm --recabling`.
                              "network", "ptp", "uplink",
                              // These have tests of their own, or need another maker's gear.
                              "backup_sdp", "box", "first_display", "key", "refuse_clock", "sdp", "wav"};
  for (const Change& change : changes()) known.insert(change.key.substr(change.key.find('.') + 1));
  const std::regex asked(R"re((?:find|read|need|blocks|within|read_address)\((?:table, )?"(\w+)")re");
  for (const char* reader : {"show_reader", "plant_reader", "node_keys", "stream_reader", "route_reader", "sites"}) {
    std::ifstream source(fmt::format("{}/src/show/file/{}.cpp", CORVANE_SOURCE_DIR, reader));
    const std::string text(std::istreambuf_iterator<char>(source), {});
    ASSERT_FALSE(text.empty()) << reader;
    for (auto key = std::sregex_iterator(text.begin(), text.end(), asked); key != std::sregex_iterator(); ++key)
      EXPECT_TRUE(known.contains(key->str(1))) << key->str(1);
  }
}

}  // namespace
}  // namespace corvane::test
