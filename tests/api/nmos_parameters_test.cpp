// IS-05's parameters state nothing that the wire contradicts.
#include <gtest/gtest.h>

#include "api/nmos/parameters.hpp"
#include "show/load.hpp"

namespace corvane::api::nmos {
namespace {

TEST(NmosParameters, GiveASendersPortOnlyWhereTheShowFixesItsAddresses) {
  constexpr std::string_view kShow = R"(
    name = "Hall"
    grandmaster = [{ name = "gm" }]
    controller = [{ name = "ctl" }]
    device = [{ name = "fixed", kind = "stage-box", red_address = "10.1.0.3", blue_address = "10.2.0.3" },
              { name = "free", kind = "stage-box" }]
    stream = [{ name = "a", from = "fixed" }, { name = "b", from = "free" }])";
  const show::Show show = show::parse_show(kShow, "hall.toml", {.any_address = true}).value();
  for (const std::uint32_t stream : {0U, 1U}) {
    const Terminal sender{Kind::sender, show.streams[stream].sender, stream, ""};
    const Json legs = resolved(show, sender, Json::object())["transport_params"];
    ASSERT_EQ(legs.size(), 2);
    for (const Json& leg : legs) EXPECT_EQ(leg["source_port"], stream == 0 ? 5004 : 0);
  }
}

TEST(NmosParameters, PutALoneSectionOnTheLegThatItsMidNames) {
  constexpr std::string_view kShow = R"(
    grandmaster = [{ name = "gm" }]
    controller = [{ name = "ctl" }]
    device = [{ name = "amp", kind = "amplifier", outputs = 2 }])";
  const std::string sdp =
      "v=0\no=- 1 1 IN IP4 10.2.0.9\ns=dj\nt=0 0\nm=audio 5004 RTP/AVP 96\nc=IN IP4 239.70.0.9/32\n"
      "a=rtpmap:96 L24/48000/2\na=mid:";
  const show::Show show = show::parse_show(kShow, "hall.toml", {.any_address = true}).value();
  const Json blank{{"transport_file", {{"data", nullptr}, {"type", nullptr}}}};
  for (const std::string mid : {"red", "red-only", "blue", "blue-only", "primary"}) {
    const Json patch{{"transport_file", {{"data", sdp + mid}, {"type", "application/sdp"}}}};
    const Json legs = patched(show, {Kind::receiver, 0, 0, ""}, blank, patch)["transport_params"];
    EXPECT_EQ(legs[0]["rtp_enabled"], !mid.starts_with("blue")) << mid;
    EXPECT_EQ(legs[1]["rtp_enabled"], mid.starts_with("blue")) << mid;
  }
}

}  // namespace
}  // namespace corvane::api::nmos
