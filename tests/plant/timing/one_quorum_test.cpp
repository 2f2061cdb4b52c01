// No vote counts twice, no declaration outlives what it described, and the time in use stays in use.
#include <fmt/format.h>

#include <fstream>
#include <string_view>

#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

/// The voters are gm-main in the east, and gm-backup and west-desk in the west.
const std::string kEastAndWest = R"(
  name = "East and west"
  switch = [{ name = "east", zone = "east" }, { name = "west", zone = "west", uplink = "east", link = { length_m = 2000 } }]
  grandmaster = [{ name = "gm-main", switch = "east", priority1 = 100 }, { name = "gm-backup", switch = "west" }]
  controller = [{ name = "controller", switch = "east" }]
  device = [{ name = "west-desk", kind = "console", switch = "west", voter = true },
            { name = "east-{1..2}", kind = "amplifier", switch = "east" },
            { name = "west-{1..2}", kind = "amplifier", switch = "west" }]
)";

const std::string kStock = "election = 'stock'\n" + kEastAndWest;

show::Show plant(const std::string& text = kEastAndWest) { return load_show(text, 4ms, show::Voters::few); }

std::string edited(std::string text, std::string_view from, std::string_view to) {
  return text.replace(text.find(from), from.size(), to);
}

/// Another version of the show, for a scenario to name.
class ShowFile {
 public:
  explicit ShowFile(const std::string& text) { std::ofstream(path()) << "latency = '4ms'\n" << text; }
  std::string path() const { return folder_.path() / "other.toml"; }

 private:
  evidence::Scratch folder_;
};

TEST(ADeclaration, ThatAnUnpluggedBoxKeptGivesNoQuorumOnceTheVotersHaveBeenBack) {
  for (const char* away : {"do = 'cut', carrier_down = true", "do = 'freeze'"}) {
    const Rehearsal run(plant(), fmt::format(R"(
      duration = "30s"
      event = [{{ at = "3s", for = "6s", do = "power-off", node = ["gm-backup", "west-desk"] }},
               {{ at = "4s", do = "declare-off", node = "gm-main" }},
               {{ at = "8s", for = "10s", {}, node = "east-2" }},
               {{ at = "14s", do = "cut", link = "west-*.up" }},
               {{ at = "14s", for = "2s", do = "power-off", zone = "east", except = "east-2" }}])",
                                             away));
    EXPECT_TRUE(never_locked(run, "east-1", 16s, 30s)) << away;
    EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 18s, 30s)) << away;
  }
}

TEST(ADeclaration, ThatABoxKeptThroughAShortCutGivesNoQuorumOnceTheVotersHaveBeenBack) {
  for (const auto& [back_ms, disk] : {std::pair(1000, "kept"), {2100, "empty"}, {3000, "older"}}) {
    const Rehearsal run(plant(), fmt::format(R"(
      duration = "20s"
      event = [{{ at = "3s", for = "5s", do = "power-off", node = ["gm-backup", "west-desk"] }},
               {{ at = "4s", do = "declare-off", node = "gm-main" }},
               {{ at = "8s", for = "{0}ms", do = "cut", carrier_down = true, node = "east-2" }},
               {{ at = "{1}ms", do = "cut", link = "west-*.up" }},
               {{ at = "{1}ms", for = "50ms", do = "power-off", zone = "east", except = "east-2", disk = "{2}" }}])",
                                             back_ms + 50, 8000 + back_ms, disk));
    EXPECT_TRUE(never_locked(run, "east-1", 12s, 20s)) << back_ms;
    EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 16s, 20s)) << back_ms;
  }
}

TEST(ADeclaration, IsNotHandedToAPartThatHasRestartedSinceItsLastQuorum) {
  for (const char* disk : {"empty", "older"}) {
    const Rehearsal run(plant(), fmt::format(R"(
      duration = "24s"
      event = [{{ at = "3s", for = "5s", do = "power-off", node = ["gm-backup", "west-desk"] }},
               {{ at = "4s", do = "declare-off", node = "gm-main" }},
               {{ at = "8s", for = "1.05s", do = "cut", carrier_down = true, node = "east-2" }},
               {{ at = "9s", do = "cut", link = "west-*.up" }},
               {{ at = "9s", for = "50ms", do = "power-off", zone = "east", except = "east-2", disk = "{}" }}])",
                                             disk));
    EXPECT_TRUE(never_locked(run, "east-1", 10s, 24s)) << disk;
    EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 14s, 24s)) << disk;
    EXPECT_TRUE(run.holds({status})) << disk;
  }
}

TEST(ADeclaration, ThatACutOffSwitchKeptIsNotTakenByAGrandmasterOnAnOlderDisk) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    const Rehearsal run(plant(), R"(
      duration = "16s"
      event = [{ at = "3s", for = "5.3s", do = "power-off", node = ["gm-backup", "west-desk"] },
               { at = "4s", do = "declare-off", node = "gm-main" },
               { at = "8.3s", for = "1.15s", do = "cut", link = ["gm-main.red", "east-?.red", "west-red.up"] },
               { at = "9.4s", do = "cut", link = "west-*.up" },
               { at = "9.4s", for = "50ms", do = "power-off", zone = "east", except = "east-red", disk = "older" }])",
                        {.seed = seed, .threads = 1});
    EXPECT_TRUE(never_locked(run, "east-1", 10s, 16s)) << seed;
    EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 14s, 16s)) << seed;
  }
}

TEST(ADeclaration, LapsesWhileNoGrandmasterHasAQuorumAndMayBeGivenAgain) {
  const Rehearsal run(plant(), R"(
    duration = "40s"
    event = [{ at = "3s", do = "power-off", node = ["gm-backup", "west-desk"] },
             { at = "4s", do = "declare-off", node = "gm-main" }, { at = "8s", for = "5s", do = "power-off", node = "gm-main" },
             { at = "30s", do = "declare-off", node = "gm-main" }])");
  EXPECT_TRUE(run.holds({status}));
  EXPECT_TRUE(never_locked(run, "east-1", 9s, 30s));
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 35s, 40s));
}

