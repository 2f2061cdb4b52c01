#include "native/stream_joins.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace corvane::native {
namespace {

TEST(StreamJoins, CoverAndHearJustWhatTheHostsOwnJoinsDo) {
  constexpr wire::Ipv4 kOwn = wire::Ipv4::of(10, 1, 0, 1);
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const auto group = [&] {
      return wire::Endpoint{{wire::Ipv4::of(239, 1, 0, 1).bits + static_cast<std::uint32_t>(random.below(1 + seed))},
                            static_cast<std::uint16_t>(5004 + 2 * random.below(2))};
    };
    const std::array sources{kOwn, wire::Ipv4::of(10, 1, 0, 2), wire::Ipv4::of(10, 1, 0, 3), wire::Ipv4{},
                             platform::Joins::unnamed_source({{kOwn}}, kOwn)};
    platform::Joins all;
    for (std::uint64_t each = 0; each < seed; ++each) all.add(group(), sources.at(random.below(5)));
    const StreamJoins joins(all);
    for (int each = 0; each < 500; ++each) {
      const wire::Datagram datagram{{sources.at(random.below(3))}, group()};
      const bool is_covered = all.cover(datagram, kOwn);
      ASSERT_EQ(joins.cover(datagram, kOwn), is_covered) << seed;
      int heard = 0;
      joins.take_heard([&](const StreamJoins::Join& join) { heard += join.group == datagram.destination ? 1 : 2; });
      ASSERT_EQ(heard, is_covered ? 1 : 0) << seed;
    }
  }
}

}  // namespace
}  // namespace corvane::native
