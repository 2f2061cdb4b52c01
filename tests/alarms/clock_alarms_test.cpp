// Which alarm a clock's status raises.
#include <gtest/gtest.h>

#include "alarms/findings.hpp"
#include "show/load.hpp"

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
  survey.notices.front().bulletin.clock.state = timing::LockState::locked;
  timing::ClockStatus& clock = survey.notices.back().bulletin.clock;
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

}  // namespace
}  // namespace corvane::alarms