TEST(ADeclaration, OutlastsABriefCutOfTheOnlyGrandmaster) {
  // The witness has voted for an acting switch by then, so the next quorum comes up to 2.5 s after the last.
  const show::Show show = plant(
      edited(edited(kEastAndWest, R"({ name = "gm-backup")",
                    R"({ name = "gm-third", switch = "west" }, { name = "gm-backup")"),
             "device = [", R"(device = [{ name = "east-desk", kind = "console", switch = "east", voter = true },)"));
  for (int cut_ms = 500; cut_ms <= 2000; cut_ms += 300) {
    const Rehearsal run(show, fmt::format(R"(
      duration = "16s"
      event = [{{ at = "3s", do = "power-off", node = ["gm-backup", "gm-third", "west-desk"] }},
               {{ at = "4s", do = "declare-off", node = "gm-main" }},
               {{ at = "8s", for = "{}ms", do = "cut", node = "gm-main", carrier_down = true }}])",
                                          cut_ms));
    EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 15s, 16s)) << cut_ms;
  }
}

TEST(ADeclaration, IsNotUndoneByABoxThatComesBackWithAnEarlierOne) {
  const Rehearsal run(plant(), R"(
    duration = "25s"
    event = [{ at = "3s", do = "power-off", node = "west-desk" }, { at = "4s", do = "declare-off", node = "gm-main" },
             { at = "7s", for = "11s", do = "cut", node = "east-2", carrier_down = true },
             { at = "8s", for = "1s", do = "power-off", node = "*", except = ["east-2", "gm-backup", "west-desk"] },
             { at = "8s", do = "power-off", node = "gm-backup" }, { at = "11s", do = "declare-off", node = "gm-main" }])");
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 17s, 25s));
}

/// With its controller in the west, so that nothing corrects a file in the east.
const std::string kLedFromTheWest =
    edited(kEastAndWest, R"("controller", switch = "east")", R"("controller", switch = "west")");

ShowFile with_one_voter() {
  const std::string text = edited(kLedFromTheWest, R"(, { name = "gm-backup", switch = "west" })", "");
  return ShowFile(edited(text, "voter = true", "voter = false"));
}

TEST(ALeader, WithAnotherListOfVotersGivesNoLock) {
  const ShowFile earlier = with_one_voter();
  const Rehearsal run(plant(kLedFromTheWest), fmt::format(R"(
    duration = "15s"
    event = [{{ at = "4s", do = "cut", link = "west-*.up" }},
             {{ at = "4s", for = "2s", do = "power-off", node = "gm-main", show = "{}", disk = "empty" }}])",
                                                          earlier.path()));
  EXPECT_TRUE(stayed(run, "east-1", LockState::unlocked, 7s, 15s));
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 8s, 15s));
}

TEST(ALeader, ThatIsAQuorumByItselfUnderAnotherFileDoesNotMoveThePlantToItsTime) {
  const ShowFile earlier = with_one_voter();
  const Rehearsal run(plant(kLedFromTheWest), fmt::format(R"(
    duration = "24s"
    event = [{{ at = "5s", for = "10s", do = "cut", link = "west-*.up" }},
             {{ at = "5s", for = "2s", do = "power-off", zone = "east", except = "gm-main" }},
             {{ at = "5s", for = "2s", do = "power-off", node = "gm-main", show = "{}", disk = "empty", clock_error = "60s" }}])",
                                                          earlier.path()));
  EXPECT_LT(bump(run, "west-1", 14s, 23s), 10us);
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 20s, 24s));
}

TEST(ALeader, ThatIsGivenTheShowsVotersAsASplitHealsKeepsNoQuorumFromItsFile) {
  const ShowFile earlier = with_one_voter();
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    const Rehearsal run(plant(kLedFromTheWest),
                        fmt::format(R"(
      duration = "20s"
      event = [{{ at = "4s", for = "{}ms", do = "cut", link = "west-*.up" }},
               {{ at = "4s", for = "0.8s", do = "power-off", node = "gm-main", show = "{}", disk = "empty" }},
               {{ at = "5s", for = "9s", do = "heat", node = "gm-main", ppm = 1 }}])",
                                    14000 + 7 * seed, earlier.path()),
                        {.seed = seed});
    EXPECT_TRUE(run.holds({time})) << seed;
  }
}

TEST(AnIsland, ThatHasOnlyAFileWithOtherVotersDoesNotLock) {
  const ShowFile earlier = with_one_voter();
  const Rehearsal run(plant(kLedFromTheWest), fmt::format(R"(
    duration = "15s"
    event = [{{ at = "4s", do = "cut", link = "west-*.up" }},
             {{ at = "4s", for = "1s", do = "power-off", zone = "east", show = "{}", disk = "empty" }}])",
                                                          earlier.path()));
  EXPECT_TRUE(never_locked(run, "east-1", 5s, 15s));
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 8s, 15s));
}

TEST(AnIsland, ThatHasOnlyAFileAndHearsALeaderWithOtherVotersMarksWhatItPlays) {
  const std::string mix = R"(stream = [{ name = "mix", from = "west-desk" }]
                             route = [{ stream = "mix", to = ["east-1", "west-1"] }])";
  for (const char* switches : {"boundary", "transparent"}) {
    const std::string text = fmt::format("defaults.switch.ptp = '{}'\n{}{}", switches, kLedFromTheWest, mix);
    const ShowFile earlier(
        edited(edited(text, R"(, { name = "gm-backup", switch = "west" })", ""), "voter = true", "voter = false"));
    const Rehearsal run(plant(text), fmt::format(R"(
      duration = "15s"
      event = [{{ at = "4s", do = "cut", link = "west-*.up", direction = "down" }},
               {{ at = "4s", for = "1s", do = "power-off", zone = "east", show = "{}", disk = "empty", clock_error = "3ms" }}])",
                                                 earlier.path()));
    EXPECT_TRUE(stayed(run, "east-1", LockState::unlocked, 6s, 15s)) << switches;
    EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 8s, 15s)) << switches;
    EXPECT_TRUE(run.holds({time, align})) << switches;
  }
}

TEST(AnIsland, ThatHasHeardOfARivalDoesNotGoBackToItsOldQuorumWhenSomeOfItIsSentTheShow) {
  const std::string text = fmt::format(R"({}
    stream = [{{ name = "mix", from = "west-desk" }}]
    route = [{{ stream = "mix", to = ["east-1", "west-1"] }}])",
                                       kLedFromTheWest);
  const ShowFile earlier(
      edited(edited(text, R"(, { name = "gm-backup", switch = "west" })", ""), "voter = true", "voter = false"));
  for (const char* not_sent : {R"("east-1")", R"("gm-main")", R"(["gm-main", "east-1"])", R"("east-2")"}) {
    const Rehearsal run(plant(text), fmt::format(R"(
      duration = "16s"
      event = [{{ at = "4s", for = "6s", do = "cut", link = "west-*.up", direction = "down" }},
               {{ at = "4s", do = "cut", link = "west-*.up", direction = "down", traffic = "timing" }},
               {{ at = "9s", do = "cut", node = {}, traffic = "control" }},
               {{ at = "4s", for = "1s", do = "power-off", zone = "east", show = "{}", disk = "empty", clock_error = "3ms" }}])",
                                                 not_sent, earlier.path()));
    EXPECT_TRUE(stayed(run, "east-1", LockState::unlocked, 6s, 16s)) << not_sent;
    EXPECT_TRUE(stayed(run, "east-2", LockState::unlocked, 6s, 16s)) << not_sent;
    EXPECT_TRUE(run.holds({time, align})) << not_sent;
  }
}

