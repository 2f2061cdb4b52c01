#include "timing/link_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

constexpr double kMostRateDoubtPpb = 1000;
constexpr double kKnownRatePpb = 50;
constexpr Duration kYouth = 2s;
constexpr int kDetourProof = 3;
constexpr int kJumpProof = 3;

/// How late a kernel stamp is when nothing has gone wrong, over the very best, and how much that varies.
constexpr double kUsualLateNs = 25;
constexpr double kUsualSpreadNs = 30;

/// How much further a measurement is from the model than five standard deviations.
double beyond_noise(const Fit& fit, const Measurement& measurement) {
  const double coasted = fit.offset_variance + fit.rate_variance * square(seconds(measurement.at - fit.at));
  const double distance = std::abs(measurement.offset - fit.offset_at(measurement.at));
  return std::max(distance - 5 * std::sqrt(coasted + measurement.variance), 0.0);
}

Kalman kalman_for(FilterKind filter, double wander_ppb, double drift_ppb) {
  // Late stamps keep to one side for a while too. A servo that took them for heat would let go for nothing.
  return {wander_ppb, filter == FilterKind::lucky ? drift_ppb / 4 : 10'000};
}

struct Guess {
  double skew = 0;
  double deviation = 0;
};

/// How far lateness has put a sample out, given how far it is from the model, and the most that its round trip allows.
Guess guess_skew(double residual, double most_skew) {
  // A late exchange is nearly always late one way only. If the model agrees, the other way is as good as any.
  const double from_edge = std::abs(residual) - (most_skew - kUsualLateNs);
  if (most_skew > 2 * kUsualSpreadNs && from_edge > -2 * kUsualLateNs && from_edge < kUsualLateNs + 2 * kUsualSpreadNs)
    return {std::copysign(most_skew - kUsualLateNs, residual), kUsualSpreadNs};
  if (std::abs(residual) <= most_skew) return {0, 0.6 * most_skew};
  // No delay explains so much, so an oscillator has moved at least as far as the rest.
  return {std::copysign(most_skew, residual), most_skew / 4};
}

}  // namespace

LinkEstimator::LinkEstimator(const ExchangeClassifier& classifier, const Profile& profile)
    : classifier_(classifier),
      drift_ppb_(profile.drift_ppb),
      wander_ppb_(profile.wander_ppb),
      kalman_(kalman_for(profile.filter, wander_ppb_, drift_ppb_)) {}

void LinkEstimator::retune() { kalman_ = kalman_for(delay().kind(), wander_ppb_, drift_ppb_); }

void LinkEstimator::note_noise(std::optional<double> growth) {
  if (growth) kalman_.expect_noise(*growth);
  // The average took in no more than this under the noise of its time, which may have been far greater.
  lately_ = std::min(lately_, 2 * delay().tolerance());
}

/// Only a known rate can prove that the round trip has become shorter, so a model with none learns from short ones.
void LinkEstimator::learn_rate_if_short(const LinkSample& sample) {
  if (started_ && sample.slack > delay().tolerance() / 2 && classifier_.is_short(sample) && classifier_.is_short(last_))
    kalman_.add({sample.at, sample.offset, classifier_.variance() + square(sample.round_trip - last_.round_trip)});
}

void LinkEstimator::add(const LinkSample& sample, const Classification& verdict) {
  check_.reset();
  contradiction_ = 0;
  const bool afresh = !started_ || verdict.voids_earlier;
  if (verdict.kind == ExchangeKind::too_short) {
    take_short(sample, afresh);
  } else if (afresh) {
    start(sample, verdict.excess);
  } else if (verdict.kind == ExchangeKind::direct) {
    take_direct(sample, verdict.excess);
  } else if (verdict.kind == ExchangeKind::delayed) {
    take_delayed(sample, verdict.excess);
  } else if (verdict.kind == ExchangeKind::weighted) {
    take_by_luck(sample, verdict.excess);
  } else {
    take_on_trust(sample, verdict.excess);
  }
  has_repeated_ = std::abs(sample.round_trip - last_.round_trip) <= 2 * (delay().tolerance() + sample.slack);
  last_ = sample;
}

