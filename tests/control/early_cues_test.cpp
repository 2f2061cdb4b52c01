// A rack that powers up on a provisional time which is fast, while a change is armed.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

class AnEarlyCue : public AtTheDesk, public testing::WithParamInterface<bool> {
 protected:
  /// The parameter says whether the controller hears the rack meanwhile.
  AnEarlyCue() : before(playing(0)) {
    Request cue = request(Patch{{add(0, 0, 2), add(1, 0, 2)}});
    cue.at = model.show_time() + 30s;
    armed = ask(cue);
    model.node(0).cut = {!GetParam(), !GetParam()};
    model.node(0).provisional_lead = 2h;
    model.node(0).reboot();
    model.run_for(5s);
    EXPECT_TRUE(has_fired());
  }

  bool has_fired() {
    const auto table = RouteClient::stored_table(model.node(0).disk.contents, "");
    return table && table->feeds(table->outputs()) != before;
  }

  void rejoin() {
    model.node(0).cut = {};
    model.run_for(2s);
    model.node(0).provisional_lead.reset();
    model.run_for(3s);
  }

  const Feeds before;
  Reply armed;
};

TEST_P(AnEarlyCue, IsTakenBackAndFiresWithTheOthers) {
  rejoin();
  EXPECT_EQ(playing(0), before);
  EXPECT_EQ(outcome_after(25s, armed), Outcome::acknowledged);
  EXPECT_EQ(playing(0).at(0), stereo(0, 2));
  EXPECT_EQ(model.node(0).last_switch, model.node(1).last_switch);
}

TEST_P(AnEarlyCue, IsTakenBackAfterAnotherPowerCutAndCanBeWithdrawn) {
  model.node(0).provisional_lead.reset();
  model.node(0).reboot();
  rejoin();
  EXPECT_EQ(playing(0), before);
  EXPECT_EQ(ask(Withdraw{armed.id}).outcome, Outcome::acknowledged);
  model.run_for(25s);
  EXPECT_EQ(playing(0), before);
}

TEST_P(AnEarlyCue, StandsIfItsTimeHasComeMeanwhile) {
  model.run_for(30s);
  rejoin();
  EXPECT_EQ(playing(0).at(0), stereo(0, 2));
  EXPECT_EQ(outcome_after(1s, armed), Outcome::acknowledged);
}

INSTANTIATE_TEST_SUITE_P(HeardOrNot, AnEarlyCue, testing::Bool());

}  // namespace
}  // namespace corvane::control::test
