#include "timing/link.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

/// Stamps come in ticks of 8 ns.
constexpr double kTickError = 4;

/// What heat and an unknown rate may put between exchanges that agree, and the likely error of a line through them.
constexpr double kAgreeingNs = 200;

constexpr Duration kHeatLag = 270ms;
constexpr double kMostRateDoubtPpb = 1000;
constexpr Duration kYouth = 2s;
constexpr int kDetourProof = 3;
constexpr int kJumpProof = 3;
constexpr double kWildRatePpb = 1e7;

/// A settled shortest round trip is kept over the true one by about this many errors of a stamp.
constexpr double kShortestMargin = 0.8;

/// A first shortest is a whole tolerance over the shortest run of round trips. Chance shortens that run by the rest.
constexpr double kIdleMargin = 0.7;

/// A change of rate is looked for over one or two of these, and must be so many standard deviations.
constexpr Duration kWitnessSpan = 3s;
constexpr double kDeparture = 6;

/// A bound has five deviations of the noise, which is drawn afresh all night. A skew's error is drawn once, and has
/// three.
constexpr double kOneDraw = square(3.0 / 5);

/// Of the variance of a settled model's rate, a quarter is the stamps' noise, and the rest is two oscillators' wander.
constexpr double kWanderShare = 3.0 / 8;

/// A slower change than that, of about 30 ns a second, takes longer than this to part two clocks by a microsecond.
constexpr Duration kLongestWitness = 25s;

/// Wander may hide more of a passage than a path has strayed. Each of two paths allows for so many deviations of it.
constexpr double kHiddenStraying = 1.75;

/// Less than this may be the noise of a long path's links together.
constexpr double kLeastStraying = 300;

/// Where most exchanges are late, only one that is this late says that something is wrong with the link.
constexpr double kAlarmingNs = 5'000;

/// A transparent clock times a message's stay by its own oscillator, so 1 ms can be 20 ns out however fine its stamps.
Duration least_noise(int switches_between, FilterKind filter) {
  return switches_between > 0 && filter == FilterKind::levels ? 20ns : 0ns;
}

Duration noise_of(const Settings& settings, const PortSettings& port) {
  return std::max(settings.stamp_noise, least_noise(port.switches_between, settings.profile.filter));
}

/// Each switch between stamps a message twice more. Their errors are independent, but no longer stop at a limit.
double stamp_error(Duration noise, int switches_between) {
  const double each = nanoseconds(noise) + kTickError;
  return switches_between == 0 ? each : 1.2 * std::sqrt(switches_between + 1) * each;
}

double offset_variance(Duration noise, int switches_between) {
  return (switches_between + 1) * (square(nanoseconds(noise)) + square(kTickError)) / 3;
}

/// How late a kernel stamp is when nothing has gone wrong, over the very best, and how much that varies.
constexpr double kUsualLateNs = 25;
constexpr double kUsualSpreadNs = 30;

/// How much further a measurement is from the model than five standard deviations.
double beyond_noise(const Fit& fit, const Measurement& measurement) {
  const double coasted = fit.offset_variance + fit.rate_variance * square(seconds(measurement.at - fit.at));
  const double distance = std::abs(measurement.offset - fit.offset_at(measurement.at));
  return std::max(distance - 5 * std::sqrt(coasted + measurement.variance), 0.0);
}

/// Of a model's offset after it has coasted with no heat. Only the stamps' share of any looseness is then a real error.
double calm_coasting_variance(const Fit& fit, double calm_rate_variance, double wander_ppb, LocalTime time) {
  constexpr double kCorrelation = 0.71;  // of the errors of a settled model's offset and rate
  const double age = seconds(time - fit.at);
  const double looseness = std::max(fit.rate_variance - calm_rate_variance, 0.0);
  const double by_rate = (fit.rate_variance - 2 * kWanderShare * looseness) * square(age);
  return fit.offset_variance + 2 * kCorrelation * std::sqrt(fit.offset_variance * by_rate) + by_rate +
         2 * square(wander_ppb) * age * age * age / 3;
}

