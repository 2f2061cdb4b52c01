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
constexpr int kNoisyProof = 24;    ///< where the spread is not the declared one, and must be estimated too
constexpr int kNoiseLearned = 12;  ///< for moderate noise, so that the disk has the shortest within 2 s
constexpr int kLongestAverage = 32;
constexpr int kLuckyProof = 6;
constexpr double kDeviations = 5.5;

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
  widest_tolerance_ = std::max(widest_tolerance_, tolerance_);
  if (added_ == 1) first_slack_ = slack;
  const double leeway = tolerance_ + std::max(run_.first_slack, slack) / 2;
  if (std::abs(round_trip - run_.first) > leeway || run_.count == 0) run_ = {round_trip, slack, round_trip + slack};
  run_.at_most = std::min(run_.at_most, round_trip + slack);
  run_.sum += round_trip;
  if (++run_.count < kProof) return;
  const double level = std::max(run_.at_most, run_.sum / run_.count);
  if (is_possible(level + widest_tolerance_)) repeated_ = std::min(repeated_.value_or(level), level);
}

/// A link whose round trip grows before it has settled may never see the short one again. It settles on that at once,
/// so that the far end and the disk are told before either takes the longer one for the cable.
void DelayFilter::settle_if_grown(double round_trip) {
  if (settled_ || !repeated_ || began_noisy()) return;
  // Any margin over the true shortest hides half as much of a later delay, so this one is small.
  const double at_most = *repeated_ + tolerance_ / 2;
  if (!is_possible(at_most) || excess(at_most) > tolerance_ || round_trip < at_most + 4 * tolerance_) return;
  least_ = at_most;
  proven_ = settled_ = true;
}

void DelayFilter::add_to_level(double round_trip) {
  // A run that began under more noise than there is now would keep its wide margin for many seconds.
  if (std::abs(round_trip - level_) > tolerance_ || variance_ > tolerance_ * tolerance_) count_ = 0;
  count_ = std::min(count_ + 1, kLongestAverage);
  const double deviation = count_ == 1 ? 0 : round_trip - level_;
  variance_ += (deviation * deviation - variance_) / count_;
  level_ += (round_trip - level_) / count_;
}

bool DelayFilter::add_by_levels() {
  const double before = least();
  const double leeway = tolerance_ + early_slack();
  if (!settled_) {
    // The noise takes a few exchanges to learn, so those before are given the widest tolerance since.
    const double lately = shortest_lately();
    const bool supported = repeated_ && *repeated_ < lately + 1.5 * tolerance_;
    proven_ = supported && (proven_ || count_ >= kProof - 1);
    least_ = (supported ? *repeated_ : lately) + widest_tolerance_;
    margin_ = widest_tolerance_;
    const int noisy_proof = widest_tolerance_ > 10 * declared_tolerance_ ? kNoisyProof : kNoiseLearned;
    settled_ = proven_ && std::cmp_greater_equal(added_, began_noisy() ? noisy_proof : kLastingProof);
  }
  // The tolerance may have been wider when these round trips were taken to agree, so their own spread counts too.
  const double spread = std::max(tolerance_, kDeviations * std::sqrt(variance_));
  if (count_ >= (spread > 2 * declared_tolerance_ ? kNoisyProof : kLastingProof)) {
    const double margin = spread / std::sqrt(count_);
    if (level_ - margin <= *least_ + 2 * tolerance_) margin_ = std::min(margin_, margin);
    if (is_possible(level_ + margin)) least_ = std::min(*least_, level_ + margin);
  }
  return std::abs(*least_ - before) > leeway;
}

/// No two round trips need agree here, so a new shortest is news only when it beats the last by a long way.
bool DelayFilter::add_by_luck(double round_trip) {
  const double before = least();
  const double lately = shortest_lately();
  const bool supported = kind_ == FilterKind::none || round_trip + kLuckyNs / 4 >= lately;
  const double at_most = (supported ? std::min(round_trip, lately) : lately) + tolerance_;
  const bool afresh = !settled_ && (added_ <= 2 || !is_possible(*least_));
  if (afresh || is_possible(at_most)) least_ = afresh ? at_most : std::min(*least_, at_most);
  const bool moved = kind_ == FilterKind::lucky && std::abs(*least_ - before) > kLuckyNs / 2;
  if (moved) {
    proven_ = false;
    count_ = 0;
  }
  if (!proven_ && is_possible(*least_) && excess(round_trip) <= kLuckyNs) proven_ = ++count_ >= kLuckyProof;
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

double DelayFilter::lately() const {
  std::array<double, 5> last{};
  const std::size_t count = std::min(added_, last.size());
  for (std::size_t i = 0; i < count; ++i) last[i] = latest_[(added_ - 1 - i) % latest_.size()];
  std::nth_element(last.begin(), last.begin() + count / 2, last.begin() + count);
  return last[count / 2];
}

bool DelayFilter::is_outlier(double round_trip) const {
  return kind_ != FilterKind::none && shortfall(round_trip) > (kind_ == FilterKind::lucky ? kLuckyNs / 4 : tolerance_);
}

double DelayFilter::lasting_excess() const {
  if (added_ == 0) return 0;
  return excess(std::ranges::min(std::span(latest_).first(std::min(added_, latest_.size()))));
}

void DelayFilter::recall(double shortest) {
  if (!is_possible(shortest)) return;
  settle_if_grown(shortest);
  // A shorter round trip of our own that has not repeated may be a bad stamp. If not, it will lower this one again.
  if ((settled_ || (proven_ && began_noisy())) && shortest >= *least_) return;
  recalled_shorter_ |= least_ && std::abs(*least_ - shortest) > 2 * tolerance_;
  least_ = shortest;
  proven_ = settled_ = true;
}

}  // namespace corvane::timing