Rehearsal first_night(const std::string& text, std::string_view events) {
  return {plant(text), fmt::format(R"(duration = "22s"
    event = [{{ at = "0s", do = "power-off", node = "controller" }}, {}])",
                                   events)};
}

TEST(AFirstNight, WithItsControllerOffIsInStepInHoldoverUntilThatComesOrTheCrewSaysSo) {
  for (const char* word : {"do = 'power-on', node = 'controller'", "do = 'declare-off', node = 'gm-main'"}) {
    for (const char* switches : {"boundary", "transparent"}) {
      const Rehearsal run = first_night(fmt::format("defaults.switch.ptp = '{}'\n{}", switches, kEastAndWest),
                                        fmt::format("{{ at = '14s', {} }}", word));
      EXPECT_TRUE(stayed(run, "east-1", LockState::holdover, 5s, 14s)) << word << switches;
      EXPECT_LT(spread(run, {"east-1", "west-1"}, 13s), 1us) << word << switches;
      EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 17s, 22s)) << word << switches;
      EXPECT_TRUE(run.holds({time, status})) << word << switches;
    }
  }
}

TEST(ASecondNight, WithItsControllerOffLocksThoughOtherNodesAreOffToo) {
  for (const char* off : {"'west-2'", "['west-desk', 'west-?']", "['gm-main', 'east-2']", "['west-red', 'west-2']"}) {
    for (const char* switches : {"boundary", "transparent"}) {
      const Rehearsal run(plant(fmt::format("defaults.switch.ptp = '{}'\n{}", switches, kEastAndWest)),
                          fmt::format(R"(
        duration = "22s"
        event = [{{ at = "4s", do = "power-off", node = "controller" }},
                 {{ at = "4s", for = "1s", do = "power-off", node = "*", except = "controller" }},
                 {{ at = "5.01s", do = "power-off", node = {} }}])",
                                      off));
      EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 10s, 22s)) << off << switches;
      EXPECT_TRUE(run.holds({time, status})) << off << switches;
    }
  }
}

TEST(ASecondNight, WithItsControllerAndADeviceOffKeepsItsLockAsASwitchAndThenTheLeaderFail) {
  const Rehearsal run(plant(), R"(
    duration = "27s"
    event = [{ at = "4s", do = "power-off", node = ["controller", "west-2"] },
             { at = "4s", for = "1s", do = "power-off", node = "*", except = ["controller", "west-2"] },
             { at = "13s", do = "power-off", node = "west-red" }, { at = "19s", do = "power-off", node = "gm-main" }])");
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 10s, 19s));
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 20s, 27s));
  EXPECT_TRUE(run.holds({time, status}));
}

/// The east, restarted beyond a cut from a file that has no device elsewhere.
Rehearsal east_alone(std::string_view controller, std::string_view disk, bool empties_east_2 = false) {
  const ShowFile earlier(fmt::format(R"(
    name = "East and west"
    switch = [{{ name = "east", zone = "east" }}, {{ name = "west", uplink = "east", link = {{ length_m = 2000 }} }}]
    grandmaster = [{{ name = "gm-main", switch = "east" }}]
    device = [{{ name = "east-{{1..2}}", kind = "amplifier", switch = "east" }}]
    {})",
                                     controller));
  return {plant(kLedFromTheWest), fmt::format(R"(
    duration = "15s"
    event = [{{ at = "4s", do = "cut", link = "west-*.up" }},
             {{ at = "4s", for = "1s", do = "power-off", node = ["gm-main", "east-1", "east-red", "east-blue"], show = "{0}", disk = "{1}" }},
             {{ at = "4s", for = "1s", do = "power-off", node = "east-2", show = "{0}", disk = "{2}" }}])",
                                              earlier.path(), disk, empties_east_2 ? "empty" : disk)};
}

TEST(AnIsland, ThatHasEveryDeviceOfItsFileButNotItsControllerDoesNotLock) {
  const Rehearsal run = east_alone("controller = [{ name = 'controller', switch = 'west' }]", "empty");
  EXPECT_TRUE(never_locked(run, "east-1", 5s, 15s));
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 8s, 15s));
}

TEST(AnIsland, WhoseFileHasNoControllerDoesNotLockIfItsDisksKnowOfOtherVoters) {
  const Rehearsal run = east_alone("", "kept");
  EXPECT_TRUE(never_locked(run, "east-1", 5s, 15s));
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 8s, 15s));
}

TEST(AnIsland, WithOneEmptyDiskGivesNoLockToABoxWhoseDiskKnowsOfOtherVoters) {
  const Rehearsal run = east_alone("", "kept", true);
  EXPECT_TRUE(never_locked(run, "east-1", 5s, 15s));
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 8s, 15s));
}

TEST(AnIsland, GivesNoLockToItsOneBoxWithAnEmptyDisk) {
  const Rehearsal run = east_alone("", "kept", true);
  EXPECT_TRUE(never_locked(run, "east-2", 5s, 15s));
  EXPECT_TRUE(stayed(run, "east-2", LockState::holdover, 10s, 15s));
}

TEST(AnIsland, ThatLedOnAFileWithOtherVotersHasNoLockWhenTheRestComeBackBeyondACut) {
  const ShowFile earlier = with_one_voter();
  for (const char* devices : {", 'west-desk', 'west-1', 'west-2'", ""}) {
    for (const int cut_ms : {14'000, 16'000}) {
      const Rehearsal run(plant(kLedFromTheWest), fmt::format(R"(
        duration = "26s"
        event = [{{ at = "4s", for = "12s", do = "power-off", node = ["gm-backup", "controller"{}] }},
                 {{ at = "4s", for = "1s", do = "power-off", zone = "east", show = "{}", disk = "empty" }},
                 {{ at = "{}ms", do = "cut", link = "west-*.up" }}, {{ at = "14s", do = "heat", node = "gm-main", ppm = 2 }}])",
                                                              devices, earlier.path(), cut_ms));
      EXPECT_TRUE(never_locked(run, "east-1", 1ms * cut_ms + 750ms, 26s)) << devices << cut_ms;
      EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 22s, 26s)) << devices << cut_ms;
      EXPECT_EQ(run.report().verdict(time), checker::Verdict::held) << devices << cut_ms;
    }
  }
}