Kalman make_estimator(FilterKind filter, double wander_ppb, double drift_ppb) {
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

Link::Link(const Settings& settings, const PortSettings& port)
    : switches_between_(port.switches_between),
      show_noise_(noise_of(settings, port)),
      declared_error_(stamp_error(show_noise_, switches_between_)),
      declared_variance_(offset_variance(show_noise_, switches_between_)),
      stamp_error_(declared_error_),
      variance_(declared_variance_),
      calibration_(nanoseconds(port.calibration)),
      uncalibrated_((port.switches_between + 1) * nanoseconds(settings.profile.uncalibrated)),
      blind_(port.unaware_between),
      drift_ppb_(settings.profile.drift_ppb),
      wander_ppb_(settings.profile.wander_ppb),
      show_filter_(settings.profile.filter),
      estimator_(make_estimator(show_filter_, wander_ppb_, drift_ppb_)),
      noise_(declared_variance_, drift_ppb_),
      delay_(stamp_error_, settings.profile.filter) {
  choose_filter();
}

/// Round trips repeat unless a kernel or an unaware switch holds messages up. `lucky` would then gain nothing, and it
/// cannot learn that stamps have gone bad.
void Link::choose_filter() {
  const bool repeats = !blind_ && stamps_.lateness == 0ns && stamps_.noise < 1us;
  const FilterKind fitting = show_filter_ == FilterKind::lucky && repeats ? FilterKind::levels : show_filter_;
  if (fitting == delay_.kind()) return;
  const RoundTrip known = round_trip();
  forget_oscillator();
  estimator_ = make_estimator(fitting, wander_ppb_, drift_ppb_);
  delay_ = DelayFilter(declared_error_, fitting);
  recall(known);
  declare_noise();
}

void Link::reconfigure(const Settings& settings, const PortSettings& port, ClockIdentity neighbour) {
  uncalibrated_ = (port.switches_between + 1) * nanoseconds(settings.profile.uncalibrated);
  blind_ = port.unaware_between;
  choose_filter();
  take_cabling(port, neighbour);
  if (switches_between_ == port.switches_between && show_noise_ == noise_of(settings, port)) return;
  switches_between_ = port.switches_between;
  show_noise_ = noise_of(settings, port);
  declare_noise();
}

void Link::take_cabling(const PortSettings& port, ClockIdentity neighbour) {
  // A single cable has its length whoever is at the far end, such as a stock switch or a spare. So has the way into an
  // undescribed network, which names no clock.
  const auto cabling = std::ranges::find_if(port.cabling, [&](const Cabling& each) {
    return port.switches_between == 0 || each.to == neighbour || each.to == 0;
  });
  const bool is_listed = cabling != port.cabling.end();
  cabled_ = is_listed ? std::optional(*cabling) : std::nullopt;
  const double calibration = nanoseconds(port.calibration + (is_listed ? cabling->further_calibration : 0ns));
  if (calibration == calibration_) return;
  // Every offset moves by half the change. Moving the origin instead leaves the model as good as it was.
  origin_ += std::llround((calibration - calibration_) / 2);
  calibration_ = calibration;
  noise_.forget_origin();
}

void Link::forget_everything(const PortSettings& port, ClockIdentity neighbour) {
  take_cabling(port, neighbour);
  conviction_ = {};
  shortest_elsewhere_ = RoundTrip::kUnknown;
  forget_oscillator();
  noise_ = NoiseMeter(declared_variance_, drift_ppb_);
  forget_delay(0);
}

void Link::set_stamps(const StampQuality& ours, const StampQuality& theirs) {
  const StampQuality both{std::max(ours.noise, theirs.noise), ours.bias + theirs.bias,
                          ours.far_from_wire || theirs.far_from_wire, ours.lateness};
  if (std::exchange(stamps_, both).noise != both.noise) declare_noise();
  choose_filter();
}

void Link::declare_noise() {
  const Duration noise = std::max({show_noise_, stamps_.noise, least_noise(switches_between_, delay_.kind())});
  stamp_error_ = declared_error_ = stamp_error(noise, switches_between_);
  variance_ = declared_variance_ = offset_variance(noise, switches_between_);
  noise_ = NoiseMeter(declared_variance_, drift_ppb_);
  const RoundTrip known = round_trip();
  forget_delay(known.acceptances);
  recall(known);
}

void Link::forget_delay(std::uint16_t acceptances) {
  // The model goes on until the next exchange, with whatever the old round trip hid.
  if (started_) doubt_ += hidden_in_shortest();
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
    const double hidden = started_ && delay_.shortest() ? hidden_in_shortest() : 0;
    delay_.recall(remembered.shortest_ns);
    if (hidden > 0) doubt_ += std::max(hidden - hidden_in_shortest(), 0.0);
  }
}