void LinkEstimator::check(LocalTime at, double offset) {
  const double apart = std::abs(offset - fit().offset_at(at));
  const double error = apart + classifier_.stamp_error();
  const double allowed = error_at(at);
  // One Sync that contradicts the bound may have waited in a queue. Two in a row may be heat beyond what is declared.
  const bool contradicted_before = std::exchange(suspected_, apart > allowed ? error : 0) > 0;
  contradiction_ = contradicted_before ? suspected_ : 0;
  if (doubt_ + error + drift({}, drift_ppb_) >= allowed) return;
  // Heat that has moved the offset has changed the rate too. The bound counts five deviations.
  const double coasted = seconds(at - fit().at);
  check_ = Check{at, error, square(std::min(2 * apart / coasted, drift_ppb_ * coasted) / 5)};
}

void LinkEstimator::confirm_contradiction(const LinkSample& sample) {
  const double apart = std::abs(residual(sample));
  const double explained = std::abs(sample.round_trip - delay().least()) / 2 + sample.slack;
  if (is_contradicted() && apart - explained > error_at(sample.at))
    contradiction_ = std::max(contradiction_, apart + explained + classifier_.stamp_error());
}

void LinkEstimator::start(const LinkSample& sample, double excess) {
  kalman_.restart({sample.at, sample.offset, classifier_.variance_of(sample) + square(excess / 2)});
  started_ = true;
  started_at_ = measured_at_ = sample.at;
  doubt_ = excess / 2;
  lately_ = lasting_ = surprise_ = 0;
  undelayed_.reset();
  detour_.reset();
  jump_.reset();
}

/// One that is too short is a bad stamp. If it repeats, it may be that the exchanges before it were all delayed.
void LinkEstimator::take_short(const LinkSample& sample, bool afresh) {
  const double shortfall = delay().least() - sample.round_trip;
  if (afresh) return start(sample, shortfall);
  if (classifier_.is_short(last_)) surprise_ = std::max(surprise_, shortfall / 2);
}

void LinkEstimator::take_direct(const LinkSample& sample, double excess) {
  if (doubt_ > delay().tolerance()) kalman_.expect_shift(doubt_);
  // Among delayed exchanges, one with a bad stamp can look direct. If it moves the model far, the next must confirm it.
  const double alone = detour_ && std::abs(residual(sample)) > kLockedNs ? 2 * std::abs(residual(sample)) : 0;
  // Any change of rate under a delay may have been that delay passing to one direction, and then it has ended too.
  // If heat cancelled such a passage, the offset that now comes to light was gained at a rate that the model lacks.
  if (undelayed_) {
    const double unseen = std::abs(residual(sample)) / seconds(sample.at - undelayed_->fit.at);
    kalman_.doubt_rate(std::abs(fit().rate - undelayed_->fit.rate) + std::min(unseen, kMostRateDoubtPpb));
  }
  detour_.reset();
  undelayed_.reset();
  lately_ += (excess - lately_) / 4;
  // Delays that each hide in the noise add up along a path, so what outlasts the noise counts in full.
  const double over =
      sample.round_trip - sample.slack - delay().least() + kShortestMargin * classifier_.declared_error();
  lasting_ = std::clamp(lasting_ + (over - lasting_) / 16, -delay().tolerance(), lately_ + delay().tolerance() / 4);
  const double misfit =
      std::max(excess - delay().tolerance() / 2, 0.0) + delay().shortfall(sample.round_trip + sample.slack);
  const double variance = classifier_.variance_of(sample) + square(misfit / 2);
  // A weak measurement cannot undo what heat may have done while the model coasted, so the model must allow for that.
  const double heat = drift(sample.at - measured_at_, drift_ppb_) - drift(2 * kInterval, drift_ppb_);
  if (variance > 2 * classifier_.variance() && heat > 0) kalman_.expect_shift(heat / 4);
  // A rough shortest is well over the true one, so any excess over it is a delay, and only part of that delay.
  const double rough = delay().is_rough() && excess > 0 ? excess + delay().tolerance() : 0;
  measure(sample, 0, variance, std::max({lately_ - delay().tolerance() / 4, lasting_, rough, alone}) / 2);
}

