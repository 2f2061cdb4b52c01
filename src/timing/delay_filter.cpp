#include "timing/delay_filter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

constexpr int kProof = 3;
constexpr int kLongestAverage = 32;

}  // namespace

DelayFilter::Verdict DelayFilter::add(double round_trip, double slack) {
  const std::optional<double> stray = std::exchange(stray_, std::nullopt);
  if (!least_ || round_trip + slack + 2 * tolerance_ < *least_) {
    least_ = round_trip + slack + tolerance_;
    proven_ = false;
    start_level(round_trip, 0);
    return Verdict::shorter;
  }
  // The first round trips of a link are only as good as its rate, so the level starts from the first exact one.
  if (count_ == 0 && excess(round_trip) <= slack) start_level(round_trip, 0);
  if (std::abs(round_trip - level_) <= tolerance_ + slack) {
    extend_level(round_trip, slack);
    return Verdict::steady;
  }
  if (stray && std::abs(round_trip - *stray) <= tolerance_ + slack) {
    start_level((round_trip + *stray) / 2, 2);
    return Verdict::moved;
  }
  stray_ = round_trip;
  return Verdict::stray;
}

void DelayFilter::recall(double shortest) {
  least_ = std::min(least_.value_or(shortest), shortest);
  proven_ = proven_ || *least_ + 2 * tolerance_ > shortest;
}

double DelayFilter::excess(double round_trip) const { return std::max(round_trip - least_.value_or(0), 0.0); }

void DelayFilter::start_level(double round_trip, int count) {
  level_ = recent_ = round_trip;
  count_ = count;
}

void DelayFilter::extend_level(double round_trip, double slack) {
  if (slack > tolerance_ / 2) return;
  count_ = std::min(count_ + 1, kLongestAverage);
  level_ += (round_trip - level_) / count_;
  recent_ += (round_trip - recent_) / std::min(count_, 4);
  if (count_ < kProof) return;
  least_ = std::min(*least_, level_ + tolerance_ / std::sqrt(count_));
  proven_ = proven_ || excess(level_) < 2 * tolerance_;
}

}  // namespace corvane::timing
