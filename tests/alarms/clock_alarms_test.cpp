// Which alarm a clock's status raises.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "alarms/findings.hpp"
#include "show/load.hpp"
#include "show/names.hpp"

namespace corvane::alarms {
namespace {

constexpr char kShow[] = R"(
switch = [{ name = "core", ptp = "unaware" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [{ name = "amp", kind = "amplifier", switch = "core" }]
)";

bool has_wrong_time(std::chrono::seconds slew_left, Duration bound) {
  const show::Show show = show::parse_show(kShow).value();
  const auto id_of = [&](std::string_view name) {
    return static_cast<NodeId>(std::ranges::find(show.nodes, name, &show::Node::name) - show.nodes.begin());
  };
  Survey survey;
  survey.notices = {{id_of("gm"), {0s, 0s}}, {id_of("amp"), {0s, 0s}}};
  survey.notices.front().report.clock.state = timing::LockState::locked;
  timing::ClockStatus& clock = survey.notices.back().report.clock;
  clock.reason = timing::Reason::slewing;
  clock.slew_left = slew_left;
  clock.bound = bound;
  std::vector<Alarm> alarms;
  find_clock_trouble({show, id_of("gm"), Hearsay(survey, show.nodes.size()), {}, id_of("gm")}, alarms);
  const auto has = [&](Cause cause) { return std::ranges::count(alarms, cause, &Alarm::cause) > 0; };
  EXPECT_NE(has(Cause::wrong_time), has(Cause::clock_adrift));
  return has(Cause::wrong_time);
}

TEST(ACoarseClockThatSlews, HasTheWrongTimeOnlyIfItsEstimateIsBetterThanTheWayThatItHasToGo) {
  EXPECT_FALSE(has_wrong_time(1s, 1500us));
  EXPECT_TRUE(has_wrong_time(6s, 3500us));
}

TEST(AClockBehindATrunk, IsWellUntilItsBoundTakesAQuarterOfTheLatency) {
  show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/club.toml").value();
  show.latency = 100ms;
  const NodeId leader = show::find_node(show, "gm-main").value();
  const auto notes_if_well = [&](std::uint16_t steps, Duration bound, std::chrono::seconds slew_left = 0s) {
    Survey survey{.is_on_trunks = true};
    survey.notices = {{leader, {0s, 0s}}, {show::find_node(show, "foh-desk").value(), {0s, 0s}}};
    survey.notices.front().report.clock.state = timing::LockState::locked;
    survey.notices.back().report.clock = {
        .reason = slew_left > 0s ? timing::Reason::slewing : timing::Reason::bound_too_wide,
        .bound = bound,
        .steps_removed = steps,
        .slew_left = slew_left};
    const Hearsay hearsay(survey, show.nodes.size());
    const Scene scene{show, leader, hearsay, {}, leader};
    std::vector<Alarm> alarms;
    find_clock_trouble(scene, alarms);
    std::vector<std::string> notes = notes_on_clocks(scene, clocks_at_their_best(scene));
    const Cause cause = slew_left > 0s && notes.empty() ? Cause::wrong_time : Cause::clock_adrift;
    EXPECT_EQ(std::ranges::count(alarms, cause, &Alarm::cause), notes.empty() ? 1 : 0);
    EXPECT_EQ(std::ranges::count(alarms, Cause::wrong_time, &Alarm::cause), cause == Cause::wrong_time ? 1 : 0);
    return notes;
  };
  EXPECT_THAT(notes_if_well(3, 2ms), testing::ElementsAre(testing::ContainsRegex("crosses trunks.* 2.0 ms")));
  EXPECT_EQ(notes_if_well(3, 2ms, 1s).size(), 1) << "the jitter moves its estimate by that much";
  EXPECT_EQ(notes_if_well(3, 4ms, 6s).size(), 1) << "a queue that has drained leaves it that far to slew";
  EXPECT_TRUE(notes_if_well(3, 26ms).empty());
  EXPECT_TRUE(notes_if_well(3, 26ms, 50s).empty());
  EXPECT_TRUE(notes_if_well(2, 40us).empty()) << "on the leader's own machine it ought to lock";
}

TEST(AClockBehindATrunk, ThatIsNotSetYetIsBlamedOnVotersOnlyIfItsLeaderLacksThem) {
  const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/club.toml").value();
  const NodeId leader = show::find_node(show, "gm-main").value();
  for (const bool has_quorum : {true, false}) {
    Survey survey{.is_on_trunks = true};
    survey.notices = {{leader, {0s, 0s}}, {show::find_node(show, "foh-desk").value(), {0s, 0s}}};
    survey.notices.back().report.clock = {.reason = timing::Reason::provisional_time, .steps_removed = 3};
    survey.notices.front().report.clock.reason = timing::Reason::provisional_time;
    if (has_quorum) survey.notices.front().report.clock = {timing::LockState::locked, timing::Reason::in_step};
    std::vector<Alarm> alarms;
    find_clock_trouble({show, leader, Hearsay(survey, show.nodes.size()), {}, leader}, alarms);
    const auto adrift = std::ranges::find(alarms, Cause::clock_adrift, &Alarm::cause);
    ASSERT_NE(adrift, alarms.end());
    EXPECT_EQ(adrift->advice.find("missing voters") == std::string::npos, has_quorum);
  }
}

std::vector<Alarm> leg_alarms(const control::PortReport& red, const control::PortReport& blue,
                              std::vector<Alarm> alarms = {}) {
  const show::Show show = show::parse_show(kShow).value();
  const auto amp = static_cast<NodeId>(std::ranges::find(show.nodes, "amp", &show::Node::name) - show.nodes.begin());
  Survey survey;
  survey.notices = {{amp, {0s, 0s}, {.ports = {red, blue}}}};
  find_leg_time_trouble({show, amp, Hearsay(survey, show.nodes.size()), {}, {}}, alarms);
  return alarms;
}

constexpr control::PortReport kSound{.carrier = true, .answered = true};
constexpr control::PortReport kSilent{.carrier = true, .fault = {timing::PortFaultKind::no_answer}};

TEST(ALegThatGivesNoTime, LeavesTheShowUnprotectedUnlessAnotherAlarmSaysWhy) {
  EXPECT_TRUE(leg_alarms(kSound, kSound).empty());
  const Alarm alarm = leg_alarms(kSilent, kSound).at(0);
  EXPECT_EQ(alarm.title, "No time on red at amp: no other clock answers");
  EXPECT_EQ(alarm.severity, Severity::unprotected);
  EXPECT_EQ(leg_alarms(kSilent, kSound, {{.cause = Cause::path_down, .network = Leg::red}}).size(), 1);
  EXPECT_EQ(leg_alarms(kSilent, kSound, {{.cause = Cause::path_down, .network = Leg::blue}}).size(), 2);
  EXPECT_TRUE(leg_alarms(kSilent, kSilent).empty()) << "that is a clock adrift";
}

TEST(ALeaderInAnotherDomain, IsNamedOnceForBothLegs) {
  const control::PortReport port{.carrier = true, .fault = {timing::PortFaultKind::other_domain, 127}};
  const std::vector<Alarm> alarms = leg_alarms(port, port);
  ASSERT_EQ(alarms.size(), 1);
  EXPECT_EQ(alarms[0].title,
            "No time on red and blue at amp: a PTP leader is heard in domain 127, but the show uses domain 0");
}

TEST(ACardWhoseStampsHaveFailed, IsAWarning) {
  const Alarm alarm = leg_alarms(kSound, {.carrier = true, .answered = true, .card_has_failed = true}).at(0);
  EXPECT_EQ(alarm.cause, Cause::stamps);
  EXPECT_EQ(alarm.network, Leg::blue);
  EXPECT_EQ(alarm.severity, Severity::warning);
}

TEST(Hearsay, DISABLED_HasNoLockThatIsOlderThanItsWarrant) {
  Survey survey;
  survey.notices = {{0, {800ms, 800ms}}};
  survey.notices.front().report.clock.state = timing::LockState::locked;
  const control::StatusReport* shown = Hearsay(survey, 1).from(0);
  EXPECT_TRUE(shown == nullptr || shown->clock.state != timing::LockState::locked);
}

}  // namespace
}  // namespace corvane::alarms