bool Link::is_at_shortest(LocalTime now) const {
  return started_ && now - last_.at < kLinkTimeout && growth() + delay_.excess(last_.round_trip) <= delay_.tolerance();
}

void Link::accept(LocalTime now) {
  conviction_ = {};
  if (is_at_shortest(now)) return;
  const double accepted = delay_.lately() + delay_.tolerance() / 2;
  forget_delay(static_cast<std::uint16_t>(acceptances_ + 1));
  delay_.recall(accepted);
}

void Link::change_venue(LocalTime now) {
  acceptances_ = 0;
  // A cable that has been measured ever since a delay came both ways is the same cable, unless its length now says not.
  const bool watched = started_ && now - last_.at < kLinkTimeout && detour_ && detour_->even;
  if (is_at_shortest(now) || (watched && unexplained(last_.round_trip - delay_.tolerance()) > 0)) return;
  conviction_ = {};
  forget_delay(0);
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
    estimator_.restart({exchange.we_received, 0, variance_});
    agreeing_ = {};
  }
  const Sample sample = sample_of(exchange);
  agreeing_.add({sample.at, sample.offset, sample.outward.ahead - sample.inward.ahead},
                4 * declared_error_ + kAgreeingNs);
  if (started_ && sample.at <= last_.at) return;

  if (delay_.kind() == FilterKind::levels) learn_noise(sample);
  // Only a known rate can prove that the round trip has become shorter, so a model with none learns from short ones.
  const auto is_short = [this](const Sample& it) { return delay_.is_outlier(it.round_trip + it.slack); };
  if (started_ && sample.slack > delay_.tolerance() / 2 && is_short(sample) && is_short(last_))
    estimator_.add({sample.at, sample.offset, variance_ + square(sample.round_trip - last_.round_trip)});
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

bool Link::has_stepped(const Exchange& exchange) const {
  constexpr double kSmallestStepNs = 20'000;  // linuxptp slews anything less
  if (!started_) return false;
  const Sample sample = sample_of(exchange);
  const double explained = std::abs(sample.round_trip) / 2 + sample.slack + error_at(sample.at) + 2 * stamp_error_;
  return std::abs(residual(sample)) > explained + kSmallestStepNs;
}

Link::Sample Link::sample_of(const Exchange& exchange) const {
  const auto inward = static_cast<double>(exchange.they_sent.ns - exchange.we_received.ns - origin_);
  const auto outward = static_cast<double>(exchange.they_received.ns - exchange.we_sent.ns - origin_);
  const Duration between = exchange.we_sent - exchange.we_received;
  const Fit& fit = estimator_.fit();
  return {.at = exchange.we_received + between / 2,
          .offset = (inward + outward + calibration_) / 2,
          .round_trip = outward - inward - fit.rate * seconds(between),
          .slack = 4 * std::sqrt(fit.rate_variance) * std::abs(seconds(between)),
          .inward = {exchange.we_received, inward},
          .outward = {exchange.we_sent, outward}};
}

void Link::learn_noise(const Sample& sample) {
  noise_.add(sample.inward, sample.outward);
  if (noise_.ratio() > 2 * ratio_told_) estimator_.expect_noise(noise_.ratio() / ratio_told_);
  if (noise_.ratio() > 2 * ratio_told_ || noise_.ratio() < ratio_told_ / 3) ratio_told_ = noise_.ratio();
  const double step = started_ ? std::min(std::abs(sample.round_trip - last_.round_trip), 8 * delay_.tolerance()) : 0;
  scatter_ += (square(step) / 8 - scatter_) / 3;
  const double louder = std::sqrt(noise_.ratio());
  stamp_error_ = declared_error_ * louder;
  variance_ = declared_variance_ * noise_.ratio();
  delay_.set_stamp_error(stamp_error_);
  // These two averages took in no more than this under the noise of their time, which may have been far greater.
  scatter_ = std::min(scatter_, 8 * square(delay_.tolerance()));
  lately_ = std::min(lately_, 2 * delay_.tolerance());
  // Heat moves an offset by the square of the time, until that stands out of the noise.
  heat_lag_ = from_seconds(seconds(kHeatLag) * (std::sqrt(louder) - 1));
}

