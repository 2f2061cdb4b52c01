#include "physics/oscillator.hpp"

#include <cmath>

namespace corvane::physics {

Oscillator::Oscillator(const show::Oscillator& spec, Random crystal, Random life, TrueTime power_up)
    : random_(life),
      unheated_ppm_(spec.error_ppm.value_or(crystal.uniform(-kMaxErrorPpm, kMaxErrorPpm))),
      limit_ppm_(std::max(kMaxErrorPpm, std::abs(unheated_ppm_))),
      wander_ppm_(spec.wander_ppb / 1000 * std::sqrt(seconds(kStretch))),
      history_(kHistory) {
  // Far from zero and from every other node's, so that nothing can work by a coincidence of origins.
  const LocalTime origin = LocalTime{} + 1h + Duration{random_.below(Duration{1000h}.count())};
  history_[0] = latest_ = {power_up, origin, 0, unheated_ppm_ / 1e6};
  heatings_.reserve(16);
}

void Oscillator::extend_to(TrueTime at) {
  while (at >= latest_.begins + kStretch) {
    const double gained = latest_.fraction + latest_.error * static_cast<double>(kStretch.count());
    latest_.begins += kStretch;
    latest_.origin += kStretch + Duration{floor_of(gained)};
    latest_.fraction = gained - static_cast<double>(floor_of(gained));

    unheated_ppm_ = std::clamp(unheated_ppm_ + wander_ppm_ * random_.normal(), -limit_ppm_, limit_ppm_);
    double ppm = unheated_ppm_;
    for (const Heating& heating : heatings_) ppm += heating.ppm_at(latest_.begins + kStretch / 2);
    latest_.error = ppm / 1e6;
    history_[stretches_++ % kHistory] = latest_;
  }
}

const Oscillator::Stretch& Oscillator::stretch_at(TrueTime at) const {
  const std::int64_t back = (latest_.begins - at + kStretch - 1ns) / kStretch;
  return history_[std::max(stretches_ - 1 - back, oldest_kept()) % kHistory];
}

TrueTime Oscillator::when(LocalTime reading) const {
  const Stretch* stretch = &latest_;
  for (std::int64_t index = stretches_ - 1; reading < stretch->origin && index > oldest_kept();) {
    stretch = &history_[--index % kHistory];
  }
  const Duration elapsed = reading - stretch->origin;
  const double gained = stretch->fraction + stretch->error * static_cast<double>(elapsed.count());
  // 1 - error is as good as 1 / (1 + error) here, and quicker.
  return stretch->begins + elapsed - Duration{floor_of(gained * (1 - stretch->error))};
}

void Oscillator::begin_heat(const BeginHeat& order) {
  std::erase_if(heatings_, [&](const Heating& old) { return old.ended + old.order.heat.ramp < latest_.begins; });
  heatings_.push_back({order});
}

void Oscillator::end_heat(evidence::FaultId id, TrueTime now) {
  for (Heating& heating : heatings_) {
    if (heating.order.id == id) heating.ended = now;
  }
}

double Oscillator::Heating::ppm_at(TrueTime at) const {
  const auto ramped = [&](Duration span) {
    return span <= 0ns ? 0 : span >= order.heat.ramp ? 1 : seconds(span) / seconds(order.heat.ramp);
  };
  return order.heat.ppm * std::max(0.0, ramped(std::min(at, ended) - order.since) - ramped(at - ended));
}

}  // namespace corvane::physics
