#include "timing/sample_clock.hpp"

#include <algorithm>

namespace corvane::timing {
namespace {

/// A little over half a millisecond, so that noise does not renumber back and forth.
constexpr Duration kLongestSlew = 505us;

constexpr Duration kOffCourse = 5us;

/// Towards a very noisy estimate, which may be no better than the clock. So a follower that stalls stays close.
constexpr Duration kNoisy = 100us;
constexpr double kCautiousSlew = 20e-6;

/// A poor estimate's rate may be far out. With an output's own slew, this is still under 1 µs in a millisecond.
constexpr double kWidestPoorRate = 510e-6;
constexpr double kSlowestSlew = 5e-6;

/// A step this small is lost in the noise of the stamps.
constexpr Duration kSameClock = 20ns;

bool is_far_off(const SampleClock::Target& target, const Timeline& present, LocalTime now) {
  return abs(target.time.show_time(now) - present.show_time(now)) > kLongestSlew + target.error + target.leeway;
}

}  // namespace

void SampleClock::follow(const std::optional<Timeline>& clock, const Target& target, LocalTime now) {
  const auto is_with = [&](const Timeline& other) {
    return renumbering_ == 0ns && (!count() || abs(other.show_time(now) - count()->show_time(now)) <= kSameClock);
  };
  const bool too_fast = clock && target.error > kOffCourse && std::abs(clock->rate) > kWidestPoorRate;
  if (!clock || too_fast || is_far_off(target, show_time().value_or(*clock), now) || (separate_ && !is_with(*clock))) {
    renumber(target, now);
    const Timeline time = with_possible_rate(target.time, now);
    return steer_separately(time, target.error > kOffCourse ? slew_towards(time, now) : kFastestSlew, now);
  }
  steering_ = Steering(*clock);
  separate_ = false;
  off_course_until_ = now;
}

void SampleClock::lead_neighbours(const Target& target, LocalTime now) {
  renumber(target, now);
  const Timeline time = with_possible_rate(target.time, now);
  const bool may_be_noise = target.error > kNoisy && abs(behind(time, now)) <= target.error;
  steer_separately(time, may_be_noise ? kCautiousSlew : slew_towards(time, now), now);
}

void SampleClock::follow_neighbour(const Timeline& course, const Target& own, LocalTime now) {
  renumber({course}, now);
  // The course's own slew ends by itself, so this clock does not overshoot if the next issue is lost.
  const bool slews = now < course.slew_ends;
  const Timeline straight = course.slewed(now, slews ? course.rate : course.final_rate);
  steer_separately(straight, slew_towards(straight, now), now);
  if (slews) steering_.end_by(course.slew_ends, course.final_rate);
  // The node's status speaks of its own estimate.
  if (abs(behind(own.time, now)) > kOffCourse) off_course_until_ = std::max(off_course_until_, now + kLeaderTimeout);
}

void SampleClock::begin_on(const Timeline& course) {
  steering_ = Steering(course);
  separate_ = true;
}

Duration SampleClock::behind(const Timeline& time, LocalTime now) const {
  return count() ? time.show_time(now) - show_time()->show_time(now) : 0ns;
}

double SampleClock::slew_towards(const Timeline& time, LocalTime now) const {
  return std::clamp(kWidestPoorRate - (behind(time, now) < 0ns ? -time.rate : time.rate), kSlowestSlew, kFastestSlew);
}

void SampleClock::renumber(const Target& target, LocalTime now) {
  if (count() && is_far_off(target, *show_time(), now))
    renumbering_ += std::chrono::round<std::chrono::milliseconds>(behind(target.time, now));
}

void SampleClock::steer_separately(const Timeline& time, double slew, LocalTime now) {
  separate_ = true;
  steering_.steer_at(slew, {time.anchor, time.reading - renumbering_, time.rate}, now);
  off_course_until_ = abs(behind(time, now)) > kOffCourse ? arrives_at() : now;
}

std::optional<Timeline> SampleClock::show_time() const {
  std::optional<Timeline> time = count();
  if (time) time->reading += renumbering_;
  return time;
}

}  // namespace corvane::timing
