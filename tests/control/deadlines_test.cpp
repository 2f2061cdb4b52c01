// Nothing long comes between choosing a sample and meeting it, and nothing long is done twice.
#include "control/desk_fixture.hpp"
#include "control/limits.hpp"
#include "media/allocations.hpp"

namespace corvane::control::test {
namespace {

class Deadlines : public AtTheDesk {
 protected:
  static Patch together(int mix) { return {{add(0, 2, mix), add(1, 2, mix)}, true}; }

  void expect_on_its_sample(const Reply& asked) {
    model.run_for(3s);
    const Reply reply = desk().reply(asked.id).value();
    EXPECT_EQ(reply.outcome, Outcome::acknowledged);
    EXPECT_EQ(reply.reason, "");
    for (const NodeId rack : {0, 1}) EXPECT_EQ(model.node(rack).last_switch, reply.at);
  }
};

TEST_F(Deadlines, AreSetOnlyWhileASceneAwaitsItsRelease) {
  EXPECT_FALSE(desk().has_deadline());
  const Reply scene = submit(request(together(1)));
  int ticks = 0;
  model.on_tick = [&] { ticks += desk().has_deadline() ? 1 : 0; };
  expect_on_its_sample(scene);
  EXPECT_GT(ticks, 0);
  EXPECT_FALSE(desk().has_deadline());
}

TEST_F(Deadlines, AVersionThatCommitsBesideAHeldSceneWaitsForItsRelease) {
  for (int run = 1; run <= 12; ++run) {
    const Blob file = model.edited_file([&](Plant& plant) { plant.devices[2].delay_samples = run; });
    // It does not answer, so the scene is held for as long as it may be.
    model.node(0).frozen = true;
    submit(request(ApplyShow{file}));
    submit(request(together(run % 8)));
    bool has_followed = false;
    desk().run_long_work_with([&](const std::function<void()>& work) {
      EXPECT_TRUE(std::exchange(has_followed, true) || !desk().has_deadline()) << "in run " << run;
      work();
    });
    model.run_for(150ms);
    EXPECT_TRUE(has_followed);
    desk().run_long_work_with({});
    model.node(0).frozen = false;
    model.run_for(2s);
  }
}

TEST_F(Deadlines, NoSampleIsChosenInATurnThatHasDoneLongWork) {
  model.store().slowness = 300ms;
  const Reply scene = submit(request(together(1)));
  model.run_for(1ms);
  desk().devices();
  Controller& controller = *model.controller().desk;
  EXPECT_LE(controller.run(), model.controller().now());
  EXPECT_TRUE(desk().has_deadline());
  model.store().slowness = 0ms;
  expect_on_its_sample(scene);
}

TEST_F(Deadlines, AScenesSampleWaitsForTheVersionThatItsReceiversLack) {
  const Blob file = model.edited_file([](Plant& plant) { plant.devices[2].delay_samples = 48; });
  const ShowVersion before = desk().show()->version;
  model.node(0).frozen = true;
  submit(request(ApplyShow{file}));
  while (desk().show()->version == before) model.run_for(1ms);
  const Reply scene = submit(request(together(1)));
  model.run_for(230ms);
  model.node(0).frozen = false;
  expect_on_its_sample(scene);
}

TEST(AVersionsLead, GrowsWithThePlantButStaysWithinWhatABoxBelieves) {
  EXPECT_EQ(small_plant(600).lead_of_version(700ms), 700ms);
  EXPECT_GT(small_plant(6000).lead_of_version(700ms), 900ms);
  EXPECT_LT(media::samples_in(small_plant(30'000).lead_of_version(700ms)), media::kLongestNotice);
}

class DesksWithManyScenes : public AtTheDesk {
 protected:
  static constexpr std::uint16_t kOutputs = 448;

  DesksWithManyScenes() : AtTheDesk(small_plant(3, kOutputs)) {
    model.store().keeps_past = model.node(0).disk.keeps_past = false;
  }

  Reply restore(int scenes) {
    Patch patch{.edits = {add(0, 0, 1), add(1, 0, 1)}, .together = true, .restores = true, .purpose = "restore"};
    for (int scene = 0; scene < scenes; ++scene) {
      std::vector<Edit>& routes = patch.scenes.emplace_back(SaveScene{fmt::format("s{}", scene)}).routes.emplace();
      for (media::OutputId output = 0; output < kOutputs; output += 2)
        routes.emplace_back(add(0, output, (scene + output / 2) % 8)).delay_samples = 20'000 + output;
    }
    const Request asked = request(patch);
    while (submit(asked).reason == kBeingRead) continue;
    return ask(asked, 8s);
  }
};

TEST_F(DesksWithManyScenes, SwitchOnTheRestoresSampleWithTheSmallRacks) {
  const Reply reply = restore(250);
  EXPECT_EQ(reply.outcome, Outcome::acknowledged);
  EXPECT_EQ(reply.reason, "");
  for (const NodeId rack : {0, 1}) EXPECT_EQ(model.node(rack).last_switch, reply.at);
}

TEST_F(DesksWithManyScenes, AreSentTheirTablesOnceWhenTheyComeBackEmpty) {
  ASSERT_EQ(restore(250).outcome, Outcome::acknowledged);
  const Feeds routes = playing(0);
  std::size_t table_bytes = 0;
  for (const auto& [key, value] : model.node(0).disk.contents) table_bytes += value.size();
  model.wiretap.clear();
  const std::uint64_t before = corvane::test::allocations();
  reboot_with(model.node(0), {});
  model.run_for(4s);
  EXPECT_EQ(playing(0), routes);
  std::size_t sent = 0;
  for (const Model::Datagram& each : model.wiretap)
    sent += each.to == 0 && each.leg == Leg::red ? each.bytes.size() : 0;
  const std::uint64_t copies = (corvane::test::allocations() - before) / (250 * kOutputs / 2);
  EXPECT_LE(copies, 8) << "allocations for each route";
  EXPECT_LT(sent, table_bytes * 3 / 2);
}

TEST_F(DesksWithManyScenes, RefuseArmedChangesThatWouldMakeATableTooLargeToSend) {
  Patch patch;
  for (int each = 0; each < 50'000; ++each)
    patch.edits.emplace_back(add(0, each % 224 * 2, each % 8)).delay_samples = 20'000;
  Reply reply;
  int taken = -1;
  for (; reply.outcome != Outcome::refused && taken < 12; ++taken) {
    Request armed = request(patch);
    armed.at = model.show_time() + 1h;
    reply = ask(armed, 1s);
  }
  EXPECT_GE(taken, 1);
  EXPECT_THAT(reply.reason, HasSubstr("armed changes would take over 8 MiB"));
}

}  // namespace
}  // namespace corvane::control::test
