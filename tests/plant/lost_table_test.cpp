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

TEST_F(ARackWithNoController, IsSilentOnAnEmptyDiskAndSaysWhy) {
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

TEST_F(ARackWithNoController, IsSilentOnAFirstNightUntilAControllerHasReachedIt) {
  const Rehearsal run = play(R"({ at = "0s", for = "5s", do = "power-off", node = "control" },
    { at = "4s", for = "5s", do = "cut", node = "amp", traffic = "control" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
  EXPECT_GT(run.facts<evidence::Played>("amp").front().when, TrueTime{} + 9s);
  EXPECT_GT(withheld(run), 6000u);
}

TEST_F(ARackWithNoController, ThatWasSilentNeverSoundsWhatItsMailboxRemovesOrReplaces) {
  start_with("guest.toml", kGuest);
  for (const std::string edit : {R"(do = "remove-route", output = 1)", R"(do = "swap-route", stream = "dj")"}) {
    const Rehearsal run = play(R"({ at = "3s", do = "cut", node = "guest", traffic = "media" },
      { at = "4s", for = "5s", do = "cut", node = "amp", traffic = "control" },
      { at = "4.5s", for = "0.3s", do = "power-off", node = "amp", disk = "empty" },
      { at = "5s", node = "amp", )" +
                               edit + " }");
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps})) << edit;
    EXPECT_FALSE(has_played_since(run, 4600ms)) << edit;
  }
}

TEST_F(ARackWithNoController, IsSilentOnAnEmptyDiskThoughItBootsBeforeTheNeighbourThatKnows) {
  const Rehearsal run = after_a_mute(R"({ at = "4s", do = "power-off", node = "control" },
    { at = "5s", for = "0.3s", do = "power-off", node = ["amp", "desk"], disk = "empty" },
    { at = "5s", for = "4s", do = "power-off", node = "wedge" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_FALSE(has_played_since(run, 5100ms));
}

TEST_F(ARackWithNoController, IsSilentThoughEveryDiskIsEmpty) {
  const Rehearsal run = after_a_mute(R"({ at = "4s", do = "power-off", node = "control" },
    { at = "5s", for = "0.3s", do = "power-off", node = ["amp", "wedge", "desk", "gm"], disk = "empty" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_FALSE(has_played_since(run, 5100ms));
  EXPECT_GT(withheld(run), 0u);
}

}  // namespace
}  // namespace corvane::test