/// New noise takes a second or two to learn, and would pass for heat meanwhile. But heat does not scatter round trips.
double Link::unlearned_variance() const { return scatter_ > 3 * variance_ && noise_.is_rising() ? scatter_ : 0; }

/// The heat that undeclared noise may be hiding from the model just now.
double Link::hidden_by_noise() const {
  const double undeclared = std::sqrt(variance_) - std::sqrt(declared_variance_);
  return 4 * estimator_.lag() * undeclared;
}

/// Until the rate is known, the slack can hide a delay. It puts the offset out by half of itself at the very most.
double Link::variance_of(const Sample& sample) const {
  const double variance = std::max(variance_, unlearned_variance());
  if (!delay_.shortest() || sample.slack <= delay_.tolerance() / 2) return variance;
  const double hidden = std::min(delay_.excess(sample.round_trip + sample.slack), 2 * sample.slack);
  return variance + square(hidden / 2 / 3);
}

void Link::start(const Sample& sample, double excess) {
  estimator_.restart({sample.at, sample.offset, variance_of(sample) + square(excess / 2)});
  started_ = true;
  started_at_ = measured_at_ = sample.at;
  doubt_ = excess / 2;
  lately_ = lasting_ = surprise_ = skew_variance_ = 0;
  coast_ = {};
  witness_.reset();
  detour_.reset();
  jump_.reset();
  passage_ = PathChangeDetector(sample.round_trip, 0, doubt_);
}

/// One that is too short is a bad stamp. If it repeats, it may be that the exchanges before it were all delayed.
void Link::take_short(const Sample& sample, bool afresh) {
  const double shortfall = delay_.least() - sample.round_trip;
  if (afresh) return start(sample, shortfall);
  if (delay_.is_outlier(last_.round_trip + last_.slack)) surprise_ = std::max(surprise_, shortfall / 2);
}

void Link::take_direct(const Sample& sample, double excess) {
  if (doubt_ > delay_.tolerance()) estimator_.expect_shift(doubt_);
  estimator_.expect_shift(std::sqrt(std::exchange(skew_variance_, 0)));
  // Among delayed exchanges, one with a bad stamp can look direct. If it moves the model far, the next must confirm it.
  const double alone = detour_ && std::abs(residual(sample)) > kLockedNs ? 2 * std::abs(residual(sample)) : 0;
  if (detour_ && detour_->even) lately_ = 0;
  // Any change of rate under a delay may have been that delay passing to one direction, and then it has ended too.
  if (witness_ && witness_->first) estimator_.doubt_rate(std::abs(fit().rate - witness_->first->rate));
  detour_.reset();
  witness_.reset();
  coast_ = {};
  lately_ += (excess - lately_) / 4;
  // Delays that each hide in the noise add up along a path, so what outlasts the noise counts in full.
  const double over = sample.round_trip - sample.slack - delay_.least() + kShortestMargin * declared_error_;
  lasting_ = std::clamp(lasting_ + (over - lasting_) / 16, -delay_.tolerance(), lately_ + delay_.tolerance() / 4);
  const double misfit =
      std::max(excess - delay_.tolerance() / 2, 0.0) + delay_.shortfall(sample.round_trip + sample.slack);
  const double variance = variance_of(sample) + square(misfit / 2);
  // A weak measurement cannot undo what heat may have done while the model coasted, so the model must allow for that.
  const double heat = drift(sample.at - measured_at_, drift_ppb_) - drift(2 * kInterval, drift_ppb_);
  if (variance > 2 * variance_ && heat > 0) estimator_.expect_shift(heat / 4);
  // A rough shortest is well over the true one, so any excess over it is a delay, and only part of that delay.
  const double rough = delay_.is_rough() && excess > 0 ? excess + delay_.tolerance() : 0;
  measure(sample, 0, variance, std::max({lately_ - delay_.tolerance() / 4, lasting_, rough, alone}) / 2);
}