TEST(AnIsland, ThatHasOnlyAFileDoesNotLockAsItsTrunkComesAndGoes) {
  const ShowFile earlier = with_one_voter();
  for (const char* trunk : {"do = 'cut', direction = 'up'", "do = 'cut', direction = 'down'",
                            "do = 'flap', down = '900ms', up = '300ms'", "do = 'loss', share = 0.8"}) {
    const Rehearsal run(plant(kLedFromTheWest), fmt::format(R"(
      duration = "22s"
      event = [{{ at = "4s", for = "6s", do = "cut", link = "west-*.up" }}, {{ at = "10s", {}, link = "west-*.up" }},
               {{ at = "4s", do = "cut", traffic = "control", node = "controller" }},
               {{ at = "4s", for = "1s", do = "power-off", zone = "east", show = "{}", disk = "empty", clock_error = "1ms" }}])",
                                                            trunk, earlier.path()));
    EXPECT_TRUE(run.holds({time})) << trunk;
  }
}

TEST(AVoter, ThatAnotherFileRenamesLeavesEveryoneTheSameSeats) {
  const ShowFile renamed(edited(kEastAndWest, R"(name = "west-desk")", R"(name = "a-desk", was = "west-desk")"));
  const Rehearsal run(plant(), fmt::format(R"(
    duration = "12s"
    event = [{{ at = "4s", do = "power-off", node = "controller" }},
             {{ at = "5s", for = "1s", do = "power-off", node = "east-1", show = "{}", disk = "empty" }}])",
                                           renamed.path()));
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 9s, 12s));
}

TEST(ADeclaration, ThatIsGivenBeforeAnyDeviceIsOnLastsUntilOneComes) {
  const Rehearsal run(plant(), R"(
    duration = "24s"
    event = [{ at = "0s", do = "power-off", node = ["gm-backup", "west-desk", "west-1", "west-2"] },
             { at = "0s", for = "10s", do = "power-off", node = ["east-1", "east-2"] },
             { at = "2s", do = "declare-off", node = "gm-main" }])");
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 15s, 24s));
}

// An island that starts from a file which names nothing beyond it locks by itself, which gives the checker something to
// find.
TEST(ADeclaration, ThatWasTrueExcusesNothingOnceTheVotersAreBack) {
  const ShowFile earlier(R"(
    name = "East and west"
    switch = [{ name = "east", zone = "east" }]
    grandmaster = [{ name = "gm-main", switch = "east" }]
    device = [{ name = "east-{1..2}", kind = "amplifier", switch = "east" }])");
  const Rehearsal run(plant(kLedFromTheWest), fmt::format(R"(
    duration = "20s"
    event = [{{ at = "0s", for = "6s", do = "power-off", node = "gm-backup" }},
             {{ at = "4s", do = "declare-off", node = "gm-main" }}, {{ at = "10s", do = "cut", link = "west-*.up" }},
             {{ at = "10s", for = "1s", do = "power-off", zone = "east", show = "{}", disk = "empty", clock_error = "1ms" }}])",
                                                          earlier.path()));
  EXPECT_EQ(run.report().verdict(time), checker::Verdict::broken);
}

/// The spare has the cables of east-2, and takes the witness's place at 7 s.
Rehearsal with_a_spare_witness(const std::string& events) {
  const ShowFile replaced(edited(kEastAndWest, "voter = true", "voter = true, box = 'spare'"));
  return {plant(), fmt::format(R"(
    duration = "32s"
    event = [{{ at = "4s", for = "1s", do = "power-off", node = "east-2", spare = "spare" }},
             {{ at = "7s", do = "apply-show", file = "{}" }}, {}])",
                               replaced.path(), events)};
}

TEST(ASpare, DoesNotVoteWhileTheBoxThatItReplacedMayBeRunning) {
  const Rehearsal run = with_a_spare_witness(R"({ at = "4s", do = "cut", link = "west-*.up" })");
  EXPECT_TRUE(never_locked(run, "east-1", 5s, 32s));
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 8s, 32s));
}

TEST(ASpare, DoesNotVoteOnADeclarationThatTheOldBoxAnswered) {
  const Rehearsal run = with_a_spare_witness(R"({ at = "3s", do = "declare-off", node = "gm-main" },
                                                { at = "6.9s", do = "cut", link = "west-*.up" })");
  EXPECT_TRUE(never_locked(run, "east-1", 8s, 32s));
}

TEST(ASpare, VotesOnceTheOldBoxIsDeclaredOffAndStillDoesAfterABlackout) {
  const Rehearsal run = with_a_spare_witness(R"(
    { at = "4s", do = "power-off", node = "west-desk" }, { at = "12s", do = "declare-off", node = "gm-main" },
    { at = "17s", do = "power-off", node = "gm-backup" },
    { at = "17s", for = "1s", do = "power-off", node = "*", except = ["gm-backup", "west-desk"] })");
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 26s, 32s));
}

TEST(ASpare, IsNotDoubledByTheOldBoxComingBackBeyondACut) {
  for (const char* disk : {"kept", "empty"}) {
    const Rehearsal run = with_a_spare_witness(fmt::format(R"(
      {{ at = "4s", for = "16s", do = "power-off", node = "west-desk", disk = "{}" }},
      {{ at = "12s", do = "declare-off", node = "gm-main" }}, {{ at = "18s", do = "cut", link = "west-*.up" }})",
                                                           disk));
    EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 20s, 32s)) << disk;
    EXPECT_TRUE(never_locked(run, "west-1", 20s, 32s)) << disk;
  }
}

TEST(ASpare, IsNotDoubledByTheOldBoxUnderAGrandmasterThatHasLostItsDisk) {
  const Rehearsal run = with_a_spare_witness(R"(
    { at = "4s", for = "16s", do = "power-off", node = "west-desk" }, { at = "18s", do = "cut", link = "west-*.up" },
    { at = "12s", do = "declare-off", node = "gm-main" },
    { at = "19s", for = "1s", do = "power-off", node = "gm-backup", disk = "empty" })");
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 20s, 32s));
  EXPECT_TRUE(never_locked(run, "west-1", 20s, 32s));
}

