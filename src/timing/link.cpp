#include "timing/link.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

/// Stamps come in ticks of 8 ns.
constexpr double kTickError = 4;

constexpr Duration kHeatLag = 270ms;
constexpr int kDetourProof = 3;
constexpr double kWildRatePpb = 1e7;

/// Where most exchanges are late, only one that is this late says that something is wrong with the link.
constexpr double kAlarmingNs = 5'000;

/// Each switch between stamps a message twice more. Their errors are independent, but no longer stop at a limit.
double stamp_error(Duration noise, int switches_between) {
  const double each = nanoseconds(noise) + kTickError;
  return switches_between == 0 ? each : 1.2 * std::sqrt(switches_between + 1) * each;
}

double offset_variance(Duration noise, int switches_between) {
  return (switches_between + 1) * (square(nanoseconds(noise)) + square(kTickError)) / 3;
}

/// Through a transparent clock, late stamps are so seldom lucky on every link at once that the shortest proves little.
bool hides_delay(const Profile& profile, const PortSettings& port) {
  return port.unaware_between || (port.switches_between > 0 && profile.filter == FilterKind::lucky);
}

/// How late a kernel stamp is when nothing has gone wrong, over the very best, and how much that varies.
constexpr double kUsualLateNs = 25;
constexpr double kUsualSpreadNs = 30;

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

Link::Link(const Settings& settings, const PortSettings& port)
    : switches_between_(port.switches_between),
      show_noise_(settings.stamp_noise),
      declared_error_(stamp_error(show_noise_, switches_between_)),
      declared_variance_(offset_variance(show_noise_, switches_between_)),
      stamp_error_(declared_error_),
      variance_(declared_variance_),
      calibration_(nanoseconds(port.calibration)),
      uncalibrated_((port.switches_between + 1) * nanoseconds(settings.profile.uncalibrated)),
      blind_(hides_delay(settings.profile, port)),
      cabling_(port.cabling),
      drift_ppb_(settings.profile.drift_ppb),
      wander_ppb_(settings.profile.wander_ppb),
      estimator_(make_estimator(settings.profile)),
      noise_(declared_variance_, drift_ppb_),
      delay_(stamp_error_, settings.profile.filter) {}

void Link::forget_everything(ClockIdentity neighbour) {
  const auto cabling = std::ranges::find(cabling_, neighbour, &Cabling::to);
  cabled_ = cabling == cabling_.end() ? std::nullopt : std::optional(nanoseconds(cabling->round_trip));
  forget_oscillator();
  noise_ = NoiseMeter(declared_variance_, drift_ppb_);
  forget_delay(0);
}

void Link::set_stamps(const StampQuality& ours, const StampQuality& theirs) {
  const StampQuality both{std::max(ours.noise, theirs.noise), ours.bias + theirs.bias,
                          ours.far_from_wire || theirs.far_from_wire};
  if (std::exchange(stamps_, both).noise == both.noise) return;
  stamp_error_ = declared_error_ = stamp_error(std::max(show_noise_, both.noise), switches_between_);
  variance_ = declared_variance_ = offset_variance(std::max(show_noise_, both.noise), switches_between_);
  noise_ = NoiseMeter(declared_variance_, drift_ppb_);
  const RoundTrip known = round_trip();
  forget_delay(known.acceptances);
  recall(known);
}

void Link::forget_delay(std::uint32_t acceptances) {
  acceptances_ = acceptances;
  delay_ = DelayFilter(declared_error_, delay_.kind());
  reputation_ = {};
}

RoundTrip Link::round_trip() const {
  const std::optional<double> shortest = delay_.settled();
  if (!shortest || std::abs(*shortest) >= RoundTrip::kUnknown) return {acceptances_};
  return {acceptances_, static_cast<std::int32_t>(std::ceil(*shortest))};
}

void Link::recall(RoundTrip remembered) {
  if (remembered.acceptances > acceptances_) forget_delay(remembered.acceptances);
  if (remembered.acceptances == acceptances_ && remembered.shortest_ns != RoundTrip::kUnknown) {
    delay_.recall(remembered.shortest_ns);
  }
}

void Link::accept(LocalTime now) {
  const bool measured = started_ && now - last_.at < kLinkTimeout;
  if (!measured || growth() + delay_.excess(last_.round_trip) > delay_.tolerance()) forget_delay(acceptances_ + 1);
}