/// Oscillators cannot jump. So when the round trip does, and holds still, what the offset did is the path's doing.
void Link::take_delayed(const Sample& sample, double excess) {
  // A young model takes its rate from whatever the offset does. If a delay was creeping in meanwhile, that rate is
  // false.
  if (!detour_ && lately_ > delay_.tolerance() / 4 && sample.at - started_at_ < kYouth) return start(sample, excess);
  follow_detour(sample);
  if (detour_->samples < kDetourProof) return take_stray(sample, excess);

  // The doubt of an even one has no room for a round trip that creeps on.
  if (detour_->even) lately_ += (sample.round_trip - detour_->round_trip - lately_) / 4;
  const double crept = detour_->even ? std::max(std::abs(lately_) - delay_.tolerance() / 2, 0.0) / 2 : 0;

  // No skew can be more than half the excess. If the model says otherwise, it is the model that is wrong.
  const double skew = std::clamp(detour_->skew, -excess / 2 - stamp_error_, excess / 2 + stamp_error_);
  estimator_.expect_shift(detour_->skew - skew);
  detour_->skew = skew;
  detour_->doubt += unwitnessed_shift();
  measure(sample, skew, variance_, std::min(detour_->doubt + crept, excess / 2 + std::abs(skew) + stamp_error_));
}

/// A delay can pass from one direction to the other while the round trip holds still, and that looks just like heat. So
/// once the rate has changed by more than wander, all that the change does to the offset is doubted. A slower passage
/// looks like wander itself, so in the end that is doubted too. Returns what is new.
double Link::unwitnessed_shift() {
  const Fit& now = fit();
  if (!witness_) witness_ = Witness{std::nullopt, now, now};
  auto& [first, older, newer, departed, expired, shift, uncounted] = *witness_;
  const double wandered = 2 * square(wander_ppb_) * seconds(now.at - older.at);
  const double noise = older.rate_variance + std::min(now.rate_variance, older.rate_variance);
  departed |= std::abs(now.rate - older.rate) > kDeparture * std::sqrt(noise + wandered);
  if (!departed && now.at - newer.at >= kWitnessSpan) older = std::exchange(newer, now);
  if (!first && now.at == last_.at) first = now;  // the fit before that had coasted through the passage
  if (!first) return 0;
  const double strayed = std::abs(now.offset - first->offset_at(now.at));
  const double unseen = 5 * std::sqrt(coasting_variance(*first, now.at));
  expired |= now.at - first->at > kLongestWitness || strayed > std::max(kLockedNs, unseen);
  const double before = shift;
  if (departed) shift = std::max(shift, std::abs(now.offset - older.offset_at(now.at)));
  if (expired) shift = std::max(shift, strayed + unseen);
  uncounted = expired ? 0 : (departed ? older : now).offset_at(now.at) - first->offset_at(now.at);
  return shift - before;
}

/// Delays that pass slowly on several links add up along the path, whereas the wander of each oscillator between them
/// cancels. So the path's straying is taken for wander only while what a clock follows of it could not, as a passage,
/// make a lock false.
void Link::add_straying(Uncertainty& path) const {
  if (!witness_ || !witness_->first) return;
  const Fit& first = *witness_->first;
  path.strayed += static_cast<float>(witness_->strayed);
  const double deviation = std::sqrt(coasting_variance(first, fit().at));
  const double hidden = kHiddenStraying * deviation;
  const double wander = 5 * deviation;
  const double followed = std::abs(path.strayed - path.unfollowed());
  const bool is_risky =
      path.doubt < kLockedNs && (followed + path.doubt + hidden > kLockedNs || std::abs(path.unfollowed()) > kLockedNs);
  if (is_risky || std::abs(path.strayed) > std::max(wander, kLeastStraying))
    path.doubt += std::abs(std::exchange(path.strayed, 0.0F)) + wander;
}

