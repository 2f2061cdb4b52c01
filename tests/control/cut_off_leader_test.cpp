// A leader that has lost the plant cannot tell what the leader of another store has done there.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

Request first_try(std::string id, Action action) {
  return {.id = std::move(id), .who = "crew", .action = std::move(action), .has_new_id = true};
}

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

TEST_F(ALeaderThatMayHaveARival, TakesNothingFromARackThatItHasLostWithoutTheCrewsWord) {
  model.node(0).cut = {true, true};
  model.run_for(5s);
  const Blob narrower = model.edited_file([](Plant& it) { --it.devices[0].outputs; });
  const Blob file = model.edited_file([](Plant& it) { it.streams.back().removed = true; });
  for (const Blob& each : {narrower, file}) {
    const Reply reply = ask(ApplyShow{.file = each});
    EXPECT_EQ(reply.outcome, Outcome::unavailable);
    EXPECT_EQ(reply.wait, Wait::unheard_routes);
    EXPECT_THAT(reply.reason, HasSubstr("rack-0 cannot be heard"));
  }
  EXPECT_EQ(ask(ApplyShow{.file = file, .switched_off = {rack(0)}}, 5s).outcome, Outcome::acknowledged);
}

TEST_F(AtTheDesk, AnEmptyStoreThatHearsNoKeeperConfirmsNoRouteUnderAnOldName) {
  model.node(0).cut = {true, true};
  const Blob file = model.edited_file([](Plant& it) { it.streams[0].source.name = "band"; });
  ASSERT_EQ(ask(ApplyShow{.file = file, .switched_off = {rack(0)}}, 5s).outcome, Outcome::acknowledged);
  for (const NodeId keeper : {1, 2, 3}) model.node(keeper).cut = {true, true};
  model.node(0).cut = {};
  reboot_with(model.controller(), {});
  model.run_for(5s);
  const ListedRoute listed = desk().devices().at(0).routes.at(0);
  EXPECT_TRUE(listed.stream == "band" || listed.standing == Standing::unconfirmed) << listed.stream;
}

/// The second controller stands by.
class ALeaderWithARival : public testing::Test {
 protected:
  ALeaderWithARival() {
    model.learns_addresses = true;
    model.controller(1).power_off();
    model.controller(0).reboot();
    model.run_for(3s);
    model.controller(1).power_on();
    model.run_for(3s);
    EXPECT_FALSE(desk(1).leadership().leading);
  }

