#include "native/card_rate_meter.hpp"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <span>

namespace corvane::native {
namespace {

/// By the crystal, so that the periods with which a server catches up fall in one block.
constexpr Duration kBlock = 50ms;

constexpr std::size_t kFewestSteps = 4;

/// If so few of the newest points disagree with all of them by so much more than the doubts, the rate has changed.
constexpr std::array<std::pair<std::size_t, double>, 2> kChanges{{{40, 60e-6}, {9, 400e-6}}};

/// A step that is so many times further from the line than is usual, and so many seconds, is lost time.
constexpr double kOutlier = 5;
constexpr double kLeastOutlier = 20e-6;

/// In seconds. No host times a period better.
constexpr double kLeastScatter = 2e-6;

double median_of(auto values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

/// A least-squares slope that is shared by several runs of points, each with an offset of its own.
class PooledLine {
 public:
  void add(double x, double y) {
    const double dx = x - mean_x_;
    const double dy = y - mean_y_;
    steps_ += run_ > 0 ? 1 : 0;
    ++run_;
    mean_x_ += dx / run_;
    mean_y_ += dy / run_;
    xx_ += dx * (x - mean_x_);
    xy_ += dx * (y - mean_y_);
    yy_ += dy * (y - mean_y_);
  }
  void end_run() { run_ = mean_x_ = mean_y_ = 0; }

  std::size_t steps() const { return steps_; }
  double slope() const { return xy_ / xx_; }

  /// Three standard errors, and many more while the scatter itself rests on few points.
  double doubt() const {
    const auto freedom = static_cast<double>(steps_ - 1);
    const double scatter = std::sqrt(std::max(0.0, yy_ - xy_ * slope()) / freedom);
    return (3 + 20 / freedom) * std::max(scatter, kLeastScatter) / std::sqrt(xx_);
  }

 private:
  std::size_t steps_ = 0;
  double run_ = 0;
  double mean_x_ = 0;
  double mean_y_ = 0;
  double xx_ = 0;
  double xy_ = 0;
  double yy_ = 0;
};

}  // namespace

void CardRateMeter::note_xrun() {
  blocks_near_an_xrun_ = 2;
  points_.back().follows_an_xrun = true;
}

bool CardRateMeter::add(TrueTime now, double span) {
  const bool has_ended_a_block = block_began_ && now - *block_began_ >= kBlock;
  if (has_ended_a_block) end_block();
  const double pace = 1 + (reading_ ? reading_->drift : 0);
  if (!block_began_ || seconds(now - earliest_.at) < (counted_ - earliest_.counted) * pace) earliest_ = {now, counted_};
  block_began_ = block_began_.value_or(now);
  counted_ += span;
  return has_ended_a_block && reading_;
}

void CardRateMeter::end_block() {
  std::shift_left(points_.begin(), points_.end(), 1);
  points_.back() = {earliest_.at, earliest_.counted, blocks_near_an_xrun_ > 0};
  size_ = std::min(size_ + 1, kMostPoints);
  blocks_near_an_xrun_ = std::max(blocks_near_an_xrun_ - 1, 0);
  counted_ -= earliest_.counted;
  block_began_.reset();

  std::optional<Reading> all = fit(size_);
  for (const auto& [count, least] : kChanges) {
    const std::optional<Reading> recent = all && size_ > count ? fit(count) : std::nullopt;
    if (!recent || std::abs(recent->drift - all->drift) < recent->doubt + all->doubt + least) continue;
    size_ = count;
    all = recent;
  }
  if (all) reading_ = all;
}

std::optional<CardRateMeter::Reading> CardRateMeter::fit(std::size_t count) const {
  using Values = boost::container::static_vector<double, kMostPoints>;
  const std::span points = std::span(points_).last(count);
  const auto gain_at = [&](std::size_t n) { return seconds(points[n].at - points[n - 1].at) - points[n].counted; };
  Values drifts;
  for (std::size_t n = 1; n < count; ++n) {
    if (!points[n].follows_an_xrun) drifts.push_back(gain_at(n) / points[n].counted);
  }
  if (drifts.size() < kFewestSteps) return std::nullopt;
  const double usual = median_of(drifts);
  const auto error_at = [&](std::size_t n) { return gain_at(n) - usual * points[n].counted; };
  Values errors;
  for (std::size_t n = 1; n < count; ++n) {
    if (!points[n].follows_an_xrun) errors.push_back(std::abs(error_at(n)));
  }
  const double most_error = std::max(kOutlier * median_of(errors), kLeastOutlier);

  PooledLine line;
  double counted = 0;
  double error = 0;
  double last_error = 0;
  line.add(counted, error);
  for (std::size_t n = 1; n < count; ++n) {
    counted += points[n].counted;
    error += error_at(n);
    const bool is_off = std::abs(error - last_error) > most_error;
    const bool was_only_late = is_off && n + 1 < count && std::abs(error + error_at(n + 1) - last_error) <= most_error;
    if (points[n].follows_an_xrun || (is_off && !was_only_late)) line.end_run();
    if (was_only_late) continue;
    line.add(counted, error);
    last_error = error;
  }
  if (line.steps() < kFewestSteps) return std::nullopt;
  return Reading{usual + line.slope(), line.doubt()};
}

}  // namespace corvane::native