/// Of the latest round trips, over the shortest, and of that over what the show's cables account for.
double Link::growth() const {
  if (!delay_.shortest()) return 0;
  return delay_.lasting_excess() + (is_blind() ? 0 : unexplained(*delay_.shortest()));
}

Duration Link::untrusted_growth() const {
  const double grown = started_ ? growth() : 0;
  const bool costly =
      grown > 2 * delay_.tolerance() && !is_blind() && doubt_ + unexplained(delay_.least()) / 2 > grown / 4;
  return from_nanoseconds(costly ? grown : 0);
}

void Link::add(const Exchange& exchange) {
  if (!started_) {
    origin_ = exchange.they_sent.ns - exchange.we_received.ns;
    estimator_->restart({exchange.we_received, 0, variance_});
  }
  const Sample sample = sample_of(exchange);
  if (started_ && sample.at <= last_.at) return;

  if (delay_.kind() == FilterKind::levels) learn_noise(sample);
  // Only a known rate can prove that the round trip has become shorter, so a model with none learns from short ones.
  const auto is_short = [this](const Sample& it) { return delay_.is_outlier(it.round_trip + it.slack); };
  if (started_ && sample.slack > delay_.tolerance() / 2 && is_short(sample) && is_short(last_))
    estimator_->add({sample.at, sample.offset, variance_ + square(sample.round_trip - last_.round_trip)});
  const bool misjudged = delay_.add(sample.round_trip, sample.slack);
  const double excess = std::max(delay_.excess(sample.round_trip) - sample.slack, 0.0);
  const double alarming = delay_.tolerance() + (delay_.kind() == FilterKind::levels ? 0 : kAlarmingNs);
  reputation_.note_exchange(sample.at, delay_.shortest() && excess > alarming);
  if (delay_.is_outlier(sample.round_trip + sample.slack)) {
    take_short(sample, !started_ || misjudged);
  } else if (!started_ || misjudged) {
    start(sample, excess);
  } else if (delay_.kind() == FilterKind::lucky) {
    take_by_luck(sample, excess);
  } else if (delay_.kind() == FilterKind::none) {
    take_on_trust(sample, excess);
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
          .slack = 4 * std::sqrt(fit.rate_variance) * std::abs(seconds(between)),
          .inward = {exchange.we_received, inward},
          .outward = {exchange.we_sent, outward}};
}

void Link::learn_noise(const Sample& sample) {
  noise_.add(sample.inward, sample.outward);
  if (noise_.ratio() > 2 * ratio_told_) estimator_->expect_noise(noise_.ratio() / ratio_told_);
  if (noise_.ratio() > 2 * ratio_told_ || noise_.ratio() < ratio_told_ / 3) ratio_told_ = noise_.ratio();
  const double step = started_ ? std::min(std::abs(sample.round_trip - last_.round_trip), 8 * delay_.tolerance()) : 0;
  scatter_ += (square(step) / 8 - scatter_) / 3;
  const double louder = std::sqrt(noise_.ratio());
  stamp_error_ = declared_error_ * louder;
  variance_ = declared_variance_ * noise_.ratio();
  delay_.set_stamp_error(stamp_error_);
  // Heat moves an offset by the square of the time, until that stands out of the noise.
  heat_lag_ = from_seconds(seconds(kHeatLag) * (std::sqrt(louder) - 1));
}

/// New noise takes a second or two to learn, and would pass for heat meanwhile. But heat does not scatter round trips.
double Link::unlearned_variance() const { return scatter_ > 3 * variance_ && noise_.is_rising() ? scatter_ : 0; }

/// What undeclared noise may have done to the model, by kicking it or by hiding heat from it, just now.
double Link::hidden_by_noise() const {
  const double undeclared = std::sqrt(variance_) - std::sqrt(declared_variance_);
  return 2 * std::sqrt(unlearned_variance()) + 4 * estimator_->lag() * undeclared;
}

/// Until the rate is known, the slack can hide a delay. It puts the offset out by half of itself at the very most.
double Link::variance_of(const Sample& sample) const {
  const double variance = std::max(variance_, unlearned_variance());
  if (!delay_.shortest() || sample.slack <= delay_.tolerance() / 2) return variance;
  const double hidden = std::min(delay_.excess(sample.round_trip + sample.slack), 2 * sample.slack);
  return variance + square(hidden / 2 / 3);
}

