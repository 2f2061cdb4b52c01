#include "timing/reference.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {
namespace {

/// A reference whose rate is further than this from the baseline is distrusted.
constexpr double kLyingPpb = 1000;

/// Show time's own rate stays nearer, which leaves room for the error of the baseline itself.
constexpr double kMostPullPpb = 900;

/// The reference's rate must be known this well to found a time by, and this well to be the first baseline.
constexpr double kRoughRatePpb = 500;
constexpr double kFineRatePpb = 20;

/// A reference that has jumped is distrusted for this long, unless it agrees with show time again.
constexpr Duration kProbation = 60s;
constexpr double kAgreesNs = 1'000;

constexpr Duration kLostAfter = 4 * kInterval;
constexpr Duration kPhaseTimeConstant = 2s;
constexpr Duration kHoldoverAverage = 60s;

double ppb(double rate) { return rate * 1e9; }

/// The rate at which to close a gap of `ahead` ns: gently at the last, and slowly enough before that to stop in time.
double closing_rate(double ahead) {
  const double distance = std::abs(ahead);
  return std::copysign(std::min(distance / seconds(kPhaseTimeConstant), std::sqrt(kSteeringPpb * distance)), ahead);
}

}  // namespace

Reference::Reference(const Settings& settings)
    : model_(settings.profile.wander_ppb, 10'000),
      baseline_(settings.ports.size()),
      drift_ppb_(settings.profile.drift_ppb),
      grace_(settings.profile.grace) {}

void Reference::add(const ReferenceReading& reading) {
  const auto time = static_cast<double>(reading.time.ns);
  if (time < 0 || time > kLatestNs || (read_at_ && reading.at <= *read_at_)) return;
  const double variance = square(nanoseconds(reading.error)) / 3 + 1;
  const auto offset = static_cast<double>(reading.time.ns - reading.at.ns - origin_);
  const Fit& fit = model_.fit();
  const Uncertainty expected{.offset_variance = static_cast<float>(fit.offset_variance + variance),
                             .rate_variance = static_cast<float>(fit.rate_variance),
                             .as_of = fit.at};
  const bool jumped = read_at_ && std::abs(offset - fit.offset_at(reading.at)) >
                                      expected.distance_at(reading.at, drift_ppb_) + kAgreesNs;
  if (jumped) jumped_at_ = reading.at;
  if (jumped || !read_at_) {
    origin_ = reading.time.ns - reading.at.ns;
    model_.restart({reading.at, 0, variance});
  } else {
    model_.add({reading.at, offset, variance});
  }
  read_at_ = reading.at;
  if (!baseline_.is_set() && timeline(reading.at) && fit.rate_variance < square(kFineRatePpb)) baseline_.set(fit.rate);
}

bool Reference::is_read(LocalTime now) const { return read_at_ && now - *read_at_ < kLostAfter + grace_; }

std::optional<Timeline> Reference::timeline(LocalTime now) const {
  const Fit& fit = model_.fit();
  const bool plausible = fit.rate_variance < square(kRoughRatePpb) && std::abs(fit.rate) < ppb(kWidestRate) / 2;
  if (!is_read(now) || !plausible || (jumped_at_ && now - *jumped_at_ < kProbation)) return std::nullopt;
  return Timeline{fit.at, ShowTime{fit.at.ns + origin_ + std::llround(fit.offset)}, fit.rate / 1e9};
}

double Reference::ahead_of(const Timeline& show, LocalTime now) const {
  return static_cast<double>(now.ns + origin_ - show.show_time(now).ns) + model_.fit().offset_at(now);
}

/// Sets the status, and returns the baseline's rate.
double Reference::judge(const Timeline& show, std::span<const Port> ports, LocalTime now) {
  const Fit& fit = model_.fit();
  const bool measured = is_read(now) && fit.rate_variance < square(kRoughRatePpb);
  const double baseline =
      baseline_.is_set() ? baseline_.rate(ports, measured ? fit.rate : ppb(show.rate), now) : fit.rate;
  if (!is_read(now)) {
    status_ = {ReferenceState::lost};
    return baseline;
  }
  const double ahead = ahead_of(show, now);
  if (measured && std::abs(ahead) < kAgreesNs) jumped_at_.reset();
  const bool trusted = timeline(now) && std::abs(fit.rate - baseline) <= kLyingPpb;
  const ReferenceState state = std::abs(ahead) < kAgreesNs ? ReferenceState::followed : ReferenceState::approaching;
  const bool first_readings = !measured && !jumped_at_;
  status_ = {trusted          ? state
             : first_readings ? ReferenceState::lost
                              : ReferenceState::distrusted,
             from_nanoseconds(ahead)};
  return baseline;
}

void Reference::follow(const Estimate& estimate, std::span<const Port> ports, LocalTime now) {
  announced_at_.reset();
  steered_at_.reset();
  if (estimate.uncertainty.steered && estimate.uncertainty.distance(1s) <= kLockedNs / 2) {
    baseline_.set(ppb(estimate.timeline.rate) - estimate.pull_ppb);
  }
  judge(estimate.timeline, ports, now);
}

std::optional<Steer> Reference::lead(const Estimate& served, bool has_quorum, std::span<const Port> ports,
                                     LocalTime now) {
  double baseline = judge(served.timeline, ports, now);
  if (!baseline_.is_set()) return std::nullopt;
  const double elapsed = seconds(std::min(now - steered_at_.value_or(now - kInterval), kInterval));
  steered_at_ = now;

  double pull = usual_pull_;
  if (status_.state == ReferenceState::followed || status_.state == ReferenceState::approaching) {
    const double rate = model_.fit().rate;
    // A whole island may warm together, and its reference is all that keeps it in step with the rest. It vouches for
    // nothing, so its baseline may follow the reference as fast as heat could move it.
    if (!has_quorum) {
      baseline += std::clamp(rate - baseline, -kSteeringPpb * elapsed, kSteeringPpb * elapsed);
      baseline_.set(baseline);
    }
    usual_pull_ += (rate - baseline - usual_pull_) * elapsed / seconds(kHoldoverAverage);
    pull = rate - baseline + closing_rate(nanoseconds(status_.ahead));
  }

  // Followers allow for steering in their bounds. Those that have not heard of it must have lost their locks first.
  if (!announced_at_) announced_at_ = served.uncertainty.steered ? now - kLongAgo : now;
  const double step = now - *announced_at_ > kLockWarrant + grace_ ? kSteeringPpb * elapsed : 0;
  const double present = ppb(served.timeline.rate);
  const double rate =
      std::clamp(baseline + std::clamp(pull, -kMostPullPpb, kMostPullPpb), present - step, present + step);
  return Steer{rate / 1e9, static_cast<std::int32_t>(std::lround(rate - baseline))};
}

void Reference::accept() {
  baseline_.reset();
  jumped_at_.reset();
  announced_at_.reset();
  usual_pull_ = 0;
}

}  // namespace corvane::timing
