// Restores with many scenes, and the small requests that come meanwhile.
#include "control/desk_fixture.hpp"
#include "control/limits.hpp"

namespace corvane::control::test {
namespace {

class LargeRequests : public AtTheDesk {
 protected:
  static constexpr int kRacks = 40;

  LargeRequests() : AtTheDesk(small_plant(kRacks)) { model.store().keeps_past = false; }

  /// Each scene has one mix on every output.
  Request restore_of(int scenes) {
    Patch patch{.together = true, .restores = true, .purpose = "restore"};
    for (int to = 0; to < kRacks; ++to) patch.edits.push_back(add(to, 0, 1));
    for (int scene = 0; scene < scenes; ++scene) {
      std::vector<Edit>& routes = patch.scenes.emplace_back(SaveScene{fmt::format("s{}", scene)}).routes.emplace();
      for (int each = 0; each < 4 * kRacks; ++each) routes.push_back(add(each / 4, each % 4 * 2, scene % 8));
    }
    return request(patch);
  }

  /// Sends it again for as long as it is being read.
  Reply ask_until_read(const Request& restore, Duration wait) {
    for (int tries = 0; tries < 100 && desk().submit(restore).reason == kBeingRead;) ++tries;
    return ask(restore, wait);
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

}  // namespace
}  // namespace corvane::control::test
