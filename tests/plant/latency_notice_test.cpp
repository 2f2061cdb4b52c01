// Whose word on the latency a device takes from the beacons' group.
#include "nodes/latency_notice.hpp"

#include <gtest/gtest.h>

namespace corvane::nodes {
namespace {

TEST(ALatencyNotice, IsTakenOnlyWholeFromItsOwnAddressShowAndKeys) {
  const control::KeyGeneration first = control::KeyGeneration::of_show(1, {1});
  const control::KeyGeneration second = control::KeyGeneration::of_show(2, {2});
  const wire::Ipv4 source = wire::Ipv4::of(10, 1, 0, 1);
  const Blob notice = seal_notice(latency_notice({11ms, 5, ShowTime{} + 1h, 8ms}), 7, source, {"", {first, second}});
  const auto open = [&](Bytes bytes, wire::Ipv4 from, Uid show, const control::KeyGeneration& keys) {
    return open_notice({{from}, {}, 0, bytes}, show, {"", {keys}});
  };
  const media::LatencyClaim claim = latency_in(open(notice, source, 7, first).value()).value();
  EXPECT_TRUE(claim.latency == 11ms && claim.version == 5 && claim.from == ShowTime{} + 1h && claim.before == 8ms);
  EXPECT_TRUE(open(notice, source, 7, second));
  EXPECT_FALSE(open(notice, source, 7, control::KeyGeneration::of_show(1, {3})));
  EXPECT_FALSE(open(notice, source, 8, first));
  EXPECT_FALSE(open(notice, wire::Ipv4::of(10, 1, 0, 2), 7, first));
  for (std::size_t at = 0; at <= 40; ++at) {
    EXPECT_FALSE(open(Bytes(notice).first(at), source, 7, second));
    Blob altered = notice;
    altered[at] ^= 1;
    EXPECT_FALSE(open(altered, source, 7, second));
  }
}

}  // namespace
}  // namespace corvane::nodes
