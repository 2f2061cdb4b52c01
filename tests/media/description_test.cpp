// What an SDP tells of a stream.
#include "media/description.hpp"

#include <gtest/gtest.h>

namespace corvane::media {
namespace {

TEST(ForeignDescription, SaysWhichLegsAreListenedTo) {
  const Flow flow{{}, {wire::Ipv4::of(239, 69, 0, 1), 5004}};
  for (const PerLeg<Flow>& flows : {PerLeg<Flow>{flow, {}}, PerLeg<Flow>{{}, flow}, PerLeg<Flow>{flow, flow}}) {
    const Stream stream{0, AudioFormat{1}, flows, {{Dialect::kPresumed, 24}}};
    EXPECT_EQ(foreign_stream(wire::parse_sdp(wire::write_sdp(describe_foreign("dj", stream))).value()), stream);
  }
}

TEST(ForeignDescription, KeepsEachLegsPayloadType) {
  const Flow red{{}, {wire::Ipv4::of(239, 69, 0, 1), 5004}}, blue{{}, {wire::Ipv4::of(239, 69, 0, 2), 5004}};
  const Stream stream{0, AudioFormat{1}, {red, blue}, {{100, 24, {}, 101}}};
  EXPECT_EQ(foreign_stream(wire::parse_sdp(wire::write_sdp(describe_foreign("dj", stream))).value()), stream);
}

TEST(ForeignDescription, ALegThatTheSenderHasTurnedOffIsNotListenedTo) {
  const auto legs_with = [](const char* session, const char* first, const char* second) {
    const auto section = [](int number, const char* more) {
      return fmt::format(
          "m=audio 5004 RTP/AVP 10{0}\nc=IN IP4 239.69.7.{0}\na=rtpmap:10{0} L24/48000\na=mid:{0}\n{1}\n", number,
          more);
    };
    const std::string text = fmt::format("v=0\no=- 1 0 IN IP4 10.1.0.4\ns=dj\na=group:DUP 1 2\n{}\n{}{}", session,
                                         section(1, first), section(2, second));
    const wire::Sdp sdp = wire::parse_sdp(text).value();
    EXPECT_EQ(wire::parse_sdp(wire::write_sdp(sdp)).value(), sdp);
    const Stream stream = foreign_stream(sdp);
    EXPECT_EQ(foreign_stream(wire::parse_sdp(wire::write_sdp(describe_foreign("dj", stream))).value()), stream);
    EXPECT_EQ(stream.dialect->payload_type, stream.flows.red.exists() ? 101 : 102);
    return std::pair(stream.flows.red.exists(), stream.flows.blue.exists());
  };
  EXPECT_EQ(legs_with("", "", "a=inactive"), std::pair(true, false));
  EXPECT_EQ(legs_with("a=recvonly", "a=inactive", ""), std::pair(false, true));
  EXPECT_EQ(legs_with("a=inactive", "a=sendonly", ""), std::pair(true, false));
  EXPECT_EQ(legs_with("a=inactive", "", ""), std::pair(true, true));
}

TEST(ForeignDescription, TellsOfOurStreamOnlyByItsSessionOrElseItsSourceAndFormat) {
  const Flow flow{wire::Ipv4::of(10, 1, 0, 5), {wire::Ipv4::of(239, 1, 0, 1), 5004}};
  const Stream own{.format = AudioFormat{1}, .flows = {flow, flow}, .uid = 77};
  const auto is_ours = [&](bool session, bool source, bool format) {
    wire::Sdp sdp = describe("dj", own, {});
    sdp.paths.resize(1);
    if (!session) sdp.session = 0;
    if (!source) sdp.paths.front().source = {};
    if (!format) sdp.media.format = wire::SdpAudio{16, 2};
    return tells_of(foreign_stream(sdp), own, 0);
  };
  EXPECT_TRUE(is_ours(true, false, true));
  EXPECT_TRUE(is_ours(false, true, true));
  EXPECT_FALSE(is_ours(false, false, true));
  EXPECT_FALSE(is_ours(false, true, false));
}

TEST(ForeignDescription, OfAPlantThatBeganFromTheSameFileNeverTellsOfOurStream) {
  const auto is_ours = [](std::uint32_t said_plant, wire::Ipv4 source) {
    const Flow flow{source, {wire::Ipv4::of(239, 1, 0, 1), 5004}};
    const Stream own{.format = AudioFormat{1}, .flows = {flow, flow}, .uid = 77};
    wire::Sdp sdp = describe("mix", own, {});
    sdp.paths.resize(1);
    sdp.plant = said_plant;
    return tells_of(foreign_stream(wire::parse_sdp(wire::write_sdp(sdp)).value()), own, 5);
  };
  EXPECT_TRUE(is_ours(5, {}));
  EXPECT_FALSE(is_ours(7, {}));
  EXPECT_FALSE(is_ours(0, {}));
  EXPECT_TRUE(is_ours(0, wire::Ipv4::of(10, 1, 0, 5)));
  EXPECT_FALSE(is_ours(7, wire::Ipv4::of(10, 1, 0, 5)));
}

}  // namespace
}  // namespace corvane::media