/// Oscillators cannot jump. So when the round trip does, and holds still, what the offset did is the path's doing.
void LinkEstimator::take_delayed(const LinkSample& sample, double excess) {
  // A young model takes its rate from whatever the offset does. If a delay was creeping in meanwhile, that rate is
  // false.
  if (!detour_ && lately_ > delay().tolerance() / 4 && sample.at - started_at_ < kYouth) return start(sample, excess);
  follow_detour(sample);
  if (detour_->samples < kDetourProof) {
    // An early stamp can cancel most of a steady delay, and is then out by more than its round trip allows.
    if (!has_repeated_ || sample.round_trip > last_.round_trip - 2 * (delay().tolerance() + sample.slack))
      take_stray(sample, excess);
    return;
  }

  // No skew can be more than half the excess. If the model says otherwise, it is the model that is wrong.
  const double skew =
      std::clamp(detour_->skew, -excess / 2 - classifier_.stamp_error(), excess / 2 + classifier_.stamp_error());
  kalman_.expect_shift(detour_->skew - skew);
  detour_->skew = skew;
  // The delay can pass from one direction to the other, and heat can cancel that in every stamp. So the skew improves
  // the estimate, but is no evidence: the truth is known only from the whole excess, or from the model before the
  // delay.
  if (!undelayed_) undelayed_ = Undelayed{fit(), uncertainty()};
  const double by_excess = excess / 2 + std::abs(skew) + classifier_.stamp_error();
  const double by_coasting = std::abs(sample.offset - skew - undelayed_->fit.offset_at(sample.at)) +
                             undelayed_->uncertainty.distance_at(sample.at + kInterval, drift_ppb_);
  measure(sample, skew, classifier_.variance(), std::min(by_excess, by_coasting));
}

void LinkEstimator::follow_detour(const LinkSample& sample) {
  const bool trusted = detour_ && detour_->samples >= kDetourProof;
  const double leeway = trusted ? delay().tolerance() + drift({}, drift_ppb_) : delay().tolerance() * 3 / 4;
  const bool agrees = detour_ && std::abs(sample.round_trip - detour_->round_trip) <= delay().tolerance() * 3 / 2 &&
                      std::abs(residual(sample) - detour_->skew) <= leeway;
  if (!agrees) detour_ = Detour{sample.round_trip, residual(sample)};
  if (!agrees || trusted || ++detour_->samples < kDetourProof) return;
  // The skew was found by the model's own rate, so these exchanges are no proof of that rate.
  const double coasted = fit().coasting_variance(sample.at, wander_ppb_);
  kalman_.expect_shift(std::max(10 * std::sqrt(coasted) - delay().tolerance(), 0.0));
}

/// The lucky samples outweigh the rest. If there are none for long, the model may have drifted towards the unlucky.
void LinkEstimator::take_by_luck(const LinkSample& sample, double excess) {
  if (excess > kLuckyNs) return take_stray(sample, excess);
  if (doubt_ > kLuckyNs / 2) kalman_.expect_shift(doubt_);
  const double most_skew = delay().excess(sample.round_trip + delay().tolerance()) / 2;
  const auto [skew, deviation] = guess_skew(residual(sample), most_skew);
  measure(sample, skew, classifier_.variance() + square(deviation), delay().lasting_excess() / 2);
}

/// Wherever this leaves the model, the truth is within half the excess of the sample.
void LinkEstimator::take_on_trust(const LinkSample& sample, double excess) {
  measure(sample, 0, classifier_.variance(), 0);
  doubt_ = std::abs(residual(sample)) + excess / 2;
}