TEST(ASpare, IsNotDoubledByTheOldBoxComingBackOnTheCablesOfItsPlace) {
  const Rehearsal run = with_a_spare_witness(R"(
    { at = "4s", for = "16s", do = "power-off", node = "west-desk", disk = "empty" },
    { at = "18s", do = "cut", link = "west-*.up" },
    { at = "19s", for = "1s", do = "power-off", node = "gm-backup", disk = "empty" })");
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 20s, 32s));
  EXPECT_TRUE(never_locked(run, "west-1", 20s, 32s));
}

TEST(ASpare, VotesBehindTransparentSwitchesOnceEveryGrandmasterKnowsOfIt) {
  const std::string text = "defaults.switch.ptp = 'transparent'\n" + kEastAndWest;
  const Rehearsal run(plant(text), R"(
    duration = "18s"
    event = [{ at = "4s", for = "1s", do = "power-off", node = "west-desk", spare = "spare" },
             { at = "7s", do = "replace", node = "west-desk" }, { at = "11s", do = "power-off", node = "gm-main" }])");
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 14s, 18s));
}

TEST(ACopyOfAVoter, CastsNoVoteOnAnotherSwitchWhereThereAreTooManyVotersToKeepTheirHolders) {
  const std::string text = edited(edited(kEastAndWest, "east-{1..2}", "east-{1..8}"), "west-{1..2}", "west-{1..8}");
  const std::string spare = "device = [{ name = 'spare', kind = 'console', switch = 'east', voter = false }, ";
  const Rehearsal run(load_show(edited(text, "device = [", spare), 4ms, show::Voters::devices), R"(
    duration = "15s"
    event = [{ at = "4s", do = "cut", link = "west-*.up" },
             { at = "4s", for = "1s", do = "power-off", node = "spare", spare = "west-desk" }])");
  EXPECT_TRUE(never_locked(run, "east-1", 5s, 15s));
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 8s, 15s));
}

TEST(ACopyOfAVoter, CastsNoSecondVoteBeyondACutAndCostsTheFirstNoneAfterwards) {
  for (const char* switches : {"boundary", "transparent"}) {
    const Rehearsal run(plant(fmt::format("defaults.switch.ptp = '{}'\n{}", switches, kEastAndWest)), R"(
      duration = "30s"
      event = [{ at = "4s", for = "11s", do = "cut", link = "west-*.up" },
               { at = "4s", for = "1s", do = "power-off", node = "east-2", spare = "west-desk" },
               { at = "23s", do = "power-off", node = "gm-main" }])");
    EXPECT_TRUE(never_locked(run, "east-1", 5s, 15s)) << switches;
    EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 8s, 15s)) << switches;
    EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 27s, 30s)) << switches;
  }
}

const std::string kOneGrandmaster =
    edited(edited(kEastAndWest, R"(, { name = "gm-backup", switch = "west" })", ""), ", voter = true", "");

/// As an earlier build's apply left kOneGrandmaster, when it added the voters of the west.
show::Show with_added_voters(const std::string& text = kEastAndWest) {
  show::Show show = plant(text);
  std::uint16_t seat = 1;
  for (show::Node& node : show.nodes) {
    node.is_added_voter = node.voter && node.name != "gm-main";
    if (node.voter) node.seat = node.is_added_voter ? seat++ : 0;
  }
  return show;
}

TEST(AddedVoters, SayHoldoverWithoutTheFirstVotersAndLockAgainWithThem) {
  for (const std::string& text : {kEastAndWest, kStock}) {
    const Rehearsal run(with_added_voters(text), R"(
      duration = "34s"
      event = [{ at = "12s", for = "10s", do = "cut", link = "west-*.up" }])");
    EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 10s, 12s));
    EXPECT_TRUE(never_locked(run, "east-1", 13s, 22s));
    for (const char* node : {"west-1", "gm-backup"}) EXPECT_TRUE(never_locked(run, node, 13s, 22s)) << node;
    EXPECT_TRUE(stayed(run, "west-1", LockState::holdover, 18s, 22s));
    EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 31s, 34s));
  }
}

TEST(AddedVoters, LockWithoutTheFirstVotersOnceThoseAreDeclaredOff) {
  const Rehearsal run(with_added_voters(), R"(
    duration = "18s"
    event = [{ at = "5s", do = "power-off", node = "gm-main" }, { at = "11s", do = "declare-off", node = "gm-backup" }])");
  EXPECT_TRUE(never_locked(run, "east-1", 6s, 11s));
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 15s, 18s));
}

TEST(AddedVoters, AreAsGoodAsAnyAfterAReset) {
  const ShowFile file(kEastAndWest);
  const Rehearsal run(with_added_voters(), fmt::format(R"(
    duration = "22s"
    event = [{{ at = "4s", do = "reset-show", file = "{}" }}, {{ at = "14s", do = "cut", link = "west-*.up" }}])",
                                                       file.path()));
  EXPECT_TRUE(never_locked(run, "east-1", 15s, 22s));
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 18s, 22s));
}

TEST(AReset, ChangesNoVotersWhileMostOfThemMayBeLockedBeyondASplit) {
  // The east has most of the keepers, and the west most of the voters.
  const std::string text = edited(edited(kEastAndWest, "priority1 = 100", "priority1 = 100, keeper = true"),
                                  R"("amplifier", switch = "east")", R"("amplifier", switch = "east", keeper = true)");
  const ShowFile other_voters(edited(edited(text, ", voter = true", ""), R"("amplifier", switch = "east")",
                                     R"("amplifier", switch = "east", voter = true)"));
  for (const char* at : {"5.1s", "9s"}) {
    const Rehearsal run(plant(text), fmt::format(R"(
      duration = "18s"
      event = [{{ at = "5s", do = "cut", link = "west-*.up" }}, {{ at = "{}", do = "reset-show", file = "{}" }}])",
                                                 at, other_voters.path()));
    EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 12s, 18s)) << at;
    EXPECT_TRUE(never_locked(run, "east-1", 6s, 18s)) << at;
    const auto told = run.facts<evidence::Told>("");
    EXPECT_TRUE(!told.empty() && told.back().outcome == control::Outcome::refused) << at;
  }
}

