#include "media/rate_watch.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "media/sample_time.hpp"

namespace corvane::media {
namespace {

constexpr Duration kShortWindow = 100ms;
constexpr Duration kLongWindow = 500ms;
constexpr int kStepsOfAWrongRate = 3;

/// Not 50 kHz, which has the pace of a sender that is catching up.
constexpr std::array kUsualRates{8'000,  11'025, 12'000, 16'000, 22'050,  24'000, 32'000,
                                 44'100, 64'000, 88'200, 96'000, 176'400, 192'000};

/// In a long window, 44.1 kHz drifts by 41 ms, and no crystal by 1 ms.
constexpr Duration kMostDrift = 20ms;
constexpr Duration kMostJitter = 5ms;
/// A sender that is catching up after a stall gains less than this in a long window.
constexpr Duration kMostCatchingUp = 200ms;

/// A receiver may first hear a sender while it catches up, and cannot know how far behind it was. So it may gain this
/// much unexplained, and so many times more at the gentle pace that senders use for a long stall. ffmpeg's is 5%.
constexpr Duration kMostLead = 250ms;
constexpr int kGentleShare = 20;
constexpr double kGentleSlope = -0.07;

bool is_near(double slope, double other, double share) { return std::abs(slope - other) <= share * std::abs(other); }

}  // namespace

std::optional<RateWatch::Step> RateWatch::Windows::add(Point point, Duration length) {
  if (began_ && std::chrono::abs(point.at - *began_) < length) {
    if (point.age < quickest_.age) quickest_ = point;
    return std::nullopt;
  }
  std::optional<Step> step;
  if (before_) step = {std::max<Duration>(quickest_.at - before_->at, 1ms), quickest_.age - before_->age};
  if (began_) before_ = quickest_;
  began_ = point.at;
  quickest_ = point;
  return step;
}

void RateWatch::hear(const wire::RtpHeader& header, ShowTime arrival) {
  // Only forged timestamps could run up such a count.
  if (!last_ || last_->ssrc != header.ssrc || std::abs(samples_) > samples_in(24h) * 3650) {
    *this = {};
    last_ = header;
    began_ = arrival;
  }
  samples_ += static_cast<std::int32_t>(header.timestamp - last_->timestamp);
  last_ = header;
  const Point point{arrival, arrival - began_ - (time_of({samples_}) - ShowTime{})};
  if (const auto step = short_.add(point, kShortWindow); step && !has_kept_time_) look_for_usual_rate(*step);
  if (const auto step = long_.add(point, kLongWindow)) follow_drift(*step, long_.least_age());
}

// No stall keeps just the pace of another usual rate from a sender's start, so that needs no long wait.
void RateWatch::look_for_usual_rate(Step step) {
  if (steps_in_run_ == 0 || !is_near(step.slope(), run_.slope(), 0.5)) {
    run_ = {};
    steps_in_run_ = 0;
  }
  run_ = {run_.time + step.time, run_.drift + step.drift};
  steps_in_run_ = std::min(steps_in_run_ + 1, kStepsOfAWrongRate);
  if (steps_in_run_ < kStepsOfAWrongRate || (run_.drift < kMostDrift && run_.drift > -4 * kMostDrift)) return;
  for (const int rate : kUsualRates) {
    const double slope = 1 - static_cast<double>(rate) / kSampleRate;
    if (is_near(run_.slope(), slope, 1.0 / 12)) usual_slope_ = slope;
  }
}

void RateWatch::follow_drift(Step step, Duration age) {
  if (usual_slope_ && !is_near(step.slope(), *usual_slope_, 0.5)) usual_slope_.reset();
  has_kept_time_ |= std::chrono::abs(step.drift) <= kMostJitter;

  const int sign = step.drift > kMostDrift ? 1 : step.drift < -kMostJitter ? -1 : 0;
  drifts_ = std::clamp(sign * drifts_ > 0 ? drifts_ + sign : sign, -kStepsOfAWrongRate, kStepsOfAWrongRate);
  leaps_ = step.drift < -kMostCatchingUp ? std::min(leaps_ + 1, kStepsOfAWrongRate) : 0;
  has_slipped_adrift_ &= drifts_ != 0;

  const Duration gain = best_age_.value_or(age - step.drift) - age;
  best_age_ = age + std::min(gain, 0ns);
  steps_without_gain_ = sign < 0 ? 0 : std::min(steps_without_gain_ + 1, 2);
  if (steps_without_gain_ == 2) lead_ = {};
  // One burst is no rate, however long.
  if (sign < 0 && gain > 0ns)
    lead_ += step.slope() > kGentleSlope ? gain / kGentleShare : std::min(gain, kMostLead / 3);
}

bool RateWatch::has_wrong_rate() const {
  const bool is_fast = leaps_ == kStepsOfAWrongRate || (drifts_ == -kStepsOfAWrongRate && lead_ > kMostLead);
  return usual_slope_ || (has_slipped_adrift_ && (is_fast || drifts_ == kStepsOfAWrongRate));
}

}  // namespace corvane::media
