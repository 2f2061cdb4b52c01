#include "timing/link.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

/// linuxptp slews anything less.
constexpr double kSmallestStepNs = 20'000;

/// What heat and an unknown rate may put between exchanges that agree, and the likely error of a line through them.
constexpr double kAgreeingNs = 200;

constexpr double kWildRatePpb = 1e7;

/// Where most exchanges are late, only one that is this late says that something is wrong with the link.
constexpr double kAlarmingNs = 5'000;

/// A transparent clock times a message's stay by its own oscillator, so 1 ms can be 20 ns out however fine its stamps.
Duration least_noise(int switches_between, FilterKind filter) {
  return switches_between > 0 && filter == FilterKind::levels ? 20ns : 0ns;
}

Duration noise_of(const Settings& settings, const PortSettings& port) {
  return std::max(settings.stamp_noise, least_noise(port.switches_between, settings.profile.filter));
}

double uncalibrated_of(const Settings& settings, const PortSettings& port) {
  return (port.switches_between + 1) * nanoseconds(settings.profile.uncalibrated);
}

}  // namespace

Link::Link(const Settings& settings, const PortSettings& port)
    : facts_{.switches_between = port.switches_between,
             .unaware_between = port.unaware_between,
             .uncalibrated = uncalibrated_of(settings, port)},
      show_noise_(noise_of(settings, port)),
      show_filter_(settings.profile.filter),
      drift_ppb_(settings.profile.drift_ppb),
      declared_calibration_(nanoseconds(port.calibration)),
      calibration_(declared_calibration_),
      classifier_(show_noise_, port.switches_between, show_filter_, drift_ppb_),
      estimator_(classifier_, settings.profile) {
  choose_filter();
}

/// Round trips repeat unless a kernel or an unaware switch holds messages up. `lucky` would then gain nothing, and it
/// cannot learn that stamps have gone bad.
void Link::choose_filter() {
  const bool repeats = !facts_.unaware_between && facts_.stamps.lateness == 0ns && facts_.stamps.noise < 1us;
  const FilterKind fitting = show_filter_ == FilterKind::lucky && repeats ? FilterKind::levels : show_filter_;
  if (fitting == classifier_.delay().kind()) return;
  const RoundTrip known = round_trip();
  forget_oscillator();
  classifier_.forget_round_trips(fitting);
  estimator_.retune();
  recall(known);
  declare_noise();
}

void Link::reconfigure(const Settings& settings, const PortSettings& port, ClockIdentity neighbour) {
  facts_.uncalibrated = uncalibrated_of(settings, port);
  facts_.unaware_between = port.unaware_between;
  choose_filter();
  take_cabling(port, neighbour);
  if (facts_.switches_between == port.switches_between && show_noise_ == noise_of(settings, port)) return;
  facts_.switches_between = port.switches_between;
  show_noise_ = noise_of(settings, port);
  declare_noise();
}

void Link::take_cabling(const PortSettings& port, ClockIdentity neighbour) {
  // A single cable has its length whoever is at the far end, such as a stock switch or a spare. So has the way into an
  // undescribed network, which names no clock.
  const auto cabling = std::ranges::find_if(port.cabling, [&](const Cabling& each) {
    return port.switches_between == 0 || each.to == neighbour || each.to == 0;
  });
  is_listed_ = cabling != port.cabling.end();
  // No cable accounts for any of the way to a clock that the show does not place there, such as one of another version.
  declare_cable(port.cabling.empty() ? std::nullopt : std::optional(is_listed_ ? *cabling : Cabling{}),
                port.calibration + (is_listed_ ? cabling->further_calibration : 0ns));
}

void Link::take_far_ends_cabling(const CablingAnswer& answer) {
  if (is_listed_) return;
  declare_cable(Cabling{.round_trip = answer.round_trip}, answer.calibration);
}

void Link::declare_cable(std::optional<Cabling> cabling, Duration calibration) {
  declared_cabling_ = cabling;
  declared_calibration_ = nanoseconds(calibration);
  lacks_cable_ &= calibration != 0ns;
  use_cable();
}

/// No asymmetry is more than its round trip. A link that is shorter than that is not the show's cable, as on a server.
void Link::look_for_cable(const Exchange& exchange) {
  if (declared_calibration_ == 0) return;
  const LinkSample sample = sample_of(exchange);
  const double latest = sample.round_trip + (estimator_.has_started() ? sample.slack : 0);
  const double usual = estimator_.has_started() ? classifier_.delay().lately() : latest;
  const double shortest_possible = std::abs(declared_calibration_) - 4 * classifier_.stamp_error();
  // One exchange that is late, or has a bad stamp, changes nothing.
  if ((latest < shortest_possible) == (usual < shortest_possible)) lacks_cable_ = usual < shortest_possible;
  use_cable();
}

/// Nothing is known of a cable that is not the show's, so all of its round trip is unexplained.
void Link::use_cable() {
  facts_.cabled = lacks_cable_ ? Cabling{} : declared_cabling_;
  const double calibration = lacks_cable_ ? 0 : declared_calibration_;
  if (calibration == calibration_) return;
  // Every offset moves by half the change. Moving the origin instead leaves the model as good as it was.
  origin_ += std::llround((calibration - calibration_) / 2);
  calibration_ = calibration;
  classifier_.forget_origin();
}

