#include "media/output_stage.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace corvane::media {
namespace {

constexpr double kHighestSample = 1 - 1.0 / (1 << 23);

}  // namespace

double factor_of(Millibels gain) { return std::pow(10.0, gain / 2000.0); }

void OutputStage::Ramp::aim(double wanted, bool is_ramped) {
  constexpr std::int64_t kSamples = samples_in(kLevelRamp);
  if (wanted != target || !is_ramped) *this = {wanted, (wanted - value()) / kSamples, is_ramped ? kSamples : 0};
}

void OutputStage::set_level(OutputLevel level, bool is_ramped) {
  level_ = level;
  aim(is_ramped);
}

void OutputStage::set_tone(const Tone& tone) {
  tone_left_ = samples_in(tone.length);
  if (tone_left_ > 0) tone_ = tone;
  aim(true);
}

void OutputStage::aim(bool is_ramped) {
  const bool has_tone = tone_left_ > 0;
  gain_.aim(level_.muted || has_tone ? 0 : factor_of(level_.gain) * (level_.inverted ? -1 : 1), is_ramped);
  tone_peak_.aim(level_.muted || !has_tone ? 0 : factor_of(tone_.level), is_ramped);
}

void OutputStage::change(std::span<float> samples) {
  for (float& sample : samples) {
    double changed = sample * gain_.next();
    if (!tone_peak_.is_at(0)) {
      changed += tone_peak_.next() * std::sin(2 * std::numbers::pi / kSampleRate * static_cast<double>(phase_));
      phase_ = (phase_ + tone_.hertz) % kSampleRate;
    }
    sample = static_cast<float>(std::clamp(changed, -1.0, kHighestSample));
    if (tone_left_ > 0 && --tone_left_ == 0) aim(true);
  }
}

}  // namespace corvane::media
