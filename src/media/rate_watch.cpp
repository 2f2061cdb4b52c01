#include "media/rate_watch.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "media/sample_time.hpp"

namespace corvane::media {
namespace {

/// A pace within one part in this many is right. That is a sixth of a semitone, and a hundred times a poor crystal's
/// error.
constexpr int kTolerance = 100;
constexpr Duration kWindow = 100ms;

/// A sender whose every packet is level is proved this soon.
constexpr Duration kShortestProof = 40ms;
constexpr std::size_t kFewestPackets = 8;
/// Any other needs this many level windows from its start, or twice as many later, when chance has had more tries.
constexpr std::size_t kFewestWindows = 5;

/// Three of these exceed what ffmpeg's sleeps of 10 ms can make of an honest pace.
constexpr Duration kLeastStep = 6ms;
/// A sender that slips further than this may have started again at another rate, which would look like catching up.
/// 50 kHz makes up this much in the time that it takes to show anyway.
constexpr Duration kLongestStall = 40ms;
/// Likewise where the latency hides the stall: a steady catching up that lasts longer is taken for another rate.
constexpr std::size_t kMostWindowsBehind = 10;

}  // namespace

bool RateWatch::Spread::add(Point point) {
  if (count++ == 0) first = point.at;
  least = std::min(least, point.age);
  most = std::max(most, point.age);
  return most - least <= abs(point.at - first) / kTolerance;
}

void RateWatch::hear(Leg leg, const wire::RtpHeader& header, ShowTime arrival) {
  // One leg that takes another SSRC and keeps its timestamps is the same sender. If the other leg follows, it is not.
  bool has_restarted = false;
  if (ssrcs_[leg].value_or(header.ssrc) != header.ssrc) {
    const std::int64_t step = static_cast<std::int32_t>(header.timestamp - *last_timestamp_);
    has_restarted = !ssrcs_[other(leg)] || std::abs(step) > samples_in(kWindow) || std::exchange(has_new_ssrc_, true);
  }
  // Only forged timestamps could run up such a count.
  if (has_restarted || std::abs(samples_) > samples_in(24h) * 3650) *this = {};
  ssrcs_[leg] = header.ssrc;
  if (!last_timestamp_) began_ = window_began_ = quickest_.at = arrival;
  samples_ += static_cast<std::int32_t>(header.timestamp - last_timestamp_.value_or(header.timestamp));
  last_timestamp_ = header.timestamp;
  age_ = arrival - began_ - (time_of({samples_}) - ShowTime{});

  const Point point{arrival, age_};
  Spread& spread = spreads_[leg];
  if (pace_ == Pace::unproved && spread.add(point) && spread.count >= kFewestPackets &&
      arrival - spread.first >= kShortestProof) {
    pace_ = Pace::right;
    usual_age_ = spread.least;
  }
  if (abs(arrival - window_began_) >= kWindow) {
    close_window();
    window_began_ = arrival;
    quickest_ = point;
  } else if (age_ < quickest_.age) {
    quickest_ = point;
  }
}

void RateWatch::note_slip() {
  if (pace_ != Pace::right) return;
  // The sound is broken already, so less evidence is needed than in close_window().
  if (drifts(1)) {
    pace_ = Pace::wrong;
  } else if (abs(age_ - usual_age_) > kLongestStall) {
    *this = {};
  }
}

void RateWatch::close_window() {
  std::shift_right(windows_.begin(), windows_.end(), 1);
  windows_[0] = quickest_;
  closed_ = std::min(closed_ + 1, windows_.size());
  windows_behind_ = quickest_.age > usual_age_ + kLeastStep ? windows_behind_ + 1 : 0;
  if (is_level()) {
    // It rises no faster than a crystal drifts, so that a sender may still make up a stall later.
    usual_age_ = pace_ == Pace::right ? std::min(quickest_.age, usual_age_ + kWindow / 1000) : quickest_.age;
    pace_ = Pace::right;
  } else if (drifts(8) || drifts(3) || (pace_ == Pace::unproved && drifts(1))) {
    pace_ = Pace::wrong;
  }
}

bool RateWatch::is_level() const {
  const std::size_t needed = std::clamp(closed_, kFewestWindows, 2 * kFewestWindows);
  Spread spread;
  return std::ranges::any_of(std::span(windows_).first(closed_),
                             [&](Point point) { return spread.add(point) && spread.count >= needed; });
}

/// Whether the age has moved by three like steps in a row. One stall makes only one step.
bool RateWatch::drifts(std::size_t windows_in_step) const {
  if (closed_ < 4 * windows_in_step) return false;
  const auto age_at = [&](std::size_t step) {
    return std::ranges::min(std::span(windows_).subspan(step * windows_in_step, windows_in_step), {}, &Point::age).age;
  };
  const int sign = age_at(0) > age_at(3) ? 1 : -1;
  const bool is_catching_up = sign < 0 && pace_ == Pace::right && age_at(0) > usual_age_ - 3 * kLeastStep &&
                              windows_behind_ <= kMostWindowsBehind;
  const auto step = [&](std::size_t each) { return sign * (age_at(each) - age_at(each + 1)); };
  const auto [least, most] = std::minmax({step(0), step(1), step(2)});
  const Duration tolerated = kWindow * static_cast<int>(windows_in_step) / kTolerance;
  return !is_catching_up && least > std::max(kLeastStep, tolerated) && most / 3 < least;
}

}  // namespace corvane::media