void Link::forget_everything(const PortSettings& port, ClockIdentity neighbour) {
  take_cabling(port, neighbour);
  conviction_ = {};
  facts_.shortest_elsewhere = RoundTrip::kUnknown;
  forget_oscillator();
  classifier_.restart_noise_meter();
  forget_delay(0);
}

void Link::set_stamps(const StampQuality& ours, const StampQuality& theirs) {
  const StampQuality both{.noise = std::max(ours.noise, theirs.noise),
                          .bias = ours.bias + theirs.bias,
                          .far_from_wire = ours.far_from_wire || theirs.far_from_wire,
                          .lateness = ours.lateness,
                          .is_trunk = ours.is_trunk};
  their_stamps_ = theirs;
  const StampQuality before = std::exchange(facts_.stamps, both);
  // The model would keep the errors of the old stamps, or a confidence that the new ones cannot bear out.
  if (both.noise != before.noise || both.far_from_wire != before.far_from_wire || both.bias < before.bias)
    forget_oscillator();
  if (both.noise != before.noise) declare_noise();
  choose_filter();
}

void Link::declare_noise() {
  const Duration noise =
      std::max({show_noise_, facts_.stamps.noise, least_noise(facts_.switches_between, classifier_.delay().kind())});
  classifier_.declare_noise(noise, facts_.switches_between);
  const RoundTrip known = round_trip();
  forget_delay(known.acceptances);
  recall(known);
}

void Link::forget_delay(std::uint16_t acceptances) {
  // The model goes on until the next exchange, with whatever the old round trip hid.
  if (estimator_.has_started()) estimator_.add_doubt(budget().hidden_in_shortest());
  facts_.acceptances = acceptances;
  classifier_.forget_round_trips(classifier_.delay().kind());
  reputation_ = {};
}

RoundTrip Link::round_trip() const {
  const std::optional<double> shortest = classifier_.delay().settled();
  if (!shortest || std::abs(*shortest) >= RoundTrip::kUnknown) return {facts_.acceptances};
  return {facts_.acceptances, static_cast<std::int32_t>(std::ceil(*shortest))};
}

void Link::recall(RoundTrip remembered) {
  if (remembered.acceptances > facts_.acceptances) forget_delay(remembered.acceptances);
  if (remembered.acceptances == facts_.acceptances && remembered.shortest_ns != RoundTrip::kUnknown) {
    const double hidden =
        estimator_.has_started() && classifier_.delay().shortest() ? budget().hidden_in_shortest() : 0;
    classifier_.delay().recall(remembered.shortest_ns);
    if (hidden > 0) estimator_.add_doubt(std::max(hidden - budget().hidden_in_shortest(), 0.0));
  }
}

/// Each end counts a round trip by the other end's oscillator. At 40 ppm, one of 4 ms differs by more than the noise.
void Link::recall_from_far_end(RoundTrip remembered) {
  const double faster =
      estimator_.has_started() ? (fit().rate + 4 * std::sqrt(fit().rate_variance)) / 1e9 : kWidestRate;
  const double longer = std::trunc(remembered.shortest_ns * std::clamp(faster, 0.0, kWidestRate));
  remembered.shortest_ns =
      static_cast<std::int32_t>(std::min<double>(remembered.shortest_ns + std::max(longer, 0.0), RoundTrip::kUnknown));
  recall(remembered);
}

std::optional<Surplus> Link::surplus(LocalTime now) const {
  const DelayFilter& delay = classifier_.delay();
  if (!estimator_.has_started() || now - estimator_.last().at > kLinkTimeout) return std::nullopt;
  const bool is_steady = delay.excess(delay.lately()) <= delay.lasting_excess() + 2 * delay.tolerance();
  if (!facts_.cabled || is_blind() || !delay.settled() || !is_steady) return std::nullopt;
  return Surplus{from_nanoseconds(delay.lately()) - facts_.cabled->round_trip, facts_.acceptances > 0};
}

bool Link::has_not_grown() const {
  const DelayFilter& delay = classifier_.delay();
  return estimator_.has_started() && delay.settled() && delay.excess(delay.lately()) <= delay.tolerance();
}

void Link::accept_if_explained(Duration accepted, LocalTime now) {
  const std::optional<Surplus> own = surplus(now);
  if (!own || conviction_ != ProvenPathError{} || untrusted_growth() == 0ns) return;
  // Lengths that were rounded up make a surplus too small. One that is much too small may be another delay.
  const double beyond = nanoseconds(own->round_trip - accepted);
  if (beyond > -kLockedNs && beyond < std::min(classifier_.delay().tolerance(), kLockedNs / 2)) accept(now);
}

bool Link::is_at_shortest(LocalTime now) const {
  return estimator_.has_started() && now - estimator_.last().at < kLinkTimeout &&
         budget().growth() + classifier_.delay().excess(estimator_.last().round_trip) <=
             classifier_.delay().tolerance();
}

