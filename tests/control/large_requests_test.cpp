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
    for (int tries = 0; tries < 100 && reply.reason == kBeingRead; ++tries)
      most = std::max(most, work_of([&] { reply = desk().submit(restore); }));
    EXPECT_EQ(outcome_after(2s, reply), Outcome::acknowledged);
    return most;
  }

  Reply arm(Action action) {
    Request armed = request(std::move(action));
    armed.at = model.show_time() + 1h;
    return ask(armed);
  }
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

// tests/bugs/an-edit-of-the-show-holds-up-a-mute
TEST_F(LargeRequests, DISABLED_NoTurnOfAnApplyIsMuchLongerThanThatOfOneEdit) {
  const Blob file = model.edited_file([&](Plant& plant) { plant.devices[0].delay_samples = 48; });
  const std::uint64_t one_edit = longest_turn_of(request(add(0, 2, 1)));
  EXPECT_LT(longest_turn_of(request(ApplyShow{file})), one_edit * 10);
}

}  // namespace
}  // namespace corvane::control::test
