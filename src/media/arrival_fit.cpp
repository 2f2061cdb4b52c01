#include "media/arrival_fit.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace corvane::media {
namespace {

/// A crystal's rate follows its temperature, so older points say little.
constexpr double kLongestMemory = 60;

constexpr double kLeastTolerance = 100e-6;
constexpr double kJittersTolerated = 6;

/// So many points in a row above the line are a change, and not a busy sender.
constexpr std::size_t kLatePoints = 6;

/// Either end of a line may be out by this share of the scatter, and by more while it has few points.
constexpr double kEndError = 0.25;
constexpr double kEndErrorOfFew = 20;

/// Lines through so many of the newest points show a change of rate.
constexpr std::array<std::size_t, 3> kShortFits{10, 30, 100};

/// A sender of longer bursts is taken to be on a timer from the start. Another's first ramp costs too little.
constexpr double kLongBurst = 2.5e-3;

/// A smaller step of the lag does not show a timer.
constexpr double kLeastReturn = 200e-6;

/// Crystals differ by no more. So small a slope is followed at once: if it is a ramp, nobody hears that.
constexpr double kCrystals = 200e-6;

/// The line under a sawtooth follows a ramp for two teeth. Least squares is believed if it is this much nearer 48 kHz.
constexpr double kNearer = 20e-6;

/// A rate that has been proved so many times too far off is wrong, though the line rests on one ramp.
constexpr double kBeyondDoubt = 1.5;

/// A lag that moves by less than so many times its spread may only have slipped.
constexpr double kStraight = 6;

/// The first ramps have shown the troughs by then.
constexpr double kTroughsFound = 20;

double end_error(double scatter, std::size_t points) {
  return scatter * (kEndError + kEndErrorOfFew / static_cast<double>(points));
}

double upper_quartile(std::span<double> values) {
  const auto place = values.begin() + std::ssize(values) * 3 / 4;
  std::ranges::nth_element(values, place);
  return *place;
}

}  // namespace

double ArrivalFit::slope_of(std::span<const Point> points) {
  double mean_time = 0;
  for (const Point point : points) mean_time += point.time / static_cast<double>(points.size());
  double products = 0;
  double squares = 0;
  for (const Point point : points) {
    products += (point.time - mean_time) * (point.lag - points.front().lag);
    squares += (point.time - mean_time) * (point.time - mean_time);
  }
  return products / squares;
}

void ArrivalFit::add(Point point, double burst) {
  const bool shows_a_timer = burst >= kLongBurst || is_return(point, burst);
  last_ = point;
  if (shows_a_timer) timer_seen_at_ = point.time;
  const bool is_on_a_timer = shows_a_timer || (tooth_ > 0 && point.time - timer_seen_at_ < kLongestMemory);
  tooth_ = is_on_a_timer ? tooth_of(burst) : 0;
  const auto is_recent = [&](Point it) { return it.time > point.time - kLongestMemory; };
  const auto stale = std::find_if(points_.begin(), points_.begin() + count_, is_recent) - points_.begin();
  drop(std::max({static_cast<std::size_t>(stale), points_before_step(point), count_ / kMostPoints}));
  if (count_ > 0 && point.time <= points_[count_ - 1].time) return;
  points_[count_++] = point;
  if (count_ < kFewestPoints) {
    if (count_ == 1 || point.lag < lag_at(point.time)) at_ = point;
    line_ = {};
    above_the_troughs_ = 0;
    return;
  }
  line_ = fit(newest(count_));
  if (tooth_ == 0) forget_former_rate();
  tolerance_ = kLeastTolerance + kJittersTolerated * jitter();
  tooth_ == 0 ? follow_line(point) : follow_sawtooth(point);
}

bool ArrivalFit::is_return(Point next, double burst) const {
  const double step = last_ ? std::abs(next.lag - last_->lag - rate_ * (next.time - last_->time)) : 0;
  return step > kLeastReturn && step <= tooth_of(burst);
}

void ArrivalFit::follow_line(Point last) {
  const double on_line = last.lag - line_.residual(last) + above_the_troughs_;
  const double error = std::min(line_.scatter, end_error(line_.scatter, count_));
  at_ = {last.time, std::clamp(lag_at(last.time), on_line - error, on_line + error)};
  rate_ = std::clamp(rate_, line_.slope - line_.slope_error, line_.slope + line_.slope_error);
}

