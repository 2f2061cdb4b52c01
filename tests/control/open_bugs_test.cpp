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

TEST_F(OpenBugs, DISABLED_AnApplyThatWasAcknowledgedWithoutItsKeepersOutlivesTheStore) {
  for (NodeId id = 0; id < model.controller().id; ++id) model.node(id).power_off();
  model.run_for(10s);
  const Blob file = model.edited_file([](Plant& plant) { plant.devices[0].outputs = 16; });
  const Outcome outcome = ask(ApplyShow{.file = file, .may_remove = {"*"}, .switched_off = {"*"}}, 5s).outcome;
  reboot_with(model.controller(), {});
  for (NodeId id = 0; id < model.controller().id; ++id) model.node(id).power_on();
  model.run_for(10s);
  EXPECT_TRUE(outcome != Outcome::acknowledged || desk().show()->version == 2);
}

}  // namespace
}  // namespace corvane::control::test
