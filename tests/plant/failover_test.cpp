// When a route selects its backup source, and how long that lasts.
#include "plant/show_edits.hpp"

namespace corvane::test {
namespace {

class AFailover : public ShowEdits {
 protected:
  static Replacements with_a_backup(const Replacements& more) {
    Replacements all{kGuest[0], kGuest[1], {R"(to = "amp")", R"(to = ["amp", "wedge"], backup = "dj")"}};
    all.insert(all.end(), more.begin(), more.end());
    return all;
  }
};

constexpr auto kDeskRestarts = R"({ at = "4s", for = "1s", do = "power-off", node = "desk" },)";

TEST_F(AFailover, OutlastsARestartInAShowWithNoControllerUnlessTheDiskIsEmptied) {
  start_with("plain.toml", with_a_backup({{"controller =", "#"}}));
  for (const auto& [disk, heard] : {std::pair("kept", "dj"), std::pair("empty", "mix")}) {
    const Rehearsal run =
        play(kDeskRestarts +
             fmt::format(R"({{ at = "8s", for = "1s", do = "power-off", node = "amp", disk = "{}" }})", disk));
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps})) << disk;
    EXPECT_EQ(ends_playing(run, "amp"), Names{heard});
  }
}

TEST_F(AFailover, InAShowWithNoControllerIsNotKeptIfTheDeskWasOnlySwitchedOffFirst) {
  start_with("plain.toml", with_a_backup({{"controller =", "#"}}));
  for (const int spare_is_off_for : {2, 3, 5}) {
    const Rehearsal run =
        play(R"({ at = "4s", for = "4s", do = "power-off", node = "desk" },
      { at = "5s", for = "4s", do = "power-off", node = "wedge" },
      { at = "7s", for = "2s", do = "power-off", node = "amp" },)" +
             fmt::format(R"({{ at = "6s", for = "{}s", do = "power-off", node = "guest" }})", spare_is_off_for));
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps})) << spare_is_off_for;
    for (const char* rack : {"amp", "wedge"}) {
      EXPECT_EQ(ends_playing(run, rack), Names{"mix"}) << spare_is_off_for;
      const auto played = run.facts<evidence::Played>(rack);
      EXPECT_TRUE(std::ranges::all_of(played, [&](const auto& it) {
        return it.when < TrueTime{} + 9s || it.stream == played.front().stream;
      })) << spare_is_off_for;
    }
  }
}

TEST_F(AFailover, IsNotKeptFromASwitchingOffBeforeTheShowsControllerHasRun) {
  start_with("plain.toml", with_a_backup({}));
  const Rehearsal run = play(R"({ at = "0s", for = "10.5s", do = "power-off", node = "control" },
    { at = "3.5s", for = "5.5s", do = "power-off", node = "wedge" },
    { at = "4s", for = "4s", do = "power-off", node = "desk" },
    { at = "6s", for = "3s", do = "power-off", node = ["amp", "guest"] })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  for (const char* rack : {"amp", "wedge"}) {
    EXPECT_EQ(ends_playing(run, rack), Names{"mix"});
    EXPECT_GT(run.facts<evidence::Played>(rack).front().when, TrueTime{} + 10500ms);
  }
}

TEST_F(AFailover, InAShowWithNoControllerOutlastsARestartOfEveryRackOrOfOneWithTheSpareDesk) {
  start_with("plain.toml", with_a_backup({{"controller =", "#"}}));
  for (const std::string restart : {R"({ at = "8s", for = "1s", do = "power-off", node = ["amp", "wedge"] })",
                                    R"({ at = "8s", for = "1s", do = "power-off", node = ["amp", "guest"] })",
                                    R"({ at = "7s", for = "0.5s", do = "power-off", node = "guest" },
           { at = "9s", for = "1s", do = "power-off", node = ["amp", "wedge"] })"}) {
    const Rehearsal run = play(kDeskRestarts + restart);
    EXPECT_TRUE(run.holds({Promise::play})) << restart;
    EXPECT_EQ(ends_playing(run, "amp"), Names{"dj"}) << restart;
    EXPECT_EQ(ends_playing(run, "wedge"), Names{"dj"}) << restart;
  }
}