void Link::start(const Sample& sample, double excess) {
  estimator_->restart({sample.at, sample.offset, variance_of(sample) + square(excess / 2)});
  started_ = true;
  measured_at_ = sample.at;
  doubt_ = excess / 2;
  lately_ = surprise_ = skew_variance_ = 0;
  detour_.reset();
  passage_ = Passage(sample.round_trip, 0, doubt_);
}

/// One that is too short is a bad stamp. If it repeats, it may be that the exchanges before it were all delayed.
void Link::take_short(const Sample& sample, bool afresh) {
  const double shortfall = delay_.least() - sample.round_trip;
  if (afresh) return start(sample, shortfall);
  if (delay_.is_outlier(last_.round_trip + last_.slack)) surprise_ = std::max(surprise_, shortfall / 2);
}

void Link::take_direct(const Sample& sample, double excess) {
  if (doubt_ > delay_.tolerance()) estimator_->expect_shift(doubt_);
  estimator_->expect_shift(std::sqrt(std::exchange(skew_variance_, 0)));
  if (detour_ && detour_->even) lately_ = 0;
  detour_.reset();
  lately_ += (excess - lately_) / 4;
  const double beyond_noise =
      std::max(excess - delay_.tolerance() / 2, 0.0) + delay_.shortfall(sample.round_trip + sample.slack);
  measure(sample, 0, variance_of(sample) + square(beyond_noise / 2),
          std::max(lately_ - delay_.tolerance() / 4, 0.0) / 2);
}

/// Oscillators cannot jump. So when the round trip does, and holds still, what the offset did is the path's doing.
void Link::take_delayed(const Sample& sample, double excess) {
  follow_detour(sample);
  if (detour_->samples < kDetourProof) return take_stray(sample, excess);

  // The doubt of an even one has no room for a round trip that creeps on.
  if (detour_->even) lately_ += (sample.round_trip - detour_->round_trip - lately_) / 4;
  const double crept = detour_->even ? std::max(std::abs(lately_) - delay_.tolerance() / 2, 0.0) / 2 : 0;

  // No skew can be more than half the excess. If the model says otherwise, it is the model that is wrong.
  const double skew = std::clamp(detour_->skew, -excess / 2 - stamp_error_, excess / 2 + stamp_error_);
  estimator_->expect_shift(detour_->skew - skew);
  detour_->skew = skew;
  measure(sample, skew, variance_, std::min(detour_->doubt + crept, excess / 2 + std::abs(skew) + stamp_error_));
}

void Link::follow_detour(const Sample& sample) {
  const bool trusted = detour_ && detour_->samples >= kDetourProof;
  const double leeway = trusted ? delay_.tolerance() + drift({}, drift_ppb_) : delay_.tolerance() * 3 / 4;
  const bool agrees = detour_ && std::abs(sample.round_trip - detour_->round_trip) <= delay_.tolerance() * 3 / 2 &&
                      std::abs(residual(sample) - detour_->skew) <= leeway;
  const double coasted = coasting_variance(sample.at);
  passage_.note({sample.at - last_.at, sample.round_trip, residual(sample), std::sqrt(coasted + variance_), !agrees});
  if (!agrees) {
    const double doubt = error_at(sample.at) - drift({}, drift_ppb_) + delay_.tolerance();
    detour_ = Detour{sample.round_trip, residual(sample), doubt};
  }
  if (!agrees || trusted || ++detour_->samples < kDetourProof) return;

  // The skew was found by the model's own rate, so these exchanges are no proof of that rate.
  estimator_->expect_shift(std::max(10 * std::sqrt(coasted) - delay_.tolerance(), 0.0));
  if (!passage_.was_even(delay_.tolerance())) {
    skew_variance_ = 0;  // the detour's doubt has taken it in
    return;
  }
  detour_ = Detour{sample.round_trip, passage_.skew(), passage_.doubt(), kDetourProof, true};
  skew_variance_ += coasted + variance_ / kDetourProof;
  lately_ = 0;
}

/// The lucky samples outweigh the rest. If there are none for long, the model may have drifted towards the unlucky.
void Link::take_by_luck(const Sample& sample, double excess) {
  if (excess > kLuckyNs) return take_stray(sample, excess);
  if (doubt_ > kLuckyNs / 2) estimator_->expect_shift(doubt_);
  const double most_skew = delay_.excess(sample.round_trip + delay_.tolerance()) / 2;
  const auto [skew, deviation] = guess_skew(residual(sample), most_skew);
  measure(sample, skew, variance_ + square(deviation), delay_.lasting_excess() / 2);
}

