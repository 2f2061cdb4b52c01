#include "media/fractional_delay.hpp"

#include <numbers>
#include <numeric>

namespace corvane::media {

Shares shares_at(SampleTime sample, Duration lag) {
  constexpr int kReach = std::tuple_size_v<decltype(Shares::weights)> / 2;
  const double position = seconds(lag) * kSampleRate;
  const double whole = std::floor(position);
  const double fraction = std::max(position - whole, 1e-9);
  Shares shares{sample + static_cast<std::int64_t>(whole) + 1 - kReach};

  // Lanczos's kernel. From tap to tap, the sinc's sine only changes its sign, and the sum's scale is divided out.
  for (int tap = 0; tap < 2 * kReach; ++tap) {
    const double distance = tap + 1 - kReach - fraction;
    shares.weights[tap] =
        (tap % 2 == 0 ? 1 : -1) * std::sin(std::numbers::pi * distance / kReach) / (distance * distance);
  }
  const double sum = std::accumulate(shares.weights.begin(), shares.weights.end(), 0.0);
  // Samples that are drawn closer together, or further apart, must add up to the same level.
  const double gain = lag > 0ns ? 1 - kOutputSlew : 1 + kOutputSlew;
  for (double& weight : shares.weights) weight *= gain / sum;
  return shares;
}

}  // namespace corvane::media
