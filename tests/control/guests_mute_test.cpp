#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

using GuestsMute = AtTheDesk;

TEST_F(GuestsMute, WithNoLeaderSparesAReceiverWhoseShowIsLaterThanTheOneChecked) {
  const ShowVersion running = desk().show()->version;
  model.controller().desk->on_fenced();
  for (const ShowVersion checked : {running - 1, running}) {
    const Patch mute{.settings = {{rack(0), 0, {}, Setting::mute, 1}}};
    EXPECT_EQ(desk().mute_ahead(request(mute), checked), 1);
    model.run_for(500ms);
    EXPECT_EQ(model.node(0).settings[0][Setting::mute] != 0, checked == running);
  }
}

}  // namespace
}  // namespace corvane::control::test
