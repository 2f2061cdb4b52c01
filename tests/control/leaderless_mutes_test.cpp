#include "control/desk_fixture.hpp"
#include "control/show/show_leader.hpp"
#include "control/stored.hpp"

namespace corvane::control::test {
namespace {

Patch mute(int value, std::optional<std::uint16_t> channels = {}) {
  return {.settings = {{rack(0), 0, channels, Setting::mute, value}}};
}

class Leaderless : public AtTheDesk {
 protected:
  bool is_muted() { return model.node(0).settings[0][Setting::mute] != 0; }
  void lose_the_store() { model.controller().desk->on_fenced(); }

  Request aged(const Patch& patch, Duration age) {
    Request made = request(patch);
    made.age = age;
    made.age_is_exact = true;
    return made;
  }

  void send(const Request& its) {
    EXPECT_EQ(desk().mute_ahead(its), 1);
    model.run_for(500ms);
  }

  /// Leaves an unmute in the store, mutes with no leader, and lets the next leader deliver that unmute.
  Reply unmute_and_then(const Patch& later) {
    ask(mute(1));
    model.node(0).cut = {true, true};
    Reply earlier = ask(mute(0), 1s);
    lose_the_store();
    model.node(0).cut = {};
    send(request(later));
    model.controller().reboot();
    model.on_tick = [&] { ASSERT_TRUE(is_muted()); };
    model.run_for(10s);
    model.on_tick = [] {};
    return earlier;
  }
};

TEST_F(Leaderless, AnEarlierUnmuteIsSupersededByTheMute) {
  EXPECT_EQ(outcome_after(0s, unmute_and_then(mute(1))), Outcome::superseded);
  EXPECT_EQ(ask(mute(0)).outcome, Outcome::acknowledged);
  EXPECT_FALSE(is_muted());
}

TEST_F(Leaderless, AnEarlierUnmuteStillActsOnTheOtherOutputs) {
  const Reply earlier = unmute_and_then(mute(1, 1));
  EXPECT_EQ(model.node(0).settings[1][Setting::mute], 0);
  EXPECT_EQ(outcome_after(0s, earlier), Outcome::superseded);
}

TEST_F(Leaderless, ARetryOfAnAcknowledgedUnmuteDoesNothing) {
  const Request unmute = request(mute(0));
  ASSERT_EQ(ask(unmute).outcome, Outcome::acknowledged);
  lose_the_store();
  send(request(mute(1)));
  send(unmute);
  EXPECT_TRUE(is_muted());
}

TEST_F(Leaderless, ARetryOfAnUnmuteDoesNotLiftALaterMute) {
  lose_the_store();
  const Request unmute = request(mute(0));
  send(request(mute(1)));
  send(unmute);
  EXPECT_FALSE(is_muted());
  send(request(mute(1)));
  model.run_for(2s);
  send(unmute);
  EXPECT_TRUE(is_muted());
}

TEST_F(Leaderless, AnUnmuteThatHasActedDoesNotActAgainAtTheNextLeader) {
  lose_the_store();
  const Request unmute = request(mute(0));
  send(request(mute(1)));
  send(unmute);
  send(request(mute(1)));
  model.controller().reboot();
  model.on_tick = [&] { ASSERT_TRUE(is_muted()); };
  model.run_for(5s);
  model.wiretap.clear();
  EXPECT_EQ(ask(unmute).outcome, Outcome::superseded);
  for (const Model::Datagram& datagram : std::vector(model.wiretap)) model.inject(datagram);
  model.run_for(5s);
}

TEST_F(Leaderless, AnUnmuteThatHasActedDoesNotLiftALaterMuteThatReachesTheNextLeaderFirst) {
  for (const Duration between : {0s, 1s}) {
    lose_the_store();
    const Request unmute = request(mute(0));
    const Request later = request(mute(1));
    send(request(mute(1)));
    send(unmute);
    send(later);
    model.controller().reboot();
    model.on_tick = [&] { ASSERT_TRUE(is_muted()); };
    model.run_for(5s);
    const Reply muted = ask(later, between);
    EXPECT_EQ(ask(unmute).outcome, Outcome::superseded);
    EXPECT_EQ(outcome_after(5s, muted), Outcome::acknowledged);
    model.on_tick = [] {};
    EXPECT_EQ(ask(mute(0), 5s).outcome, Outcome::acknowledged);
    EXPECT_FALSE(is_muted());
  }
}

TEST_F(Leaderless, NorALaterMuteOfOneOutputThatReachesItInTheSameTurn) {
  lose_the_store();
  const Request unmute = request(mute(0));
  const Request later = request(mute(1, 1));
  send(unmute);
  send(later);
  model.controller().reboot();
  model.on_tick = [&] { ASSERT_TRUE(is_muted()); };
  model.run_for(5s);
  const Reply muted = ask(later, 0s);
  EXPECT_EQ(ask(unmute).outcome, Outcome::superseded);
  EXPECT_EQ(outcome_after(5s, muted), Outcome::acknowledged);
}

TEST_F(Leaderless, AMuteThatWasTakenBackDoesNotActAgainAtTheNextLeader) {
  lose_the_store();
  Request waiting = aged(mute(1), 0s);
  send(waiting);
  ASSERT_TRUE(is_muted());
  send(aged(mute(0, 1), 0s));
  model.on_tick = [&] { ASSERT_TRUE(!is_muted() && model.node(0).settings[1][Setting::mute] != 0); };
  model.controller().reboot();
  model.run_for(5s);
  waiting.age = 6s;
  EXPECT_EQ(ask(waiting).outcome, Outcome::superseded);
  model.run_for(5s);
}

TEST_F(Leaderless, AnOlderUnmuteThatComesSecondLiftsNothing) {
  lose_the_store();
  const Request older = aged(mute(0), 2s);
  send(aged(mute(1), 0s));
  model.on_tick = [&] { ASSERT_TRUE(is_muted()); };
  send(older);
  model.controller().reboot();
  model.run_for(8s);
  EXPECT_EQ(ask(older).outcome, Outcome::superseded);
}

TEST_F(Leaderless, AMuteOutlivesItsRacksRestartAndSoDoesItsEnd) {
  lose_the_store();
  for (const int value : {1, 0}) {
    send(request(mute(value)));
    model.node(0).reboot();
    model.on_tick = [&] { ASSERT_TRUE(playing(0).empty() || is_muted() == (value == 1)); };
    model.run_for(3s);
    EXPECT_FALSE(playing(0).empty());
    model.on_tick = [] {};
  }
}

TEST_F(Leaderless, ARackOpensTheRecordOfAMuteAsItWasFirstWritten) {
  lose_the_store();
  Contents disk = model.node(0).disk.contents;
  const Blob sample{0x09, 0xe8, 0x03, 0, 0, 0, 0, 0, 0, 0x1a, 0x18, 0x09, 7,    0,    0, 0,    0, 0,
                    0,    0,    0x11, 9, 0, 0, 0, 0, 0, 0,    0,    0x1a, 0x04, 0x08, 1, 0x10, 1};
  disk["mutes"] = wrap_stored(sample);
  reboot_with(model.node(0), disk);
  model.run_for(3s);
  EXPECT_TRUE(!is_muted() && model.node(0).settings[1][Setting::mute] != 0);
}

TEST_F(Leaderless, TheNextLeaderSavesAMuteThatNobodyAsksFor) {
  lose_the_store();
  send(request(mute(1, 1)));
  model.controller().reboot();
  model.run_for(8s);
  EXPECT_THAT(desk().log(0, 10), testing::ElementsAre(testing::Field(&LogEntry::what, "mute rack-0:1")));
  EXPECT_FALSE(desk().devices().at(0).outputs.at(0).is_pending);
  reboot_with(model.node(0), {});
  model.run_for(3s);
  EXPECT_TRUE(is_muted());
}

TEST_F(Leaderless, AFullStoreIsAskedOnceToSaveAMuteAndAnUnmuteTakesItBack) {
  lose_the_store();
  send(request(mute(1, 1)));
  model.controller().reboot();
  model.run_for(1s);
  model.store().full = true;
  model.run_for(45s);
  ASSERT_TRUE(is_muted());
  EXPECT_EQ(desk().log(0, 100).size(), 1);
  EXPECT_EQ(ask(mute(0, 1)).outcome, Outcome::pending);
  EXPECT_FALSE(is_muted());
}

TEST_F(Leaderless, AMuteOutlastsAnEarlierUnmuteWhoseRetryComesSecondToARackThatWasAway) {
  for (const bool restarts : {false, true}) {
    const Request unmute = request(mute(0));
    const Request waiting = request(mute(1));
    lose_the_store();
    model.node(0).cut = {true, true};
    if (restarts) model.node(0).reboot();
    model.run_for(3s);
    model.node(0).cut = {};
    send(waiting);
    send(unmute);
    model.controller().reboot();
    model.run_for(5s);
    EXPECT_EQ(ask(waiting).outcome, Outcome::acknowledged) << restarts;
    EXPECT_TRUE(is_muted());
    ask(mute(0), 5s);
  }
}

TEST_F(Leaderless, AMuteReachesARackThatHasMissedItsNewName) {
  model.node(0).cut = {true, true};
  ask(ApplyShow{model.edited_file([](Plant& plant) { plant.devices[0].name = "side"; })}, 2s);
  lose_the_store();
  model.node(0).cut = {};
  send(request(Patch{.settings = {{"side", 0, {}, Setting::mute, 1}}}));
  EXPECT_TRUE(is_muted());
}

TEST_F(Leaderless, AMuteOfAllReachesARackThatHasMissedItsRemoval) {
  model.node(0).cut = {true, true};
  model.run_for(5s);
  const Blob file = model.edited_file([](Plant& plant) {
    plant.devices[0].removed = true;
    plant.devices[0].outputs = 0;
    plant.devices[0].feeds.clear();
  });
  ASSERT_EQ(ask(ApplyShow{.file = file, .may_remove = {"*"}, .switched_off = {rack(0)}}, 2s).outcome,
            Outcome::acknowledged);
  lose_the_store();
  model.node(0).cut = {};
  const Patch all{.settings = {{"*", 0, {}, Setting::mute, 1}}};
  const std::size_t for_a_guest = desk().mute_ahead(request(all), desk().show()->version);
  model.run_for(500ms);
  EXPECT_FALSE(is_muted());
  EXPECT_EQ(desk().mute_ahead(request(all)), for_a_guest);
  model.run_for(500ms);
  EXPECT_TRUE(is_muted());
  model.controller().reboot();
  model.on_tick = [&] { ASSERT_TRUE(playing(0).empty() || is_muted()); };
  model.run_for(5s);
  EXPECT_TRUE(playing(0).empty());
}

TEST_F(Leaderless, ARetryOfAMuteReachesARackThatHasRestartedWithoutIt) {
  lose_the_store();
  const Contents before = model.node(0).disk.contents;
  const Request waiting = request(mute(1));
  send(waiting);
  reboot_with(model.node(0), before);
  model.run_for(3s);
  ASSERT_FALSE(is_muted());
  send(waiting);
  EXPECT_TRUE(is_muted());
}

TEST_F(Leaderless, AnUnmuteDoesNotBringBackTheRestOfAMuteThatHasEnded) {
  lose_the_store();
  const Contents before = model.node(0).disk.contents;
  send(request(mute(1)));
  reboot_with(model.node(0), before);
  model.run_for(3s);
  ASSERT_EQ(model.node(0).settings[1][Setting::mute], 0);
  send(request(mute(1, 1)));
  send(request(mute(0, 1)));
  EXPECT_FALSE(is_muted());
  EXPECT_EQ(model.node(0).settings[1][Setting::mute], 0);
}

TEST_F(Leaderless, AnUnmuteTakesBackWhatTheLeaderLeftUnsaved) {
  model.store().full = true;
  ask(mute(1));
  lose_the_store();
  ASSERT_TRUE(is_muted());
  send(request(mute(0)));
  EXPECT_FALSE(is_muted());
}

class BesideAControllerWithNoStore : public AtTheDesk {
 protected:
  BesideAControllerWithNoStore() : AtTheDesk(small_plant(3), 2) { leader = desk().leadership().leading ? 0 : 1; }
};

TEST_F(BesideAControllerWithNoStore, AnUnmuteAtTheLeaderEndsADesksMuteAtOnce) {
  ASSERT_EQ(model.controller(1 - leader).desk.value().mute_ahead(request(mute(1))), 1);
  ASSERT_EQ(ask(mute(1), 5s).outcome, Outcome::acknowledged);
  ask(mute(0));
  EXPECT_EQ(model.node(0).settings[0][Setting::mute], 0);
}

TEST_F(BesideAControllerWithNoStore, ItsCopyOfAMuteDoesNotActAfterAnUnmute) {
  Request copy = request(mute(1));
  ASSERT_EQ(ask(mute(1)).outcome, Outcome::acknowledged);
  Request unmute = request(mute(0));
  unmute.age_is_exact = true;
  ASSERT_EQ(ask(unmute, 300ms).outcome, Outcome::acknowledged);
  copy.age = 800ms;
  ASSERT_EQ(model.controller(1 - leader).desk->mute_ahead(copy), 1);
  model.on_tick = [&] { ASSERT_EQ(model.node(0).settings[0][Setting::mute], 0); };
  model.run_for(3s);
}

TEST_F(BesideAControllerWithNoStore, AnUnmuteOfUnknownAgeEndsItsCopyOfAMuteButNoLaterMute) {
  ASSERT_EQ(ask(mute(1)).outcome, Outcome::acknowledged);
  ASSERT_EQ(ask(mute(0), 300ms).outcome, Outcome::acknowledged);
  for (const auto& [age, is_muted] : {std::pair{800ms, 0}, {1000ms, 1}}) {
    Request late = request(mute(1));
    late.age = age;
    ASSERT_EQ(model.controller(1 - leader).desk->mute_ahead(late), 1);
    model.run_for(500ms);
    EXPECT_EQ(model.node(0).settings[0][Setting::mute], is_muted);
  }
}

TEST_F(BesideAControllerWithNoStore, AMuteThatIsRefusedForItsIdDoesNotStay) {
  for (const bool is_copy_first : {true, false}) {
    Request reused = request(mute(0));
    ASSERT_EQ(ask(reused).outcome, Outcome::acknowledged);
    reused.action = mute(1);
    if (!is_copy_first) ask_until_available(reused);
    ASSERT_EQ(model.controller(1 - leader).desk->mute_ahead(reused), 1);
    model.run_for(100ms);
    EXPECT_EQ(ask_until_available(reused).outcome, Outcome::refused);
    model.run_for(6s);
    EXPECT_EQ(model.node(0).settings[0][Setting::mute], 0) << is_copy_first;
  }
}

TEST_F(BesideAControllerWithNoStore, ItMutesARackThatItsFileHasAndItsCopyOfTheStoreLacks) {
  auto record = from_stored<proto::RegisterRecord>(model.store().contents.at(ShowLeader::kRegisterKey)).value();
  const Blob older = model.edited_file([](Plant& plant) { plant.devices.erase(plant.devices.begin()); });
  record.mutable_running()->mutable_version()->set_document(std::string(older.begin(), older.end()));
  Model::Node& standby = model.controller(1 - leader);
  standby.reboot();
  standby.desk->on_followed({{ShowLeader::kRegisterKey, to_stored(record)}});
  ASSERT_EQ(standby.desk->show()->document, older);
  model.run_for(500ms);
  EXPECT_EQ(standby.desk->mute_ahead(request(Patch{.settings = {{"*", 0, {}, Setting::mute, 1}}})), 3);
  model.run_for(500ms);
  for (const NodeId node : {0, 1, 2}) EXPECT_EQ(model.node(node).settings[0][Setting::mute], 1) << node;
}

TEST_F(BesideAControllerWithNoStore, AMuteThatTheLeaderCannotTakeEitherStandsOrIsRefused) {
  Patch both = mute(1);
  both.settings.push_back({rack(1), 0, {}, Setting::mute, 1});
  model.controller(1 - leader).frozen = true;
  const Blob file = model.edited_file([](Plant& plant) { plant.devices[1].name = "side"; });
  ASSERT_EQ(ask(ApplyShow{file}, 2s).outcome, Outcome::acknowledged);
  model.controller(1 - leader).frozen = false;
  for (const Duration between : {0ms, 200ms}) {
    const Request asked = request(both);
    ASSERT_EQ(model.controller(1 - leader).desk->mute_ahead(asked), 2);
    model.run_for(between);
    const Outcome outcome = ask(asked, 4s).outcome;
    EXPECT_EQ(outcome, between == 0ms ? Outcome::refused : Outcome::superseded);
    EXPECT_EQ(model.node(0).settings[0][Setting::mute] != 0, outcome == Outcome::superseded);
  }
}

}  // namespace
}  // namespace corvane::control::test
