// Session descriptions and their announcements: ours, other people's, and hostile ones.
#include "wire/sdp.hpp"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/random.hpp"
#include "wire/sap.hpp"

namespace corvane::wire {
namespace {

using testing::HasSubstr;

const std::string kTwoLegs =
    "v=0\r\no=- 7 2 IN IP4 10.1.0.5\r\ns=drums\r\nt=0 0\r\na=group:DUP red blue\r\n"
    "m=audio 5004 RTP/AVP 97\r\nc=IN IP4 239.1.0.1/32\r\na=source-filter: incl IN IP4 239.1.0.1 10.1.0.5\r\n"
    "a=rtpmap:97 L24/48000/64\r\na=ptime:0.125\r\na=ts-refclk:ptp=IEEE1588-2008:00-11-22-FF-FE-33-44-55:127\r\n"
    "a=mediaclk:direct=0\r\na=mid:red\r\n"
    "m=audio 5004 RTP/AVP 97\r\nc=IN IP4 239.2.0.1/32\r\na=source-filter: incl IN IP4 239.2.0.1 10.2.0.5\r\n"
    "a=rtpmap:97 L24/48000/64\r\na=ptime:0.125\r\na=ts-refclk:ptp=IEEE1588-2008:00-11-22-FF-FE-33-44-55:127\r\n"
    "a=mediaclk:direct=0\r\na=mid:blue\r\n";

const std::string kCamera =
    "v=0\no=- 1 1 IN IP4 camera.local\ns=cam\nm=video 20000 RTP/AVP 112\nc=IN IP4 239.9.9.9/64\n"
    "a=rtpmap:112 raw/90000\na=fmtp:112 sampling=YCbCr-4:2:2; width=1920; height=1080; depth=10; \n"
    "a=framerate:59.94\na=ts-refclk:localmac=00-11-22-33-44-55\na=mediaclk:direct=0\n";

std::string with(std::string text, std::string_view old, std::string_view fresh) {
  return text.replace(text.find(old), old.size(), fresh);
}

TEST(Sdp, TwoLegsAreReadAndWrittenBackToTheLetter) {
  const Sdp sdp = parse_sdp(kTwoLegs).value();
  EXPECT_EQ(sdp.media, (SdpMedia{SdpAudio{24, 64, 6}, 97, SdpPtpClock{0x001122fffe334455, 127}, 0}));
  EXPECT_EQ(sdp.paths.at(1), (SdpPath{{Ipv4::of(239, 2, 0, 1), 5004}, Ipv4::of(10, 2, 0, 5), "blue"}));
  EXPECT_EQ(write_sdp(sdp), kTwoLegs);
}

TEST(Sdp, ALongNameThatIsCutAtASpaceReadsTheSameAgain) {
  const Sdp sdp = parse_sdp(with(kTwoLegs, "drums", std::string(63, 'x') + " left")).value();
  EXPECT_EQ(parse_sdp(write_sdp(sdp)).value().name, sdp.name);
}

TEST(Sdp, TheGroupLineGivesTheOrderOfTheLegs) {
  EXPECT_EQ(parse_sdp(with(kTwoLegs, "red blue", "blue red")).value().paths.at(0).mid, "blue");
}

TEST(Sdp, TheSessionsLinesApplyToItsStream) {
  const Sdp sdp =
      parse_sdp(
          "v=0\no=- 1 1 IN IP4 10.1.9.9\ns=ControllerApi : 2\nc=IN IP4 239.69.3.4/32\nt=0 0\na=keywds:Other\n"
          "a=ts-refclk:ptp=IEEE1588-2008:traceable\na=mediaclk:direct=4294967295\n"
          "m=audio 5004 RTP/AVP 98\ni=1 channel\na=recvonly\na=rtpmap:98 L16/48000\na=ptime:0.33\n")
          .value();
  EXPECT_EQ(sdp.media, (SdpMedia{SdpAudio{16, 1, 16}, 98, SdpPtpClock{}, 0xffff'ffff}));
  EXPECT_EQ(sdp.paths, (std::vector<SdpPath>{{{Ipv4::of(239, 69, 3, 4), 5004}}}));
}

TEST(Sdp, VideoIsReadWithItsExactRate) {
  const Sdp sdp = parse_sdp(kCamera).value();
  EXPECT_EQ(sdp.media, (SdpMedia{SdpVideo{10, 1920, 1080, 60000, 1001}, 112, {}, 0}));
  EXPECT_THAT(write_sdp(sdp), HasSubstr("exactframerate=60000/1001;"));
}

TEST(Sdp, WhatCannotBePlayedIsRefusedWithItsLine) {
  const std::pair<std::string, const char*> cases[] = {
      {"", "no m= line"},
      {with(kTwoLegs, "L24", "opus"), "line 9 of the SDP, \"a=rtpmap:97 opus/48000/64\": audio must be L16 or L24"},
      {with(kTwoLegs, "/64", "/65"), "the channels must be from 1 to 64"},
      {with(kTwoLegs, "/64", "/8"), "the two legs must have one format"},
      {with(kTwoLegs, "0.125", "nan"), "the packet time"},
      {with(kTwoLegs, "239.1.0.1/32", "10.1.0.9"), "give an IPv4 multicast group"},
      {with(kTwoLegs, "incl", "excl"), "include one sender"},
      {with(kTwoLegs, "direct=0", "direct=4294967296"), "the offset must be"},
      {with(kTwoLegs, "direct=0", "direct=0 rate=1000/1001"), "pulled up or down"},
      {with(kTwoLegs, "a=group:DUP", "a=group:LS"), "named in a=group:DUP"},
      {with(kTwoLegs, "mid:blue", "mid:red"), "it must name the a=mid of each"},
      {with(kTwoLegs, "rtpmap:97", "rtpmap:9"), "\"a=rtpmap:97\" must follow"},
      {with(kCamera, "depth=10", "depth=10; interlace"), "must be progressive"},
      {with(kCamera, "1920", "99999999999"), "the width must be"},
      {with(kCamera, "a=framerate:59.94\n", ""), "the frame rate is missing"},
      {with(kCamera, "depth=10", "depth=10; exactframerate=50/0"), "divisor"},
  };
  for (const auto& [text, error] : cases) {
    const Result<Sdp> sdp = parse_sdp(text);
    EXPECT_THAT(sdp ? "accepted" : sdp.error().message, HasSubstr(error));
  }
}

TEST(Sdp, AMediaClockAtTheNominalRateIsTakenHoweverThatIsWritten) {
  for (const std::string rate : {"1/1", "48000/48000", "48000", "48000/1"}) {
    std::string text = kTwoLegs;
    for (int leg = 0; leg < 2; ++leg) text.replace(text.find("direct=0"), 8, "direct=7 rate=" + rate);
    const Result<Sdp> sdp = parse_sdp(text);
    ASSERT_TRUE(sdp) << sdp.error().message;
    EXPECT_EQ(sdp->media.clock_offset, 7);
  }
}

TEST(Sdp, AnyDamageGivesAPlainErrorOrSomethingThatSurvivesBeingWritten) {
  Random random(1);
  for (int trial = 0; trial < 50'000; ++trial) {
    std::string text = trial % 2 ? kTwoLegs : kCamera;
    for (int harms = 1 + trial % 3; harms > 0; --harms) {
      const char letter = trial % 5 ? "0 /:=;\n9"[random.next() % 8] : static_cast<char>(random.next());
      text.replace(random.next() % text.size(), random.next() % 6, random.next() % 3, letter);
    }
    const Result<Sdp> sdp = parse_sdp(text);
    const std::string said = sdp ? sdp->name : sdp.error().message;
    ASSERT_TRUE(std::ranges::all_of(said, [](char letter) { return letter >= ' ' && letter <= '~'; })) << text;
    if (!sdp) continue;
    const Result<Sdp> again = parse_sdp(write_sdp(*sdp));
    ASSERT_TRUE(again && again->paths == sdp->paths && again->media.format == sdp->media.format) << text;
  }
}

TEST(Sap, IsReadBackAndNoPartOfItsHeaderIsTakenOnTrust) {
  const Sap sap{false, 0x1234, Ipv4::of(10, 1, 0, 5), kTwoLegs};
  std::vector<std::uint8_t> packet = write_sap(sap);
  EXPECT_THAT(std::span(packet).first(9), testing::ElementsAre(0x20, 0, 0x12, 0x34, 10, 1, 0, 5, 'a'));
  EXPECT_EQ(parse_sap(packet).value(), sap);
  for (std::size_t size = 0; size < 27; ++size) EXPECT_FALSE(parse_sap(std::span(packet).first(size))) << size;
  packet[1] = 255;
  EXPECT_THAT(parse_sap(packet).error().message, HasSubstr("authentication"));
  packet[0] |= 1;
  EXPECT_THAT(parse_sap(packet).error().message, HasSubstr("compressed"));
}

}  // namespace
}  // namespace corvane::wire