void Link::follow_detour(const Sample& sample) {
  const bool trusted = detour_ && detour_->samples >= kDetourProof;
  const double leeway = trusted ? delay_.tolerance() + drift({}, drift_ppb_) : delay_.tolerance() * 3 / 4;
  const bool agrees = detour_ && std::abs(sample.round_trip - detour_->round_trip) <= delay_.tolerance() * 3 / 2 &&
                      std::abs(residual(sample) - detour_->skew) <= leeway;
  const double coasted = coasting_variance(fit(), sample.at);
  passage_.note({sample.at - last_.at, sample.round_trip, residual(sample), std::sqrt(coasted + variance_), !agrees});
  if (!agrees) {
    const double doubt = error_at(sample.at) - drift({}, drift_ppb_) + delay_.tolerance();
    detour_ = Detour{sample.round_trip, residual(sample), doubt};
  }
  if (!agrees || trusted || ++detour_->samples < kDetourProof) return;

  // Chance may have loosened the servo for heat just before. If the offset then kept its course, there was no heat.
  const double calm = calm_coasting_variance(fit(), calm_rate_variance(), wander_ppb_, sample.at);
  const double wandered = std::min(coasted, std::max(square(passage_.skew() / 2), calm));

  // The skew was found by the model's own rate, so these exchanges are no proof of that rate.
  estimator_.expect_shift(std::max(10 * std::sqrt(coasted) - delay_.tolerance(), 0.0));
  if (!passage_.was_even(delay_.tolerance())) {
    skew_variance_ = 0;  // the detour's doubt has taken it in
    coast_ = {};
    return;
  }
  detour_ = Detour{sample.round_trip, passage_.skew(), passage_.doubt(), kDetourProof, true};
  skew_variance_ += wandered + variance_ / kDetourProof;
  coast_ = {fit().at, sample.at};
  lately_ = 0;
}

/// The lucky samples outweigh the rest. If there are none for long, the model may have drifted towards the unlucky.
void Link::take_by_luck(const Sample& sample, double excess) {
  if (excess > kLuckyNs) return take_stray(sample, excess);
  if (doubt_ > kLuckyNs / 2) estimator_.expect_shift(doubt_);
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
    update({sample.at, sample.offset, variance_ + square(2 * hidden)});
    if (detour_) *detour_ = {detour_->round_trip, residual(sample), kUnknownNs, detour_->samples};
  }
  const double furthest = std::abs(residual(sample)) + hidden;
  if (furthest + drift({}, drift_ppb_) >= error_at(sample.at)) return;
  doubt_ = furthest;
  measured_at_ = sample.at;
}

void Link::measure(const Sample& sample, double skew, double variance, double doubt) {
  const Measurement measurement{sample.at, sample.offset - skew, variance};
  // Heat beyond what the show declares is still seen, one sample late.
  surprise_ = beyond_noise(fit(), measurement);
  // Bad stamps can cancel in the round trip and add in the offset. A jump is admitted, and followed once it holds.
  if (noise_.is_disturbed()) {
    surprise_ *= 3;  // a rate that has jumped adds as much again before the next measurement, or more
    return;
  }
  doubt_ = doubt;
  update(measurement);
  measured_at_ = sample.at;
  passage_ = PathChangeDetector(sample.round_trip, skew, doubt);
}

/// The model follows a jump at once, in case it is heat. It may be noise that has just begun, so the course before it
/// is kept, if it was any good, until a few measurements have borne the new one out.
void Link::update(const Measurement& measurement) {
  // Heat at the declared rate comes on gradually, so the model was already lagging. And it scatters no round trips.
  const double heat = scatter_ < 2 * variance_ ? lag_ : 0;
  if (beyond_noise(fit(), measurement) > heat && error_at(measurement.at) < kAdoptedNs) {
    jump_ = Jump{jump_ ? jump_->from : fit()};
  } else if (jump_ && ++jump_->confirmations == kJumpProof) {
    jump_.reset();
  }
  const bool after_gap = measurement.at - fit().at > kLinkTimeout;
  const double moved = std::abs(measurement.offset - fit().offset_at(measurement.at)) - 2 * stamp_error_;
  estimator_.add(measurement);
  // One measurement after a long gap gives the offset. Heat that has moved the offset has changed the rate too.
  if (after_gap && moved > 0) estimator_.doubt_rate(std::min(std::sqrt(2 * drift_ppb_ * moved) / 4, kMostRateDoubtPpb));
  lag_ = std::min(std::abs(measurement.offset - fit().offset), drift({}, drift_ppb_));
}