  Controller& desk(std::size_t which) { return model.controller(which).desk.value(); }
  /// As `corvane lead`, which tries until the controller has taken over.
  void command(std::size_t which) {
    for (int ms = 0; !desk(which).lead(); ++ms) {
      ASSERT_LT(ms, 10'000);
      model.run_for(1ms);
    }
  }
  /// The first controller must be in doubt of rack 0 before the second has patched it.
  void expect_doubt_beyond_a_split(const std::set<NodeId>& near) {
    model.is_lost = [&](const Model::Datagram& it) { return near.contains(it.from) != near.contains(it.to); };
    const Request patch = first_try("patch", Patch{{remove(0, 0)}});
    for (int ms = 0; desk(1).submit(patch).outcome != Outcome::acknowledged; ++ms) {
      ASSERT_LT(ms, 10'000);
      desk(1).lead();
      model.run_for(1ms);
    }
    for (const Duration later : {0s, 20s}) {
      model.run_for(later);
      EXPECT_FALSE(desk(0).devices()[0].reconciled);
      EXPECT_TRUE(desk(0).devices()[0].may_have_more);
    }
  }

  Model model{small_plant(3), 2, 1, /*has_two_stores=*/true};
};

/// The second controller has taken over, and is stopped before the first returns.
class ALeaderThatMissedATakeover : public ALeaderWithARival {
 protected:
  ALeaderThatMissedATakeover() {
    desk(0).submit(first_try("first", Patch{{add(2, 4, 1)}}));
    model.run_for(1s);
    model.controller(0).cut = {true, true};
    command(1);
    model.run_for(4s);
  }
  Outcome ask(std::size_t which, Action action) {
    const Request request = first_try(std::to_string(++requests_), std::move(action));
    desk(which).submit(request);
    model.run_for(2s);
    return desk(which).submit(request).outcome;
  }
  void fail_back() {
    model.controller(1).power_off();
    model.controller(0).cut = {};
    model.run_for(8s);
  }

  const Blob without_mix_7 = model.edited_file([](Plant& it) { it.streams[7].removed = true; });

 private:
  int requests_ = 0;
};

TEST_F(ALeaderThatMissedATakeover, TrustsNoMirrorOfAnAbsentRack) {
  ASSERT_EQ(ask(1, Patch{{add(0, 4, 7)}}), Outcome::acknowledged);
  ASSERT_EQ(ask(1, SaveScene{"act"}), Outcome::acknowledged);
  model.node(0).power_off();
  fail_back();
  EXPECT_EQ(ask(0, ApplyShow{without_mix_7}), Outcome::unavailable);
  EXPECT_EQ(ask(0, RecallScene{"act"}), Outcome::pending);
  model.node(0).power_on();
  model.run_for(3s);
  EXPECT_EQ(desk(0).reply("4").value().outcome, Outcome::acknowledged);
}

TEST_F(ALeaderThatMissedATakeover, FollowsTheApplyThatRemovedARoute) {
  const Blob file = model.edited_file([](Plant& it) { it.devices[0].outputs = 1, it.devices[0].feeds.clear(); });
  ASSERT_EQ(ask(1, ApplyShow{.file = file, .may_remove = {"*"}}), Outcome::acknowledged);
  fail_back();
  EXPECT_THAT(desk(0).forks(), testing::IsEmpty());
  EXPECT_EQ(ask(0, Patch{{add(1, 4, 1)}}), Outcome::acknowledged);
}

TEST_F(ALeaderThatMissedATakeover, DropsItsOwnForcedApply) {
  ASSERT_EQ(ask(0, ApplyShow{.switched_off = {"*"}}), Outcome::pending);
  ASSERT_EQ(ask(1, ApplyShow{without_mix_7}), Outcome::acknowledged);
  fail_back();
  EXPECT_THAT(desk(0).forks(), testing::IsEmpty());
  EXPECT_EQ(ask(0, Patch{{add(1, 4, 1)}}), Outcome::acknowledged);
}

using Standby = Leadership::Standby;

TEST_F(ALeaderWithARival, GivesItsOwnFirstTryTheOutcomeThatTheRivalGaveTheRetry) {
  model.controller(0).cut = {true, true};
  Request patch = first_try("swap", Patch{{swap(0, 0, 7)}});
  patch.ticket = desk(0).ticket();
  ASSERT_EQ(desk(0).submit(patch).outcome, Outcome::pending);
  command(1);
  model.run_for(3s);
  desk(1).submit(first_try("removal", Patch{{remove(0, 0)}}));
  model.run_for(1s);
  patch.ticket = desk(1).submit(patch).ticket;
  desk(1).submit(patch);
  model.run_for(1s);
  ASSERT_EQ(desk(1).reply(patch.id).value().outcome, Outcome::superseded);

  // The rack's receipt says refused, and only the keepers know better.
  model.controller(1).power_off();
  model.controller(0).cut = {};
  model.is_lost = [](const Model::Datagram& it) { return it.from != 0 && it.to != 0; };
  model.run_for(5s);
  EXPECT_EQ(desk(0).reply(patch.id).value().outcome, Outcome::pending);
  model.is_lost = {};
  model.run_for(5s);
  EXPECT_EQ(desk(0).reply(patch.id).value().outcome, Outcome::superseded);
}

TEST_F(ALeaderWithARival, IsSucceededOnlyOnCommandAndMutesActMeanwhile) {
  EXPECT_FALSE(desk(1).lead());
  EXPECT_EQ(desk(1).leadership().standby, Standby::another_store_leads);
  model.controller(0).power_off();
  const Request mute{"mute", "crew", Patch{.settings = {{rack(0), 0, {}, Setting::mute, 1}}}};
  EXPECT_EQ(desk(1).mute_ahead(mute), 1);
  model.run_for(100ms);
  EXPECT_EQ(model.node(0).settings[0][Setting::mute], 1);
  model.run_for(20s);
  EXPECT_EQ(desk(1).leadership().standby, Standby::awaits_command) << "a command that came too early must not last";
  const Request patch = first_try("patch", Patch{{remove(1, 0)}});
  EXPECT_EQ(desk(1).submit(patch).outcome, Outcome::unavailable);
  command(1);
  for (int tries = 0; tries < 4; ++tries) desk(1).submit(patch), model.run_for(1s);
  EXPECT_EQ(desk(1).submit(patch).outcome, Outcome::acknowledged);
  EXPECT_EQ(model.node(0).settings[0][Setting::mute], 1);
}

TEST_F(ALeaderWithARival, ThatStartsAloneAwaitsTheCommandAndThenKeepsTheLeadOverARestart) {
  model.controller(0).power_off();
  model.controller(1).reboot();
  model.run_for(10s);
  EXPECT_EQ(desk(1).leadership().standby, Standby::awaits_command);
  command(1);
  model.run_for(1s);
  model.controller(1).reboot();
  model.run_for(1s);
  EXPECT_TRUE(desk(1).leadership().leading);
}

TEST_F(ALeaderWithARival, ThatHasStoodByAwaitsTheCommandEvenAfterARestart) {
  model.controller(0).power_off();
  command(1);
  model.controller(0).power_on();
  model.run_for(2s);
  EXPECT_EQ(desk(0).leadership().standby, Standby::another_store_leads);
  model.controller(1).power_off();
  model.controller(0).reboot();
  model.run_for(10s);
  EXPECT_EQ(desk(0).leadership().standby, Standby::awaits_command);
  command(0);
}

TEST_F(ALeaderWithARival, IsInDoubtBeforeThatCanTakeOver) { expect_doubt_beyond_a_split({model.controller(0).id}); }

TEST_F(ALeaderWithARival, DoubtsARackBeyondASplitThoughItHearsAllKeepers) {
  expect_doubt_beyond_a_split({1, 2, 3, model.controller(0).id});
  EXPECT_TRUE(desk(0).devices()[1].reconciled);
}

TEST_F(ALeaderWithARival, RefusesNoSceneThatARackBeyondASplitMayHaveGained) {
  expect_doubt_beyond_a_split({1, 2, 3, model.controller(0).id});
  EXPECT_EQ(desk(0).submit(first_try("recall", RecallScene{"act"})).outcome, Outcome::unavailable);
}

TEST_F(ALeaderWithARival, NorOneThatWasAskedForAsTheSplitBegan) {
  const std::set<NodeId> far{0, model.controller(1).id};
  model.is_lost = [&](const Model::Datagram& it) { return far.contains(it.from) != far.contains(it.to); };
  const Request recall = first_try("recall", RecallScene{"act"});
  desk(0).submit(recall);
  model.run_for(10s);
  EXPECT_EQ(desk(0).submit(recall).outcome, Outcome::pending);
  model.controller(1).power_off();
  model.is_lost = {};
  for (int tries = 0; tries < 5; ++tries) desk(0).submit(recall), model.run_for(1s);
  EXPECT_EQ(desk(0).submit(recall).outcome, Outcome::refused);
}

TEST_F(ALeaderWithARival, DropsWhatItTookWhileCutOffIfThatHasPatchedTheRackSince) {
  for (const bool restarts : {false, true}) {
    const int mix = restarts ? 3 : 2;
    const Request early = first_try(fmt::format("early-{}", mix), Patch{{add(0, 0, 1)}});
    const Request later = first_try(fmt::format("later-{}", mix), Patch{{add(0, 0, mix)}});
    model.controller(0).cut = {true, true};
    if (restarts) model.controller(0).reboot();
    command(1);
    model.run_for(4s);
    ASSERT_EQ(desk(0).submit(early).outcome, Outcome::pending);
    model.run_for(1s);
    desk(1).submit(later);
    model.run_for(1s);
    ASSERT_EQ(desk(1).submit(later).outcome, Outcome::acknowledged);
    model.controller(1).power_off();
    model.controller(0).cut = {};
    model.run_for(6s);
    EXPECT_EQ(model.node(0).playing(), Feeds{stereo(0, mix)});
    EXPECT_EQ(desk(0).reply(early.id).value().outcome, Outcome::unavailable);
    model.controller(1).power_on();
    model.run_for(3s);
  }
}

/// Rack 0 has been off since the first controller started. The parameter is how far show time goes back.
class ALeaderThatNeverHeardARack : public ALeaderWithARival, public testing::WithParamInterface<int> {};

TEST_P(ALeaderThatNeverHeardARack, DropsWhatWaitedForItIfTheStandbyHasPatchedItSince) {
  desk(0).submit(first_try("first", Patch{{add(0, 0, 3)}}));
  model.run_for(1s);
  model.node(0).power_off();
  model.refounded_by -= GetParam() * 1s;
  model.controller(1).power_off();
  model.controller(0).reboot();
  model.run_for(5s);
  model.controller(1).power_on();
  model.run_for(3s);
  const Request early = first_try("early", Patch{{add(0, 0, 1)}});
  const Request later = first_try("later", Patch{{add(0, 0, 2)}});
  ASSERT_EQ(desk(0).submit(early).outcome, Outcome::pending);
  model.controller(0).cut = {true, true};
  model.node(0).power_on();
  command(1);
  model.run_for(6s);
  desk(1).submit(later);
  model.run_for(1s);
  ASSERT_EQ(desk(1).submit(later).outcome, Outcome::acknowledged);
  model.controller(1).power_off();
  model.controller(0).cut = {};
  model.run_for(6s);
  EXPECT_EQ(model.node(0).playing(), Feeds{stereo(0, 2)});
  EXPECT_EQ(desk(0).reply(early.id).value().outcome, Outcome::unavailable);
}

INSTANTIATE_TEST_SUITE_P(Seconds, ALeaderThatNeverHeardARack, testing::Values(0, 37));

/// The parameter is whether it has lost its store.
class ALeaderThatRestartsBeyondASplit : public ALeaderWithARival, public testing::WithParamInterface<bool> {};

TEST_P(ALeaderThatRestartsBeyondASplit, UndoesNoneOfTheOthersWorkAfterShowTimeWentBack) {
  desk(0).submit(first_try("first", Patch{{add(0, 0, 3)}}));
  model.run_for(1s);
  const std::set<NodeId> far{0, model.controller(1).id};
  model.is_lost = [&](const Model::Datagram& it) { return far.contains(it.from) != far.contains(it.to); };
  model.refounded_by -= 37s;
  model.controller(0).power_off();
  if (GetParam()) model.store().contents = {};
  for (Model::Node* node : {&model.node(0), &model.controller(0), &model.controller(1)}) node->reboot();
  model.run_for(1s);
  command(1);
  model.run_for(7s);
  const Request later = first_try("later", Patch{{remove(0, 0)}});
  ASSERT_EQ(desk(0).submit(first_try("early", Patch{{add(0, 0, 1)}})).outcome, Outcome::pending);
  model.run_for(1s);
  desk(1).submit(later);
  model.run_for(1s);
  ASSERT_EQ(desk(1).submit(later).outcome, Outcome::acknowledged);
  model.controller(1).power_off();
  model.is_lost = {};
  model.run_for(6s);
  EXPECT_THAT(model.node(0).playing(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Stores, ALeaderThatRestartsBeyondASplit, testing::Bool());

TEST_F(ALeaderWithARival, HasNoDoubtOnceThatHasBeenStopped) {
  model.controller(1).power_off();
  model.on_tick = [&] { ASSERT_EQ(desk(0).show_backing(), ControllerApi::Backing::confirmed); };
  model.run_for(10s);
  model.node(0).power_off();
  model.run_for(10s);
  EXPECT_TRUE(desk(0).devices()[0].reconciled);
}

TEST_F(ALeaderWithARival, ThatSharesNoNetworkWithItSaysSoAndEndsItsRequestsOnceThatIsStopped) {
  model.controller(0).cut.blue = model.controller(1).cut.red = true;
  command(1);
  model.run_for(10s);
  const Request patch = first_try("patch", Patch{{remove(0, 0)}});
  const std::uint64_t promise = desk(0).leadership().epoch;
  desk(0).submit(patch);
  model.run_for(3s);
  EXPECT_LT(desk(0).leadership().epoch, promise + 10) << "each round is a write at every keeper";
  EXPECT_NE(desk(0).show_backing(), ControllerApi::Backing::confirmed);
  EXPECT_THAT(desk(0).submit(patch).reason, HasSubstr("stop one of the two"));
  for (const std::size_t which : {0, 1})
    EXPECT_EQ(std::ranges::count(desk(which).troubles(), Trouble::Kind::second_store, &Trouble::kind), 1);
  model.controller(1).power_off();
  model.controller(0).cut = {};
  for (int tries = 0; tries < 10; ++tries) desk(0).submit(patch), model.run_for(1s);
  EXPECT_EQ(desk(0).submit(patch).outcome, Outcome::acknowledged);
  EXPECT_THAT(desk(0).troubles(), testing::IsEmpty());
}

}  // namespace
}  // namespace corvane::control::test
