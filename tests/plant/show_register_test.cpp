// The register that holds the show: its keepers, founding, forks, and beginning afresh.
#include "plant/show_edits.hpp"
#include "platform/absent_disk.hpp"

namespace corvane::test {
namespace {

using control::Outcome;
using ShowRegister = ShowEdits;

std::uint64_t ends_running(const Rehearsal& run, const std::string& node) {
  return run.facts<evidence::Runs>(node).back().version;
}

worlds::RunOptions with_no_disk(const std::set<std::string>& nodes) {
  worlds::RunOptions options{.threads = 1};
  options.assemble = [nodes, disks = std::make_shared<std::deque<platform::AbsentDisk>>()](
                         const show::Show& show, NodeId node, const platform::Platform& given, platform::Ports& ports,
                         control::ControllerApi** desk) {
    platform::Disk& disk = nodes.contains(show.nodes[node].name) ? disks->emplace_back() : given.disk;
    const platform::Platform platform{given.clock, given.converters, given.reporter, disk,
                                      given.keys,  given.entropy,    given.panel,    given.link_disk};
    return worlds::assemble_node(show, node, platform, ports, desk);
  };
  return options;
}

TEST_F(ShowRegister, AnApplyWaitsForMostKeepersAndAPatchDoesNot) {
  write("guest.toml", kGuest);
  const Rehearsal run = play(R"({ at = "1s", for = "8s", do = "cut", node = ["gm", "amp"], traffic = "control" },
    { at = "2s", for = "100ms", do = "power-off", node = "control" },
    { at = "5s", do = "apply-show", file = "guest.toml" },
    { at = "6s", do = "add-route", node = "wedge", stream = "talkback", output = 3 })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  const auto told = run.facts<evidence::Told>("");
  ASSERT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_LT(told[0].when, TrueTime{} + 7s);
  EXPECT_GT(told[1].when, TrueTime{} + 9s);
  EXPECT_GT(run.facts<evidence::Runs>("wedge").back().when, TrueTime{} + 9s);
}

TEST_F(ShowRegister, APlantWhoseGrandmasterHasNoDiskFoundsItsShowAndChangesIt) {
  write("more.toml", {{"route = [", R"(route = [{ stream = "talkback", to = "wedge" }, )"}});
  for (const Names& diskless : {Names{"gm"}, Names{"gm", "amp"}}) {
    const Rehearsal run = play(R"({ at = "3s", do = "apply-show", file = "more.toml" },
      { at = "5s", for = "100ms", do = "power-off", node = ["control", "gm"], disk = "empty" },
      { at = "9s", do = "add-route", node = "wedge", stream = "mix", output = 3 })",
                               with_no_disk(diskless));
    EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged));
    EXPECT_EQ(ends_playing(run, "wedge"), (Names{"mix", "talkback"}));
  }
}

TEST_F(ShowRegister, AShowThatWasFoundedWithOneBlankGrandmasterAndNeverUsedGivesWayToThePlants) {
  write("click.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "2s", do = "add-route", node = "wedge", stream = "talkback" },
    { at = "3s", for = "4s", do = "power-off", node = ["desk", "amp", "wedge"] },
    { at = "3s", for = "100ms", do = "power-off", node = ["control", "gm"], disk = "empty", show = "click.toml" },
    { at = "6s", for = "100ms", do = "power-off", node = "control", show = "click.toml" })");
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"talkback"});
  EXPECT_EQ(ends_running(run, "gm"), ends_running(run, "wedge"));
}

TEST_F(ShowRegister, AControllerWithAnotherShowsFileLeavesItsEmptyStoreForTheRightOne) {
  write("other.toml", {{R"(name = "Gig")", R"(name = "Other")"}});
  const Rehearsal run = play(R"({ at = "0s", for = "10ms", do = "power-off", node = "control", show = "other.toml" },
    { at = "5s", for = "100ms", do = "power-off", node = "control" },
    { at = "8s", do = "add-route", node = "wedge", stream = "talkback" })");
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ShowRegister, BoxesWithNoFileDoNotVoteForAControllerThatHasTheWrongOne) {
  write("other.toml", {{R"(name = "Gig")", R"(name = "Other")"}, {R"(name = "gm")", R"(name = "clock")"}});
  const Rehearsal run = play(R"({ at = "0s", for = "50ms", do = "power-off", node = "control", show = "other.toml" },
    { at = "0s", for = "10ms", do = "power-off", node = "desk", spare = "one" },
    { at = "0s", for = "10ms", do = "power-off", node = "amp", spare = "two" },
    { at = "0s", for = "10ms", do = "power-off", node = "wedge", spare = "three" })");
  EXPECT_THAT(run.facts<evidence::Leads>("control"), testing::IsEmpty());
}

TEST_F(ShowRegister, OneBoxWithAnotherShowsFileDoesNotPreventTheFounding) {
  write("other.toml", {{R"(name = "Gig")", R"(name = "Other")"}});
  const Rehearsal run = play(R"({ at = "0s", for = "10ms", do = "power-off", node = "wedge", show = "other.toml" },
    { at = "8s", do = "add-route", node = "wedge", stream = "talkback" })");
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
}

