#include "timing/selection.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {
namespace {

/// A path that has missed two pulses gives way, well before its leader would be taken for dead.
constexpr Duration kFresh = 2 * kInterval + 30ms;

/// A path that is any worse would not stay locked from one pulse to the next.
constexpr double kComfortableNs = 350;

// In nanoseconds of bound: what a step costs, and by how much another path must be better to be worth a change.
constexpr double kStepCost = 10;
constexpr double kLoyalty = 60;

/// A sudden heat or a bad stamp can put a path out for less than this, and is not held against it afterwards.
constexpr Duration kLastingError = 1s;

std::int32_t whole_ns(double span) { return static_cast<std::int32_t>(std::min(span, 1e9)); }

}  // namespace

Selection::Selection(const Settings& settings) : settings_(settings) { offers_.reserve(settings.ports.size()); }

std::optional<Source> Selection::choose(std::span<const Port> ports, const Deposed& deposed, LocalTime now) {
  gather(ports, deposed, now);
  if (offers_.empty()) return std::nullopt;
  keep_best_reign();
  review_convictions(now);
  convict(now);
  const Offer& chosen = best();
  last_choice_ = chosen.neighbour;
  return cross_check(chosen, now);
}

void Selection::gather(std::span<const Port> ports, const Deposed& deposed, LocalTime now) {
  offers_.clear();

  for (const Port& port : ports) {
    for (const auto& neighbour : port.neighbours()) {
      const std::optional<Estimate> estimate = neighbour->offer(now);
      const LeaderTerm& reign = neighbour->claim().reign;
      if (!estimate || deposed.bars(reign, now)) continue;
      // What the leader came into office with is common to every path, and would make them all look alike.
      const double distance =
          estimate->bound_from_leader(now, settings_.profile.drift_ppb) - estimate->uncertainty.dispute;
      offers_.push_back(
          {neighbour.get(), *estimate, distance, neighbour->cost(now), now - estimate->heard_at < kFresh});
      // Two clocks on one segment may each prefer the other, and would swap at every message.
      offers_.back().swaps =
          settings_.ports[neighbour->port()].switches_between > 0 && neighbour->has_just_followed_us(now);
    }
  }
}

void Selection::keep_best_reign() {
  // Any grandmaster will do to found a show. All must rally to one that has most of the votes, and one behind a failing
  // link might never gather them.
  const auto promise = [this](const Offer& offer) {
    return std::pair(offer.reign().has_quorum(settings_.voters), offer.cost < kTroubleCost);
  };
  const auto better = [&](const Offer& one, const Offer& other) {
    const bool proposals = !one.reign().has_time() && !other.reign().has_time();
    if (proposals && promise(one) != promise(other)) return promise(one) > promise(other);
    return outranks(one.reign(), other.reign(), settings_.profile.election);
  };
  const LeaderTerm leading = std::ranges::min_element(offers_, better)->reign();
  std::erase_if(offers_, [&](const Offer& offer) {
    return offer.reign().id != leading.id || offer.reign().office != leading.office;
  });
}

const Selection::Offer& Selection::best() const {
  return *std::ranges::min_element(offers_, {}, [this](const Offer& offer) {
    const double cost = kStepCost * offer.cost - (offer.neighbour == last_choice_ ? kLoyalty : 0);
    const double width = offer.distance + offer.estimate.uncertainty.dispute;
    return std::tuple(offer.convicted, !offer.fresh, offer.swaps, width > kLockedNs, width > kComfortableNs,
                      width + cost);
  });
}

/// A conviction outlasts the path that proved it. It ends when the delay does, or when a good path agrees again.
void Selection::review_convictions(LocalTime now) {
  for (Offer& offer : offers_) {
    ProvenPathError& conviction = offer.neighbour->link().conviction();
    if (conviction == ProvenPathError{}) continue;
    const auto agrees = [&](const Offer& other) {
      return other.fresh && other.distance <= kLockedNs && other.neighbour->link().conviction() == ProvenPathError{} &&
             std::abs(apart(offer.estimate, other.estimate, now)) <= offer.distance + other.distance;
    };
    const double error = conviction.error_at(offer.estimate.uncertainty.reach);
    if (offer.distance <= kComfortableNs && (error <= offer.distance || std::ranges::any_of(offers_, agrees))) {
      conviction = {};
    } else {
      offer.proved_error = error;
    }
  }
}

/// When two paths disagree by more than the whole delay of one of them, the other is certainly at fault.
void Selection::convict(LocalTime now) {
  const auto innocence = [](const Offer& offer) {
    return offer.estimate.uncertainty.reach + offer.distance + offer.proved_error;
  };
  const Offer& witness = *std::ranges::min_element(offers_, {}, innocence);
  bool convicting = false;
  for (Offer& offer : offers_) {
    const double error = std::abs(apart(witness.estimate, offer.estimate, now));
    offer.convicted = error > innocence(witness) + offer.distance;
    if (!offer.convicted || offer.distance > kLockedNs || witness.distance > kLockedNs) continue;
    convicting = true;
    if (now - convicting_since_.value_or(now) < kLastingError || error <= offer.proved_error + offer.distance) continue;
    offer.neighbour->link().conviction() = {whole_ns(error), whole_ns(offer.estimate.uncertainty.reach)};
    offer.proved_error = error;
  }
  convicting_since_ = convicting ? std::optional(convicting_since_.value_or(now)) : std::nullopt;
  for (Offer& offer : offers_) {
    offer.estimate.uncertainty.doubt += offer.proved_error;
    offer.distance += offer.proved_error;
  }
}

Source Selection::cross_check(const Offer& chosen, LocalTime now) const {
  Source source{chosen.neighbour, chosen.estimate, chosen.cost};
  double& dispute = source.estimate.uncertainty.dispute;
  const Uncertainty& own = chosen.estimate.uncertainty;
  const auto width = [now](const Uncertainty& error) { return error.distance(now - error.linked_at) + error.surprise; };
  for (const Offer& other : offers_) {
    if (&other == &chosen || other.convicted || !other.fresh) continue;
    const double difference = apart(chosen.estimate, other.estimate, now);
    const Uncertainty& theirs = other.estimate.uncertainty;
    // A delay is measured by one oscillator and acts on another's time, which tells when it is of milliseconds.
    if (std::abs(difference) > (chosen.distance + other.distance) * (1 + kWidestRate)) {
      dispute = std::max(dispute, std::abs(difference) + other.distance);
    } else if (width(theirs) < 1.5 * width(own)) {
      source.second_opinion = from_nanoseconds(difference / 2);
      const bool is_noise = square(difference / 5) <= own.offset_variance + theirs.offset_variance;
      source.agreeing = is_noise ? std::optional(other.estimate) : std::nullopt;
    }
  }
  return source;
}

}  // namespace corvane::timing