/// The west, which has most of the old voters, is still heard as a reset is taken, but is told nothing until 18 s.
void expect_one_lock_after_a_reset(std::string_view more_events, const std::string& show = kEastAndWest) {
  const std::string text = edited(edited(show, "priority1 = 100", "priority1 = 100, keeper = true"),
                                  R"("amplifier", switch = "east")", R"("amplifier", switch = "east", keeper = true)");
  const ShowFile other_voters(edited(edited(text, ", voter = true", ""), R"("amplifier", switch = "east")",
                                     R"("amplifier", switch = "east", voter = true)"));
  const Rehearsal run(plant(text), fmt::format(R"(
    duration = "32s"
    event = [{{ at = "5s", for = "3s", do = "cut", link = "west-*.up", direction = "down", traffic = "control" }},
             {{ at = "5s", do = "reset-show", file = "{}" }},
             {{ at = "8s", for = "10s", do = "cut", link = "west-*.up" }}{}])",
                                               other_voters.path(), more_events));
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 13s, 18s));
  EXPECT_TRUE(never_locked(run, "east-1", 9s, 18s));
  for (const char* node : {"east-1", "west-1"}) EXPECT_TRUE(stayed(run, node, LockState::locked, 29s, 32s)) << node;
  EXPECT_EQ(run.facts<evidence::Told>("").back().outcome, control::Outcome::acknowledged);
}

TEST(AReset, GivesNoSecondLockInASplitThatComesBeforeTheOldVotersHaveIt) { expect_one_lock_after_a_reset(""); }

TEST(AReset, GivesNoSecondLockInThatSplitWithAStockElection) { expect_one_lock_after_a_reset("", kStock); }

TEST(AReset, GivesNoSecondLockInThatSplitThoughTheControllerRestarts) {
  expect_one_lock_after_a_reset(R"(, { at = "8.5s", for = "500ms", do = "power-off", node = "controller" })");
}

TEST(AReset, GivesNoSecondLockInThatSplitThoughTheEastLosesPowerAndItsStore) {
  expect_one_lock_after_a_reset(
      R"(, { at = "8.5s", for = "500ms", do = "power-off", node = "controller", disk = "empty" },
                                     { at = "8.5s", for = "500ms", do = "power-off", node = ["gm-main", "east-1"] })");
}

TEST(AReset, IsPlayedByNewVotersThatWaitForAnOldOne) {
  const std::string text = R"(
    name = "Hall"
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    device = [{ name = "box", kind = "stage-box", switch = "core", keeper = true },
              { name = "amp-{1..2}", kind = "amplifier", switch = "core", keeper = true }]
    stream = [{ name = "main", from = "box" }]
    route = [{ stream = "main", to = "amp-*" }])";
  const ShowFile other_voters(edited(text, R"("amplifier",)", R"("amplifier", voter = true,)"));
  const Rehearsal run(plant(text), fmt::format(R"(
    duration = "24s"
    event = [{{ at = "5s", for = "10s", do = "cut", link = "gm.*", direction = "down", traffic = "control" }},
             {{ at = "5s", do = "reset-show", file = "{}" }}])",
                                               other_voters.path()));
  const auto started = run.facts<evidence::RouteStarted>("amp-1");
  ASSERT_EQ(started.size(), 2);
  EXPECT_LT(started.back().when, TrueTime{} + 7s);
  EXPECT_TRUE(stayed(run, "amp-1", LockState::locked, 21s, 24s));
  EXPECT_EQ(run.facts<evidence::Told>("").back().outcome, control::Outcome::acknowledged);
}

TEST(AnApply, AddsNoVoterSoAnIslandOnOlderDisksIsTheOnlyPartThatLocks) {
  const ShowFile with_backup(kEastAndWest);
  const Rehearsal run(plant(kOneGrandmaster), fmt::format(R"(
    duration = "20s"
    event = [{{ at = "4s", do = "apply-show", file = "{}" }}, {{ at = "10s", do = "cut", link = "west-*.up" }},
             {{ at = "10s", for = "1s", do = "power-off", zone = "east", disk = "older" }}])",
                                                          with_backup.path()));
  EXPECT_EQ(run.facts<evidence::Told>("").at(0).outcome, control::Outcome::refused);
  EXPECT_TRUE(never_locked(run, "west-1", 11s, 20s));
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 17s, 20s));
}

TEST(ASpare, ThatCannotHaveItsSeatYetIsNotCountedByTheChecker) {
  const Rehearsal run(plant("defaults.switch.ptp = 'transparent'\n" + kEastAndWest), R"(
    duration = "24s"
    event = [{ at = "4s", do = "power-off", node = "gm-backup" },
             { at = "5s", for = "1s", do = "power-off", node = "west-desk", spare = "spare" },
             { at = "7s", do = "replace", node = "west-desk" }])");
  EXPECT_TRUE(never_locked(run, "east-1", 7s, 24s));
  EXPECT_TRUE(run.holds({status}));
}

TEST(ASpare, LeavesTheCheckerNoVoteToExpectOfTheOldBox) {
  const ShowFile replaced(edited(kEastAndWest, "voter = true", "voter = true, box = 'spare'"));
  const Rehearsal run(plant(), fmt::format(R"(
    duration = "30s"
    event = [{{ at = "4s", for = "1s", do = "power-off", node = "east-2", spare = "spare" }},
             {{ at = "4s", for = "10s", do = "power-off", node = "west-desk" }},
             {{ at = "7s", do = "apply-show", file = "{}" }}, {{ at = "13s", do = "cut", link = "west-*.up" }}])",
                                           replaced.path()));
  EXPECT_TRUE(never_locked(run, "west-1", 15s, 30s));
  EXPECT_TRUE(run.holds({status}));
}

TEST(AReplacedBox, ThatStaysOnItsCablesSaysThatItHasNoTimeAndIsOwedNothing) {
  const std::string text = kEastAndWest + R"(stream = [{ name = "mix", from = "west-desk" }]
                                             route = [{ stream = "mix", to = "east-1" }])";
  const ShowFile replaced(edited(text, "voter = true", "voter = true, box = 'spare'"));
  const Rehearsal run(plant(text), fmt::format(R"(
    duration = "26s"
    event = [{{ at = "1s", for = "1s", do = "power-off", node = "east-2", spare = "spare" }},
             {{ at = "4s", do = "apply-show", file = "{}" }}, {{ at = "14s", do = "power-off", node = "gm-main" }}])",
                                               replaced.path()));
  EXPECT_TRUE(never_locked(run, "west-desk", 5s, 26s));
  EXPECT_EQ(run.facts<ClockStatus>("west-desk").back().reason, timing::Reason::no_show_time);
  EXPECT_TRUE(run.holds({election, status, play}));
}

