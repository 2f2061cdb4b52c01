#include "physics/gnss.hpp"

#include <algorithm>

namespace corvane::physics {
namespace {

Duration error_of(const show::ReferenceFault& fault, Duration age) {
  const double ramping = seconds(std::min(age, fault.ramp));
  const double at_full_rate = seconds(age) - ramping + (ramping > 0 ? ramping * ramping / seconds(fault.ramp) / 2 : 0);
  return fault.step + from_seconds(at_full_rate * fault.ppm / 1e6);
}

}  // namespace

void Gnss::end_fault(evidence::FaultId id) {
  std::erase_if(faults_, [id](const BeginReferenceFault& order) { return order.id == id; });
}

std::optional<ShowTime> Gnss::read(TrueTime at) {
  ShowTime reading = origin_ + (at - TrueTime{}) + Duration{random_.below(2 * kNoise.count() + 1)} - kNoise;
  for (const auto& [id, since, fault] : faults_) {
    if (fault.lost) return std::nullopt;
    reading += error_of(fault, std::max(at - since, 0ns));
  }
  return reading;
}

}  // namespace corvane::physics
