// The vector loops of each kind of processor, against plain ones.
#include "media/sample_kernels.hpp"

#include <algorithm>
#include <cmath>

#include "base/random.hpp"
#include "media/each_processor.hpp"

namespace corvane::media {
namespace {

std::vector<float> noise(std::size_t count, Random& random) {
  std::vector<float> samples(count);
  for (float& sample : samples) sample = static_cast<float>(random.uniform(-1, 1));
  return samples;
}

TEST(AFilter, GivesThePlainSumForEachOutput) {
  for_each_processor([] {
    Random random(1);
    for (std::size_t outputs = 1; outputs <= Filter::kMostOutputs; ++outputs) {
      const std::array windows{noise(400, random), noise(400, random)};
      Filter filter{std::vector<Filter::Row>(100), 1 + random.below(100), outputs};
      for (std::size_t& start : filter.starts) start = random.below(280);
      if (outputs % 2 == 0) filter.starts = {filter.rows, filter.rows + 16, filter.rows + 32, filter.rows + 48};
      for (Filter::Row& row : filter.coefficients) std::ranges::copy(noise(64, random), row.by_output.begin());
      std::array<std::array<float, Filter::kMostOutputs>, 2> outs{};
      filter.run({windows[0].data(), outs[0].data()}, {windows[1].data(), outs[1].data()});
      for (const std::size_t channel : {0, 1}) {
        const std::vector<float>& window = windows[channel];
        for (std::size_t n = 0; n < outputs; ++n) {
          double sum = 0;
          for (std::size_t row = 0; row < filter.rows; ++row)
            sum += double{filter.coefficients[row].by_output[n]} * window[filter.starts[n / 16] + n % 16 + row];
          ASSERT_NEAR(outs[channel][n], sum, 1e-5);
        }
      }
    }
  });
}

TEST(Levels, AreRoundedToEvenAndClippedAndNotANumberIsSilence) {
  for_each_processor([] {
    constexpr float kStep = 1.0F / (1 << 23);
    Random random(2);
    std::vector<float> samples{NAN, INFINITY, -INFINITY, 1, -1, 2, -2, kStep / 2, kStep * 1.5F, -kStep * 2.5F};
    std::ranges::copy(noise(4096 - samples.size(), random), std::back_inserter(samples));
    std::vector<std::uint32_t> levels(samples.size());
    to_levels(samples.data(), levels.data(), samples.size());
    const std::vector<std::int32_t> with_signs(levels.begin(), levels.end());
    std::vector<float> back(samples.size());
    to_samples(with_signs.data(), back.data(), samples.size());
    for (std::size_t n = 0; n < samples.size(); ++n) {
      const float plain = std::isnan(samples[n]) ? 0 : std::rint(std::clamp(samples[n], -1.0F, 1 - kStep) / kStep);
      ASSERT_EQ(with_signs[n], static_cast<std::int32_t>(plain)) << samples[n];
      ASSERT_EQ(back[n], plain * kStep);
    }
  });
}

}  // namespace
}  // namespace corvane::media
