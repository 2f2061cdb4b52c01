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

TEST(ForeignDescription, TellsOfOurStreamOnlyByItsSessionOrElseItsSourceAndFormat) {
  const Flow flow{wire::Ipv4::of(10, 1, 0, 5), {wire::Ipv4::of(239, 1, 0, 1), 5004}};
  const Stream own{.format = AudioFormat{1}, .flows = {flow, flow}, .uid = 77};
  const auto is_ours = [&](bool session, bool source, bool format) {
    wire::Sdp sdp = describe("dj", own, {});
    sdp.paths.resize(1);
    if (!session) sdp.session = 0;
    if (!source) sdp.paths.front().source = {};
    if (!format) sdp.media.format = wire::SdpAudio{16, 2};
    return tells_of(foreign_stream(sdp), own);
  };
  EXPECT_TRUE(is_ours(true, false, true));
  EXPECT_TRUE(is_ours(false, true, true));
  EXPECT_FALSE(is_ours(false, false, true));
  EXPECT_FALSE(is_ours(false, true, false));
}

}  // namespace
}  // namespace corvane::media