/// How far the model will be from that course by the next exchange, beyond what its own variances allow for.
double Link::unconfirmed_jump() const {
  if (!jump_) return 0;
  const LocalTime next = last_.at + kInterval;
  const double allowed = 4 * (std::sqrt(fit().offset_variance) + std::sqrt(fit().rate_variance) * seconds(kInterval));
  return std::max(std::abs(fit().offset_at(next) - jump_->from.offset_at(next)) - allowed, 0.0);
}

/// Of the model's offset, if both oscillators have only wandered since it last learned anything.
double Link::coasting_variance(const Fit& fit, LocalTime time) const {
  const double age = seconds(time - fit.at);
  const double known = std::sqrt(fit.offset_variance) + std::sqrt(fit.rate_variance) * age;
  return square(known) + 2 * square(wander_ppb_) * age * age * age / 3;
}

/// What the variance of the rate settles to, in a Kalman filter that has every exchange and sees no heat.
double Link::calm_rate_variance() const {
  return std::sqrt(2.0) * std::pow(declared_variance_ * seconds(kInterval), 0.25) *
         std::pow(2 * square(wander_ppb_), 0.75);
}

/// The neighbour's oscillator is at one end of this link and at the other end of its own last link. Whatever it
/// wandered while both coasted is in the two skews with opposite signs. Returns the variance of that.
double Link::shared_wander(const Coast& theirs) const {
  if (!theirs.exists() || !coast_.exists()) return 0;
  const LocalTime from = to_local({theirs.from.ns}, fit());
  const LocalTime until = to_local({theirs.until.ns}, fit());
  const double span = std::max(seconds(std::min(until, coast_.until) - std::max(from, coast_.from)), 0.0);
  // Models that began to coast together also lagged alike behind its earlier wander.
  const double before = abs(from - coast_.from) < kLeaderTimeout ? kWanderShare * calm_rate_variance() : 0;
  return square(span) * (before + square(wander_ppb_) * span / 3);
}

double Link::error_at(LocalTime time) const {
  const Fit& fit = estimator_.fit();
  const Uncertainty own{.doubt = doubt_,
                        .offset_variance = static_cast<float>(fit.offset_variance + kOneDraw * skew_variance_),
                        .rate_variance = static_cast<float>(fit.rate_variance),
                        .as_of = measured_at_ - heat_lag_};
  return own.distance_at(time, drift_ppb_);
}

/// How much even of the shortest round trip may be a delay that is all one way.
double Link::unexplained(double round_trip) const {
  if (is_blind()) return round_trip;
  const double grown = std::max(round_trip - shortest_elsewhere_ - 4 * declared_error_, 0.0);
  if (!cabled_ || acceptances_ > 0) return grown;
  // Whatever is put down to noise here could hide on every link of a path, so a settled shortest gets little.
  const double margin = delay_.kind() == FilterKind::levels ? delay_.margin() : kUnknownNs;
  // Under undeclared noise the margin is wide at first. Most of it is no part of any round trip that was measured.
  const double most = std::max(4 * declared_error_, kIdleMargin * delay_.tolerance());
  const double noise = std::clamp(margin, kShortestMargin * declared_error_, most);
  // So could any of the allowance for the kernel that this host does not need.
  const Duration allowance = std::min(cabled_->allowance, 2 * stamps_.lateness);
  const double beyond = round_trip - nanoseconds(cabled_->round_trip + allowance) - noise;
  // A declared length is only the most that a cable may be, so beside a plain delay it explains nothing for certain.
  return beyond > 2 * kAdoptedNs ? round_trip : std::max(beyond, grown);
}

double Link::one_way() const { return std::max(last_.round_trip, delay_.least() - delay_.tolerance()) / 2; }

/// The offset that a delay in the shortest round trip may hide. Until a round trip has repeated, it may be all delay.
double Link::hidden_in_shortest() const {
  const double unproven = std::max(one_way(), std::abs(delay_.least()) / 2);
  return delay_.unresolved() + (delay_.shortest() ? unexplained(*delay_.shortest()) / 2 : unproven);
}

