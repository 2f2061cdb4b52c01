// Bugs of the control plane that are still open. A case in tests/bugs runs each, and expects it to fail.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

using OpenBugs = AtTheDesk;

TEST_F(OpenBugs, DISABLED_AMutedRackStaysSilentOnAnEmptyDiskWithNoController) {
  ask(Patch{.settings = {{rack(0), 0, {}, Setting::mute, 1}}});
  model.controller().power_off();
  reboot_with(model.node(0), {});
  model.run_for(3s);
  EXPECT_TRUE(playing(0).empty() || model.node(0).settings[0][Setting::mute] != 0);
}

}  // namespace
}  // namespace corvane::control::test
