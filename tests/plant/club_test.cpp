// The standard scenarios on the club, at the latency that crews want.
#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

class ClubAtThreeAndAHalfMilliseconds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ClubAtThreeAndAHalfMilliseconds, PlaysAQuietNightWithoutAGap) {
  const Rehearsal run("shows/club.toml", "scenarios/quiet.toml", GetParam());
  EXPECT_TRUE(run.holds({play, gaps, time, align, slew, status}));
  EXPECT_EQ(run.report().media.gaps_true, 0);
}

TEST_P(ClubAtThreeAndAHalfMilliseconds, HoldsThroughABadNightAndReportsTheGapsThatNothingCouldPrevent) {
  const Rehearsal run("shows/club.toml", "scenarios/bad-night.toml", GetParam());
  EXPECT_TRUE(run.holds({play, gaps, time, align, election, slew, status, rejoin}));
  const checker::MediaFigures& media = run.report().media;
  EXPECT_EQ(media.avoidable_gaps, 0);
  EXPECT_GT(media.gaps_true, 0);
  EXPECT_EQ(media.gaps_reported, media.gaps_true);
}

INSTANTIATE_TEST_SUITE_P(Seed, ClubAtThreeAndAHalfMilliseconds, testing::Range<std::uint64_t>(1, 5),
                         testing::PrintToStringParamName());

// The simulator must not flatter: a packet time and the whole skew leave nothing for the journey.
TEST(Club, BreaksThePromiseToPlayWhenTheLatencyLeavesNoTimeToCrossTheNetwork) {
  show::Show club = load_show("shows/club.toml");
  club.latency = 3ms + 21us;
  const Rehearsal run(club, R"(
    duration = "10s"
    event = [
      { at = "8s", do = "delay", role = "sender", network = "blue", direction = "up", traffic = "media", by = "2ms" },
      { at = "9s", do = "cut", role = "sender", network = "red", direction = "up", traffic = "media" },
    ]
  )");
  EXPECT_EQ(run.report().verdict(play), checker::Verdict::broken);
  EXPECT_GT(run.report().media.avoidable_gaps, 0);
}

}  // namespace
}  // namespace corvane::test