// No timer spreads the lags by more than a tooth. So a rate that would is wrong, and one that would not may be right.
void ArrivalFit::follow_sawtooth(Point last) {
  const auto fits = [&](double rate) { return spread_about(rate) <= tooth_ + kLeastTolerance; };
  const double by_line = std::clamp(rate_, line_.slope - line_.slope_error, line_.slope + line_.slope_error);
  double rate = by_line;
  if (fits(proved_rate_)) {
    rate = std::clamp(by_line, proved_rate_ - kCrystals, proved_rate_ + kCrystals);
    const double by_squares = slope_of(newest(count_));
    if (std::abs(by_squares - proved_rate_) + kNearer < std::abs(rate - proved_rate_)) rate = by_squares;
    if (!fits(rate)) rate = proved_rate_;
  } else {
    if (!fits(rate)) rate = slope_of(newest(count_));
    while (!fits(rate) && count_ >= 2 * kFewestPoints) {
      drop(count_ / 4);
      rate = slope_of(newest(count_));
      line_ = fit(newest(count_));
    }
    const double rise = (rate - proved_rate_) * (last.time - points_.front().time);
    // A step of the lag is no rate: no line fits the points about it, and the old rate fits those after it.
    const bool may_be_slips = !fits(rate) || fits(proved_rate_) || std::abs(rise) < kStraight * spread_about(rate);
    if (may_be_slips) rate = std::clamp(by_line, proved_rate_ - kCrystals, proved_rate_ + kCrystals);
    if (!may_be_slips) proved_rate_ = rate;
  }

  double trough = std::numeric_limits<double>::max();
  for (const Point point : newest(count_).first(count_ - 1))
    trough = std::min(trough, point.lag + rate * (last.time - point.time));
  const bool is_new_trough = last.lag < trough - tooth_ / 4 || last.time - points_.front().time < kTroughsFound;
  trough = std::min(trough, last.lag);
  const double expected = lag_at(last.time);
  if (is_new_trough) above_the_troughs_ = std::clamp(expected - trough, 0.0, tooth_);
  const double error = std::min(line_.scatter, end_error(line_.scatter, count_));
  const double wanted = trough + above_the_troughs_;
  at_ = {last.time, std::clamp(expected, wanted - error, wanted + error)};
  rate_ = rate;
}

/// The latest tenth of the points is left out, as a busy sender may have made them late.
double ArrivalFit::spread_about(double rate) {
  const std::span residuals = std::span(sorted_).first(count_);
  std::ranges::transform(newest(count_), residuals.begin(), [&](Point it) { return it.lag - rate * it.time; });
  const auto high = residuals.end() - 1 - std::max<std::ptrdiff_t>(std::ssize(residuals) / 10, 1);
  std::ranges::nth_element(residuals, high);
  return *high - std::ranges::min(residuals);
}

bool ArrivalFit::is_rate_within(double most) const {
  return (tooth_ == 0 || std::abs(proved_rate_) <= most) && std::abs(line_.slope) + line_.slope_error <= most;
}

bool ArrivalFit::is_rate_beyond(double most) const {
  if (tooth_ > 0 && std::abs(proved_rate_) <= most) return false;
  return std::abs(line_.slope) - line_.slope_error > most ||
         (tooth_ > 0 && std::abs(proved_rate_) > kBeyondDoubt * most);
}

std::size_t ArrivalFit::points_before_step(Point next) const {
  if (count_ < kFewestPoints) return 0;
  if (line_.residual(next) < -tolerance_ - tooth_) return count_;
  const std::span<const Point> last = newest(std::min(count_, kLatePoints) - 1);
  const auto is_late = [&](Point it) { return line_.residual(it) > tolerance_ + tooth_; };
  return is_late(next) && std::ranges::all_of(last, is_late) ? count_ - last.size() : 0;
}

void ArrivalFit::forget_former_rate() {
  for (const std::size_t count : kShortFits) {
    if (count >= count_) return;
    const std::span<const Point> points = newest(count);
    const Line recent = fit(points);
    const double proved = std::abs(recent.slope - line_.slope) - recent.slope_error;
    if (proved * (points.back().time - points.front().time) <= kLeastTolerance) continue;
    line_ = recent;
    return drop(count_ - count);
  }
}

void ArrivalFit::drop(std::size_t oldest) {
  std::shift_left(points_.begin(), points_.begin() + count_, static_cast<std::ptrdiff_t>(oldest));
  count_ -= oldest;
}

/// Of all the lines under the points, one edge of their convex hull is the nearest to them in sum.
ArrivalFit::Line ArrivalFit::fit(std::span<const Point> points) {
  const auto joining = [](Point from, Point to) { return Line{from, (to.lag - from.lag) / (to.time - from.time)}; };
  std::size_t size = 0;
  double mean_time = 0;
  for (const Point point : points) {
    while (size >= 2 && joining(hull_[size - 2], hull_[size - 1]).residual(point) <= 0) --size;
    hull_[size++] = point;
    mean_time += point.time / static_cast<double>(points.size());
  }
  std::size_t end = 1;
  while (end + 1 < size && hull_[end].time < mean_time) ++end;
  Line line = joining(hull_[end - 1], hull_[end]);
  std::ranges::transform(points, sorted_.begin(), [&](Point it) { return std::abs(line.residual(it)); });
  line.scatter = upper_quartile(std::span(sorted_).first(points.size()));
  line.slope_error = 2 * end_error(line.scatter, points.size()) / (points.back().time - points.front().time);
  return line;
}

/// From each point to the next, so that a line which fits badly adds little.
double ArrivalFit::jitter() {
  for (std::size_t each = 1; each < count_; ++each)
    sorted_[each - 1] = std::abs(line_.residual(points_[each]) - line_.residual(points_[each - 1]));
  return upper_quartile(std::span(sorted_).first(count_ - 1));
}

}  // namespace corvane::media