/// Wherever this leaves the model, the truth is within half the excess of the sample.
void Link::take_on_trust(const Sample& sample, double excess) {
  measure(sample, 0, variance_, 0);
  doubt_ = std::abs(residual(sample)) + excess / 2;
}

/// On its own, a delayed sample says only that the truth lies within half its excess. That helps when nothing else has.
void Link::take_stray(const Sample& sample, double excess) {
  const double hidden = excess / 2 + sample.slack + delay_.tolerance();
  if (hidden < error_at(sample.at) / 2) {
    estimator_->add({sample.at, sample.offset, variance_ + square(2 * hidden)});
    if (detour_) *detour_ = {detour_->round_trip, residual(sample), kUnknownNs, detour_->samples};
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
  surprise_ = std::max(std::abs(residual(sample) - skew) - 5 * std::sqrt(expected), 0.0);
  // Bad stamps can cancel in the round trip and add in the offset. A jump is admitted, and followed once it holds.
  if (noise_.is_disturbed()) {
    surprise_ *= 3;  // a rate that has jumped adds as much again before the next measurement, or more
    return;
  }
  doubt_ = doubt;
  estimator_->add({sample.at, sample.offset - skew, variance});
  measured_at_ = sample.at;
  passage_ = Passage(sample.round_trip, skew, doubt);
}

/// Of the model's offset, if both oscillators have only wandered since it last learned anything.
double Link::coasting_variance(LocalTime time) const {
  const Fit& fit = estimator_->fit();
  const double age = seconds(time - fit.at);
  const double known = std::sqrt(fit.offset_variance) + std::sqrt(fit.rate_variance) * age;
  return square(known) + 2 * square(wander_ppb_) * age * age * age / 3;
}

double Link::error_at(LocalTime time) const {
  const Fit& fit = estimator_->fit();
  const Uncertainty own{.doubt = doubt_,
                        .offset_variance = fit.offset_variance + skew_variance_,
                        .rate_variance = fit.rate_variance,
                        .as_of = measured_at_ - heat_lag_};
  return own.distance_at(time, drift_ppb_);
}

/// How much even of the shortest round trip may be a delay that is all one way.
double Link::unexplained(double round_trip) const {
  if (is_blind()) return round_trip;
  return cabled_ && acceptances_ == 0 ? std::max(round_trip - *cabled_ - 4 * declared_error_, 0.0) : 0;
}

LocalTime Link::to_local(PeerTime theirs) const {
  const Fit& fit = estimator_->fit();
  const double since_fit = static_cast<double>(theirs.ns - origin_ - fit.at.ns) - fit.offset;
  return fit.at + from_nanoseconds(since_fit / (1 + fit.rate * 1e-9));
}

bool Link::is_credible() const {
  const Fit& fit = estimator_->fit();
  const double their_reading = static_cast<double>(fit.at.ns + origin_) + fit.offset;
  return std::abs(fit.rate) < kWildRatePpb && their_reading > kEarliestNs && their_reading < kLatestNs;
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
  const double one_way = std::max(last_.round_trip, delay_.least() - delay_.tolerance()) / 2;
  const double unproven = std::max(one_way, std::abs(delay_.least()) / 2);
  const double in_the_shortest = delay_.shortest() ? unexplained(*delay_.shortest()) / 2 : unproven;
  ours.uncertainty.doubt += doubt_ + in_the_shortest + uncalibrated_ / 2 + nanoseconds(stamps_.bias);
  ours.uncertainty.surprise += static_cast<float>(surprise_ + hidden_by_noise());
  ours.uncertainty.offset_variance += fit.offset_variance + skew_variance_;
  ours.uncertainty.rate_variance += fit.rate_variance;
  ours.uncertainty.reach += static_cast<float>(std::max(one_way, 0.0) + std::abs(residual(last_)));
  ours.uncertainty.as_of = std::min(local(theirs.uncertainty.as_of), measured_at_ - heat_lag_);
  ours.uncertainty.linked_at = std::min(local(theirs.uncertainty.linked_at), measured_at_ - heat_lag_);
  return ours;
}

}  // namespace corvane::timing