TEST_F(AFailover, InAShowWithNoControllerOutlastsARestartDuringWhichTheFirstSourceReturns) {
  start_with("plain.toml", with_a_backup({{"controller =", "#"}}));
  const Rehearsal run = play(R"({ at = "4s", for = "3s", do = "power-off", node = "desk" },
    { at = "6s", for = "3s", do = "power-off", node = "amp" })");
  EXPECT_EQ(ends_playing(run, "wedge"), Names{"dj"});
  EXPECT_EQ(ends_playing(run, "amp"), Names{"dj"});
}

TEST_F(AFailover, OutlastsARestartWhileTheControllerIsOffAndThenItsReturn) {
  start_with("first.toml", with_a_backup({}));
  const Rehearsal run =
      play(kDeskRestarts + std::string(R"({ at = "3s", for = "7s", do = "power-off", node = "control" },
    { at = "6s", for = "1s", do = "power-off", node = "amp" })"));
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"dj"});
}

TEST_F(AFailover, ThatIsRevertedUnderAMuteHasPlayedOutBeforeTheUnmute) {
  start_with("plain.toml", with_a_backup({{R"(backup = "dj")", R"(backup = "dj", delay = "1s")"}}));
  const Rehearsal run =
      play(kDeskRestarts + std::string(R"({ at = "7s", do = "set-outputs", node = "amp", muted = true },
    { at = "8s", do = "revert-route", node = "amp" },
    { at = "8.3s", do = "set-outputs", node = "amp", muted = false })"));
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  const auto unmute = run.facts<evidence::LevelSet>("amp").back();
  EXPECT_TRUE(!unmute.level.muted && unmute.when > TrueTime{} + 9s);
}

TEST_F(ShowEdits, AnUnmuteUnderASwapWaitsUntilTheNewSenderIsOn) {
  start_with("plain.toml", kGuest);
  for (const std::string restart : {"", R"({ at = "6.5s", for = "0.5s", do = "power-off", node = "amp" },)"}) {
    const Rehearsal run = play(restart + R"({ at = "4s", for = "5.5s", do = "power-off", node = "guest" },
      { at = "4s", do = "set-outputs", node = "amp", muted = true },
      { at = "5s", do = "swap-route", node = "amp", output = 1, stream = "dj" },
      { at = "6s", do = "set-outputs", node = "amp", output = 1, channels = 2, muted = false })");
    EXPECT_TRUE(run.holds({Promise::play, Promise::ack})) << restart;
    EXPECT_EQ(ends_playing(run, "amp"), Names{"dj"});
    const auto levels = run.facts<evidence::LevelSet>("amp");
    EXPECT_FALSE(levels.back().level.muted);
    for (const auto& set : levels)
      EXPECT_TRUE(set.level.muted || set.when < TrueTime{} + 4s || set.when > TrueTime{} + 9500ms);
  }
}

TEST_F(AFailover, EndsWithTheRemovalOfItsBackupThoughASwapIsWaiting) {
  start_with("plain.toml", with_a_backup({}));
  const Rehearsal run = play(R"({ at = "4s", for = "7s", do = "power-off", node = "desk" },
    { at = "6s", do = "swap-route", node = "amp", output = 1, stream = "talkback" },
    { at = "7s", do = "remove-backup", node = "amp" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  const media::SampleTime removed = media::sample_at(run.show().start + 7500ms);
  for (const auto& played : run.facts<evidence::Played>("amp"))
    EXPECT_TRUE(run.show().streams[played.stream].name != "dj" || played.stamp + played.samples < removed);
}

TEST_F(AFailover, IsNotMadeForAStallThatTheReceiversOwnLatencyCovers) {
  start_with("recorder.toml",
             with_a_backup(
                 {{R"(to = ["amp", )", R"(to = ["amp", "recorder", )"},
                  {"device = [",
                   R"(device = [{ name = "recorder", kind = "amplifier", switch = "core", latency = "100ms" }, )"}}));
  for (const auto& [stall, heard] : {std::pair(30, "mix"), std::pair(60, "mix"), std::pair(150, "dj")}) {
    const Rehearsal run = play(fmt::format(R"({{ at = "5s", for = "{}ms", do = "freeze", node = "desk" }})", stall));
    EXPECT_TRUE(run.holds({Promise::play})) << stall;
    EXPECT_EQ(ends_playing(run, "amp"), Names{"dj"}) << stall;
    EXPECT_EQ(ends_playing(run, "recorder"), Names{heard}) << stall;
  }
}

}  // namespace
}  // namespace corvane::test
