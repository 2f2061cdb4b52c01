// What kernel bridges in a user namespace cannot be made to do, and junk that a real network might send.
#include "venue/findings.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "venue/listener.hpp"
#include "wire/frame.hpp"

namespace corvane::venue {
namespace {

const Settings kSettings{.marks = {46, 40, 34, 26, 0}};

Finding red_finding(const Observations& red, std::string_view check) {
  const std::vector<Finding> all = judge({red, {}}, kSettings);
  return *std::ranges::find(all, check, &Finding::check);
}

TEST(NetworkTest, AMarkThatIsRewrittenEvenOneWayFailsAndIsNamed) {
  Observations seen{.carrier = true, .marks = {{{{46}, {40}, {34}, {26}, {0}}}}};
  EXPECT_EQ(red_finding(seen, "dscp").verdict, Verdict::pass);
  seen.marks->at(2).insert(0);
  EXPECT_EQ(red_finding(seen, "dscp").verdict, Verdict::fail);
  EXPECT_EQ(red_finding(seen, "dscp").found, "audio (DSCP 34) becomes 0");
}

TEST(NetworkTest, JunkOnThePtpPortsAndFramesCutShortFillNoMemory) {
  Random random(1);
  Observations seen{.carrier = true};
  for (int count = 0; count < 50'000; ++count) {
    std::array<std::uint8_t, 64> payload;
    for (std::uint8_t& byte : payload) byte = static_cast<std::uint8_t>(random.next());
    payload[1] = 2;  // the version, and then the length
    store_be<std::uint16_t>(&payload[2], payload.size());
    wire::FrameBuffer buffer;
    const Bytes frame = wire::build_udp_frame(buffer, {{}, {wire::ptp::kGroup, wire::ptp::kGeneralPort}, 0, payload});
    overhear(frame.first(count % 2 ? frame.size() : wire::kEthernetHeaderSize + random.next() % 64), seen);
  }
  EXPECT_LE(seen.masters.size(), 1000);
  EXPECT_EQ(red_finding(seen, "ptp").verdict, Verdict::fail);
}

}  // namespace
}  // namespace corvane::venue
