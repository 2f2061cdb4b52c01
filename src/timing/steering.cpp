#include "timing/steering.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {
namespace {

/// An error this small is mostly noise. It is taken out gently, so that a clock which stops being steered, as in a
/// freeze, is left at the averaged rate.
constexpr double kNoiseNs = 30;
constexpr Duration kGentle = 4 * kInterval;
constexpr Duration kGentlePause = kInterval * 3 / 2;

/// Any more is slewed away a stretch at a time. The time that two months would take does not fit in a Duration.
constexpr double kLongestStretchNs = 1e12;

}  // namespace

bool Steering::steer_at(double slew, const Timeline& target, LocalTime now) {
  if (!timeline_) {
    timeline_ = target.slewed(now, target.rate);
    return true;
  }
  const auto behind = [&](LocalTime time) { return nanoseconds(target.show_time(time) - timeline_->show_time(time)); };
  const bool slewing = arrives_at_ != LocalTime::never();
  const bool on_course = std::abs(behind(slewing ? arrives_at_ : now + kInterval)) <= kNoiseNs;
  const double error = std::clamp(behind(now), -kLongestStretchNs, kLongestStretchNs);
  const bool gentle = std::abs(error) <= kNoiseNs;
  const Duration span = gentle ? kGentle : std::max(kInterval, from_nanoseconds(std::abs(error) / slew));
  // A cautious slew gives way once a faster one is allowed, or neighbours that took that would leave it behind.
  const bool is_timely = now < arrives_at_ && arrives_at_ - now <= span + span / 8;
  if (on_course && (slewing ? is_timely : now - timeline_->anchor < kGentlePause)) return false;

  timeline_ = timeline_->slewed(now, target.rate + error / nanoseconds(span));
  timeline_->slew_ends = now + span;
  timeline_->final_rate = target.rate;
  arrives_at_ = gentle ? LocalTime::never() : now + span;
  return true;
}

}  // namespace corvane::timing