void Link::accept(LocalTime now) {
  conviction_ = {};
  if (is_at_shortest(now)) return;
  const double accepted = classifier_.delay().lately() + classifier_.delay().tolerance() / 2;
  forget_delay(static_cast<std::uint16_t>(facts_.acceptances + 1));
  classifier_.delay().recall(accepted);
}

void Link::change_venue(LocalTime now) {
  facts_.acceptances = 0;
  if (is_at_shortest(now)) return;
  conviction_ = {};
  forget_delay(0);
}

Duration Link::untrusted_growth() const {
  const double grown = estimator_.has_started() ? budget().growth() : 0;
  const bool costly =
      grown > 2 * classifier_.delay().tolerance() && !is_blind() &&
      estimator_.doubt() + budget().unexplained(classifier_.delay().least()) / 2 > std::min(grown / 4, kLockedNs);
  return from_nanoseconds(costly ? grown : 0);
}

void Link::add(const Exchange& exchange) {
  if (!estimator_.has_started()) {
    origin_ = exchange.they_sent.ns - exchange.we_received.ns;
    estimator_.reset_origin(exchange.we_received);
    agreeing_ = {};
  }
  look_for_cable(exchange);
  const LinkSample sample = sample_of(exchange);
  agreeing_.add({sample.at, sample.offset, sample.outward.ahead - sample.inward.ahead},
                4 * classifier_.declared_error() + kAgreeingNs);
  if (estimator_.has_started() && sample.at <= estimator_.last().at) return;

  if (classifier_.delay().kind() == FilterKind::levels)
    estimator_.note_noise(classifier_.learn_noise(sample, estimator_.has_started() ? &estimator_.last() : nullptr));
  estimator_.learn_rate_if_short(sample);
  const Classification verdict = classifier_.classify(sample);
  const double alarming =
      classifier_.delay().tolerance() + (classifier_.delay().kind() == FilterKind::levels ? 0 : kAlarmingNs);
  reputation_.note_exchange(sample.at, classifier_.delay().shortest() && verdict.excess > alarming);
  estimator_.add(sample, verdict);
}

void Link::add(const TimedSync& sync) {
  reputation_.resume();
  if (!estimator_.has_started() || sync.we_received <= estimator_.last().at) return;
  estimator_.check(sync.we_received, offset_by(sync));
}

void Link::check(const Exchange& exchange) {
  if (estimator_.has_started()) estimator_.confirm_contradiction(sample_of(exchange));
}

double Link::offset_by(const TimedSync& sync) const {
  const auto inward = static_cast<double>(sync.they_sent.ns - sync.we_received.ns - origin_);
  return inward + (classifier_.delay().lately() + calibration_) / 2;
}

bool Link::may_have_stepped(const TimedSync& sync) const {
  if (!estimator_.has_started()) return false;
  const double explained = std::abs(classifier_.delay().lately()) / 2 + estimator_.error_at(sync.we_received) +
                           2 * classifier_.stamp_error();
  return std::abs(offset_by(sync) - estimator_.fit().offset_at(sync.we_received)) > explained + 2 * kSmallestStepNs;
}

bool Link::has_stepped(const Exchange& exchange) const {
  if (!estimator_.has_started()) return false;
  const LinkSample sample = sample_of(exchange);
  const double explained =
      std::abs(sample.round_trip) / 2 + sample.slack + estimator_.error_at(sample.at) + 2 * classifier_.stamp_error();
  return std::abs(estimator_.residual(sample)) > explained + kSmallestStepNs;
}

LinkSample Link::sample_of(const Exchange& exchange) const {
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

Link::Likely Link::likeliest(LocalTime now) const {
  Likely best{fit(), kUnknownNs};
  if (is_credible()) {
    const Uncertainty own = translate(Estimate{.uncertainty = {.as_of = {PeerTime::never().ns / 2}}}).uncertainty;
    best.error = own.distance_at(now, drift_ppb_) + own.surprise;
  }
  // Coarse stamps agree as coarsely, and a line through three of them is worse than the model that averages them all.
  if (classifier_.declared_error() > kAgreeingNs) return best;
  const auto line = agreeing_.line(now);
  if (!line || std::abs(line->fit.rate) > kWidestRate * 1e9) return best;
  // Such exchanges may all have been delayed alike, and then they are longer than the shortest.
  // Only bad stamps give a shortest below zero.
  const double excess = classifier_.delay().least() > -4 * classifier_.declared_error()
                            ? classifier_.delay().excess(line->round_trip)
                            : 0;
  const double error = kAgreeingNs + std::max(excess, budget().unexplained(line->round_trip)) / 2;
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
  if (fit.offset_variance > square(kUnknownNs / 10)) return false;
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
  budget().add_to(ours.uncertainty);
  ours.uncertainty.is_coarse |= has_coarse_stamps();
  ours.uncertainty.crosses_trunk |= facts_.stamps.is_trunk;
  ours.uncertainty.as_of = std::min(local(theirs.uncertainty.as_of), estimator_.as_of());
  ours.uncertainty.linked_at = std::min(local(theirs.uncertainty.linked_at), estimator_.as_of());
  return ours;
}

}  // namespace corvane::timing