/// On its own, a delayed sample says only that the truth lies within half its excess. That helps when nothing else has.
void LinkEstimator::take_stray(const LinkSample& sample, double excess) {
  const double hidden = excess / 2 + sample.slack + delay().tolerance();
  if (hidden < error_at(sample.at) / 2) {
    update({sample.at, sample.offset, classifier_.variance() + square(2 * hidden)});
    if (detour_) detour_->skew = residual(sample);
  }
  const double furthest = std::abs(residual(sample)) + hidden;
  if (furthest + drift({}, drift_ppb_) >= error_at(sample.at)) return;
  doubt_ = furthest;
  measured_at_ = sample.at;
}

void LinkEstimator::measure(const LinkSample& sample, double skew, double variance, double doubt) {
  const Measurement measurement{sample.at, sample.offset - skew, variance};
  // Heat beyond what the show declares is still seen, one sample late.
  surprise_ = beyond_noise(fit(), measurement);
  // Bad stamps can cancel in the round trip and add in the offset. A jump is admitted, and followed once it holds.
  if (classifier_.noise().is_disturbed()) {
    surprise_ *= 3;  // a rate that has jumped adds as much again before the next measurement, or more
    return;
  }
  doubt_ = doubt;
  // A good model all but ignores a measurement amid new noise, so that does not show that there has been no heat.
  const Duration unseen = error_at(sample.at) < kAdoptedNs ? classifier_.unlearned_heat_lag() : 0ns;
  update(measurement);
  measured_at_ = std::max(measured_at_, sample.at - unseen);
}

/// The model follows a jump at once, in case it is heat. It may be noise that has just begun, so the course before it
/// is kept, if it was any good, until a few measurements have borne the new one out.
void LinkEstimator::update(const Measurement& measurement) {
  // Heat at the declared rate comes on gradually, so the model was already lagging. And it scatters no round trips.
  const double heat = classifier_.scatter() < 2 * classifier_.variance() ? lag_ : 0;
  const bool after_gap = measurement.at - fit().at > kLinkTimeout;
  const double moved = std::abs(measurement.offset - fit().offset_at(measurement.at)) - 2 * classifier_.stamp_error();
  // Stamps may have gone bad during a gap. One exchange cannot tell that from heat.
  const bool had_a_rate = fit().rate_variance < square(kKnownRatePpb);
  const bool moved_unseen = after_gap && had_a_rate && moved > 0 && moved < 2 * kHoldoverNs;
  if (moved_unseen || (beyond_noise(fit(), measurement) > heat && error_at(measurement.at) < kAdoptedNs)) {
    jump_ = Jump{jump_ ? jump_->from : fit()};
  } else if (jump_ && ++jump_->confirmations == kJumpProof) {
    jump_.reset();
  }
  kalman_.add(measurement);
  // One measurement after a long gap gives the offset. Heat that has moved the offset has changed the rate too.
  if (after_gap && moved > 0) kalman_.doubt_rate(std::min(std::sqrt(2 * drift_ppb_ * moved) / 4, kMostRateDoubtPpb));
  lag_ = std::min(std::abs(measurement.offset - fit().offset), drift({}, drift_ppb_));
}

/// The heat that undeclared noise may be hiding from the model just now.
double LinkEstimator::hidden_by_noise() const {
  const double undeclared = std::sqrt(classifier_.variance()) - std::sqrt(classifier_.declared_variance());
  return 4 * kalman_.lag() * undeclared;
}

/// How far the model will be from that course by the next exchange, beyond what its own variances allow for.
double LinkEstimator::unconfirmed_jump() const {
  if (!jump_) return 0;
  const LocalTime next = last_.at + kInterval;
  const double allowed = 4 * (std::sqrt(fit().offset_variance) + std::sqrt(fit().rate_variance) * seconds(kInterval));
  return std::max(std::abs(fit().offset_at(next) - jump_->from.offset_at(next)) - allowed, 0.0);
}

Uncertainty LinkEstimator::uncertainty() const {
  return {.doubt = doubt(),
          .offset_variance = static_cast<float>(fit().offset_variance),
          .rate_variance = static_cast<float>(rate_variance()),
          .as_of = as_of()};
}

}  // namespace corvane::timing
