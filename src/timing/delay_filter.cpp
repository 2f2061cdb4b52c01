#include "timing/delay_filter.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {
namespace {

constexpr int kProof = 3;
constexpr int kLongestAverage = 32;
constexpr int kLuckyProof = 6;

}  // namespace

bool DelayFilter::add(double round_trip, double slack) {
  if (kind_ != FilterKind::levels) return add_by_luck(round_trip, slack);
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

/// No two round trips need agree here, so a new shortest is news only when it beats the last by a long way.
bool DelayFilter::add_by_luck(double round_trip, double slack) {
  const double at_most = round_trip + slack + tolerance_;
  const bool shorter = !least_ || (kind_ == FilterKind::lucky && at_most + kLuckyNs / 2 < *least_);
  least_ = std::min(least_.value_or(at_most), at_most);
  if (shorter) {
    latest_.fill(round_trip);
    proven_ = false;
    count_ = 0;
  }
  latest_[added_++ % latest_.size()] = round_trip;
  if (!proven_ && excess(round_trip) <= kLuckyNs) proven_ = ++count_ >= kLuckyProof;
  return shorter;
}

double DelayFilter::lasting_excess() const { return excess(std::ranges::min(latest_)); }

void DelayFilter::recall(double shortest) {
  least_ = std::min(least_.value_or(shortest), shortest);
  proven_ = proven_ || *least_ + 2 * tolerance_ > shortest;
}

double DelayFilter::excess(double round_trip) const { return std::max(round_trip - least_.value_or(0), 0.0); }

}  // namespace corvane::timing
