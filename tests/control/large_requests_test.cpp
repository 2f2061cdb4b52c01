// Restores with many scenes, and the small requests that come meanwhile.
#include "control/desk_fixture.hpp"
#include "control/limits.hpp"
#include "media/allocations.hpp"

namespace corvane::control::test {
namespace {

/// Allocations stand for work, since their number does not depend on the host.
std::uint64_t work_of(auto step) {
  const std::uint64_t before = corvane::test::allocations();
  step();
  return corvane::test::allocations() - before;
}

Edit backup(int to, media::OutputId output, int mix) {
  return {Verb::backup, rack(to), output, fmt::format("mix-{}", mix)};
}

class LargeRequests : public AtTheDesk {
 protected:
  static constexpr int kRacks = 40;

  LargeRequests() : AtTheDesk(small_plant(kRacks)) { model.store().keeps_past = false; }

  /// Each scene has one mix on every output.
  Request restore_of(int scenes, bool has_backups = false) {
    Patch patch{.together = true, .restores = true, .purpose = "restore"};
    for (int to = 0; to < kRacks; ++to) patch.edits.push_back(add(to, 0, 1));
    for (int scene = 0; scene < scenes; ++scene) {
      std::vector<Edit>& routes = patch.scenes.emplace_back(SaveScene{fmt::format("s{}", scene)}).routes.emplace();
      for (int each = 0; each < 4 * kRacks; ++each) {
        routes.push_back(add(each / 4, each % 4 * 2, scene % 8));
        if (has_backups) routes.push_back(backup(each / 4, each % 4 * 2, (scene + 1) % 8));
      }
    }
    return request(patch);
  }

  /// Sends it again for as long as it is being read.
  Reply ask_until_read(const Request& restore, Duration wait) {
    for (int tries = 0; tries < 100 && desk().submit(restore).reason == kBeingRead;) ++tries;
    return ask(restore, wait);
  }

  /// The work of the longest turn in which the restore is taken. It is then carried through.
  std::uint64_t longest_turn_of(const Request& restore) {
    std::uint64_t most = 0;
    Reply reply{.reason = kBeingRead};
    for (int tries = 0; tries < 100 && reply.reason == kBeingRead; ++tries) {
      beside_mutes = 0;
      const std::uint64_t all = work_of([&] { reply = desk().submit(restore); });
      most = std::max(most, all - beside_mutes);
    }
    EXPECT_EQ(outcome_after(2s, reply), Outcome::acknowledged);
    return most;
  }

  Reply arm(Action action) {
    Request armed = request(std::move(action));
    armed.at = model.show_time() + 1h;
    return ask(armed);
  }

  std::uint64_t beside_mutes = 0;  ///< the work that a test's runner of long work has been given
};

TEST_F(LargeRequests, AnEditIsServedWhileARestoreIsBeingRead) {
  const Request restore = restore_of(30);
  EXPECT_EQ(desk().submit(restore).reason, kBeingRead);
  EXPECT_EQ(ask(add(0, 0, 3)).outcome, Outcome::acknowledged);
  EXPECT_TRUE(desk().scenes().empty());

  EXPECT_EQ(ask_until_read(restore, 1s).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 1)});
  const std::vector<ListedScene> scenes = desk().scenes();
  EXPECT_EQ(scenes.size(), 30);
  for (const ListedScene& scene : scenes) EXPECT_EQ(scene.routes.size(), 4 * kRacks);
}

