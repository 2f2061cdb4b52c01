// Retries of requests whose rack has left the show, by a controller whose store never had their receipts.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

/// Its client has not heard that the patch was acknowledged.
class APatchAtARemovedRack : public AtTheDesk {
 protected:
  explicit APatchAtARemovedRack(std::size_t controllers = 1) : AtTheDesk(small_plant(3), controllers) {
    for (std::size_t other = 1; other < controllers; ++other) model.controller(other).power_off();
    model.run_for(controllers > 1 ? 5s : 0s);
    patch.ticket = desk().ticket();
    EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
    const Blob file = model.edited_file([](Plant& plant) {
      plant.devices[0].removed = true;
      plant.devices[0].outputs = 0;
      plant.devices[0].feeds.clear();
    });
    EXPECT_EQ(ask(ApplyShow{.file = file, .may_remove = {"*"}}, 3s).outcome, Outcome::acknowledged);
    model.node(0).cut = {true, true};
    reboot_with(model.controller(), {});
  }

  Outcome retry(Request& asked) {
    asked.ticket = desk().submit(asked).ticket;
    return ask(asked).outcome;
  }

  Request patch = request(add(0, 4, 1));
};

TEST_F(APatchAtARemovedRack, KeepsItsOutcomeIfTheRackIsHeardAfterTheKeepers) {
  model.run_for(2s);
  EXPECT_EQ(retry(patch), Outcome::unavailable);
  model.node(0).cut = {};
  model.run_for(2s);
  EXPECT_EQ(retry(patch), Outcome::acknowledged);
}

class APatchAtARackThatAnotherLeaderRemoved : public APatchAtARemovedRack {
 protected:
  APatchAtARackThatAnotherLeaderRemoved() : APatchAtARemovedRack(2) {}
};

TEST_F(APatchAtARackThatAnotherLeaderRemoved, KeepsItsOutcomeThoughTheRackReportsOnlyToThatLeader) {
  model.controller(0).power_off();
  model.store().contents = {};
  model.controller(leader = 1).power_on();
  model.run_for(10s);
  model.node(0).cut = {};
  model.run_for(2s);
  EXPECT_EQ(retry(patch), Outcome::acknowledged);
}

TEST_F(APatchAtARemovedRack, GetsNoOtherOutcomeIfTheRackHasGoneAndItsClientIsToldToStopWaiting) {
  for (const Contents& store : {Contents{}, model.store().contents}) {
    reboot_with(model.controller(), store);
    model.run_for(5s);
    EXPECT_EQ(retry(patch), Outcome::unavailable);
    EXPECT_TRUE(ask(patch).wait == Wait::lost_outcome);
    EXPECT_THAT(ask(patch).reason, HasSubstr("cannot be known"));
  }
  model.node(0).cut = {};
  model.run_for(2s);
  EXPECT_EQ(retry(patch), Outcome::acknowledged);
}

TEST_F(AtTheDesk, ARetryThatWaitsForADeadRackAfterALostStoreIsNotSupersededByItsRemoval) {
  Request patch = request(add(0, 4, 1));
  patch.ticket = desk().ticket();
  ASSERT_EQ(ask(patch).outcome, Outcome::acknowledged);
  model.node(0).power_off();
  reboot_with(model.controller(), {});
  model.run_for(5s);
  patch.ticket = desk().submit(patch).ticket;
  ASSERT_EQ(ask(patch).outcome, Outcome::pending);
  const Blob file = model.edited_file([](Plant& plant) {
    plant.devices[0].removed = true;
    plant.devices[0].outputs = 0;
    plant.devices[0].feeds.clear();
  });
  ASSERT_EQ(ask(ApplyShow{.file = file, .may_remove = {"*"}, .switched_off = {rack(0)}}, 3s).outcome,
            Outcome::acknowledged);
  for (int restarts = 0; restarts < 2; ++restarts) {
    patch.ticket = desk().submit(patch).ticket;
    const Reply reply = ask(patch);
    EXPECT_TRUE(reply.wait == Wait::lost_outcome) << restarts << ": " << reply.reason;
    model.controller().reboot();
    model.run_for(5s);
  }
}

TEST_F(APatchAtARemovedRack, IsRefusedAtItsFirstTry) {
  model.run_for(5s);
  for (const Ticket ticket : {Ticket{}, desk().ticket()}) {
    Request fresh = request(add(0, 4, 1));
    fresh.ticket = ticket;
    EXPECT_EQ(retry(fresh), Outcome::refused);
  }
}

}  // namespace
}  // namespace corvane::control::test
