// The resampler's output beside the tone that it should be, worked out exactly.
#include "media/resampler.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "base/random.hpp"
#include "media/each_processor.hpp"

namespace corvane::media {
namespace {

/// In dB below the input: all that differs from the tone at `gain`, whether by noise, level or phase.
double error_db(double from_rate, double to_rate, double pitch, double gain = 1) {
  const double turn = 2 * std::numbers::pi * pitch / from_rate;
  const double step = from_rate / to_rate * 1.0003;
  std::vector<float> in(20'000);
  for (std::size_t n = 0; n < in.size(); ++n) in[n] = static_cast<float>(std::sin(turn * static_cast<double>(n)));

  Resampler resampler(from_rate, to_rate);
  Resampler::History history = resampler.new_history();
  std::vector<float> out;
  // Passes of every length, which either side may end.
  for (std::size_t read = 0, passes = 0; read < in.size(); ++passes) {
    const Resampler::Pass pass = resampler.plan(step, std::min(passes % 301, in.size() - read), passes % 71);
    out.resize(out.size() + pass.written);
    resampler.run(history, &in[read], out.data() + out.size() - pass.written);
    read += pass.read;
  }
  double squares = 0;
  constexpr std::size_t kSettled = 1000;
  for (std::size_t n = kSettled; n < out.size(); ++n)
    squares += std::pow(out[n] - gain * std::sin(turn * step * static_cast<double>(n)), 2);
  return 10 * std::log10(2 * squares / static_cast<double>(out.size() - kSettled));
}

TEST(AResampledTone, IsRightTo118DecibelsUpTo20KilohertzEitherWayAtEveryUsualRate) {
  for_each_processor([] {
    for (const double rate : {44'100, 48'000, 96'000, 192'000}) {
      for (int pitch = 19'997; pitch > 0; pitch -= 1000) {
        EXPECT_LT(error_db(rate, 48'000, pitch), -118) << pitch << " Hz from " << rate;
        EXPECT_LT(error_db(48'000, rate, pitch), -118) << pitch << " Hz to " << rate;
      }
    }
  });
}

TEST(AChannelThatIsNotANumber, LeavesTheNextChannelAlone) {
  Resampler resampler(44'100, 48'000);
  std::array histories{resampler.new_history(), resampler.new_history()};
  const std::array in{std::vector<float>(64, NAN), std::vector<float>(64, 0.5)};
  for (std::size_t passes = 0; passes < 200; ++passes) {
    const Resampler::Pass pass = resampler.plan(44.1 / 48, 1 + passes * 7 % 64, 64);
    std::array<float, 64> out{};
    for (const std::size_t channel : {1, 0}) {
      resampler.run(histories[channel], in[channel].data(), out.data());
      for (std::size_t n = 0; channel == 1 && n < pass.written; ++n) ASSERT_FALSE(std::isnan(out[n]));
    }
  }
}

TEST(TwoChannelsTogether, GetTheSamplesThatEachWouldAloneAndNoMore) {
  for_each_processor([] {
    for (const double rate : {48'000, 44'100}) {
      Random random(1);
      Resampler resampler(rate, 48'000);
      std::array alone{resampler.new_history(), resampler.new_history()};
      std::array together = alone;
      for (std::size_t passes = 0; passes < 400; ++passes) {
        const Resampler::Pass pass = resampler.plan(rate / 48'000 * 1.00002, 80, passes % 2 == 0 ? 64 : passes % 64);
        std::array<std::array<float, 80>, 2> in{};
        std::array<std::array<float, 80>, 2> expected{};
        for (std::array<float, 80>& samples : expected) samples.fill(9);
        auto out = expected;
        for (const std::size_t channel : {0, 1}) {
          const bool is_silent = (passes / 20 >> channel & 1) != 0;
          for (float& sample : in[channel]) sample = is_silent ? 0 : static_cast<float>(random.uniform(-1, 1));
          resampler.run(alone[channel], in[channel].data(), expected[channel].data());
        }
        resampler.run(std::array{Resampler::Channel{&together[0], in[0].data(), out[0].data()},
                                 Resampler::Channel{&together[1], in[1].data(), out[1].data()}});
        ASSERT_EQ(out, expected) << passes;
        ASSERT_EQ(out[1][pass.written], 9) << passes;
      }
    }
  });
}

TEST(Ultrasound, DoesNotFoldIntoTheAudibleBand) {
  for (const double pitch : {28'100, 35'000, 47'000}) EXPECT_LT(error_db(96'000, 48'000, pitch, 0), -118) << pitch;
}

TEST(AResampler, LooksHalfAMillisecondAheadAt48Kilohertz) { EXPECT_EQ(Resampler(48'000, 48'000).lookahead(), 24); }

}  // namespace
}  // namespace corvane::media
