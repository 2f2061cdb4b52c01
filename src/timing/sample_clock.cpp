#include "timing/sample_clock.hpp"

namespace corvane::timing {
namespace {

/// A little over half a millisecond, so that noise does not renumber back and forth.
constexpr Duration kLongestSlew = 505us;

constexpr Duration kOffCourse = 5us;

/// A step this small is lost in the noise of the stamps.
constexpr Duration kSameClock = 20ns;

}  // namespace

void SampleClock::follow(const std::optional<Timeline>& clock, const Target& target, LocalTime now) {
  const std::optional<Timeline> present = count() ? show_time() : clock;
  const Duration behind = present ? target.time.show_time(now) - present->show_time(now) : 0ns;
  const bool far_off = abs(behind) > kLongestSlew + target.error;
  const auto is_with = [&](const Timeline& other) {
    return renumbering_ == 0ns && (!count() || abs(other.show_time(now) - count()->show_time(now)) <= kSameClock);
  };
  if (clock && !far_off && (!separate_ || is_with(*clock))) {
    steering_ = Steering(*clock);
    separate_ = false;
    off_course_until_ = now;
    return;
  }
  separate_ = true;
  if (far_off && count()) renumbering_ += std::chrono::round<std::chrono::milliseconds>(behind);
  Timeline wanted = target.time;
  wanted.reading += -renumbering_;
  steering_.steer(wanted, now);
  off_course_until_ = abs(wanted.show_time(now) - count()->show_time(now)) > kOffCourse ? arrives_at() : now;
}

std::optional<Timeline> SampleClock::show_time() const {
  std::optional<Timeline> time = count();
  if (time) time->reading += renumbering_;
  return time;
}

}  // namespace corvane::timing
