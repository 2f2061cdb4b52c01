#include "media/arrival_fit.hpp"

#include <algorithm>
#include <cmath>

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

double end_error(double scatter, std::size_t points) {
  return scatter * (kEndError + kEndErrorOfFew / static_cast<double>(points));
}

double upper_quartile(std::span<double> values) {
  const auto place = values.begin() + std::ssize(values) * 3 / 4;
  std::ranges::nth_element(values, place);
  return *place;
}

}  // namespace

void ArrivalFit::add(Point point) {
  const auto is_recent = [&](Point it) { return it.time > point.time - kLongestMemory; };
  const auto stale = std::find_if(points_.begin(), points_.begin() + count_, is_recent) - points_.begin();
  drop(std::max({static_cast<std::size_t>(stale), points_before_step(point), count_ / kMostPoints}));
  if (count_ > 0 && point.time <= points_[count_ - 1].time) return;
  points_[count_++] = point;
  if (count_ < kFewestPoints) {
    if (count_ == 1 || point.lag < lag_at(point.time)) at_ = point;
    line_ = {};
    return;
  }
  line_ = fit(newest(count_));
  forget_former_rate();
  tolerance_ = kLeastTolerance + kJittersTolerated * jitter();

  const double on_line = point.lag - line_.residual(point);
  const double error = std::min(line_.scatter, end_error(line_.scatter, count_));
  at_ = {point.time, std::clamp(lag_at(point.time), on_line - error, on_line + error)};
  rate_ = std::clamp(rate_, line_.slope - line_.slope_error, line_.slope + line_.slope_error);
}

bool ArrivalFit::is_rate_within(double most) const { return std::abs(line_.slope) + line_.slope_error <= most; }
bool ArrivalFit::is_rate_beyond(double most) const { return std::abs(line_.slope) - line_.slope_error > most; }

std::size_t ArrivalFit::points_before_step(Point next) const {
  if (count_ < kFewestPoints) return 0;
  if (line_.residual(next) < -tolerance_) return count_;
  const std::span<const Point> last = newest(std::min(count_, kLatePoints) - 1);
  const auto is_late = [&](Point it) { return line_.residual(it) > tolerance_; };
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
