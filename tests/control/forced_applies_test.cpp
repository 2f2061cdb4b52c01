// Applies that leave out the keepers, because the crew says that those are off.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

class AForcedApply : public AtTheDesk {
 protected:
  AForcedApply() : AtTheDesk(small_plant(4)) {}

  ApplyShow naming_a_mix(const std::string& name, std::vector<std::string> switched_off = {}) {
    return {.file = model.edited_file([&](Plant& plant) { plant.streams[7].source.name = name; }),
            .may_remove = {"*"},
            .switched_off = std::move(switched_off)};
  }
  void switch_the_plant(bool on) {
    for (NodeId id = 0; id < model.controller().id; ++id) {
      if (model.node(id).has_power() != on) on ? model.node(id).power_on() : model.node(id).power_off();
    }
    model.run_for(6s);
  }
  /// Rack 0 misses an apply, and the store goes back to before that.
  void force_it_on_an_old_store() {
    const Contents old = model.store().contents;
    model.node(0).power_off();
    ASSERT_EQ(ask(naming_a_mix("band"), 5s).outcome, Outcome::acknowledged);
    acknowledged = desk().show()->digest;
    switch_the_plant(false);
    reboot_with(model.controller(), old);
    model.run_for(3s);
    ASSERT_EQ(ask(forced, 3s).outcome, Outcome::pending);
  }

  Request forced = request(naming_a_mix("choir", {"*"}));
  std::uint64_t acknowledged = 0;
};

TEST_F(AForcedApply, IsPendingWhileOnlyTheStoreHasIt) {
  switch_the_plant(false);
  const Reply waiting = ask(forced, 5s);
  EXPECT_EQ(waiting.outcome, Outcome::pending);
  EXPECT_THAT(waiting.reason, HasSubstr("only the controller's store has it"));
  EXPECT_EQ(desk().show()->version, 2) << "the crew can go on preparing";
  switch_the_plant(true);
  EXPECT_EQ(outcome_after(0s, waiting), Outcome::acknowledged);
}

TEST_F(AForcedApply, SaysThatAnInstalledControllerOnlyStoresItWhileThePlantIsOff) {
  model.learns_addresses = true;
  model.controller().reboot();
  switch_the_plant(false);
  const Reply waiting = ask(forced, 5s);
  EXPECT_EQ(waiting.outcome, Outcome::pending);
  EXPECT_THAT(waiting.reason, HasSubstr("it takes effect when the boxes are on"));
  switch_the_plant(true);
  EXPECT_EQ(outcome_after(0s, waiting), Outcome::acknowledged);
}

TEST_F(AForcedApply, ToAPlantThatIsOffOutlivesARestart) {
  model.learns_addresses = true;
  model.controller().reboot();
  switch_the_plant(false);
  ASSERT_EQ(ask(forced, 5s).outcome, Outcome::pending);
  model.controller().reboot();
  switch_the_plant(true);
  EXPECT_EQ(desk().show()->version, 2);
  EXPECT_EQ(desk().reply(forced.id).value().outcome, Outcome::acknowledged);
}

TEST_F(AForcedApply, ThatAnOldStoreHasSavedInTheDarkGivesWayAfterAnyNumberOfRestarts) {
  model.learns_addresses = true;
  force_it_on_an_old_store();
  for (int restarts = 0; restarts < 5; ++restarts) {
    model.controller().reboot();
    model.run_for(1s);
  }
  switch_the_plant(true);
  EXPECT_THAT(desk().forks(), testing::IsEmpty());
  EXPECT_EQ(desk().show()->digest, acknowledged);
  EXPECT_EQ(desk().reply(forced.id).value().outcome, Outcome::superseded);
}

TEST_F(AForcedApply, OutlivesTheStoreOnceItIsAcknowledged) {
  switch_the_plant(false);
  ask(forced);
  model.node(0).power_on();
  ASSERT_EQ(ask(forced, 5s).outcome, Outcome::acknowledged);
  const std::uint64_t its = desk().show()->digest;
  model.node(0).power_off();
  reboot_with(model.controller(), {});
  model.node(0).cut = {true, true};
  switch_the_plant(true);
  model.node(0).cut = {};
  model.run_for(5s);
  EXPECT_EQ(desk().show()->digest, its);
  EXPECT_EQ(ask(forced).outcome, Outcome::acknowledged);
}

TEST_F(AForcedApply, ThatNoBoxHasGivesWayToTheShowThatTheBoxesRun) {
  force_it_on_an_old_store();
  model.node(0).power_on();
  model.run_for(300ms);
  switch_the_plant(true);
  EXPECT_THAT(desk().forks(), testing::IsEmpty());
  EXPECT_EQ(desk().show()->digest, acknowledged);
  EXPECT_EQ(model.outcome_of(forced.id).outcome, Outcome::unavailable);
  EXPECT_EQ(ask(forced, 3s).outcome, Outcome::acknowledged);
  EXPECT_THAT(desk().show()->ancestors, testing::Contains(acknowledged));
  for (const int rack : {0, 1}) EXPECT_EQ(ask(add(rack, 4, 1)).outcome, Outcome::acknowledged);
}

TEST_F(AForcedApply, ThatABoxHasIsLeftForTheCrewToChooseThoughThatBoxIsOff) {
  force_it_on_an_old_store();
  model.node(0).power_on();
  ASSERT_EQ(ask(forced, 5s).outcome, Outcome::acknowledged);
  model.node(0).power_off();
  model.node(0).cut = {true, true};
  model.controller().reboot();
  switch_the_plant(true);
  EXPECT_THAT(desk().forks(), testing::SizeIs(1));
  EXPECT_NE(desk().show()->digest, acknowledged);
  EXPECT_THAT(ask(add(1, 4, 1)).reason, HasSubstr("run `corvane show keep`"));
}

}  // namespace
}  // namespace corvane::control::test
