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
  const Sdp sdp = parse_sdp(
                      "v=0\no=- 1 1 IN IP4 10.1.9.9\ns=Desk : 2\nc=IN IP4 239.69.3.4/32\nt=0 0\na=keywds:Other\n"
                      "a=ts-refclk:ptp=IEEE1588-2008:traceable\na=mediaclk:direct=4294967295\n"
                      "m=audio 5004 RTP/AVP 98\ni=1 channel\na=recvonly\na=rtpmap:98 L16/48000\na=ptime:0.33\n")
                      .value();
  EXPECT_EQ(sdp.media, (SdpMedia{SdpAudio{16, 1, 16}, 98, SdpPtpClock{}, 0xffff'ffff}));
  EXPECT_EQ(sdp.paths, (std::vector<SdpPath>{{{Ipv4::of(239, 69, 3, 4), 5004}}}));
}

/// One stereo section, with more lines for the session and for the section.
Result<Sdp> desk(const std::string& session, const std::string& section) {
  return parse_sdp("v=0\no=- 1 1 IN IP4 10.1.9.9\ns=desk\nt=0 0\n" + session +
                   "m=audio 5004 RTP/AVP 97\nc=IN IP4 239.69.0.1/32\na=rtpmap:97 L24/48000/2\n" + section);
}

TEST(Sdp, ASectionsClocksOverrideTheSessionsAndASourcesOverrideBoth) {
  const std::string on_ptp = "a=ts-refclk:ptp=IEEE1588-2008:traceable\na=mediaclk:direct=5\n";
  EXPECT_FALSE(desk(on_ptp, "a=ts-refclk:localmac=02-00-00-00-00-04\n").value().media.ptp);
  EXPECT_FALSE(desk(on_ptp, "a=mediaclk:sender\n").value().media.clock_offset);
  EXPECT_EQ(desk(on_ptp, "a=mediaclk:direct=6\n").value().media.clock_offset, 6);
  EXPECT_EQ(desk("", on_ptp + "a=ssrc:9 mediaclk:direct=7\n").value().media.clock_offset, 7);
  EXPECT_FALSE(desk("", on_ptp + "a=ssrc:9 ts-refclk:local\n").value().media.ptp);
  EXPECT_EQ(desk("", "a=mediaclk:id=ZGVzaw== direct=8\n").value().media.clock_offset, 8);
}

TEST(Sdp, ALongPacketTimeIsWrittenToTheSample) {
  const std::string mono =
      with(write_sdp(desk("", "a=ptime:1").value()), "48000/2\r\na=ptime:1", "48000/1\r\na=ptime:10.125");
  EXPECT_THAT(write_sdp(parse_sdp(mono).value()), HasSubstr("a=ptime:10.125\r"));
}

TEST(Sdp, EveryFormOfAPtpClockIsRead) {
  for (const std::string clock :
       {"ptp=traceable", "ptp=IEEE802.1AS-2011:00-11-22-FF-FE-33-44-55",
        "ptp=IEEE1588-2008:00-11-22-ff-fe-33-44-55:domain-nmbr=3",
        "ptp=IEEE1588-2002:00-11-22-FF-FE-33-44-55:domain-name=_DFLT", "gps\na=ts-refclk:ptp=IEEE1588-2019:traceable"})
    EXPECT_TRUE(desk("", "a=ts-refclk:" + clock).value().media.ptp) << clock;
}

TEST(Sdp, AGrandmasterIsReadHoweverItsBytesAreParted) {
  for (const std::string identity :
       {"00 11 22 FF FE 33 44 55", "00:11:22:ff:fe:33:44:55", "001122.fffe.334455", "001122FFFE334455"}) {
    const Result<Sdp> sdp = desk("", "a=ts-refclk:ptp=IEEE1588-2008:" + identity + ":127");
    ASSERT_TRUE(sdp) << sdp.error().message;
    EXPECT_EQ(sdp->media.ptp, (SdpPtpClock{0x0011'22ff'fe33'4455, 127}));
  }
  EXPECT_FALSE(desk("", "a=ts-refclk:ptp=IEEE1588-2008:00 11 22 FF FE 33 44"));
}

TEST(Sdp, TwoSourcesOfOneGroupAreTwoLegs) {
  const std::string filter = "a=source-filter: incl IN IP4 239.69.0.1 ";
  for (const std::string& lines :
       {filter + "10.1.0.4 10.2.0.4\na=ssrc-group:DUP 7 8\n", filter + "10.1.0.4\n" + filter + "10.2.0.4\n"}) {
    const Sdp sdp = desk("", lines).value();
    EXPECT_EQ(sdp.paths.at(0).source, Ipv4::of(10, 1, 0, 4));
    EXPECT_EQ(sdp.paths.at(1).source, Ipv4::of(10, 2, 0, 4));
    EXPECT_EQ(parse_sdp(write_sdp(sdp)).value(), sdp);
  }
  EXPECT_TRUE(desk("", filter + "10.1.0.4\na=ssrc-group:DUP 7 8\n").value().is_sent_twice);
  EXPECT_THAT(desk("", filter + "10.1.0.4 10.2.0.4 10.3.0.4").error().message, HasSubstr("one sender for each leg"));
}

TEST(Sdp, ASectionsSourceFilterOverridesTheSessionsAndOthersDoNotApply) {
  const std::string session =
      "a=source-filter: incl IN * * 10.1.0.7\na=source-filter: incl IN IP6 * fe80::1\n"
      "a=source-filter: excl IN IP4 239.69.0.2 10.1.0.9\n";
  EXPECT_THAT(desk(session, "").value().paths,
              testing::ElementsAre(testing::Field(&SdpPath::source, Ipv4::of(10, 1, 0, 7))));
  EXPECT_THAT(desk(session, "a=source-filter:incl IN IP4 239.69.0.1 10.1.0.8\n").value().paths,
              testing::ElementsAre(testing::Field(&SdpPath::source, Ipv4::of(10, 1, 0, 8))));
}

TEST(Sdp, EachLegMayHaveItsOwnPayloadType) {
  const std::string text = with(with(kTwoLegs, "AVP 97", "AVP 100"), "rtpmap:97", "rtpmap:100");
  EXPECT_EQ(write_sdp(parse_sdp(text).value()), text);
  const Sdp swapped = parse_sdp(with(text, "red blue", "blue red")).value();
  EXPECT_EQ(swapped.media.payload_type, 97);
  EXPECT_EQ(swapped.paths.at(1).payload_type, 100);
}

TEST(Sdp, FormatsAndSectionsThatAreOnlyOfferedArePassedOver) {
  const std::string offers = with(kCamera, "AVP 112\n", "AVP 26 98 112\na=rtpmap:98 H264/90000\n");
  EXPECT_EQ(parse_sdp(offers + "m=application 30000 UDP/FEC\nm=audio 0 RTP/AVP 0\n").value(),
            parse_sdp(kCamera).value());
}

TEST(Sdp, AFileFromATextEditorIsReadOrItsEncodingIsNamed) {
  EXPECT_EQ(write_sdp(parse_sdp("\xef\xbb\xbf" + kTwoLegs).value()), kTwoLegs);
  EXPECT_THAT(parse_sdp("\xff\xfev").error().message, HasSubstr("UTF-16"));
}

TEST(Sdp, NamesKeepTheirLettersAndStayDifferent) {
  const auto read = [](const std::string& name) { return parse_sdp(with(kTwoLegs, "drums", name)).value().name; };
  EXPECT_EQ(read("Bühne : 舞台"), "Bühne : 舞台");
  EXPECT_EQ(read("B\xfchne \x1b[2J \xc2\x9b"), "B%FChne %1B[2J %C2%9B");
  std::string stem;
  while (stem.size() < 70) stem += "舞";
  EXPECT_NE(read(stem + "L"), read(stem + "R"));
  EXPECT_EQ(read(read(stem)), read(stem));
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
      {with(kTwoLegs, "0.125", "0.25"), "has 2304 bytes of audio, and one frame holds 1460"},
      {with(kTwoLegs, "0.125", "0.167"), "7 samples a packet or fewer"},
      {with(with(kCamera, "raw/90000", "smpte291/90000"), "a=fmtp", "a=other"), "ancillary data (ST 2110-40)"},
      {with(with(kCamera, "raw/90000", "H264/90000"), "a=fmtp", "a=other"), "video must be uncompressed"},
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
  packet[1] = 0;
  packet[0] |= 1;
  EXPECT_THAT(parse_sap(packet).error().message, HasSubstr("compressed"));
  packet[0] |= 2;
  EXPECT_THAT(parse_sap(packet).error().message, HasSubstr("encrypted"));
}

TEST(Sap, MayBeCompressedOrHaveAnIpv6Source) {
  const std::vector<std::uint8_t> compressed{0x21, 0,   0,   1,   10, 1,  0,   5,   120, 156, 115, 44,
                                             40,   200, 201, 76,  78, 44, 201, 204, 207, 211, 15,  118,
                                             9,    96,  40,  179, 53, 0,  0,   70,  140, 6,   110};
  EXPECT_EQ(parse_sap(compressed).value().sdp, "v=0");
  std::vector<std::uint8_t> packet = write_sap({false, 1, Ipv4::of(0xfe, 0x80, 0, 0), kTwoLegs});
  packet[0] |= 0x10;
  packet.insert(packet.begin() + 8, 12, 1);
  EXPECT_EQ(parse_sap(packet).value(), (Sap{false, 1, {}, kTwoLegs}));
}

}  // namespace
}  // namespace corvane::wire
