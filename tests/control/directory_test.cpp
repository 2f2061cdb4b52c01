// The list of streams that other people's gear announces.
#include "control/leader/sap_directory.hpp"

#include <gmock/gmock.h>

namespace corvane::control {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using wire::Ipv4;

class Discovery : public testing::Test {
 protected:
  bool hear(std::uint8_t from, std::uint16_t stream, std::uint16_t hash, bool deletion = false) {
    const std::string sdp = wire::write_sdp(
        {.name = fmt::format("{}/{}", stream, hash), .paths = {{{{Ipv4::of(239, 69, 0, 0).bits + stream}, 5004}}}});
    const auto packet = wire::write_sap({deletion, hash, Ipv4::of(10, 1, 0, 1), sdp});
    return directory.hear({{Ipv4::of(10, 1, 0, from)}, wire::kSapGroup, 0, packet}, now);
  }

  std::vector<std::string> names() const {
    std::vector<std::string> found;
    for (const auto& stream : directory.list(now).streams) found.push_back(stream.sdp.name);
    return found;
  }

  Discovery() { directory.set_own_groups({{Ipv4::of(239, 69, 0, 0), 5004}}); }

  SapDirectory directory;
  LocalTime now;
};

TEST_F(Discovery, OnlyItsAnnouncerChangesOrDeletesAStreamAndSilenceEndsIt) {
  hear(1, 0, 9), hear(1, 1, 1), hear(1, 2, 2), hear(1, 2, 3);
  hear(66, 1, 1, true);
  EXPECT_THAT(names(), testing::ElementsAre("1/1", "2/3"));
  hear(1, 1, 1, true);
  EXPECT_THAT(names(), testing::ElementsAre("2/3"));
  now += SapDirectory::kLifetime + 1s;
  EXPECT_THAT(names(), testing::IsEmpty());
}

TEST_F(Discovery, AFloodFromOneAnnouncerCrowdsNobodyOut) {
  for (std::uint16_t stream = 1; stream <= 1000; ++stream) EXPECT_EQ(hear(66, stream, stream), stream <= 256);
  EXPECT_TRUE(hear(1, 2000, 1));
  EXPECT_EQ(names().size(), 257);
  EXPECT_THAT(directory.list(now).refusals.at(0).why, HasSubstr("the list is full"));
}

/// One device, at 10.1.0.1 on red and 10.2.0.1 on blue.
class Sessions : public Discovery {
 protected:
  static std::string origin(int id, int version) { return fmt::format("o=- {} {} IN IP4 desk.local\n", id, version); }
  static std::string sdp(int id, int version, const std::string& name, int group, int rate = 48'000) {
    return fmt::format("v=0\n{}s={}\nm=audio 5004 RTP/AVP 97\nc=IN IP4 239.69.1.{}\na=rtpmap:97 L24/{}\n",
                       origin(id, version), name, group, rate);
  }

  void send(const std::string& text, std::uint16_t hash, bool deletion = false, std::uint8_t network = 1) {
    directory.hear({{Ipv4::of(10, network, 0, 1)},
                    wire::kSapGroup,
                    0,
                    wire::write_sap({deletion, hash, Ipv4::of(10, 1, 0, 1), text})},
                   now);
  }

  std::vector<std::uint32_t> groups() const {
    std::vector<std::uint32_t> found;
    for (const auto& stream : directory.list(now).streams)
      found.push_back(stream.sdp.paths[0].group.address.bits & 0xff);
    return found;
  }
};

TEST_F(Sessions, ANewVersionReplacesTheOldOnBothNetworksWhateverHasChanged) {
  send(sdp(7, 1, "desk", 1), 1), send(sdp(7, 1, "desk", 1), 1, false, 2);
  send(sdp(7, 2, "mix", 2), 2);
  EXPECT_THAT(groups(), ElementsAre(2));
  send(sdp(7, 1, "desk", 1), 1), send(origin(7, 1), 1, true);
  EXPECT_THAT(groups(), ElementsAre(2)) << "packets that were overtaken change nothing";
  now += 30s;
  send(sdp(7, 0, "desk", 3), 3);
  EXPECT_THAT(groups(), ElementsAre(3)) << "a sender that has restarted counts from zero";
  send(sdp(7, 1, "desk", 3, 96'000), 4);
  EXPECT_THAT(groups(), ElementsAre());
}

TEST_F(Sessions, StreamsThatShareAnOriginOrAHashAreListedAndDeletedApart) {
  send(sdp(0, 0, "a", 1), 1), send(sdp(0, 0, "a", 2), 2), send(sdp(1, 0, "b", 3), 3), send(sdp(1, 0, "c", 4), 4);
  send(sdp(8, 1, "d", 5), 0), send(sdp(9, 1, "e", 6), 0);
  EXPECT_THAT(groups(), ElementsAre(1, 2, 3, 4, 5, 6));
  for (int twice = 0; twice < 2; ++twice)
    send(origin(0, 0), 1, true), send(sdp(1, 0, "b", 3), 3, true), send(origin(8, 1), 0, true);
  EXPECT_THAT(groups(), ElementsAre(2, 4, 6));
  send(origin(9, 1), 77, true);
  EXPECT_THAT(groups(), ElementsAre(2, 4)) << "a deletion may have a hash of its own";
}

TEST_F(Sessions, ASlowAnnouncerStaysListedOnceItsIntervalIsKnown) {
  for (int round = 0; round < 2; ++round, now += 350s) send(sdp(7, 1, "desk", 1), 1);
  EXPECT_THAT(groups(), ElementsAre(1));
  now += 1h;
  EXPECT_THAT(groups(), ElementsAre());
}

TEST_F(Sessions, ANamelessStreamIsListedByItsGroup) {
  send(sdp(7, 1, " ", 1), 1), send(sdp(8, 1, "-", 2), 2);
  EXPECT_THAT(names(), ElementsAre("239.69.1.1", "239.69.1.2"));
}

}  // namespace
}  // namespace corvane::control
