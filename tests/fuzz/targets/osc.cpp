// OSC packets, as far as the requests that they become.
#include "api/osc/commands.hpp"
#include "fuzz/target.hpp"

namespace corvane::fuzz {
namespace {

namespace osc = api::osc;

void feed_osc(Bytes input) {
  for (const osc::Message& message : osc::parse(input).value_or(std::vector<osc::Message>{})) {
    const auto request = osc::request_for(message);
    if (!request || !*request) continue;
    CORVANE_ASSERT((*request)->target == "/api/v1/outputs" || (*request)->target.ends_with("/recall"));
    CORVANE_ASSERT(osc::parse(osc::write(message)).value() == std::vector{message});
  }
}

Inputs packets() {
  const Blob mute = osc::write({"/corvane/mute", {"amp-*:3-4", 1.0}});
  Blob bundle = blob_of("#bundle");
  bundle.resize(20);
  bundle.back() = static_cast<std::uint8_t>(mute.size());
  return {mute, osc::write({"/corvane/scene/recall", {"encore"}}), after(bundle, mute)};
}

const Enlist show_control("osc", {feed_osc, packets});

}  // namespace
}  // namespace corvane::fuzz
