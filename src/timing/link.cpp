#include "timing/link.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {
namespace {

/// Stamps come in ticks of 8 ns.
constexpr double kTickError = 4;

constexpr int kDetourProof = 3;

}  // namespace

Link::Link(const Settings& settings, const PortSettings& port)
    : stamp_error_(nanoseconds(settings.stamp_noise) + kTickError),
      variance_((square(nanoseconds(settings.stamp_noise)) + square(kTickError)) / 3),
      calibration_(nanoseconds(port.calibration)),
      uncalibrated_(nanoseconds(settings.profile.uncalibrated)),
      drift_ppb_(settings.profile.drift_ppb),
      estimator_(make_estimator(settings.profile)),
      delay_(stamp_error_) {}

void Link::forget_everything() {
  forget_oscillator();
  delay_ = DelayFilter(stamp_error_);
  reputation_ = {};
}

void Link::add(const Exchange& exchange) {
  if (!started_) {
    origin_ = exchange.they_sent.ns - exchange.we_received.ns;
    estimator_->restart({exchange.we_received, 0, variance_});
  }
  const Sample sample = sample_of(exchange);
  if (started_ && sample.at <= last_.at) return;

  const bool shorter = delay_.add(sample.round_trip, sample.slack);
  const double excess = std::max(delay_.excess(sample.round_trip) - sample.slack, 0.0);
  reputation_.note_exchange(sample.at, delay_.shortest() && excess > delay_.tolerance());
  if (!started_ || shorter) {
    start(sample, excess);
  } else if (excess <= 2 * delay_.tolerance()) {
    take_direct(sample, excess);
  } else {
    take_delayed(sample, excess);
  }
  last_ = sample;
}

Link::Sample Link::sample_of(const Exchange& exchange) const {
  const auto inward = static_cast<double>(exchange.they_sent.ns - exchange.we_received.ns - origin_);
  const auto outward = static_cast<double>(exchange.they_received.ns - exchange.we_sent.ns - origin_);
  const Duration between = exchange.we_sent - exchange.we_received;
  const Fit& fit = estimator_->fit();
  return {.at = exchange.we_received + between / 2,
          .offset = (inward + outward + calibration_) / 2,
          .round_trip = outward - inward - fit.rate * seconds(between),
          .slack = 4 * std::sqrt(fit.rate_variance) * std::abs(seconds(between))};
}

void Link::start(const Sample& sample, double excess) {
  estimator_->restart({sample.at, sample.offset, variance_ + square(excess / 2)});
  started_ = true;
  measured_at_ = sample.at;
  doubt_ = excess / 2;
  lately_ = surprise_ = 0;
  detour_.reset();
}

void Link::take_direct(const Sample& sample, double excess) {
  if (doubt_ > delay_.tolerance()) estimator_->expect_shift(doubt_);
  detour_.reset();
  lately_ += (excess - lately_) / 4;
  const double beyond_noise = std::max(excess - delay_.tolerance() / 2, 0.0);
  measure(sample, 0, variance_ + square(beyond_noise / 2), std::max(lately_ - delay_.tolerance() / 4, 0.0) / 2);
}

/// Oscillators cannot jump. So when the round trip does, and holds still, what the offset did is the path's doing.
void Link::take_delayed(const Sample& sample, double excess) {
  const bool trusted = detour_ && detour_->samples >= kDetourProof;
  const double leeway = trusted ? delay_.tolerance() + drift({}, drift_ppb_) : delay_.tolerance() * 3 / 4;
  const bool agrees = detour_ && std::abs(sample.round_trip - detour_->round_trip) <= delay_.tolerance() * 3 / 2 &&
                      std::abs(residual(sample) - detour_->skew) <= leeway;
  if (agrees) {
    detour_->samples = std::min(detour_->samples + 1, kDetourProof);
  } else {
    const double doubt = error_at(sample.at) - drift({}, drift_ppb_) + delay_.tolerance();
    detour_ = Detour{sample.round_trip, residual(sample), doubt};
  }
  if (detour_->samples < kDetourProof) return take_stray(sample, excess);

  // No skew can be more than half the excess. If the model says otherwise, it is the model that is wrong.
  const double skew = std::clamp(detour_->skew, -excess / 2 - stamp_error_, excess / 2 + stamp_error_);
  estimator_->expect_shift(detour_->skew - skew);
  detour_->skew = skew;
  measure(sample, skew, variance_, std::min(detour_->doubt, excess / 2 + std::abs(skew) + stamp_error_));
}

/// On its own, a delayed sample says only that the truth lies within half its excess. That helps when nothing else has.
void Link::take_stray(const Sample& sample, double excess) {
  const double hidden = excess / 2 + sample.slack + delay_.tolerance();
  if (hidden < error_at(sample.at) / 2) {
    estimator_->add({sample.at, sample.offset, variance_ + square(2 * hidden)});
    detour_->skew = residual(sample);
    detour_->doubt = kUnknownNs;
  }
  const double furthest = std::abs(residual(sample)) + hidden;
  if (furthest + drift({}, drift_ppb_) >= error_at(sample.at)) return;
  doubt_ = furthest;
  measured_at_ = sample.at;
}

void Link::measure(const Sample& sample, double skew, double variance, double doubt) {
  const Fit& fit = estimator_->fit();
  const double expected = fit.offset_variance + fit.rate_variance * square(seconds(sample.at - fit.at)) + variance;
  // Heat beyond what the show declares is still seen, one sample late.
  doubt_ = doubt;
  surprise_ = std::max(std::abs(residual(sample) - skew) - 5 * std::sqrt(expected), 0.0);
  estimator_->add({sample.at, sample.offset - skew, variance});
  measured_at_ = sample.at;
}

double Link::error_at(LocalTime time) const {
  const Fit& fit = estimator_->fit();
  const Uncertainty own{.doubt = doubt_,
                        .offset_variance = fit.offset_variance,
                        .rate_variance = fit.rate_variance,
                        .as_of = measured_at_};
  return own.distance_at(time, drift_ppb_);
}

LocalTime Link::to_local(PeerTime theirs) const {
  const Fit& fit = estimator_->fit();
  const double since_fit = static_cast<double>(theirs.ns - origin_ - fit.at.ns) - fit.offset;
  return fit.at + from_nanoseconds(since_fit / (1 + fit.rate * 1e-9));
}

Estimate Link::translate(const Estimate& theirs) const {
  const auto local = [this](LocalTime reading) { return to_local({reading.ns}); };
  const Fit& fit = estimator_->fit();
  const LocalTime their_reading{fit.at.ns + origin_ + std::llround(fit.offset)};

  Estimate ours = theirs;
  ours.timeline = {fit.at, theirs.timeline.show_time(their_reading),
                   theirs.timeline.rate + fit.rate * 1e-9 * (1 + theirs.timeline.rate)};
  ours.heard_at = local(theirs.heard_at);
  ours.confirmed_at = local(theirs.confirmed_at);
  const double one_way = std::max(last_.round_trip, 0.0) / 2;
  ours.uncertainty.doubt += doubt_ + (delay_.shortest() ? 0 : one_way) + uncalibrated_ / 2;
  ours.uncertainty.surprise += surprise_;
  ours.uncertainty.offset_variance += fit.offset_variance;
  ours.uncertainty.rate_variance += fit.rate_variance;
  ours.uncertainty.reach += one_way + std::abs(residual(last_));
  ours.uncertainty.as_of = std::min(local(theirs.uncertainty.as_of), measured_at_);
  return ours;
}

}  // namespace corvane::timing