TEST_F(LargeRequests, AMistakeInTheLastSceneRefusesTheWholeRestore) {
  Request restore = restore_of(30);
  std::get<Patch>(restore.action).scenes.back().routes->back().stream = "nothing";
  EXPECT_EQ(ask_until_read(restore, 500ms).refusal, Refusal::unknown_name);
  EXPECT_TRUE(desk().scenes().empty());
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(LargeRequests, ARecallFindsTheSceneOfARestoreThatIsStillQueued) {
  ASSERT_EQ(ask_until_read(restore_of(30), 0ms).outcome, Outcome::pending);
  EXPECT_EQ(desk().devices().at(0).routes.at(0).stream, "mix-1");
  const Reply recall = ask(RecallScene{"s29"}, 0ms);
  EXPECT_EQ(desk().devices().at(0).routes.size(), 4);
  EXPECT_EQ(outcome_after(1500ms, recall), Outcome::acknowledged);
  EXPECT_EQ(playing(0).at(3), stereo(6, 5));
}

TEST_F(LargeRequests, BackupSourcesInItsScenesMakeNoTurnOfARestoreMuchLonger) {
  const std::uint64_t plain = longest_turn_of(restore_of(30));
  EXPECT_LT(longest_turn_of(restore_of(30, true)), plain * 3 / 2);
}

TEST_F(LargeRequests, AnArmedRecallMakesNoTurnOfARestoreMuchLonger) {
  const std::uint64_t plain = longest_turn_of(restore_of(30));
  ASSERT_EQ(arm(RecallScene{"s29"}).outcome, Outcome::pending);
  EXPECT_LT(longest_turn_of(restore_of(30)), plain * 3 / 2);
}

TEST_F(LargeRequests, ARestoreMayNeitherAlterNorDropAnArmedScene) {
  ask_until_read(restore_of(30), 2s);
  arm(RecallScene{"s29"});
  EXPECT_THAT(ask_until_read(restore_of(30, true), 1s).reason, HasSubstr("\"s29\" is armed"));
  EXPECT_THAT(ask_until_read(restore_of(29), 1s).reason, HasSubstr("\"s29\" is armed"));
}

TEST_F(LargeRequests, ABackupSourceThatDoesNotFitRefusesTheWholeRestore) {
  Request restore = restore_of(30, true);
  std::get<Patch>(restore.action).scenes.back().routes->back().first_channel = 1;
  EXPECT_THAT(ask_until_read(restore, 1s).reason, HasSubstr("has no channel 3"));
  EXPECT_TRUE(desk().scenes().empty());
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(LargeRequests, ABackupSourceThatDoesNotFitRefusesTheWholeSave) {
  ask(SaveScene{.name = "a", .routes = {{add(0, 0, 1), add(1, 0, 1)}}});
  const Reply reply = ask(SaveScene{.name = "a", .routes = {{add(0, 0, 2), add(1, 0, 2), backup(1, 0, 2)}}});
  EXPECT_EQ(reply.outcome, Outcome::refused);
  EXPECT_THAT(reply.reason, HasSubstr("cannot be its own backup"));
  EXPECT_THAT(desk().scenes().at(0).routes, testing::Each(testing::Field(&Edit::stream, "mix-1")));
}

TEST_F(LargeRequests, ASnapshotOfTheScenesLeavesMostOfTheWorkForLaterAndKeepsItsMoment) {
  for (const Duration wait : {0s, 2s}) {  // the restore is queued, or done
    ask_until_read(restore_of(30), wait);
    SceneSnapshot snapshot;
    const std::uint64_t in_turn = work_of([&] { snapshot = desk().scene_snapshot(); });
    ASSERT_EQ(ask(DeleteScene{"s0"}, 2s).outcome, Outcome::acknowledged);
    std::vector<ListedScene> scenes;
    EXPECT_LT(in_turn * 5, work_of([&] { scenes = snapshot.list(); }));
    EXPECT_EQ(scenes.size(), 30);
    for (const ListedScene& scene : scenes) EXPECT_EQ(scene.routes.size(), 4 * kRacks);
  }
}

TEST_F(LargeRequests, ScenesMakeNoTurnOfAnApplyMuchLonger) {
  const auto work_of_an_apply = [&](int delay) {
    const Blob file = model.edited_file([&](Plant& plant) { plant.devices[0].delay_samples = delay; });
    return longest_turn_of(request(ApplyShow{file}));
  };
  ask_until_read(restore_of(10, true), 2s);
  const std::uint64_t with_few = work_of_an_apply(48);
  ask_until_read(restore_of(100, true), 4s);
  EXPECT_LT(work_of_an_apply(96), with_few * 2);
}

TEST_F(LargeRequests, NoTurnOfAnApplyKeepsMutesWaitingMuchLongerThanThatOfOneEdit) {
  const Blob file = model.edited_file([&](Plant& plant) { plant.devices[0].delay_samples = 48; });
  const std::uint64_t one_edit = longest_turn_of(request(add(0, 2, 1)));
  desk().run_long_work_with([&](const std::function<void()>& work) { beside_mutes += work_of(work); });
  EXPECT_LT(longest_turn_of(request(ApplyShow{file})), one_edit * 10);
}

class MutesPastLongWork : public LargeRequests {
 protected:
  Request mute(const std::string& racks, std::int32_t value = 1) {
    return request(Patch{.settings = {{racks, 0, 1, Setting::mute, value}}});
  }
  bool is_muted(int which) { return model.node(which).settings[0][Setting::mute] != 0; }

  /// Calls `meanwhile` as each piece of long work begins. That work takes 5 ms, in which the controller has no turn.
  void beside_long_work(std::function<void()> meanwhile) {
    desk().run_long_work_with([this, meanwhile = std::move(meanwhile)](const std::function<void()>& work) {
      meanwhile();
      model.controller().frozen = true;
      model.run_for(5ms);
      model.controller().frozen = false;
      work();
    });
  }
};

TEST_F(MutesPastLongWork, SoundAtEachStageOfAnApplyAndThenRunAsUsual) {
  std::vector<Request> mutes;
  beside_long_work([&] {
    const int which = static_cast<int>(mutes.size());
    EXPECT_TRUE(which == 0 || is_muted(which - 1));
    EXPECT_EQ(desk().mute_ahead(mutes.emplace_back(mute(rack(which)))), 1);
  });
  const Blob file = model.edited_file([&](Plant& plant) { plant.devices[0].delay_samples = 48; });
  ASSERT_EQ(ask(ApplyShow{file}, 2s).outcome, Outcome::acknowledged);
  EXPECT_GE(mutes.size(), 2) << "it is planned and compiled, and then queued for each receiver";
  desk().run_long_work_with({});

  for (int which = 0; const Request& each : mutes) {
    EXPECT_TRUE(is_muted(which));
    EXPECT_EQ(ask(each).outcome, Outcome::acknowledged);
    EXPECT_FALSE(desk().devices().at(which).outputs.at(0).is_pending);
    EXPECT_EQ(ask(mute(rack(which), 0)).outcome, Outcome::acknowledged);
    EXPECT_FALSE(is_muted(which++));
  }
}

TEST_F(MutesPastLongWork, AreOnlyThoseThatFitAndHaveNotRun) {
  const Request earlier = mute(rack(0));
  ASSERT_EQ(ask(earlier).outcome, Outcome::acknowledged);
  ASSERT_EQ(ask(mute(rack(0), 0)).outcome, Outcome::acknowledged);
  ASSERT_EQ(ask(mute(rack(1))).outcome, Outcome::acknowledged);
  Request reused = mute(rack(5));
  reused.id = earlier.id;
  Request refused = mute("nobody");
  ASSERT_EQ(ask(refused).outcome, Outcome::refused);
  refused.action = mute(rack(6)).action;
  Request stale = mute(rack(4));
  stale.ticket = desk().ticket() + 2;
  Request misspelt = mute(rack(2));
  std::get<Patch>(misspelt.action).settings.push_back({"nobody", 0, 1, Setting::mute, 1});
  EXPECT_EQ(desk().mute_ahead(mute(rack(3))), 0) << "no long work is under way";

  beside_long_work([&] {
    EXPECT_EQ(desk().mute_ahead(earlier), 0);
    EXPECT_EQ(desk().mute_ahead(reused), 0);
    EXPECT_EQ(desk().mute_ahead(refused), 0);
    EXPECT_EQ(desk().mute_ahead(mute(rack(1), 0)), 0);
    EXPECT_EQ(desk().mute_ahead(misspelt), 0);
    EXPECT_EQ(desk().mute_ahead(stale), 0);
    EXPECT_EQ(desk().mute_ahead(mute(rack(3)), desk().show()->version - 1), 0);
    EXPECT_EQ(desk().mute_ahead(mute("rack-3?")), 10);
  });
  desk().devices();
  for (int which = 0; which < kRacks; ++which) EXPECT_EQ(is_muted(which), which == 1 || which >= 30) << which;
}

TEST_F(MutesPastLongWork, AreNotRefusedIfTheApplyThatTheyPassedRemovesOneOfTheirRacks) {
  Request both = mute(rack(0));
  std::get<Patch>(both.action).settings.push_back({rack(1), 0, 1, Setting::mute, 1});
  beside_long_work([&] { desk().mute_ahead(both); });
  const Blob file = model.edited_file([](Plant& plant) {
    plant.devices[1].removed = true;
    plant.devices[1].outputs = 0;
    plant.devices[1].feeds.clear();
  });
  ASSERT_EQ(ask(ApplyShow{.file = file, .may_remove = {"*"}}, 3s).outcome, Outcome::acknowledged);
  desk().run_long_work_with({});
  EXPECT_EQ(ask(both).outcome, Outcome::superseded);
  EXPECT_TRUE(is_muted(0));

  reboot_with(model.controller(), {});
  model.run_for(5s);
  EXPECT_EQ(ask(both).outcome, Outcome::superseded);
}

TEST_F(MutesPastLongWork, EndAsSupersededIfTheirGuestLosesTheZoneMeanwhile) {
  Request guests = mute(rack(0));
  EXPECT_FALSE(desk().has_muted_ahead(guests));
  beside_long_work([&] { desk().mute_ahead(guests, desk().show()->version); });
  desk().devices();
  desk().run_long_work_with({});
  guests.forbidden = "rack-0 is not in your zone";
  for (int tries = 0; tries < 2; ++tries) {
    EXPECT_TRUE(desk().has_muted_ahead(guests));
    EXPECT_EQ(ask(guests, 4s).outcome, Outcome::superseded);
    EXPECT_TRUE(is_muted(0));
  }
  EXPECT_FALSE(desk().devices().at(0).outputs.at(0).is_pending);
}

TEST_F(MutesPastLongWork, WaitIfOnlyARackOrTheKeepersRememberTheirIds) {
  Request at_a_rack = mute(rack(0), 0);
  ASSERT_EQ(ask(at_a_rack).outcome, Outcome::acknowledged);
  Request with_the_keepers = mute("nobody");
  ASSERT_EQ(ask(with_the_keepers).outcome, Outcome::refused);
  reboot_with(model.controller(), {});
  model.run_for(5s);
  at_a_rack.action = with_the_keepers.action = mute(rack(5)).action;
  beside_long_work([&] {
    EXPECT_EQ(desk().mute_ahead(at_a_rack), 0);
    EXPECT_EQ(desk().mute_ahead(with_the_keepers), 0);
  });
  desk().devices();
  EXPECT_FALSE(is_muted(5));
}

TEST_F(MutesPastLongWork, NeitherTakeTheIdOfTheWorkNorLoseTheirOwn) {
  const Request work = request(SaveScene{"first", {rack(0)}});
  const Request passing = mute(rack(1));
  Request namesake = mute(rack(2));
  beside_long_work([&] {
    EXPECT_EQ(desk().mute_ahead(passing), 1);
    for (const std::string& id : {work.id, passing.id}) {
      namesake.id = id;
      EXPECT_EQ(desk().mute_ahead(namesake), 0);
    }
  });
  EXPECT_EQ(ask(work).outcome, Outcome::acknowledged);
  EXPECT_EQ(desk().submit(namesake).outcome, Outcome::unavailable);
  Request with_a_ticket = passing;
  with_a_ticket.ticket = desk().ticket();
  EXPECT_EQ(ask(with_a_ticket).outcome, Outcome::acknowledged);
  EXPECT_FALSE(is_muted(2));
}

TEST_F(MutesPastLongWork, OutlastAnUnmuteThatWasAlreadyWaiting) {
  ASSERT_EQ(ask(mute(rack(0))).outcome, Outcome::acknowledged);
  ask(mute(rack(0), 0), 0ms);
  const Request later = mute(rack(0));
  beside_long_work([&] { desk().mute_ahead(later); });
  desk().devices();
  model.on_tick = [&] { EXPECT_TRUE(is_muted(0)); };
  EXPECT_EQ(ask(later, 4s).outcome, Outcome::acknowledged);
}

}  // namespace
}  // namespace corvane::control::test
