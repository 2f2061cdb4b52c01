#include "media/drift_watch.hpp"

#include <algorithm>
#include <utility>

namespace corvane::media {

bool DriftWatch::hear(Duration age, ShowTime arrival, Duration least_drift) {
  if (!window_began_ || abs(arrival - *window_began_) >= 2 * kWindow) [[unlikely]] {
    *this = {};
    window_began_ = arrival;
    quickest_ = age;
    return true;
  }
  const bool closes = arrival - *window_began_ >= kWindow;
  if (closes) [[unlikely]]
    close_window(least_drift);
  quickest_ = std::min(quickest_, age);
  return closes;
}

std::optional<std::pair<Duration, Duration>> DriftWatch::last_ages() const {
  const Scale& shortest = scales_.front();
  return shortest.closed < 2 ? std::nullopt : std::optional(std::pair(shortest.ages[0], shortest.ages[1]));
}

void DriftWatch::close_window(Duration least_drift) {
  *window_began_ += kWindow;
  const Duration present_age = std::exchange(quickest_, Duration::max());
  Duration age = present_age;
  for (Scale& scale : scales_) {
    std::shift_right(scale.ages.begin(), scale.ages.end(), 1);
    scale.ages[0] = age;
    if (++scale.closed % 2 == 1) break;
    age = std::min(scale.ages[0], scale.ages[1]);
  }
  const Duration last_drift = std::exchange(drift_, {});
  for (std::size_t each = 0; each < scales_.size() && drift_ == 0ns; ++each) {
    drift_ = scales_[each].step(present_age, least_drift) * (1s / kWindow) / (1 << each);
    const bool has_begun = (drift_ > 0ns && last_drift <= 0ns) || (drift_ < 0ns && last_drift >= 0ns);
    if (has_begun) age_before_ = scales_[each].ages.back();
  }
}

/// The mean step from one window to the next, or zero if the steps show no drift.
Duration DriftWatch::Scale::step(Duration present_age, Duration least_drift) const {
  const Duration total = ages.front() - ages.back();
  if (closed < ages.size() || abs(total) < least_drift) return {};
  const Duration mean = total / static_cast<int>(kSteps);
  for (std::size_t each = 0; each < kSteps; ++each) {
    if (abs(ages[each] - ages[each + 1] - mean) > abs(mean) / 2) return {};
  }
  // A long window must not keep the verdict on a clock that has been set right since.
  return abs(present_age - ages.front()) < 3 * abs(mean) ? mean : Duration{};
}

}  // namespace corvane::media
