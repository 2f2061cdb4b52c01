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

}  // namespace

Selection::Selection(const Settings& settings) : settings_(settings) { offers_.reserve(settings.ports.size()); }

std::optional<Source> Selection::choose(std::span<const Port> ports, const Deposed& deposed, LocalTime now) {
  gather(ports, deposed, now);
  if (offers_.empty()) return std::nullopt;
  keep_best_reign();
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
      const Reign& reign = neighbour->claim().reign;
      if (!estimate || deposed.bars(reign, now)) continue;
      const double distance =
          estimate->uncertainty.distance_at(now, settings_.profile.drift_ppb) + estimate->uncertainty.surprise;
      offers_.push_back(
          {neighbour.get(), *estimate, distance, neighbour->cost(now), now - estimate->heard_at < kFresh});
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
  const Reign leading = std::ranges::min_element(offers_, better)->reign();
  std::erase_if(offers_, [&](const Offer& offer) {
    return offer.reign().id != leading.id || offer.reign().office != leading.office;
  });
}

const Selection::Offer& Selection::best() const {
  return *std::ranges::min_element(offers_, {}, [this](const Offer& offer) {
    const double cost = kStepCost * offer.cost - (offer.neighbour == last_choice_ ? kLoyalty : 0);
    const double width = offer.distance + offer.estimate.uncertainty.dispute;
    return std::tuple(offer.convicted, !offer.fresh, width > kLockedNs, width > kComfortableNs, width + cost);
  });
}

/// When two paths disagree by more than the whole delay of one of them, the other is certainly at fault.
void Selection::convict(LocalTime now) {
  const auto innocence = [](const Offer& offer) { return offer.estimate.uncertainty.reach + offer.distance; };
  const Offer& witness = *std::ranges::min_element(offers_, {}, innocence);
  for (Offer& offer : offers_) {
    offer.convicted = std::abs(apart(witness.estimate, offer.estimate, now)) > innocence(witness) + offer.distance;
  }
}

Source Selection::cross_check(const Offer& chosen, LocalTime now) const {
  Source source{chosen.neighbour, chosen.estimate, chosen.cost};
  double& dispute = source.estimate.uncertainty.dispute;
  const Uncertainty& own = chosen.estimate.uncertainty;
  for (const Offer& other : offers_) {
    if (&other == &chosen || other.convicted || !other.fresh) continue;
    const double difference = apart(chosen.estimate, other.estimate, now);
    const Uncertainty& theirs = other.estimate.uncertainty;
    if (std::abs(difference) > chosen.distance + other.distance) {
      dispute = std::max(dispute, std::abs(difference) + other.distance);
    } else if (theirs.distance(now - theirs.as_of) + theirs.surprise <
               1.5 * (own.distance(now - own.as_of) + own.surprise)) {
      source.second_opinion = from_nanoseconds(difference / 2);
    }
  }
  return source;
}

}  // namespace corvane::timing
