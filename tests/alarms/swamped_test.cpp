// A controller that is behind with its reading blames no node for that.
#include <gmock/gmock.h>

#include "alarms/monitor.hpp"
#include "alarms/unfinished_gaps.hpp"
#include "control/leader/backoff.hpp"
#include "show/identity.hpp"
#include "show/load.hpp"
#include "show/names.hpp"

namespace corvane::alarms {
namespace {

class ASwampedController : public testing::Test {
 protected:
  ASwampedController() {
    for (NodeId node = 0; node < show.nodes.size(); ++node) {
      survey.notices.push_back({node, {0s, 0s}});
      control::StatusReport& report = survey.notices.back().report;
      report.clock = {.state = timing::LockState::locked,
                      .grandmaster = show::identity_of(show.nodes[node_of("gm-main")])};
      report.ports.assign(show.nodes[node].ports.size(), {true, true});
    }
  }

  NodeId node_of(std::string_view name) const { return show::find_node(show, name).value(); }

  /// It and its switches' reports are lost.
  void lose_reports_of_the_amplifier(Duration age) {
    survey.notices[amp].age = {age, age};
    for (const LinkId link : show.nodes[amp].ports) survey.notices[show.links[link].upper.node].age = {age, age};
  }

  std::set<std::string> alarms_within(Duration span) {
    std::set<std::string> keys;
    for (const Duration end = now + span; now < end; now += kSurveyInterval) {
      monitor.observe(survey, now);
      for (const Alarm& alarm : monitor.assessment().alarms) keys.insert(alarm.key);
    }
    return keys;
  }

  show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/club.toml").value();
  NodeId amp = node_of("bar-amp");
  Survey survey{{.leading = true}};
  Monitor monitor{show, node_of("controller")};
  Duration now{};
};

TEST_F(ASwampedController, SaysThatItIsBehindAndJudgesTheNodesOnlyOnceItHasListenedAgain) {
  alarms_within(4s);
  ASSERT_EQ(monitor.assessment().verdict, Verdict::protected_);
  survey.since_swamped = 50ms;
  lose_reports_of_the_amplifier(5s);
  EXPECT_THAT(alarms_within(10s), testing::ElementsAre("store behind"));
  EXPECT_EQ(monitor.assessment().verdict, Verdict::unknown);

  survey.since_swamped = 10s;
  EXPECT_THAT(alarms_within(4s), testing::Contains(testing::Ne("store behind")));
}

TEST_F(ASwampedController, CallsNoGapUnfinishedUntilItHasCaughtUp) {
  survey.devices.push_back({.node = amp, .health_age = 1200ms});
  lose_reports_of_the_amplifier(1200ms);
  UnfinishedGaps gaps;
  gaps.observe(survey, show.nodes.size(), 9800ms);
  gaps.observe(survey, show.nodes.size(), 10s);
  gaps.hear({amp, {{}, media::Gap{.packets = 5}}}, 10s);
  EXPECT_THAT(gaps.observe(survey, show.nodes.size(), 11200ms), testing::IsEmpty()) << "it was frozen";
  survey.since_swamped = 200ms;
  EXPECT_THAT(gaps.observe(survey, show.nodes.size(), 11400ms), testing::IsEmpty());
  survey.since_swamped = 2s;
  EXPECT_EQ(gaps.observe(survey, show.nodes.size(), 11600ms).size(), 1);
}

TEST(AControllersQueue, MayHaveLostReportsIfItWasVeryLongOrDidNotEmpty) {
  const auto is_swamped_by = [](Duration lag, Duration lasting) {
    control::ReadingLag reading;
    LocalTime now = LocalTime{} + 10s;
    for (const LocalTime end = now + lasting; now <= end; now += 1ms) reading.note(now - lag, now);
    return reading.since_swamped(now) < 1s;
  };
  EXPECT_FALSE(is_swamped_by(50ms, 10s));
  EXPECT_FALSE(is_swamped_by(500ms, 500ms));
  EXPECT_TRUE(is_swamped_by(150ms, 1s));
  EXPECT_TRUE(is_swamped_by(1s, 0s));
}

}  // namespace
}  // namespace corvane::alarms
