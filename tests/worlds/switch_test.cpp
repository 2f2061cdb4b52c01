// One switch in its chassis, with a test at the far end of every cable.
#include <gmock/gmock.h>

#include <map>

#include "assembly/assemble.hpp"
#include "physics/chassis.hpp"
#include "platform/absent_disk.hpp"
#include "scenario/load.hpp"
#include "show/addresses.hpp"
#include "wire/checksum.hpp"
#include "wire/classify.hpp"
#include "wire/igmp.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::worlds {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Buffer = std::vector<std::uint8_t>;

constexpr PortId kPorts = 4;
constexpr std::uint16_t kTestPort = 7;
constexpr wire::Ipv4 kGroup = wire::Ipv4::of(239, 1, 0, 1);
/// The two switches come first in the show.
constexpr wire::Ipv4 host(PortId port) { return show::address_of(2 + port, Leg::red); }

Buffer udp(PortId from, wire::Ipv4 to, std::uint16_t udp_port = kTestPort) {
  wire::FrameBuffer buffer;
  const Bytes frame = wire::build_udp_frame(buffer, {{host(from), kTestPort}, {to, udp_port}, 0, Buffer(44)});
  return {frame.begin(), frame.end()};
}

Buffer igmp(PortId from, Bytes message) {
  wire::FrameBuffer buffer;
  const Bytes frame = wire::build_igmp_frame(buffer, host(from), wire::kAllIgmpRouters, message);
  return {frame.begin(), frame.end()};
}

Buffer join(PortId from, wire::Membership membership) {
  wire::ReportBuilder report;
  report.add(membership, wire::ReportBuilder::Says::joined);
  return igmp(from, report.finish(wire::kNoChallenge));
}

class OneSwitch : public testing::Test, physics::Surroundings, evidence::Sink {
 protected:
  OneSwitch() {
    chassis_.seat(assemble_node(show_, 0, chassis_.platform(), chassis_.ports()));
    for (PortId port = 0; port < kPorts; ++port) chassis_.obey(physics::SetCarrier{port, true}, now_);
  }

  /// The ports by which the test's own datagrams come out again.
  std::vector<PortId> offer(PortId port, const Buffer& frame) {
    chassis_.receive(port, pool_.copy(frame), now_);
    now_ += 20us;
    chassis_.turn(now_, now_ + 20us);
    return std::exchange(passed_, {});
  }

  evidence::PortCounters counters(PortId port) {
    chassis_.settle(now_);
    return counters_[port];
  }

 private:
  void carry(PortId port, physics::Departure&& departure) override {
    const auto datagram = wire::peek_udp(departure.frame.bytes());
    if (datagram && datagram->source.port == kTestPort) passed_.push_back(port);
  }
  void write(const evidence::Record& record) override {
    if (const auto* latest = std::get_if<evidence::PortCounters>(&record.fact)) counters_[latest->port] = *latest;
  }
  platform::Disk& disk() override { return disk_; }
  control::KeyStore& keys() override { return keys_; }
  TrueTime fresh_time(TrueTime turn_began) override { return turn_began; }
  void tap(PortId, TrueTime, Bytes) override {}

  show::Show show_ = show::parse_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    device = [{ name = "amp-{1..3}", kind = "amplifier", switch = "core" }]
  )")
                         .value();
  physics::Sources sources_ = physics::Sources::load(show_).value();
  platform::AbsentDisk disk_;
  control::KeyStore keys_;
  fabric::FramePool pool_;
  std::vector<PortId> passed_;
  std::map<PortId, evidence::PortCounters> counters_;
  TrueTime now_;
  physics::Chassis chassis_{show_, sources_, {}, *this, *this, pool_};
};

TEST_F(OneSwitch, UnicastCrossesFromTheFirstFrameAndIsFloodedOnlyUntilItsStationSpeaks) {
  EXPECT_THAT(offer(0, udp(0, host(2))), ElementsAre(1, 2, 3));
  EXPECT_THAT(offer(2, udp(2, host(0))), ElementsAre(0));
  EXPECT_THAT(offer(0, udp(0, host(2))), ElementsAre(2));
}