TEST(ARenamedVoter, KeepsItsVoteButNewHardwareUnderThatNameDoesNotDoubleIt) {
  const std::string text = "defaults.switch.ptp = 'transparent'\n" + kEastAndWest;
  const ShowFile renamed(edited(text, R"(name = "west-desk")", R"(name = "new-desk", was = "west-desk")"));
  const auto night = [&](std::string_view events) {
    return Rehearsal(plant(text),
                     fmt::format("duration = '20s'\nevent = [{{ at = '7s', do = 'apply-show', file = '{}' }}, {}]",
                                 renamed.path(), events));
  };
  const Rehearsal doubled = night(R"({ at = "4s", do = "cut", link = "west-*.up" },
                                     { at = "4s", for = "1s", do = "power-off", node = "east-2", spare = "new-desk" })");
  EXPECT_TRUE(never_locked(doubled, "east-1", 5s, 20s));
  for (const char* disk : {"kept", "empty"}) {
    const Rehearsal same_box =
        night(fmt::format(R"({{ at = "9s", for = "1s", do = "power-off", node = "west-desk", disk = "{}" }},
                                                    {{ at = "13s", do = "power-off", node = "gm-main" }})",
                          disk));
    EXPECT_TRUE(stayed(same_box, "east-1", LockState::locked, 17s, 20s)) << disk;
  }
}

TEST(ASpare, OnBothCablesOfTheOldBoxVotesAtOnce) {
  const Rehearsal run(plant(), R"(
    duration = "16s"
    event = [{ at = "4s", for = "1s", do = "power-off", node = "west-desk", spare = "spare" },
             { at = "7s", do = "replace", node = "west-desk" }, { at = "11s", do = "power-off", node = "gm-main" }])");
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 13s, 16s));
}

TEST(ABoxThatReturns, WithAnOlderTimeThatIsAheadDoesNotMoveAPlantThatLacksItsQuorum) {
  for (const std::string& text : {kEastAndWest, kStock}) {
    const Rehearsal run(plant(text), R"(
      duration = "30s"
      event = [{ at = "7s", for = "13s", do = "cut", node = "east-2", carrier_down = true },
               { at = "8s", for = "1s", do = "power-off", node = "*", except = "east-2", clock_error = "-60s" },
               { at = "17s", for = "6s", do = "power-off", node = ["gm-backup", "west-desk"] }])");
    EXPECT_LT(bump(run, "east-1", 17s, 29s), 10us);
    EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 28s, 30s));
  }
}

TEST(ALeader, WhoseStampsOrCablesGoBadIsReplacedWithinTwoSeconds) {
  for (const std::string& text : {kEastAndWest, kStock}) {
    for (const char* fault :
         {"do = 'bad-stamps', by = '1ms'", "do = 'bad-stamps', by = '20us'", "do = 'jitter', by = '1ms'"}) {
      const Rehearsal run(plant(text),
                          fmt::format("duration = '20s'\nevent = [{{ at = '8s', node = 'gm-main', {} }}]", fault));
      EXPECT_EQ(leaders(run, "east-1", 10s, 20s), std::vector{identity(run, "gm-backup")}) << fault;
      EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 14s, 20s)) << fault;
      EXPECT_LT(bump(run, "east-1", 8s, 19s), 5us) << fault;
      EXPECT_TRUE(run.holds({time})) << fault;
    }
  }
}

TEST(ALeader, WhoseStampsAreBadFromPowerUpIsReplacedBehindTransparentSwitches) {
  for (const char* by : {"20us", "1ms"}) {
    const Rehearsal run(plant("defaults.switch.ptp = 'transparent'\n" + kEastAndWest), fmt::format(R"(
      duration = "30s"
      event = [{{ at = "0s", do = "bad-stamps", node = "gm-main", by = "{}" }}])",
                                                                                                   by));
    EXPECT_EQ(leaders(run, "east-1", 10s, 30s), std::vector{identity(run, "gm-backup")}) << by;
    EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 24s, 30s)) << by;
    EXPECT_TRUE(run.holds({time})) << by;
  }
}

TEST(ALeader, IsReplacedAtMostOnceBehindTransparentSwitchesWhenEveryClockIsAsBadFromPowerUp) {
  const Rehearsal run(plant("defaults.switch.ptp = 'transparent'\n" + kEastAndWest), R"(
    duration = "30s"
    event = [{ at = "0s", do = "bad-stamps", node = "*", by = "20us" }])");
  EXPECT_EQ(leaders(run, "east-1", 8s, 30s).size(), 1);
}

TEST(ALeader, IsNotReplacedForTheBackupsBadStampsNorForOneBadCableNorWhenEveryClockIsAsBad) {
  for (const char* where : {"do = 'bad-stamps', node = 'gm-backup'", "do = 'jitter', link = 'gm-main.red'",
                            "do = 'bad-stamps', node = '*'"}) {
    const Rehearsal run(plant(), fmt::format("duration = '12s'\nevent = [{{ at = '5s', by = '20us', {} }}]", where));
    EXPECT_EQ(leaders(run, "east-1", 4s, 12s), std::vector{identity(run, "gm-main")}) << where;
  }
}

TEST(ALeader, IsNotReplacedUnderNoiseOnEveryLinkThatComesAndGoes) {
  const Rehearsal run(plant(), R"(
    duration = "40s"
    event = [{ at = "5s", for = "2s", every = "8s", do = "jitter", node = "*", by = "3us" }])");
  EXPECT_EQ(leaders(run, "east-1", 4s, 40s), std::vector{identity(run, "gm-main")});
}

TEST(AStockElection, GivesTheLeadBackToAFailedLeaderOnlyOnceItHasStayedWell) {
  const Rehearsal run(plant(kStock), R"(
    duration = "40s"
    event = [{ at = "5s", for = "1.5s", every = "4s", times = 5, do = "bad-stamps", node = "gm-main", by = "3us" }])");
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 10s, 30s));
  EXPECT_EQ(status_at(run, "east-1", 39s).grandmaster, identity(run, "gm-main"));
}

TEST(AStockElection, HandsTheLeadBackWhileThePlantSettlesAndOnlyOnce) {
  const Rehearsal run(plant(kStock), R"(
    duration = "50s"
    event = [{ at = "5s", for = "6s", every = "22s", times = 2, do = "bad-stamps", node = "gm-main", by = "100us" }])");
  EXPECT_TRUE(run.holds({status}));
  EXPECT_NE(run.report().verdict(election), checker::Verdict::broken);
  const auto main = identity(run, "gm-main");
  const auto backup = identity(run, "gm-backup");
  EXPECT_EQ(leaders(run, "east-1", 4s, 50s), (std::vector{main, backup, main, backup}));
}

TEST(AStockElection, HasALeaderSoonAfterItsCablesComeBackToSwitchesOfOurs) {
  const Rehearsal run(plant("election = 'stock'\n" + kOneGrandmaster), R"(
    duration = "14s"
    event = [{ at = "6s", for = "1s", do = "power-off", node = "*", except = "gm-main" }])");
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 9s, 14s));
}

