// What a device says by SAP as its streams, its addresses and its grandmaster change.
#include "nodes/announcer.hpp"

#include <gmock/gmock.h>

#include "wire/sap.hpp"

namespace corvane::nodes {
namespace {

using wire::Ipv4;

class Announcing : public testing::Test, private platform::Network {
 protected:
  Announcing() { announcer.set_streams({source("music", 16), source("talk", 32)}, 0); }

  static control::Source source(const char* name, std::uint8_t uid) {
    return {name,
            {.flows = {{{}, {Ipv4::of(239, 1, 0, uid), 5004}}, {{}, {Ipv4::of(239, 2, 0, uid), 5004}}}, .uid = uid}};
  }

  void run_for_a_minute() {
    on_blue.clear();
    for (const LocalTime end = now_ + 1min; now_ < end;) now_ = std::min(end, announcer.run(now_, time, grandmaster));
  }

  std::vector<wire::Sap> said_of(int uid) const {
    std::vector<wire::Sap> said = on_blue;
    std::erase_if(said,
                  [&](const wire::Sap& sap) { return sap.sdp.find(fmt::format("o=- {} ", uid)) == sap.sdp.npos; });
    return said;
  }

  static std::uint64_t version_of(const wire::Sap& sap) { return wire::parse_origin(sap.sdp).value().version; }

  PerLeg<Ipv4> addresses{Ipv4::of(10, 1, 0, 5), Ipv4::of(10, 2, 0, 5)};
  ShowTime time = ShowTime{} + 1h;
  timing::ClockIdentity grandmaster = 1;
  std::vector<wire::Sap> on_blue;
  Announcer announcer{*this};

 private:
  Ipv4 address(Leg leg) const override { return addresses[leg]; }
  void send(Leg leg, const wire::Datagram& datagram, platform::StampTag) override {
    EXPECT_LE(datagram.payload.size(), 1024) << "RFC 2974, 6";
    if (leg == Leg::blue) on_blue.push_back(wire::parse_sap(datagram.payload).value());
  }
  void join(Leg, wire::Endpoint, Ipv4) override {}
  void leave(Leg, wire::Endpoint, Ipv4) override {}
  void listen(std::uint16_t) override {}

  LocalTime now_;
};

TEST_F(Announcing, ARemovedStreamIsWithdrawnAndTheOthersStayAsTheyWere) {
  run_for_a_minute();
  const wire::Sap music = said_of(16).at(0), talk = said_of(32).at(0);
  announcer.set_streams({source("talk", 32)}, 0);
  run_for_a_minute();
  const wire::Sap deletion{true, music.hash, music.origin, wire::write_origin(wire::parse_sdp(music.sdp).value())};
  EXPECT_EQ(said_of(16), std::vector(3, deletion));
  EXPECT_TRUE(said_of(16 ^ 2).at(0).deletion) << "its blue leg alone";
  EXPECT_EQ(said_of(32).at(0), talk);

  on_blue.clear();
  announcer.withdraw_all();
  EXPECT_TRUE(said_of(32).at(0).deletion);
  EXPECT_TRUE(announcer.is_idle());
}

TEST_F(Announcing, NewLabelsAreAnnouncedAsFarAsTheyFit) {
  run_for_a_minute();
  announcer.set_streams({source("music", 16)}, 0, {{16, {"Бочка", std::string(255, 'x')}}});
  run_for_a_minute();
  EXPECT_THAT(said_of(16).at(0).sdp, testing::HasSubstr("i=2 channels: Бочка\r\n"));
  EXPECT_THAT(said_of(16 ^ 2).at(0).sdp, testing::HasSubstr("Бочка, xxx")) << "one leg leaves more room";
}

TEST_F(Announcing, AChangeRaisesTheVersionEvenIfShowTimeHasGoneBack) {
  run_for_a_minute();
  const wire::Sap before = said_of(16).at(0);
  grandmaster = 2;
  time = ShowTime{} + 12s;
  run_for_a_minute();
  EXPECT_GT(version_of(said_of(16).at(0)), version_of(before));
  EXPECT_NE(said_of(16).at(0).hash, before.hash);
  EXPECT_EQ(std::ranges::count(on_blue, true, &wire::Sap::deletion), 0);
}

TEST_F(Announcing, TheOriginFollowsAddressesThatComeLateAndIsNeverZero) {
  const PerLeg<Ipv4> leased = std::exchange(addresses, {});
  run_for_a_minute();
  EXPECT_TRUE(on_blue.empty());
  addresses.blue = leased.blue;
  run_for_a_minute();
  EXPECT_EQ(said_of(16).at(0).origin, leased.blue);
  addresses = leased;
  run_for_a_minute();
  EXPECT_TRUE(said_of(16).at(0).deletion);
  for (const wire::Sap& sap : on_blue) EXPECT_EQ(sap.origin, sap.deletion ? leased.blue : leased.red);
  EXPECT_EQ(wire::parse_sdp(said_of(16).back().sdp).value().origin, leased.red);
}

TEST_F(Announcing, TheHeaderExtensionIsDeclared) {
  run_for_a_minute();
  EXPECT_THAT(said_of(16).at(0).sdp, testing::HasSubstr("a=extmap:5 urn:x-corvane:latency\r\n"));
}

}  // namespace
}  // namespace corvane::nodes
