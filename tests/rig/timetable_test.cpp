// When the nodes' processes are called.
#include "rig/timetable.hpp"

#include <gtest/gtest.h>

#include "scenario/load.hpp"
#include "show/tree.hpp"

namespace corvane::rig {
namespace {

TrueTime at(Duration time) { return TrueTime{} + time; }

TEST(Timetable, TicksKeepTrueTime) {
  const Timetable ticks{.period = 250us};
  EXPECT_EQ(ticks.next_call(at(1100us), at(37us)), at(1250us));
  EXPECT_EQ(ticks.next_call(at(1250us), at(37us)), at(1500us));
}

TEST(Timetable, ARelayCallsASenderJustAfterItsPacketIsWhole) {
  const Timetable sender{1ms, {0us}, true};
  for (Duration whole = 7ms; whole < 8ms; whole += 999ns) {
    const TrueTime called = sender.next_call(at(whole - 500us), at(whole + 3ms));
    EXPECT_GT(called, at(whole));
    EXPECT_LT(called, at(whole + 25us));
  }
}

TEST(Timetable, ARelayTakesEveryRouteOfTheFestivalAcrossInOneAndAHalfPeriods) {
  const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/stenholt.toml").value();
  const std::vector<Timetable> timetables = timetables_of(show, {.schedule = Schedule::relay});
  for (const show::Route& route : show.routes) {
    const NodeId sender = show.streams[route.media.stream.id].sender;
    for (const Leg leg : kLegs) {
      const TrueTime sent = timetables[sender].next_call(at(5ms), TrueTime{});
      TrueTime reached = sent;
      for (const show::Hop hop : path_between(show, sender, route.receiver, leg)) {
        reached = timetables[show.links[hop.link].to(hop.direction).node].next_call(reached, TrueTime{});
      }
      EXPECT_LE(reached - sent, 1500us) << show.nodes[route.receiver].name;
    }
  }
}

TEST(Timetable, ARelayCallsNoNodeMoreThanTwiceInAPeriod) {
  const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/towers.toml").value();
  for (const Timetable& timetable : timetables_of(show, {.schedule = Schedule::relay})) {
    EXPECT_LE(timetable.turns_per_second(), 2000);
  }
}

}  // namespace
}  // namespace corvane::rig
