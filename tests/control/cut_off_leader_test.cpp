// A leader that has lost the plant cannot tell what the leader of another store has done there.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

class ALeaderThatMayHaveARival : public AtTheDesk {
 protected:
  ALeaderThatMayHaveARival() {
    model.learns_addresses = true;
    model.controller().reboot();
    model.run_for(3s);
  }
};

TEST_F(ALeaderThatMayHaveARival, DoubtsItsListsWhileItIsCutOff) {
  model.controller().cut = {true, true};
  model.run_for(2500ms);
  EXPECT_TRUE(desk().devices()[0].may_have_more);
  EXPECT_FALSE(desk().devices()[0].reconciled);
  EXPECT_NE(desk().show_backing(), ControllerApi::Backing::confirmed);

  model.node(0).power_off();
  model.controller().cut = {};
  model.run_for(5s);
  EXPECT_EQ(desk().show_backing(), ControllerApi::Backing::confirmed);
  EXPECT_TRUE(desk().devices()[1].reconciled);
  EXPECT_FALSE(desk().devices()[0].reconciled) << "it has not been heard since";
}

TEST_F(ALeaderThatMayHaveARival, HasNoDoubtOfARackThatIsSwitchedOffWhileItLeads) {
  model.node(0).power_off();
  model.run_for(10s);
  EXPECT_TRUE(desk().devices()[0].reconciled);
  EXPECT_FALSE(desk().devices()[0].may_have_more);
}

}  // namespace
}  // namespace corvane::control::test
