#include "timing/link.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {
namespace {

/// Stamps come in ticks of 8 ns.
constexpr double kTickError = 4;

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

  const DelayFilter::Verdict verdict = delay_.add(sample.round_trip, sample.slack);
  const bool delayed = delay_.shortest() && delay_.excess(delay_.recent()) > 4 * stamp_error_;
  reputation_.note_exchange(sample.at, delayed || verdict == DelayFilter::Verdict::stray);
  if (!started_ || verdict == DelayFilter::Verdict::shorter) {
    start(sample);
  } else if (verdict == DelayFilter::Verdict::stray) {
    take_stray(sample);
  } else {
    if (verdict == DelayFilter::Verdict::moved) follow_move(last_);
    take_steady(sample);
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

void Link::start(const Sample& sample) {
  const double hidden = std::max(delay_.excess(sample.round_trip) - sample.slack - 4 * stamp_error_, 0.0) / 2;
  estimator_->restart({sample.at, sample.offset, variance_ + square(hidden)});
  started_ = true;
  measured_at_ = sample.at;
  passing_doubt_ = hidden;
  detour_.reset();
}

void Link::take_steady(const Sample& sample) {
  const Fit& fit = estimator_->fit();
  const auto surprise = [&] {
    const double innovation = sample.offset - (detour_ ? detour_->skew : 0) - fit.offset_at(sample.at);
    const double expected = fit.offset_variance + fit.rate_variance * square(seconds(sample.at - fit.at)) + variance_;
    return std::max(std::abs(innovation) - 5 * std::sqrt(expected), 0.0);
  };
  // A detour can move from one direction to the other and leave the round trip as it was.
  if (detour_ && surprise() > drift(sample.at - measured_at_, drift_ppb_)) follow_move(sample);

  passing_doubt_ = surprise();
  estimator_->add({sample.at, sample.offset - (detour_ ? detour_->skew : 0), variance_});
  measured_at_ = sample.at;
}

/// A delayed sample says only that the truth lies within half its excess, which helps after a long time without better.
void Link::take_stray(const Sample& sample) {
  const double hidden = (delay_.excess(sample.round_trip) + sample.slack) / 2 + 2 * stamp_error_;
  if (hidden < error_at(sample.at) / 2) estimator_->add({sample.at, sample.offset, variance_ + square(2 * hidden)});
  const double furthest = std::abs(sample.offset - estimator_->fit().offset_at(sample.at)) + hidden;
  if (furthest + drift({}, drift_ppb_) >= error_at(sample.at)) return;
  passing_doubt_ = furthest;
  measured_at_ = sample.at;
}

/// The oscillators cannot jump, so whatever the offset did as the round trip moved is the path's doing.
void Link::follow_move(const Sample& first) {
  const Fit& fit = estimator_->fit();
  const double most_skew = delay_.excess(delay_.recent()) / 2;
  const double old_doubt = error_at(first.at) - drift({}, drift_ppb_);
  const double jump = first.offset - fit.offset_at(first.at);
  const double skew = std::clamp(jump, -most_skew, most_skew);
  const double new_doubt = old_doubt + 2 * stamp_error_;
  if (new_doubt < most_skew || most_skew > kLockedNs) {
    detour_ = Detour{delay_.recent(), skew, new_doubt};
    estimator_->expect_shift(jump - skew);
  } else {
    detour_.reset();
    estimator_->expect_shift(std::max(std::abs(jump), most_skew));
  }
}

double Link::doubt() const {
  const double recent = delay_.recent();
  const double unproven = delay_.shortest() ? 0 : std::max(recent, 0.0) / 2;
  double hidden = std::max(delay_.excess(recent) - delay_.recent_noise(), 0.0) / 2;
  if (detour_) {
    const double creep = std::max(std::abs(recent - detour_->round_trip) - delay_.recent_noise(), 0.0) / 2;
    hidden = std::min(detour_->doubt + creep, hidden + std::abs(detour_->skew));
  }
  return std::max({hidden, unproven, passing_doubt_});
}

double Link::error_at(LocalTime time) const {
  const Fit& fit = estimator_->fit();
  const Uncertainty own{.doubt = doubt(),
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
  ours.uncertainty.doubt += doubt() + uncalibrated_ / 2;
  ours.uncertainty.offset_variance += fit.offset_variance;
  ours.uncertainty.rate_variance += fit.rate_variance;
  ours.uncertainty.reach += std::max(delay_.recent(), 0.0) / 2 + (detour_ ? std::abs(detour_->skew) : 0);
  ours.uncertainty.as_of = std::min(local(theirs.uncertainty.as_of), measured_at_);
  return ours;
}

}  // namespace corvane::timing
