#include "fabric/transparent_clock.hpp"

#include <gtest/gtest.h>

namespace corvane::timing {
namespace {

namespace ptp = wire::ptp;

constexpr ptp::PortIdentity kMaster{1, 1};
constexpr ptp::PortIdentity kFollower{2, 1};

/// The master is on port 0, and the follower on port 1.
struct Transparent : testing::Test, Transmitter {
  struct Sent {
    PortId port;
    ptp::Message message;
    Ticket ticket;
  };

  Transparent() {
    for (PortId port = 0; port < 3; ++port) clock.on_carrier(port, true);
  }
  void transmit(PortId port, const wire::Datagram& datagram, Ticket ticket) override {
    sent.push_back({port, ptp::parse(datagram.payload).value(), ticket});
  }
  std::vector<Sent> hear(PortId port, const ptp::Message& message) {
    std::array<std::uint8_t, 128> buffer{};
    ByteWriter out(buffer);
    ptp::begin(out, message);
    EXPECT_TRUE(clock.on_message(port, {.payload = ptp::finish(out)}, {}));
    return std::exchange(sent, {});
  }
  std::vector<Sent> depart(const Sent& event, Duration after) {
    clock.on_departure(event.port, event.ticket, LocalTime{} + after);
    return std::exchange(sent, {});
  }

  const ptp::Message sync{.type = ptp::Type::sync, .flags = ptp::kTwoStep, .source = kMaster, .sequence = 9};
  const ptp::Message follow_up{.type = ptp::Type::follow_up, .correction = 5 << 16, .source = kMaster, .sequence = 9};
  TransparentClock clock{3, *this};
  std::vector<Sent> sent;
};

TEST_F(Transparent, EachPortsFollowUpWaitsForItsOwnSyncAndCarriesItsResidence) {
  const std::vector<Sent> syncs = hear(0, sync);
  ASSERT_EQ(syncs.size(), 2);
  EXPECT_TRUE(depart(syncs[0], 1us).empty());
  EXPECT_EQ(hear(0, follow_up).at(0).message.corrected_by(), 1005ns);
  const Sent late = depart(syncs[1], 50us).at(0);
  EXPECT_EQ(late.port, 2);
  EXPECT_EQ(late.message.corrected_by(), 50'005ns);
}

TEST_F(Transparent, AOneStepSyncLeavesAsATwoStepOneAndIsFollowedByItsTimeAndResidence) {
  const ptp::Message one_step{.type = ptp::Type::sync,
                              .domain = 127,
                              .correction = 7 << 16,
                              .source = kMaster,
                              .sequence = 9,
                              .timestamp = {123'456}};
  const std::vector<Sent> syncs = hear(0, one_step);
  ASSERT_EQ(syncs.size(), 2);
  EXPECT_EQ(syncs[0].message.flags, ptp::kTwoStep);
  const ptp::Message made = depart(syncs[0], 2us).at(0).message;
  EXPECT_EQ(std::tuple(made.type, made.domain, made.flags, made.source, made.sequence, made.timestamp),
            std::tuple(ptp::Type::follow_up, 127, 0, kMaster, 9, one_step.timestamp));
  EXPECT_EQ(syncs[0].message.corrected_by() + made.corrected_by(), 2007ns);
  EXPECT_TRUE(hear(0, one_step).empty());
  EXPECT_EQ(hear(1, {.type = ptp::Type::delay_req, .source = kFollower}).size(), 1);
}

TEST_F(Transparent, ARequestGoesOnlyToTheMasterAndItsResidenceComesBackInTheResponse) {
  hear(0, sync);
  const std::vector<Sent> requests = hear(1, {.type = ptp::Type::delay_req, .source = kFollower});
  ASSERT_EQ(requests.size(), 1);
  depart(requests[0], 7us);
  const std::vector<Sent> responses = hear(0, {.type = ptp::Type::delay_resp, .source = kMaster, .target = kFollower});
  ASSERT_EQ(responses.size(), 1);
  EXPECT_EQ(responses[0].port, 1);
  EXPECT_EQ(responses[0].message.corrected_by(), 7us);
}

TEST_F(Transparent, TheMastersResponseIsPassedOnThoughARelayBeyondTheSamePortAnsweredFirst) {
  hear(0, sync);
  depart(hear(1, {.type = ptp::Type::delay_req, .source = kFollower}).at(0), 7us);
  hear(0, {.type = ptp::Type::delay_resp, .source = {3, 1}, .target = kFollower});
  const std::vector<Sent> responses = hear(0, {.type = ptp::Type::delay_resp, .source = kMaster, .target = kFollower});
  ASSERT_EQ(responses.size(), 1);
  EXPECT_EQ(responses[0].message.source, kMaster);
  EXPECT_EQ(responses[0].message.corrected_by(), 7us);
}

TEST_F(Transparent, ACopyOfASyncIsNotPassedOn) {
  hear(0, sync);
  EXPECT_TRUE(hear(0, sync).empty());
}

TEST_F(Transparent, ASyncThatWaitedThroughAFreezeIsNeverVouchedFor) {
  depart(hear(0, sync).at(0), 1s);
  EXPECT_TRUE(hear(0, follow_up).empty());
}

}  // namespace
}  // namespace corvane::timing
