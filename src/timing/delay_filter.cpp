#include "timing/delay_filter.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {
namespace {

constexpr int kProof = 3;
constexpr int kLongestAverage = 32;

}  // namespace

bool DelayFilter::add(double round_trip, double slack) {
  const double at_most = round_trip + slack + tolerance_;
  const bool shorter = !least_ || at_most + tolerance_ < *least_;
  least_ = std::min(least_.value_or(at_most), at_most);
  if (shorter) proven_ = false;
  if (slack > tolerance_ / 2) return shorter;

  if (std::abs(round_trip - level_) > tolerance_) count_ = 0;
  count_ = std::min(count_ + 1, kLongestAverage);
  level_ += (round_trip - level_) / count_;
  if (count_ >= kProof) {
    least_ = std::min(*least_, level_ + tolerance_ / std::sqrt(count_));
    proven_ = proven_ || excess(level_) < tolerance_;
  }
  return shorter;
}

void DelayFilter::recall(double shortest) {
  least_ = std::min(least_.value_or(shortest), shortest);
  proven_ = proven_ || *least_ + 2 * tolerance_ > shortest;
}

double DelayFilter::excess(double round_trip) const { return std::max(round_trip - least_.value_or(0), 0.0); }

}  // namespace corvane::timing