TEST(AStockElection, UnderAes67LocksWithinTenSecondsOfPowerUpThroughOneFault) {
  for (const char* fault :
       {"at = '7s', do = 'power-off', node = 'gm-main'", "at = '0s', do = 'power-off', node = 'west-2'",
        "at = '7s', for = '1s', do = 'cut', link = 'west-*.up', carrier_down = true"}) {
    const Rehearsal run(plant("ptp_profile = 'aes67'\n" + kEastAndWest),
                        fmt::format("duration = '18s'\nevent = [{{ {} }}]", fault));
    EXPECT_NE(status_at(run, "west-1", 9500ms).reason, timing::Reason::no_show_time) << fault;
    EXPECT_TRUE(run.holds({time, status})) << fault;
  }
}

TEST(AStockElection, UnderAes67DoesNotListenAgainForAGrandmasterThatComesOnLate) {
  for (const char* fault : {"at = '0s', for = '5s'", "at = '7s', for = '400ms'"}) {
    const Rehearsal run(plant("ptp_profile = 'aes67'\ndefaults.switch.ptp = 'transparent'\n" + kEastAndWest),
                        fmt::format("duration = '18s'\nevent = [{{ {}, do = 'power-off', node = 'gm-main' }}]", fault));
    EXPECT_NE(status_at(run, "west-1", 9500ms).reason, timing::Reason::no_show_time) << fault;
    EXPECT_TRUE(run.holds({time, status})) << fault;
  }
}

TEST(AStockElection, UnderAes67DoesNotListenAgainForTwoGrandmastersThatTakeTurns) {
  const Rehearsal run(plant("ptp_profile = 'aes67'\ndefaults.switch.ptp = 'transparent'\n" + kEastAndWest), R"(
    duration = "18s"
    event = [{ at = "0s", for = "4s", do = "power-off", node = "gm-main" },
             { at = "7.4s", for = "300ms", do = "power-off", node = "gm-backup" }])");
  EXPECT_NE(status_at(run, "west-1", 9500ms).reason, timing::Reason::no_show_time);
  EXPECT_TRUE(run.holds({time, status}));
}

TEST(AStockElection, UnderAes67ListensInFullThoughTheDevicesWereOnLongBefore) {
  const Rehearsal run(plant("ptp_profile = 'aes67'\ndefaults.switch.ptp = 'transparent'\n" + kEastAndWest), R"(
    duration = "22s"
    event = [{ at = "0s", for = "10s", do = "power-off", role = "candidate" }])");
  EXPECT_EQ(status_at(run, "west-1", 18s).reason, timing::Reason::no_show_time);
  EXPECT_NE(status_at(run, "west-1", 19500ms).reason, timing::Reason::no_show_time);
}

TEST(AStockElection, DoesNotGiveTheLeadToTheBestGrandmasterWhileItsStampsAreBad) {
  const Rehearsal run(plant(kStock), R"(
    duration = "30s"
    event = [{ at = "0s", for = "8s", do = "power-off", node = "gm-main" },
             { at = "7s", for = "9s", do = "bad-stamps", node = "gm-main", by = "10us" }])");
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 7s, 30s));
  EXPECT_EQ(status_at(run, "west-1", 29s).grandmaster, identity(run, "gm-main"));
}

TEST(AStockElection, KeepsOutputsTogetherWhenAGrandmasterComesBackOnNoisyCables) {
  const show::Show show = load_show(R"(
    election = "stock"
    defaults.switch.ptp = "transparent"
    switch = [{ name = "core" }, { name = "edge", uplink = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    device = [{ name = "desk", kind = "console", switch = "core" },
              { name = "amp-{1..2}", kind = "amplifier", switch = "core" },
              { name = "far", kind = "amplifier", switch = "edge" }]
    stream = [{ name = "mix", from = "desk", channels = 1 }]
    route = [{ stream = "mix", to = ["amp-*", "far"] }])",
                                    4ms, show::Voters::few);
  for (const char* by : {"20us", "60us"}) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      const Rehearsal run(show,
                          fmt::format(R"(
        duration = "17s"
        event = [{{ at = "8s", for = "2s", do = "power-off", node = "gm" }},
                 {{ at = "8s", do = "jitter", traffic = "timing", node = "gm", by = "{}" }}])",
                                      by),
                          {.seed = seed});
      EXPECT_TRUE(run.holds({align})) << by << " in seed " << seed;
    }
  }
}

TEST(AStockElection, LetsOnlyOneSideOfASplitLock) {
  const Rehearsal run(plant(kStock), R"(
    duration = "30s"
    event = [{ at = "8s", for = "12s", do = "cut", link = "west-*.up" }, { at = "8s", do = "heat", node = "gm-main", ppm = 2 }])");
  EXPECT_TRUE(run.holds({time}));
  EXPECT_TRUE(stayed(run, "east-1", LockState::locked, 5s, 8s));
  EXPECT_TRUE(never_locked(run, "east-1", 9s, 20s));
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 12s, 20s));
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
  EXPECT_EQ(status_at(run, "west-1", 29s).grandmaster, identity(run, "gm-main"));
}

TEST(AStockElection, KeepsTheRunningTimeWhenAGrandmasterRestartsOutOfReach) {
  for (const char* cut : {"node = 'gm-main', carrier_down = true", "node = 'gm-main'", "link = 'west-*.up'"}) {
    const Rehearsal run(plant(kStock), fmt::format(R"(
      duration = "26s"
      event = [{{ at = "7s", for = "10s", do = "cut", {} }},
               {{ at = "7s", for = "1s", do = "power-off", {}, clock_error = "2s" }}])",
                                                   cut, *cut == 'n' ? "node = 'gm-main'" : "zone = 'east'"));
    EXPECT_LT(bump(run, "west-1", 16s, 25s), 10us) << cut;
    EXPECT_TRUE(run.report().clocks.all_locked_at_end) << cut;
  }
}

TEST(FewVoters, LetTheLastOfFourGrandmastersLockAWholePlant) {
  const Rehearsal run(plant(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm-{1..4}", switch = "core" }]
    device = [{ name = "amp-{1..5}", kind = "amplifier", switch = "core" }])"),
                      R"(
    duration = "10s"
    event = [{ at = "4s", do = "power-off", node = "gm-{1..3}" }])");
  EXPECT_TRUE(stayed(run, "amp-1", LockState::locked, 8s, 10s));
}

}  // namespace
}  // namespace corvane::test
