#include "native/resampler.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numbers>

namespace corvane::native {
namespace {

/// One register of SSE or NEON.
using Floats = float __attribute__((vector_size(16)));
constexpr std::size_t kWidth = sizeof(Floats) / sizeof(float);

/// Rows of the table for one input sample. Cubic interpolation between the rows errs by -140 dB.
constexpr std::size_t kPhases = 64;

constexpr double kKaiserBeta = 12.4;

/// Places are rounded to this part of a sample, so that a rounding error cannot hide a whole number.
constexpr double kGrain = 1.0 / (1 << 24);

Floats load(const float* from) {
  Floats four;
  std::memcpy(&four, from, sizeof four);
  return four;
}

/// The filter falls between the top of the audible band and its mirror image, so that no alias is audible. With this
/// window that takes eight cycles of the difference.
std::size_t taps_for(double from_rate, double lower_rate) {
  const double audible = 20'000 * std::min(1.0, lower_rate / 44'100);
  return 2 * kWidth * static_cast<std::size_t>(std::ceil(from_rate / (lower_rate - 2 * audible)));
}

float dot(const float* left, const float* right, std::size_t count) {
  Floats even{};
  Floats odd{};
  for (std::size_t at = 0; at < count; at += 2 * kWidth) {
    even += load(left + at) * load(right + at);
    odd += load(left + at + kWidth) * load(right + at + kWidth);
  }
  even += odd;
  return (even[0] + even[2]) + (even[1] + even[3]);
}

}  // namespace

Resampler::Resampler(double from_rate, double to_rate)
    : has_equal_rates_(from_rate == to_rate),
      taps_(taps_for(from_rate, std::min(from_rate, to_rate))),
      coefficients_(kMostOut * taps_),
      window_(taps_ + kMostIn) {
  const double cutoff = std::min(1.0, to_rate / from_rate);
  const auto half = static_cast<double>(lookahead());
  const double peak = std::cyl_bessel_i(0, kKaiserBeta);
  // A cubic needs one row before the first phase, and two after the last.
  for (std::size_t row = 0; row < kPhases + 3; ++row) {
    for (std::size_t tap = 0; tap < taps_; ++tap) {
      const double distance = static_cast<double>(tap) + 1 - half - (static_cast<double>(row) - 1) / kPhases;
      const double angle = std::numbers::pi * cutoff * distance;
      const double height = std::sqrt(std::max(0.0, 1 - distance * distance / (half * half)));
      const double sinc = angle == 0 ? 1 : std::sin(angle) / angle;
      table_.push_back(static_cast<float>(cutoff * sinc * std::cyl_bessel_i(0, kKaiserBeta * height) / peak));
    }
  }
}

Resampler::Pass Resampler::plan(double step, std::size_t available, std::size_t wanted) {
  available = std::min(available, kMostIn);
  std::array<double, kMostOut> fractions{};
  for (pass_ = {}; pass_.written < std::min(wanted, kMostOut); ++pass_.written, position_ += step) {
    // The history is as long as the filter, so where the taps start is also how much input they need.
    const double start = std::rint(position_ / kGrain) * kGrain + static_cast<double>(lookahead() + 1);
    const auto needed = static_cast<std::size_t>(start);
    pass_.read = std::min(needed, available);
    if (needed > available) break;
    starts_[pass_.written] = needed;
    fractions[pass_.written] = start - static_cast<double>(needed);
  }
  position_ -= static_cast<double>(pass_.read);
  is_copy_ = has_equal_rates_ && std::ranges::max(fractions) == 0;
  for (std::size_t output = 0; output < pass_.written && !is_copy_; ++output)
    set_coefficients(output, fractions[output]);
  return pass_;
}

// Lagrange's cubic through the four nearest rows.
void Resampler::set_coefficients(std::size_t output, double fraction) {
  const auto row = static_cast<std::size_t>(fraction * kPhases);
  const auto x = static_cast<float>(fraction * kPhases - static_cast<double>(row));
  const std::array weights{-x * (x - 1) * (x - 2) / 6, (x + 1) * (x - 1) * (x - 2) / 2, -(x + 1) * x * (x - 2) / 2,
                           (x + 1) * x * (x - 1) / 6};
  for (std::size_t tap = 0; tap < taps_; tap += kWidth) {
    Floats sum{};
    for (std::size_t each = 0; each < weights.size(); ++each)
      sum += weights[each] * load(&table_[(row + each) * taps_ + tap]);
    std::memcpy(&coefficients_[output * taps_ + tap], &sum, sizeof sum);
  }
}

void Resampler::run(History& history, const float* in, float* out) {
  const auto end = std::copy_n(in, pass_.read, std::ranges::copy(history, window_.begin()).out);
  std::copy(end - std::ssize(history), end, history.begin());
  if (is_copy_) {
    for (std::size_t output = 0; output < pass_.written; ++output)
      out[output] = window_[starts_[output] + lookahead() - 1];
  } else if (std::all_of(window_.begin(), end, [](float sample) { return sample == 0; })) {
    std::fill_n(out, pass_.written, 0.0F);
  } else {
    for (std::size_t output = 0; output < pass_.written; ++output)
      out[output] = dot(&window_[starts_[output]], &coefficients_[output * taps_], taps_);
  }
}

}  // namespace corvane::native
