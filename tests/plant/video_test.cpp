// Pictures from a camera to two displays, in the simulator at a latency of 3.5 ms.
#include <gmock/gmock.h>

#include <set>

#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using checker::Promise;

std::string two_screens(std::string_view picture) {
  return fmt::format(R"(
    grandmaster = [{{ name = "gm", switch = "core" }}]
    switch = [{{ name = "core" }}]
    device = [{{ name = "camera", kind = "camera", switch = "core", link = {{ rate = "10G" }} }},
              {{ name = ["near", "far"], kind = "led-processor", switch = "core", link = {{ rate = "10G" }} }}]
    stream = [{{ name = "view", from = "camera", {} }}]
    route = [{{ stream = "view", to = ["near", "far"], delay = ["0ms", "250ms"] }}])",
                     picture);
}

TEST(Video, IsShownOneFrameAndTheLatencyAfterItsStampPlusTheLipSyncOffset) {
  const Rehearsal run(two_screens("picture = '128x72', rate = 50"), "duration = '5s'");
  ASSERT_TRUE(run.holds({Promise::play, Promise::gaps}));
  for (const auto& [screen, after] : {std::pair{"near", 23'500us}, std::pair{"far", 273'500us}}) {
    const auto runs = run.facts<evidence::Shown>(screen);
    ASSERT_FALSE(runs.empty());
    for (const auto& shown : runs) EXPECT_EQ(shown.fire - shown.stamp, media::samples_in(after));
  }
}

TEST(Video, AnySizeAndRateSurvivesOneNetworkLostAndTheOtherLate) {
  for (const char* picture : {"picture = '2x1', rate = 1", "picture = '226x127', rate = '24000/1001', pacing = 'burst'",
                              "picture = '562x9', rate = 240", "picture = '1920x1080', rate = '60000/1001'"}) {
    const Rehearsal run(two_screens(picture), R"(
      duration = "3500ms"
      event = [{ at = "2s", do = "cut", link = "camera.red", traffic = "video" },
               { at = "2s", do = "delay", link = "camera.blue", traffic = "video", by = "2ms" }])");
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps})) << picture;
    EXPECT_EQ(run.report().media.gaps_true, 0) << picture;
  }
}

TEST(Video, DamagedPicturesAreCountedAndNamedByTheirMissingPackets) {
  const Rehearsal run(two_screens("picture = '128x72'"), R"(
    duration = "10s"
    event = [{ at = "4s", for = "4s", do = "loss", link = "near.*", traffic = "video", share = 0.2, burst = 3 }])");
  ASSERT_TRUE(run.holds({Promise::play, Promise::gaps}));

  std::set<std::int64_t> pictures;
  for (const media::Gap& gap : run.facts<media::Gap>("near")) {
    for (auto packet = gap.first; packet < gap.first + gap.packets; ++packet) pictures.insert(packet / 24);
  }
  EXPECT_THAT(pictures.size(), testing::AllOf(testing::Gt(40), testing::Lt(160)));
  EXPECT_EQ(run.facts<media::RouteStats>("near").back().damaged_frames, pictures.size());
  EXPECT_EQ(run.facts<media::RouteStats>("far").back().damaged_frames, 0);
  EXPECT_EQ(run.report().media.damaged_frames, pictures.size());
}

TEST(Video, ACameraSendsAgainAfterAFreezeAtTheLongestLatency) {
  const Rehearsal run(load_show(two_screens("picture = '16x6'"), 2s),
                      "duration = '11s'\nevent = [{ at = '3s', for = '3s', do = 'freeze', node = 'camera' }]");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
}

TEST(Video, OnePictureASecondIsShownAgainAfterTwoTimesMeet) {
  const Rehearsal run(load_show(R"(
    switch = [{ name = "core" }, { name = "far", uplink = "core" }]
    grandmaster = [{ name = "gm", count = 2, switch = "core" }]
    device = [{ name = "cam", kind = "camera", switch = "far" }, { name = "wall", kind = "led-processor", switch = "core" },
              { name = "desk", kind = "console", switch = "core" }]
    stream = [{ name = "slides", from = "cam", picture = "16x6", rate = 1, pacing = "burst" }]
    route = [{ stream = "slides", to = "wall" }])",
                                4ms),
                      R"(
    duration = "25s"
    event = [{ at = "3s", for = "1s", do = "power-off", node = ["gm-*", "core-*", "desk", "wall"], clock_error = "40ms" },
             { at = "3s", for = "5s", do = "cut", node = "far-*" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
}

}  // namespace
}  // namespace corvane::test
