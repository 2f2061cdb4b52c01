#include "media/feed_tracker.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "base/wrap.hpp"

namespace corvane::media {
namespace {

constexpr double kRate = kSampleRate;
constexpr double kSegmentSeconds = FeedBuffer::kSegmentSamples / kRate;

/// A sender that is further from 48 kHz has another sample rate, and would sound at the wrong pitch.
constexpr double kMostRateError = 0.01;

/// Beyond the present one, so that the second lane can go on through a stall of the first.
constexpr std::int64_t kSegmentsAhead = 2;

constexpr Duration kSilence = 100ms;
constexpr Duration kAbsence = 500ms;

/// A busy sender may pause for so long.
constexpr Duration kWithinABurst = 10ms;

/// A feed that comes this much earlier than usual, for so many windows, jumps to its new delay.
constexpr double kMostEarlySeconds = 0.05;
constexpr int kWindowsEarly = 4;

/// One that is this late has stalled, and is catching up, unless it gains less than kCatchingUp in so many windows.
constexpr double kStalled = 3e-3;
constexpr double kCatchingUp = 5e-3;
constexpr int kWindowsLate = 10;
constexpr int kWindowsTooLate = 3;  // if it is too late to play

/// Lags that rise along a line for so many windows, and by so many times a burst or their spread about it, are a rate.
/// A sender with xruns makes a staircase too, so a short one must have many even steps.
struct Ramp {
  std::size_t windows = 0;
  double straightness = 0;
};
constexpr std::array<Ramp, 7> kRamps{{{600, 2}, {300, 2}, {100, 4}, {50, 6}, {25, 7}, {10, 8}, {5, 8}}};
constexpr double kUneven = 2;  // times as much, for more spread than a timer explains

/// A run of slips can be as straight as any clock. So a ramp that would silence a feed which is still in time must last
/// so many windows, unless it is as steep as that of another sample rate.
constexpr std::size_t kWindowsOfSlips = 25;
constexpr double kAnotherRate = 0.06;

constexpr double kUnknown = std::numeric_limits<double>::max();

/// A jump back leaves a gap of its own length, so that nothing plays twice. To time a new run is quicker than this.
constexpr double kLongestJumpBack = 0.5;

/// Legs that are further apart for so many windows have paths of different lengths.
constexpr double kSamePath = 200e-6;
constexpr int kWindowsApart = 3;

/// Of LegState::missed_lately, in each window. So it is about what the last second missed.
constexpr double kFading = 0.9;
constexpr double kMostMissed = 0.01 * kRate;

}  // namespace

void FeedTracker::set_range(FeedBufferRange range, ShowTime now) {
  if (std::exchange(range_, range) == range || !buffered_) return;
  const PerLeg<bool> is_whole = status(now).is_whole;
  const Duration before = *std::exchange(buffered_, choose_buffer());
  if (*buffered_ > before && !is_whole.red && !is_whole.blue) jump();
}

bool FeedTracker::hear(Leg leg, std::uint32_t timestamp, std::size_t frames, ShowTime arrived, bool may_lead) {
  if (is_run_over_ && !may_lead) return false;
  if (is_run_over_) begin_run(timestamp, arrived);
  const double time = seconds(arrived - time_of(origin_));
  const auto expected = static_cast<std::int64_t>((time - usual_lag_) * kRate);
  const std::int64_t first = extend(timestamp - first_timestamp_, expected);
  const std::int64_t end = first + static_cast<std::int64_t>(frames);
  const double lag = time - static_cast<double>(end) / kRate;
  const double late = lag - usual_lag_;
  if (late < -seconds(FeedBuffer::kMostEarly) || late > seconds(FeedBuffer::kMostLate)) {
    is_run_over_ = may_lead && arrived - last_kept_ > kSilence;
    return false;
  }
  if (!legs_.red.quickest && !legs_.blue.quickest) window_first_heard_ = arrived;
  last_kept_ = std::max(last_kept_, arrived);
  slowest_ = std::max(slowest_, time - static_cast<double>(first) / kRate);
  LegState& own = legs_[leg];
  own.slowest = std::max(own.slowest, time - static_cast<double>(first) / kRate - usual_lag_);
  if (!own.quickest || lag < own.quickest->lag) own.quickest = {time, lag};

  // A packet that was overtaken makes good the hole that it left.
  const bool has_resumed = !own.heard || arrived - *own.heard > kAbsence;
  const std::int64_t hole = has_resumed ? 0 : std::max(first - own.end, first - end);
  const bool is_late = buffered_ && lag > read_lag_;
  own.missed_lately = std::max(own.missed_lately + static_cast<double>(hole + (is_late ? end - first : 0)), 0.0);
  own.end = has_resumed ? end : std::max(own.end, end);
  own.heard = arrived;
  return true;
}

void FeedTracker::begin_run(std::uint32_t timestamp, ShowTime arrived) {
  run_ = std::max(run_ + 1, 1U);
  is_run_over_ = false;
  first_timestamp_ = timestamp;
  origin_ = sample_at(arrived);
  last_kept_ = arrived;
  usual_lag_ = slowest_ = 0;
  legs_ = {};
  windows_early_ = windows_late_ = 0;
  bursts_.fill(kUnknown);
  history_.clear();
  fit_.clear(std::exchange(wrong_rate_, 0));
  buffered_.reset();
}

void FeedTracker::advance(ShowTime now, bool may_play) {
  window_ = sample_at(now).n / FeedBuffer::kSegmentSamples;
  if ((legs_.red.quickest || legs_.blue.quickest) && !may_cut_a_burst(now)) end_window();
  if (is_run_over_) buffered_.reset();
  if (!is_run_over_ && !buffered_ && may_play && fit_.is_rate_within(kMostRateError)) start_playing(now);
  if (buffered_) plan_until(window_ + 1 + kSegmentsAhead, now);
}

/// Only a burst's last packet shows the clock. So a window that has just the start of one runs on into the next.
bool FeedTracker::may_cut_a_burst(ShowTime now) const {
  const Duration span = last_kept_ - window_first_heard_;
  if (now - last_kept_ > kWithinABurst || span > FeedBuffer::kSegment / 2) return false;
  return std::ranges::any_of(kLegs, [&](Leg leg) {
    const LegState& own = legs_[leg];
    return own.quickest && own.slowest + usual_lag_ - own.quickest->lag > seconds(span);
  });
}

void FeedTracker::end_window() {
  const bool is_red =
      !legs_.blue.quickest || (legs_.red.quickest && legs_.red.quickest->lag <= legs_.blue.quickest->lag);
  const Leg quickest = is_red ? Leg::red : Leg::blue;
  std::shift_right(spreads_.begin(), spreads_.end(), 1);
  spreads_.front() = slowest_ - legs_[quickest].quickest->lag;
  std::shift_right(bursts_.begin(), bursts_.end(), 1);
  bursts_.front() = legs_[quickest].slowest + usual_lag_ - legs_[quickest].quickest->lag;

  if (buffered_) {
    follow_clock(quickest);
    if (fit_.is_rate_beyond(kMostRateError)) wrong_rate_ = fit_.rate();
    is_run_over_ |= wrong_rate_ != 0;
  } else {
    fit_.add(point_of_window(), burst());
    usual_lag_ = legs_[quickest].quickest->lag;
  }

  slowest_ = usual_lag_ - seconds(FeedBuffer::kMostEarly);
  for (const Leg leg : kLegs) {
    legs_[leg].quickest.reset();
    legs_[leg].slowest = LegState{}.slowest;
    legs_[leg].missed_lately *= kFading;
  }
}

/// A stall makes a window's spread longer than the sender's burst, and a window's end may cut one short.
double FeedTracker::burst() const {
  std::array bursts = bursts_;
  std::ranges::sort(bursts);
  return bursts[1] == kUnknown ? bursts[0] : bursts[1];
}

/// A window that is far from the estimate says nothing of the clock. Several in a row are a step of the lag.
void FeedTracker::follow_clock(Leg quickest) {
  const double lag = legs_[quickest].quickest->lag;
  if (history_.size() == history_.capacity()) history_.erase(history_.begin());
  history_.push_back(*legs_[quickest].quickest);
  double late = lag - usual_lag_;
  windows_early_ = late < -kMostEarlySeconds - fit_.tooth() ? windows_early_ + 1 : 0;
  // A leg whose longer path fits in the buffer is not late.
  if (late <= seconds(*buffered_)) late -= std::max(legs_[quickest].extra_lag, 0.0);
  late -= fit_.tooth();
  windows_late_ = late <= kStalled || late < latest_ - kCatchingUp ? 0 : windows_late_ + 1;
  latest_ = windows_late_ == 0 ? late : std::max(latest_, late);
  const bool is_too_late = lag > read_lag_ + room_;
  if (windows_late_ >= kWindowsTooLate && has_slowed(is_too_late)) {
    follow_step(quickest, is_too_late);
  } else if (windows_early_ >= kWindowsEarly || windows_late_ >= (is_too_late ? kWindowsTooLate : kWindowsLate)) {
    follow_step(quickest, windows_early_ > 0 || is_too_late);
  } else if (windows_early_ == 0 && late <= kStalled) {
    const double rate = fit_.rate();
    fit_.add(point_of_window(), burst());
    if (rate > kMostRateError || fit_.rate() <= kMostRateError) return;
    // The fit may have only the few points since a step, so the history judges.
    fit_.set_rate(rate);
    has_slowed(is_too_late);
    follow_step(quickest, is_too_late);
  }
}

/// A clock that has become slower makes each window later than the last, and no step of the lag mends that. True once
/// the fit has its new rate.
bool FeedTracker::has_slowed(bool is_too_late) {
  for (const auto [count, straightness] : kRamps) {
    if (count > history_.size() || (count < kWindowsLate && !is_too_late)) continue;
    const std::span points = std::span(history_.data(), history_.size()).last(count);
    const double slope = ArrivalFit::slope_of(points);
    if (count < kWindowsOfSlips && !is_too_late && slope > kMostRateError && slope < kAnotherRate) continue;
    const auto residual = [&](ArrivalFit::Point it) { return it.lag - slope * it.time; };
    const auto [least, most] = std::ranges::minmax(points, {}, residual);
    const double spread = residual(most) - residual(least);
    const double span = points.back().time - points.front().time;
    const double tooth = fit_.tooth() + kStalled / 2;
    const double step = burst() - slope * kSegmentSeconds;  // the slope itself spreads a window's lags
    const bool is_even = spread <= tooth;
    const double least_rise = std::max(tooth + spread, straightness * std::max(spread, step) * (is_even ? 1 : kUneven));
    if ((slope - fit_.rate()) * span <= least_rise) continue;
    fit_.set_rate(slope);
    if (slope - spread / span > kMostRateError) wrong_rate_ = slope;
    return true;
  }
  return false;
}

/// Unless it must jump, the servo glides to the new lag, and until then the show's latency holds what is late.
void FeedTracker::follow_step(Leg quickest, bool must_jump) {
  legs_[other(quickest)].extra_lag -= std::exchange(legs_[quickest].extra_lag, 0);
  fit_.step_to(*legs_[quickest].quickest, burst());
  windows_early_ = windows_late_ = 0;
  latest_ = 0;
  if (must_jump) jump();
}

/// The delay must not change when a leg goes, comes or takes another path. So the leg that is nearer to the estimate
/// counts, and the other's extra lag is learnt from it.
ArrivalFit::Point FeedTracker::point_of_window() {
  const auto point_on = [&](Leg leg) {
    return ArrivalFit::Point{legs_[leg].quickest->time, legs_[leg].quickest->lag - legs_[leg].extra_lag};
  };
  if (!legs_.red.quickest || !legs_.blue.quickest) return point_on(legs_.red.quickest ? Leg::red : Leg::blue);
  const auto error_on = [&](Leg leg) {
    const ArrivalFit::Point point = point_on(leg);
    return fit_.is_empty() ? point.lag : point.lag - fit_.lag_at(point.time);
  };
  const double apart = error_on(Leg::blue) - error_on(Leg::red);
  const bool are_apart = std::abs(apart) > kSamePath;
  const bool takes_nearer = are_apart && !fit_.is_empty();
  const bool is_red = takes_nearer ? std::abs(error_on(Leg::red)) <= std::abs(error_on(Leg::blue)) : apart >= 0;
  const Leg taken = is_red ? Leg::red : Leg::blue;
  LegState& rest = legs_[other(taken)];
  legs_[taken].windows_apart = 0;
  rest.windows_apart = are_apart ? rest.windows_apart + 1 : 0;
  if (rest.windows_apart >= kWindowsApart) {
    rest.extra_lag += is_red ? apart : -apart;
    rest.windows_apart = 0;
  }
  return point_on(taken);
}

Duration FeedTracker::choose_buffer() const {
  std::array spreads = spreads_;
  std::ranges::sort(spreads);
  // A timer's sawtooth may have been seen only near its trough.
  const double spread = spreads[spreads.size() / 2];
  const Duration needed = from_seconds(std::max(1.5 * spread, spread + fit_.tooth())) + kShortestFeedBuffer;
  Duration buffered = range_.least;
  while (buffered < needed && 2 * buffered <= range_.most) buffered *= 2;
  return buffered;
}

/// At the start of the next segment to be planned.
double FeedTracker::wanted_lag() const { return fit_.lag_at(time_of_segment(next_segment_)) + seconds(*buffered_); }

void FeedTracker::start_playing(ShowTime now) {
  buffered_ = choose_buffer();
  next_segment_ = std::max(next_segment_, window_);
  plays_from_ = sample_at(now);
  servo_ = {wanted_lag(), fit_.rate()};
}

/// At least a packet is left out, so that the break is reported as a gap.
void FeedTracker::jump() {
  const double back = std::max(wanted_lag() - servo_.lag(), 0.0);
  is_run_over_ |= back > kLongestJumpBack;
  const SampleTime from = std::max(plays_from_, SampleTime{next_segment_ * FeedBuffer::kSegmentSamples});
  plays_from_ = {from.n + samples_in(from_seconds(back) + 1ms)};
  servo_ = {wanted_lag(), fit_.rate()};
}

double FeedTracker::time_of_segment(std::int64_t number) const {
  return static_cast<double>(number * FeedBuffer::kSegmentSamples - origin_.n) / kRate;
}

void FeedTracker::plan_until(std::int64_t end, ShowTime now) {
  const std::int64_t oldest = sample_at(now - FeedBuffer::kMostLate).n / FeedBuffer::kSegmentSamples;
  if (next_segment_ < oldest) {
    servo_.coast(static_cast<double>(oldest - next_segment_) * kSegmentSeconds);
    next_segment_ = oldest;
  }
  for (; next_segment_ < end; ++next_segment_) {
    const double rate = std::clamp(fit_.rate(), -kMostRateError, kMostRateError);
    const FeedServo::Course course = servo_.steer(wanted_lag(), rate, kSegmentSeconds);
    const double behind = course.lag * kRate;
    const double whole = std::ceil(behind);
    const std::int64_t since_origin = next_segment_ * FeedBuffer::kSegmentSamples - origin_.n;
    const FeedBuffer::Place start =
        FeedBuffer::Place{run_, first_timestamp_} + (since_origin - static_cast<std::int64_t>(whole));
    buffer_.plan(next_segment_, {start, whole - behind, 1 - course.rate, -course.acceleration / (2 * kRate)},
                 plays_from_);
    read_lag_ = course.lag - course.rate * kSegmentsAhead * kSegmentSeconds;
  }
  usual_lag_ = fit_.lag_at(time_of_segment(window_));
}

bool FeedTracker::is_lost(FeedBuffer::Place missing, ShowTime now, bool is_overdue) const {
  if (missing.run != run_ || is_run_over_) return true;
  const auto has_passed = [&](Leg leg) {
    return legs_[leg].heard && extend(missing.timestamp - first_timestamp_, legs_[leg].end) < legs_[leg].end;
  };
  const auto is_silent = [&](Leg leg) { return !legs_[leg].heard || now - *legs_[leg].heard > kSilence; };
  return std::ranges::any_of(kLegs, [&](Leg leg) {
    return has_passed(leg) && (is_overdue || has_passed(other(leg)) || is_silent(other(leg)));
  });
}

FeedStatus FeedTracker::status(ShowTime now) const {
  FeedStatus status;
  if (run_ == 0 || now - last_kept_ > kAbsence) return status;
  status.state = buffered_                             ? FeedState::playing
                 : fit_.is_rate_beyond(kMostRateError) ? FeedState::wrong_rate
                                                       : FeedState::timing;
  status.drift = from_seconds(fit_.rate());
  status.buffer = buffered_.value_or(0ns);
  for (const Leg leg : kLegs) {
    const LegState& own = legs_[leg];
    status.is_whole[leg] = own.heard && last_kept_ - *own.heard <= kAbsence && own.missed_lately <= kMostMissed;
  }
  return status;
}

}  // namespace corvane::media
