// A run of packets is claimed as each of them would be.
#include "media/claims.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace corvane::media {
namespace {

using Fate = Claims::Fate;

struct GroupedRoute {
  GroupedRoute() { own.join_group(0); }

  Claims group{64};
  Claims own{64, &group};
};

TEST(ARunOfClaims, LeavesEachPacketAsSingleClaimsWould) {
  Random random(1);
  GroupedRoute in_runs;
  GroupedRoute singly;
  int runs = 0;
  for (PacketNumber now = 1000; now < 50'000; ++now) {
    const PacketNumber first = now - static_cast<PacketNumber>(random.below(100));
    if (random.chance(0.9)) {
      if (random.chance(0.9)) continue;
      const bool is_by_group = random.chance(0.5);
      for (GroupedRoute* route : {&in_runs, &singly})
        (is_by_group ? route->group : route->own).claim(first, Fate::played);
      continue;
    }
    const PacketNumber end = first + 1 + static_cast<PacketNumber>(random.below(20));
    const PacketNumber missed_until = in_runs.own.miss_run(first, end);
    ASSERT_LE(missed_until, end);
    runs += missed_until > first + 1 ? 1 : 0;
    for (PacketNumber packet = first; packet < end; ++packet) {
      singly.own.claim(packet, Fate::missed);
      if (packet >= missed_until) in_runs.own.claim(packet, Fate::missed);
      ASSERT_TRUE(packet >= missed_until || singly.own.of(packet) == Fate::missed);
    }
    for (PacketNumber packet = now - 120; packet < now + 20; ++packet) {
      ASSERT_EQ(in_runs.own.of(packet), singly.own.of(packet));
      ASSERT_EQ(in_runs.group.of(packet), singly.group.of(packet));
    }
  }
  EXPECT_GT(runs, 1000);
}

}  // namespace
}  // namespace corvane::media
