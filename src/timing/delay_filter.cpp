#include "timing/delay_filter.hpp"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace corvane::timing {
namespace {

/// So many round trips that agree, one after the other, prove a first shortest. It takes more to lower a settled one.
constexpr int kProof = 3;
constexpr int kLastingProof = 8;
constexpr int kNoisyProof = 24;  ///< where the spread is not the declared one, and must be estimated too
constexpr int kLongestAverage = 32;
constexpr int kLuckyProof = 6;
constexpr double kDeviations = 4.5;

}  // namespace

bool DelayFilter::add(double round_trip, double slack) {
  settle_if_grown(round_trip - slack);
  latest_[added_++ % latest_.size()] = round_trip + slack;
  if (kind_ == FilterKind::levels && !settled_) note_repeats(round_trip, slack);
  if (kind_ == FilterKind::levels && slack <= tolerance_ / 2) add_to_level(round_trip);
  const bool moved = kind_ == FilterKind::levels ? add_by_levels() : add_by_luck(round_trip + slack);
  return std::exchange(recalled_shorter_, false) || moved || added_ == 1;
}

void DelayFilter::note_repeats(double round_trip, double slack) {
  if (std::abs(round_trip - run_.first) > tolerance_ || run_.count == 0) run_ = {round_trip, round_trip + slack};
  run_.at_most = std::min(run_.at_most, round_trip + slack);
  if (++run_.count < kProof) return;
  // Any margin over the true shortest hides half as much of a later delay, so this one is small.
  const double at_most = run_.at_most + tolerance_ / 2;
  if (!repeated_ || at_most < *repeated_) repeated_ = at_most;
}

/// A link whose round trip grows before it has settled may never see the short one again. It settles on that at once,
/// so that the far end and the disk are told before either takes the longer one for the cable.
void DelayFilter::settle_if_grown(double round_trip) {
  if (settled_ || !repeated_ || excess(*repeated_) > tolerance_ || round_trip < *repeated_ + 4 * tolerance_) return;
  least_ = repeated_;
  proven_ = settled_ = true;
}

void DelayFilter::add_to_level(double round_trip) {
  if (std::abs(round_trip - level_) > tolerance_) count_ = 0;
  count_ = std::min(count_ + 1, kLongestAverage);
  const double deviation = count_ == 1 ? 0 : round_trip - level_;
  variance_ += (deviation * deviation - variance_) / count_;
  level_ += (round_trip - level_) / count_;
}

bool DelayFilter::add_by_levels() {
  const double before = least();
  if (!settled_) {
    const double lately = shortest_lately() + tolerance_;
    const bool proves = count_ >= kProof && level_ < lately + tolerance_ / 2;
    const bool afresh = added_ <= kLastingProof || (proves && !proven_);
    least_ = afresh ? lately : std::min(*least_, lately);
    proven_ = proves || (proven_ && std::abs(*least_ - before) <= tolerance_);
    settled_ = proven_ && added_ >= kLastingProof;
  }
  // The tolerance may have been wider when these round trips were taken to agree, so their own spread counts too.
  const double margin = std::max(tolerance_, kDeviations * std::sqrt(variance_));
  const int proof = margin > 2 * declared_tolerance_ ? kNoisyProof : kLastingProof;
  if (count_ >= proof) least_ = std::min(*least_, level_ + margin / std::sqrt(count_));
  return std::abs(*least_ - before) > tolerance_;
}

/// No two round trips need agree here, so a new shortest is news only when it beats the last by a long way.
bool DelayFilter::add_by_luck(double round_trip) {
  const double before = least();
  const double lately = shortest_lately();
  const bool supported = kind_ == FilterKind::none || round_trip + kLuckyNs / 4 >= lately;
  const double at_most = (supported ? std::min(round_trip, lately) : lately) + tolerance_;
  least_ = added_ <= 2 && !settled_ ? at_most : std::min(*least_, at_most);
  const bool moved = kind_ == FilterKind::lucky && std::abs(*least_ - before) > kLuckyNs / 2;
  if (moved) {
    proven_ = false;
    count_ = 0;
  }
  if (!proven_ && excess(round_trip) <= kLuckyNs) proven_ = ++count_ >= kLuckyProof;
  settled_ = proven_;
  return moved;
}

/// The shortest of the latest round trips, leaving out the few that bad stamps may have shortened.
double DelayFilter::shortest_lately() const {
  auto sorted = latest_;
  const std::size_t count = std::min(added_, sorted.size());
  const std::size_t left_out = std::min(count - 1, 1 + count / 16);
  std::nth_element(sorted.begin(), sorted.begin() + left_out, sorted.begin() + count);
  return sorted[left_out];
}

bool DelayFilter::is_outlier(double round_trip) const {
  return kind_ != FilterKind::none && shortfall(round_trip) > (kind_ == FilterKind::lucky ? kLuckyNs / 4 : tolerance_);
}

double DelayFilter::lasting_excess() const {
  if (added_ == 0) return 0;
  return excess(std::ranges::min(std::span(latest_).first(std::min(added_, latest_.size()))));
}

void DelayFilter::recall(double shortest) {
  settle_if_grown(shortest);
  // A shorter round trip of our own that has not repeated may be a bad stamp. If not, it will lower this one again.
  if (settled_ && shortest >= *least_) return;
  recalled_shorter_ |= least_ && std::abs(*least_ - shortest) > 2 * tolerance_;
  least_ = shortest;
  proven_ = settled_ = true;
}

}  // namespace corvane::timing
