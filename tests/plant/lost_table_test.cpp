// What a rack plays when it starts with no controller in reach.
#include "plant/show_edits.hpp"

namespace corvane::test {
namespace {

class ARackWithNoController : public ShowEdits {
 protected:
  Rehearsal after_a_mute(std::string_view events) const {
    return play(fmt::format(R"({{ at = "3s", do = "set-outputs", node = "amp", muted = true }}, {})", events));
  }
};

bool has_played_since(const Rehearsal& run, Duration since) {
  return std::ranges::any_of(run.facts<evidence::Played>("amp"), [&](const evidence::Played& it) {
    return it.stamp + it.samples > media::sample_at(run.show().start + since);
  });
}

std::uint32_t withheld(const Rehearsal& run) {
  std::uint32_t packets = 0;
  for (const media::Gap& gap : run.facts<media::Gap>("amp"))
    packets += gap.cause == media::GapCause::no_table ? gap.packets : 0;
  return packets;
}

TEST_F(ARackWithNoController, IsSilentOnAnEmptyDiskAndSaysWhyWhoeverShowsThatAControllerHasRun) {
  const std::string only_its_sender = R"({ at = "4s", do = "cut", node = "amp", traffic = "control" },)";
  const std::string a_late_sender = only_its_sender + R"({ at = "4s", for = "4s", do = "power-off", node = "desk" })";
  const std::string a_neighbour = R"({ at = "5s", for = "0.3s", do = "power-off", node = "desk", disk = "empty" })";
  for (const std::string& who : {only_its_sender, a_late_sender, a_neighbour}) {
    const Rehearsal run = after_a_mute(R"({ at = "4s", do = "power-off", node = "control" },
      { at = "5s", for = "0.3s", do = "power-off", node = "amp", disk = "empty" },)" +
                                       who);
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps})) << who;
    EXPECT_FALSE(has_played_since(run, 5100ms)) << who;
    EXPECT_GT(withheld(run), 2000u) << who;
  }
}

TEST_F(ARackWithNoController, HasItsMuteBackBeforeItsFirstSampleWhenTheControllerReturns) {
  const Rehearsal run = after_a_mute(R"({ at = "4s", for = "5s", do = "power-off", node = "control" },
    { at = "5s", for = "0.3s", do = "power-off", node = "amp", disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::keep}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
  const evidence::LevelSet mute = run.facts<evidence::LevelSet>("amp").back();
  ASSERT_TRUE(mute.level.muted);
  for (const auto& played : run.facts<evidence::Played>("amp"))
    EXPECT_TRUE(played.when < TrueTime{} + 5100ms || played.fire >= mute.from + mute.ramp);
}

TEST_F(ARackWithNoController, PlaysFromItsOwnDisk) {
  const Rehearsal run = play(R"({ at = "4s", do = "power-off", node = "control" },
    { at = "5s", for = "0.3s", do = "power-off", node = "amp" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
  EXPECT_EQ(withheld(run), 0u);
}

TEST_F(ARackWithNoController, PlaysItsFileOnAFirstNightAndPlaysOnWhenAControllerReachesOnlyTheOthers) {
  const Rehearsal run = play(R"({ at = "0s", for = "5s", do = "power-off", node = "control" },
    { at = "4s", for = "5s", do = "cut", node = "amp", traffic = "control" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
  EXPECT_TRUE(played_throughout(run, "amp"));
}

TEST_F(ARackWithNoController, ThatMissedTheFirstControllersVisitPlaysOnWhenANeighbourRestarts) {
  const Rehearsal run = play(R"({ at = "0s", for = "3s", do = "power-off", node = "control" },
    { at = "2.5s", for = "5.5s", do = "cut", node = "amp", traffic = "control" },
    { at = "7.5s", do = "power-off", node = "control" }, { at = "10s", for = "0.3s", do = "power-off", node = "wedge" })");
  EXPECT_TRUE(played_throughout(run, "amp"));
  EXPECT_EQ(withheld(run), 0u);
}

TEST_F(ARackWithNoController, ThatIsPlayingItsFileFailsOverToASenderThatAControllerHasTold) {
  start_with("backup.toml", {kGuest[0], kGuest[1], {R"(to = "amp")", R"(to = "amp", backup = "dj")"}});
  const Rehearsal run = play(R"({ at = "0s", for = "5s", do = "power-off", node = "control" },
    { at = "0s", for = "9s", do = "cut", node = "guest", traffic = "media" },
    { at = "4s", do = "cut", node = "amp", traffic = "control" },
    { at = "10s", do = "power-off", node = "desk" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"dj"});
  EXPECT_EQ(withheld(run), 0u);
}

TEST_F(ARackWithNoController, IsSilentOnAnEmptyDiskThoughItBootsBeforeTheNeighbourThatKnows) {
  const Rehearsal run = after_a_mute(R"({ at = "4s", do = "power-off", node = "control" },
    { at = "5s", for = "0.3s", do = "power-off", node = ["amp", "desk"], disk = "empty" },
    { at = "5s", for = "4s", do = "power-off", node = "wedge" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_FALSE(has_played_since(run, 5100ms));
}

TEST_F(ARackWithNoController, FallsSilentOnAnEmptyDiskAsSoonAsTheOnlyBoxThatKnowsIsUp) {
  const Rehearsal run = after_a_mute(R"({ at = "4s", do = "power-off", node = "control" },
    { at = "5s", for = "0.3s", do = "power-off", node = ["amp", "desk", "gm"], disk = "empty" },
    { at = "5s", for = "6s", do = "power-off", node = "wedge" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_TRUE(has_played_since(run, 10s));
  EXPECT_FALSE(has_played_since(run, 11500ms));
  EXPECT_GT(withheld(run), 0u);
}

}  // namespace
}  // namespace corvane::test
