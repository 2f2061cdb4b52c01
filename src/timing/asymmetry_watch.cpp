#include "timing/asymmetry_watch.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

/// A change of rate is looked for over one or two of these, and must be so many standard deviations.
constexpr Duration kSpan = 3s;
constexpr double kDeparture = 6;

/// A model whose rate is less certain than this, because it is young or warming, would not notice a passage in time.
constexpr double kLoosestRatePpb = 8;

/// A slower change than those deviations, of about 30 ns a second, takes longer than this to part two clocks by a
/// microsecond.
constexpr Duration kLongestWatch = 25s;

/// Wander may hide more of a passage than a path has strayed. Each of two paths allows for so many deviations of it.
constexpr double kHiddenStraying = 1.75;

/// Less than this may be the noise of a long path's links together.
constexpr double kLeastStraying = 300;

/// A long ramp leaves an error in every link, which a path's variance counts at a discount. It adds to a passage.
constexpr double kSkewWeight = 2;

/// Whether the straying so far, were it a passage, would with three deviations of the path's error make a lock false.
bool has_strayed_too_far(const Uncertainty& path, double skew) {
  return path.unfollowed() != 0 && std::abs(path.strayed) + path.doubt + 3 * skew > kLockedNs;
}

}  // namespace

/// Once the rate has changed by more than wander, the whole delay is doubted: that may be heat, and heat can cancel any
/// passage. A slower passage looks like wander itself, so in the end that is doubted too.
double AsymmetryWatch::further_shift(const Fit& now, bool is_current) {
  const double wandered = 2 * square(wander_ppb_) * seconds(now.at - older_.at);
  const double noise = older_.rate_variance + std::min(now.rate_variance, older_.rate_variance);
  departed_ |= std::abs(now.rate - older_.rate) > kDeparture * std::sqrt(noise + wandered);
  departed_ |= !first_ && now.rate_variance > square(kLoosestRatePpb);
  if (!departed_ && now.at - newer_.at >= kSpan) older_ = std::exchange(newer_, now);
  if (!first_ && is_current) first_ = now;  // the fit before that had coasted through the passage
  if (!first_) return 0;
  const double strayed = std::abs(now.offset - first_->offset_at(now.at));
  const double unseen = 5 * std::sqrt(first_->coasting_variance(now.at, wander_ppb_));
  expired_ |= now.at - first_->at > kLongestWatch || strayed > std::max(kLockedNs, unseen);
  const double before = shift_;
  if (departed_) shift_ = kUnknownNs;
  if (expired_) shift_ = std::max(shift_, strayed + unseen);
  uncounted_ = expired_ ? 0 : (departed_ ? older_ : now).offset_at(now.at) - first_->offset_at(now.at);
  return shift_ - before;
}

/// Delays that pass slowly on several links add up along the path, whereas the wander of each oscillator between them
/// cancels. So the path's straying is taken for wander only while what a clock follows of it could not, as a passage,
/// make a lock false. It is judged before this link's is added, too: of many clocks behind a passage, some will wander
/// so as to cancel it, and would keep their locks and be chosen as paths for that very reason.
void AsymmetryWatch::add_straying(Uncertainty& path, LocalTime fitted_at) const {
  if (!first_) return;
  const double skew = kSkewWeight * std::sqrt(path.offset_variance);
  const float upstream = has_strayed_too_far(path, skew) ? std::abs(path.strayed) : 0;
  path.strayed += static_cast<float>(uncounted_);
  const double deviation = std::sqrt(first_->coasting_variance(fitted_at, wander_ppb_));
  const double hidden = kHiddenStraying * std::sqrt(square(deviation) + square(skew));
  const double wander = 5 * deviation;
  const double followed = std::abs(path.strayed - path.unfollowed());
  const bool is_risky =
      path.doubt < kLockedNs && (followed + path.doubt + hidden > kLockedNs || std::abs(path.unfollowed()) > kLockedNs);
  if (upstream > 0 || is_risky || std::abs(path.strayed) > std::max(wander, kLeastStraying))
    path.doubt += std::max(upstream, std::abs(std::exchange(path.strayed, 0.0F))) + wander;
}

}  // namespace corvane::timing