TEST_F(OneSwitch, AHostWhoseAddressIsKnownIsSparedTheSearchForAnother) {
  offer(1, udp(1, host(0)));
  EXPECT_THAT(offer(0, udp(0, host(2))), ElementsAre(2, 3));
  EXPECT_THAT(offer(0, udp(0, wire::Ipv4::of(224, 0, 0, 251))), ElementsAre(1, 2, 3)) << "but not what is for all";
}

TEST_F(OneSwitch, MulticastThatNobodyJoinedIsCountedAndNotFlooded) {
  EXPECT_THAT(offer(1, udp(1, kGroup)), IsEmpty());
  EXPECT_EQ(counters(1).unwanted, 1);
  EXPECT_THAT(offer(1, udp(1, wire::Ipv4::of(224, 0, 0, 251))), ElementsAre(0, 2, 3)) << "but link-local is";
}

TEST_F(OneSwitch, PtpEndsAtTheSwitchEvenForAPortThatJoinedIt) {
  constexpr wire::Ipv4 kPtpGroup = wire::Ipv4::of(224, 0, 1, 129);
  offer(2, join(2, {kPtpGroup, {}}));
  EXPECT_THAT(offer(1, udp(1, kPtpGroup, 319)), IsEmpty());
}

TEST_F(OneSwitch, AFrameUnderAnotherHostsAddressGoesNowhereAndTeachesNothing) {
  offer(2, join(2, {kGroup, host(1)}));
  offer(1, udp(1, host(0)));
  EXPECT_THAT(offer(3, udp(1, kGroup)), IsEmpty());
  EXPECT_THAT(offer(3, udp(1, host(0))), IsEmpty());
  EXPECT_THAT(offer(0, udp(0, host(1))), ElementsAre(1));
}

TEST_F(OneSwitch, AHostsFloodIsCutToFiveThousandFramesASecondButItsMediaIsNot) {
  constexpr int kOneSecond = 25'000;
  offer(2, join(2, {kGroup, host(3)}));
  std::size_t passed = 0;
  for (int count = 0; count < 2 * kOneSecond; ++count) {
    const bool passes = !offer(3, udp(3, host(0))).empty();
    passed += passes && count >= kOneSecond;
    ASSERT_THAT(offer(3, udp(3, kGroup)), ElementsAre(2));
  }
  EXPECT_NEAR(passed, 5'000, 10);
}

TEST_F(OneSwitch, JunkIsCountedAndDroppedAndLeavesAStreamAlone) {
  constexpr int kFrames = 20'000;
  Random random(1);
  offer(2, join(2, {kGroup, host(1)}));
  for (int count = 0; count < kFrames; ++count) {
    Buffer junk = udp(3, kGroup);
    junk.resize(1 + random.below(200));
    for (std::size_t at = random.below(30); at < junk.size(); ++at) junk[at] = static_cast<std::uint8_t>(random.next());
    ASSERT_THAT(offer(3, junk), IsEmpty());
  }
  EXPECT_EQ(counters(3).malformed + counters(3).unwanted, kFrames);
  EXPECT_THAT(offer(1, udp(1, kGroup)), ElementsAre(2));
}

TEST_F(OneSwitch, MangledIgmpWithAGoodChecksumHarmsNoOtherPort) {
  Random random(2);
  offer(2, join(2, {kGroup, host(1)}));
  for (int count = 0; count < 20'000; ++count) {
    const Buffer sound = join(3, {kGroup, host(0)});
    Buffer message(sound.end() - 28, sound.end());
    message[random.below(message.size())] = static_cast<std::uint8_t>(random.next());
    message.resize(4 + random.below(30));
    store_be<std::uint16_t>(&message[2], 0);
    store_be(&message[2], wire::internet_checksum(message));
    offer(3, igmp(3, message));
  }
  EXPECT_GT(counters(3).malformed, 1'000);
  EXPECT_THAT(offer(1, udp(1, kGroup)), testing::Contains(2));
}

}  // namespace
}  // namespace corvane::worlds
