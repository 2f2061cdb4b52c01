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

/// Lagrange's, for a place that is `x` after the second of four points.
std::array<float, 4> cubic_weights(float x) {
  return {-x * (x - 1) * (x - 2) / 6, (x + 1) * (x - 1) * (x - 2) / 2, -(x + 1) * x * (x - 2) / 2,
          (x + 1) * x * (x - 1) / 6};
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
  const auto rounded = [](double place) { return std::rint(place / kGrain) * kGrain; };
  const double first = std::rint(position_);
  is_copy_ =
      has_equal_rates_ && rounded(position_) == first && rounded(position_ + kMostOut * step) == first + kMostOut;
  const auto ahead = static_cast<std::ptrdiff_t>(is_copy_ && is_short_ ? 0 : lookahead());
  for (pass_ = {}; pass_.written < std::min(wanted, kMostOut); ++pass_.written, position_ += step) {
    const double place = rounded(position_);
    const auto before = static_cast<std::ptrdiff_t>(std::floor(place));
    // After a change to the short filter, the first outputs need nothing but the history.
    const auto needed = static_cast<std::size_t>(std::max<std::ptrdiff_t>(before + 1 + ahead, 0));
    pass_.read = std::min(needed, available);
    if (needed > available) break;
    starts_[pass_.written] = taps_ + before + (is_copy_ ? 0 : 1 + ahead - taps_in_use());
    if (!is_copy_) set_coefficients(pass_.written, place - static_cast<double>(before));
  }
  position_ -= static_cast<double>(pass_.read);
  return pass_;
}

std::size_t Resampler::taps_in_use() const { return is_short_ ? 2 * kWidth : taps_; }

void Resampler::set_coefficients(std::size_t output, double fraction) {
  if (is_short_) {
    std::ranges::copy(cubic_weights(static_cast<float>(fraction)),
                      std::fill_n(&coefficients_[output * taps_], kWidth, 0.0F));
    return;
  }
  const auto row = static_cast<std::size_t>(fraction * kPhases);
  const std::array weights = cubic_weights(static_cast<float>(fraction * kPhases - static_cast<double>(row)));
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
    for (std::size_t output = 0; output < pass_.written; ++output) out[output] = window_[starts_[output]];
  } else if (std::all_of(window_.begin(), end, [](float sample) { return sample == 0; })) {
    std::fill_n(out, pass_.written, 0.0F);
  } else {
    for (std::size_t output = 0; output < pass_.written; ++output)
      out[output] = dot(&window_[starts_[output]], &coefficients_[output * taps_], taps_in_use());
  }
}

}  // namespace corvane::native
