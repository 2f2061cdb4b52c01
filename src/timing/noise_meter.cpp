#include "timing/noise_meter.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "timing/limits.hpp"

namespace corvane::timing {
namespace {

constexpr std::size_t kLongestAverage = 32;

/// An error of over four standard deviations counts as four, so that an outlier teaches little.
constexpr double kLargestError = 16;

/// One bad stamp, or one change of delay, spoils so many errors. Only more than that is noise.
constexpr int kErrorsOfOnePoint = 3;

/// The average of 32 squares is often this far over the truth by chance.
constexpr double kSignificantRatio = 2;

/// The smaller of two such averages is under the truth as a rule.
constexpr double kMargin = 1.25;

}  // namespace

void NoiseMeter::add(Point inward, Point outward) {
  add(inward_, inward);
  add(outward_, outward);
}

// Any two points lie on a straight line, however noisy they are. A few more may do so by chance.
double NoiseMeter::unmeasured() const {
  const std::size_t errors = inward_.errors;
  if (errors >= (ratio() > 1 ? 7 : 3)) return 0;
  const bool seems_quiet = errors > 0 && std::max(inward_.ratio, outward_.ratio) < 2 * kSignificantRatio;
  return seems_quiet ? kLockedNs / static_cast<double>(errors * errors) : kHoldoverNs;
}

double NoiseMeter::ratio() const {
  const double quieter = std::min(inward_.ratio, outward_.ratio);
  return quieter < kSignificantRatio ? 1 : kMargin * quieter;
}

/// The error is a point's distance from the line between its neighbours, which owes nothing to any model or rate.
void NoiseMeter::add(Direction& direction, Point point) const {
  const auto [first, middle] = direction.before;
  direction.before = {middle, point};
  direction.points = std::min(direction.points + 1, 3);
  direction.surprised = false;
  const double earlier = seconds(middle.at - first.at);
  const double later = seconds(point.at - middle.at);
  if (direction.points < 3 || earlier <= 0 || later <= 0) return;

  const double share = earlier / (earlier + later);
  const double distance = std::abs(middle.ahead - first.ahead - share * (point.ahead - first.ahead));
  const double unexplained = std::max(distance - drift_ppb_ * earlier * later / 2, 0.0);
  learn(direction, square(unexplained) / (variance_ * (1 + square(share) + square(1 - share))));
}

void NoiseMeter::learn(Direction& direction, double error) {
  auto& [before, points, latest, errors, ratio, lately, surprised, quiet] = direction;
  quiet = error < std::min(kLargestError, ratio / kLargestError) ? std::min(quiet + 1, kQuietErrors) : 0;
  lately += (std::min(error, 2 * kLargestError * ratio) - lately) / 3;
  surprised = error > kLargestError * ratio;
  latest[errors++ % latest.size()] = error;
  const auto weight = static_cast<double>(std::min(errors + 1, kLongestAverage));
  const auto is_large = [limit = 4 * ratio](double each) { return each > limit; };
  const bool isolated =
      surprised && errors > latest.size() && std::ranges::count_if(latest, is_large) <= kErrorsOfOnePoint;
  if (!isolated) ratio += (std::min(error, kLargestError * ratio) - ratio) / weight;

  // The average is too slow for a great change. The latest errors limit it, widely enough that chance seldom does.
  if (errors >= latest.size() && (error > 2 * ratio || ratio > kSignificantRatio)) {
    auto sorted = latest;
    const auto median = sorted.begin() + sorted.size() / 2;
    std::nth_element(sorted.begin(), median, sorted.end());
    const double mean = std::accumulate(latest.begin(), latest.end(), 0.0) / static_cast<double>(latest.size());
    ratio = std::clamp(ratio, *median / 2, 8 * mean);
  }
  ratio = std::max(ratio, 1.0);
}

}  // namespace corvane::timing
