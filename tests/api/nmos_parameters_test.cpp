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

}  // namespace
}  // namespace corvane::api::nmos