Link::Likely Link::likeliest(LocalTime now) const {
  Likely best{fit(), kUnknownNs};
  if (is_credible()) {
    const Uncertainty own = translate(Estimate{.uncertainty = {.as_of = {PeerTime::never().ns / 2}}}).uncertainty;
    best.error = own.distance_at(now, drift_ppb_) + own.surprise;
  }
  // Coarse stamps agree as coarsely, and a line through three of them is worse than the model that averages them all.
  if (declared_error_ > kAgreeingNs) return best;
  const auto line = agreeing_.line(now);
  if (!line || std::abs(line->fit.rate) > kWidestRate * 1e9) return best;
  // Such exchanges may all have been delayed alike, and then they are longer than the shortest.
  // Only bad stamps give a shortest below zero.
  const double excess = delay_.least() > -4 * declared_error_ ? delay_.excess(line->round_trip) : 0;
  const double error = kAgreeingNs + std::max(excess, unexplained(line->round_trip)) / 2;
  return error < best.error / 4 ? Likely{line->fit, error} : best;
}

Timeline Link::translate(const Timeline& theirs, const Fit& fit) const {
  const auto rate = [&](double their_rate) { return their_rate + fit.rate * 1e-9 * (1 + their_rate); };
  const LocalTime ends =
      theirs.slew_ends == LocalTime::never() ? theirs.slew_ends : to_local({theirs.slew_ends.ns}, fit);
  return {to_local({theirs.anchor.ns}, fit), theirs.reading, rate(theirs.rate), ends, rate(theirs.final_rate)};
}

LocalTime Link::to_local(PeerTime theirs, const Fit& fit) const {
  const double since_fit = static_cast<double>(theirs.ns - origin_ - fit.at.ns) - fit.offset;
  return fit.at + from_nanoseconds(since_fit / (1 + fit.rate * 1e-9));
}

bool Link::is_credible() const {
  const Fit& fit = estimator_.fit();
  const double their_reading = static_cast<double>(fit.at.ns + origin_) + fit.offset;
  // A claim with a wider variance would be refused as malformed, and with it the Delay_Req that could narrow it.
  if (fit.offset_variance + skew_variance_ > square(kUnknownNs / 10)) return false;
  return std::abs(fit.rate) < kWildRatePpb && their_reading > kEarliestNs && their_reading < kLatestNs;
}

Estimate Link::translate(const Estimate& theirs) const {
  const auto local = [this](LocalTime reading) { return to_local({reading.ns}, estimator_.fit()); };
  const Fit& fit = estimator_.fit();
  const LocalTime their_reading{fit.at.ns + origin_ + std::llround(fit.offset)};

  Estimate ours = theirs;
  ours.timeline = {fit.at, theirs.timeline.show_time(their_reading),
                   theirs.timeline.rate + fit.rate * 1e-9 * (1 + theirs.timeline.rate)};
  ours.heard_at = local(theirs.heard_at);
  ours.confirmed_at = local(theirs.confirmed_at);
  ours.uncertainty.doubt += doubt_ + hidden_in_shortest() +
                            (delay_.kind() == FilterKind::levels ? noise_.unmeasured() : 0) + uncalibrated_ / 2 +
                            nanoseconds(stamps_.bias);
  ours.uncertainty.surprise += static_cast<float>(std::max(surprise_, unconfirmed_jump()) + hidden_by_noise());
  const double shared =
      std::min<double>(kOneDraw * shared_wander(theirs.uncertainty.coast), theirs.uncertainty.offset_variance);
  ours.uncertainty.offset_variance += static_cast<float>(fit.offset_variance + kOneDraw * skew_variance_ - 2 * shared);
  ours.uncertainty.coast = coast_;
  add_straying(ours.uncertainty);
  ours.uncertainty.rate_variance += static_cast<float>(fit.rate_variance);
  ours.uncertainty.reach += static_cast<float>(std::max(one_way(), 0.0) + std::abs(residual(last_)));
  ours.uncertainty.as_of = std::min(local(theirs.uncertainty.as_of), measured_at_ - heat_lag_);
  ours.uncertainty.linked_at = std::min(local(theirs.uncertainty.linked_at), measured_at_ - heat_lag_);
  return ours;
}

}  // namespace corvane::timing