TEST_F(ShowRegister, AKeepFoundsAShowAgainstTheBoxesFilesAndTheyCanStillReturnToTheirOwn) {
  write("other.toml", {{R"(name = "Gig")", R"(name = "Other")"}});
  const Rehearsal run = play(R"({ at = "0s", for = "10ms", do = "power-off", node = "control", show = "other.toml" },
    { at = "2s", do = "keep-show" },
    { at = "6s", for = "100ms", do = "power-off", node = "control", disk = "empty" })");
  const auto runs = run.facts<evidence::Runs>("amp");
  EXPECT_TRUE(
      std::ranges::any_of(runs, [](const auto& it) { return it.when > TrueTime{} + 2s && it.when < TrueTime{} + 6s; }));
  EXPECT_GT(runs.back().when, TrueTime{} + 6s);
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

/// The wedge alone is given a show without talkback, by a forced apply on a new store. The rest gain a guest.
class Forked : public ShowEdits {
 protected:
  Rehearsal play_with(std::string_view events) {
    write("click.toml", kClickFirst);
    write("less.toml", kNoTalkback);
    return play(std::string(events) + R"({ at = "1s", for = "5s", do = "cut", node = "wedge", traffic = "control" },
      { at = "1.2s", do = "apply-show", file = "click.toml" },
      { at = "4.6s", do = "add-route", node = "amp", stream = "click", output = 3 },
      { at = "5s", for = "3.5s", do = "cut", node = ["gm", "desk", "amp"], traffic = "control" },
      { at = "5s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
      { at = "7.5s", do = "apply-show", file = "less.toml", remove_routes = true, switched_off = true })");
  }
};

TEST_F(Forked, BothSidesPlayOnUntilTheCrewChooses) {
  const Rehearsal run = play_with("");
  EXPECT_EQ(outcomes(run), std::vector(2, kAcknowledged)) << "the forced apply waits for the desk";
  EXPECT_EQ(ends_playing(run, "amp"), (Names{"mix", "click"}));
  EXPECT_NE(ends_running(run, "amp"), ends_running(run, "wedge"));
}

TEST_F(Forked, APlainKeepKeepsTheSideThatMostBoxesRunWithItsRoutes) {
  const Rehearsal run = play_with(R"({ at = "10s", do = "keep-show" },
    { at = "11s", do = "add-route", node = "wedge", stream = "mix" },)");
  EXPECT_EQ(outcomes(run),
            (std::vector{kAcknowledged, kAcknowledged, Outcome::superseded, kAcknowledged, kAcknowledged}));
  EXPECT_EQ(ends_playing(run, "amp"), (Names{"mix", "click"}));
  EXPECT_TRUE(played_throughout(run, "amp"));
  EXPECT_EQ(ends_running(run, "amp"), ends_running(run, "wedge"));
}

TEST_F(Forked, AResetEndsItToo) {
  write("first.toml", {});
  const Rehearsal run = play_with(R"({ at = "10s", do = "reset-show", file = "first.toml" },)");
  EXPECT_EQ(outcomes(run), std::vector(4, kAcknowledged));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
  EXPECT_EQ(ends_running(run, "amp"), ends_running(run, "wedge"));
}

TEST_F(ShowRegister, AfterAResetNoOldDiskBringsARouteOrASceneBack) {
  write("first.toml", {});
  const Rehearsal run =
      play(R"({ at = "2s", do = "add-route", node = ["amp", "wedge"], stream = "talkback", output = 3 },
    { at = "2.5s", do = "save-scene", scene = "one" },
    { at = "3s", for = "5s", do = "power-off", node = "wedge" },
    { at = "3.5s", do = "reset-show", file = "first.toml", switched_off = true },
    { at = "7.5s", for = "100ms", do = "power-off", node = "control", disk = "empty" },
    { at = "10.5s", do = "recall-scene", scene = "one" })");
  EXPECT_EQ(outcomes(run).back(), Outcome::refused);
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
  EXPECT_EQ(ends_playing(run, "wedge"), Names{});
}

TEST_F(ShowRegister, AnApplyDoesNotWaitForTheChangesOfLatencyThatFollowIt) {
  write("5.toml", {{"switch = [{", "latency = '5ms'\nswitch = [{"}});
  write("6.toml", {{"switch = [{", "latency = '6ms'\nswitch = [{"}});
  const Rehearsal run = play(R"({ at = "2s", do = "apply-show", file = "5.toml" },
    { at = "2100ms", for = "1s", do = "power-off", node = "wedge" },
    { at = "2010ms", for = "1500ms", do = "cut", node = "amp", network = "blue" },
    { at = "3300ms", do = "apply-show", file = "6.toml", switched_off = true })");
  const auto told = run.facts<evidence::Told>("");
  ASSERT_EQ(outcomes(run), std::vector(2, kAcknowledged));
  EXPECT_GT(told[1].when - told[0].when, 200ms);
}

TEST_F(ShowRegister, ARackThatStartsWithAnotherShowsFileStillShowsTheForkOnItsDisk) {
  write("other.toml", {{R"(name = "Gig")", R"(name = "Other")"}});
  write("guest.toml", kGuest);
  write("click.toml", kClickFirst);
  const Rehearsal run = play(R"({ at = "1s", do = "apply-show", file = "guest.toml" },
    { at = "3s", for = "6s", do = "power-off", node = "wedge", show = "other.toml" },
    { at = "3s", for = "100ms", do = "power-off", node = ["control", "gm", "amp", "desk", "guest"], disk = "empty" },
    { at = "6s", do = "apply-show", file = "click.toml", switched_off = true })");
  EXPECT_NE(ends_running(run, "wedge"), ends_running(run, "amp"));
  EXPECT_NE(ends_running(run, "wedge"), 0);
}

}  // namespace
}  // namespace corvane::test
