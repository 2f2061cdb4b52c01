#include "timing/link_error_budget.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

/// A first shortest is a whole tolerance over the shortest run of round trips. Chance shortens that run by the rest.
constexpr double kIdleMargin = 0.7;

}  // namespace

void LinkErrorBudget::add_to(Uncertainty& path) const {
  const double unmeasured = delay_.kind() == FilterKind::levels ? classifier_.noise().unmeasured() : 0;
  path.doubt += estimator_.doubt() + hidden_in_shortest() + unmeasured + facts_.uncalibrated / 2 +
                nanoseconds(facts_.stamps.bias);
  path.surprise += static_cast<float>(estimator_.surprise());
  path.offset_variance += static_cast<float>(estimator_.fit().offset_variance);
  path.rate_variance += static_cast<float>(estimator_.rate_variance());
  path.reach += static_cast<float>(std::max(one_way(), 0.0) + std::abs(estimator_.residual(estimator_.last())));
}

double LinkErrorBudget::unexplained(double round_trip) const {
  if (facts_.is_blind()) return round_trip;
  const double grown = std::max(round_trip - facts_.shortest_elsewhere - 4 * classifier_.declared_error(), 0.0);
  if (!facts_.cabled || facts_.acceptances > 0) return grown;
  // Whatever is put down to noise here could hide on every link of a path, so a settled shortest gets little.
  const double margin = delay_.kind() == FilterKind::levels ? delay_.margin() : kUnknownNs;
  // Under undeclared noise the margin is wide at first. Most of it is no part of any round trip that was measured.
  const double most = std::max(4 * classifier_.declared_error(), kIdleMargin * delay_.tolerance());
  const double noise = std::clamp(margin, kShortestMargin * classifier_.declared_error(), most);
  // So could any of the allowance for the kernel that this host does not need.
  const Duration allowance = std::min(facts_.cabled->allowance, 2 * facts_.stamps.lateness);
  const double beyond = round_trip - nanoseconds(facts_.cabled->round_trip + allowance) - noise;
  // A declared length is only the most that a cable may be, so beside a plain delay it explains nothing for certain.
  return beyond > 2 * kAdoptedNs ? round_trip : std::max(beyond, grown);
}

double LinkErrorBudget::one_way() const {
  return std::max(estimator_.last().round_trip, delay_.least() - delay_.tolerance()) / 2;
}

/// Until a round trip has repeated, it may be all delay.
double LinkErrorBudget::hidden_in_shortest() const {
  const double unproven = std::max(one_way(), std::abs(delay_.least()) / 2);
  return delay_.unresolved() + (delay_.shortest() ? unexplained(*delay_.shortest()) / 2 : unproven);
}

double LinkErrorBudget::growth() const {
  if (!delay_.shortest()) return 0;
  return delay_.lasting_excess() + (facts_.is_blind() ? 0 : unexplained(*delay_.shortest()));
}

}  // namespace corvane::timing
