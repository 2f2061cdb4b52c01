#include "fabric/tournament.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace corvane::fabric {
namespace {

TEST(Tournament, GivesPortsInOrderOfTimeAndThenOfNumberUntilNoneIsDue) {
  const TrueTime now = TrueTime{} + 70h;
  Random random(1);
  for (PortId ports = 1; ports < 70; ++ports) {
    std::vector<TrueTime> times(ports);
    Tournament tournament(ports);
    tournament.open(now);
    for (PortId port = 0; port < ports; ++port) {
      times[port] = now - Duration{random.below(20)};
      tournament.enter(port);
    }
    for (tournament.start(times); !tournament.is_over();) {
      const PortId port = tournament.winner();
      ASSERT_EQ(port, std::ranges::min_element(times) - times.begin());
      ASSERT_LE(times[port], now);
      times[port] = random.chance(0.1) ? TrueTime::never() : times[port] + Duration{random.below(5)};
      tournament.replay(times[port]);
    }
    EXPECT_GT(std::ranges::min(times), now);
  }
}

}  // namespace
}  // namespace corvane::fabric
