#include "media/output_stage.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace corvane::media {
namespace {

std::vector<float> run(OutputStage& stage, Duration length, float given = 0.5F) {
  std::vector<float> samples(static_cast<std::size_t>(samples_in(length)), given);
  stage.process(samples);
  return samples;
}

TEST(AnOutputStage, MakesNoStepHoweverOftenItsLevelChangesAndIsThenExactAgain) {
  OutputStage stage;
  float last = 0.5F;
  for (const OutputLevel level : {OutputLevel{.muted = true}, {.inverted = true}, {.gain = -1234}, {}, {}, {}, {}}) {
    stage.set_level(level, true);
    for (const float sample : run(stage, 3ms)) ASSERT_NEAR(sample, std::exchange(last, sample), 1.0 / 480);
  }
  EXPECT_TRUE(stage.is_transparent());
  EXPECT_EQ(last, 0.5F);
}

TEST(AnOutputStage, ClipsAndNeverWraps) {
  OutputStage stage;
  stage.set_level({.inverted = true, .gain = kMostGain}, false);
  EXPECT_EQ(run(stage, 1ms).front(), -1.0F);
  EXPECT_EQ(run(stage, 1ms, -1.0F).front() * (1 << 23), (1 << 23) - 1);
}

TEST(AnOutputStage, SoundsAToneAtItsOwnLevelUnlessMutedAndEndsItUnasked) {
  OutputStage stage;
  stage.set_level({.gain = -4000}, false);
  stage.set_tone({-2000, 1000, 1s});
  run(stage, 10ms);
  EXPECT_NEAR(std::ranges::max(run(stage, 490ms)), 0.1, 1e-6);
  stage.set_level({.muted = true}, true);
  run(stage, 10ms);
  EXPECT_EQ(run(stage, 10ms), std::vector<float>(480));
  stage.set_level({}, true);
  EXPECT_NEAR(std::ranges::min(run(stage, 490ms)), -0.1, 1e-6);
  EXPECT_TRUE(stage.is_transparent());
}

}  // namespace
}  // namespace corvane::media
