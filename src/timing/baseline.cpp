#include "timing/baseline.hpp"

#include <algorithm>

namespace corvane::timing {
namespace {

/// A neighbour's rate must be known this well to be taken as it stands, and this well to be of any use afterwards.
constexpr double kToJoinPpb = 20;
constexpr double kToCountPpb = 500;

/// A stock clock is steered to our time, so its oscillator cannot be seen.
const Neighbour* witness_on(const Port& port, std::optional<Life> life, double within_ppb, LocalTime now) {
  const auto found = std::ranges::find_if(port.neighbours(), [&](const auto& each) {
    return life.value_or(each->life()) == each->life() && !each->is_stock() && each->answers(now) &&
           each->link().fit().rate_variance < square(within_ppb);
  });
  return found == port.neighbours().end() ? nullptr : found->get();
}

}  // namespace

void Baseline::set(double rate) {
  own_ = rate;
  std::ranges::fill(witnesses_, std::nullopt);
}

double Baseline::rate(std::span<const Port> ports, double near, LocalTime now) {
  rates_.assign(1, *own_);
  for (PortId port = 0; port < ports.size(); ++port) {
    std::optional<Witness>& witness = witnesses_[port];
    const Neighbour* known = witness ? witness_on(ports[port], witness->life, kToCountPpb, now) : nullptr;
    if (known) rates_.push_back(witness->rate + known->link().fit().rate);
  }
  std::ranges::sort(rates_);
  const double median = std::clamp(near, rates_[(rates_.size() - 1) / 2], rates_[rates_.size() / 2]);

  for (PortId port = 0; port < ports.size(); ++port) {
    std::optional<Witness>& witness = witnesses_[port];
    if (witness && witness_on(ports[port], witness->life, kUnknownNs, now)) continue;
    if (const Neighbour* newcomer = witness_on(ports[port], std::nullopt, kToJoinPpb, now)) {
      witness = Witness{newcomer->life(), median - newcomer->link().fit().rate};
    }
  }
  return median;
}

}  // namespace corvane::timing
