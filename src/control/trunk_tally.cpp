#include "control/trunk_tally.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

/// What Ethernet adds around each datagram, and what IP, UDP and the trunk put in it.
constexpr double kBytesAroundADatagram = 38;
constexpr double kBytesOfADatagramsHeaders = 76;

/// Its probes, its PTP, and the control of a few nodes. Each way.
constexpr double kBitsOfAnIdleTrunk = 400'000;

}  // namespace

// Each turn costs a system call for each trunk, and a datagram too, so there a long latency gets fewer turns.
Duration tick_of_switch(Duration latency, bool has_trunks) {
  const Duration usual = std::clamp<Duration>(latency / 40, 100us, 500us);
  return has_trunks ? std::clamp<Duration>(latency / 50, usual, 2ms) : usual;
}

TrunkTally::TrunkTally(const MachineMap& map)
    : bits_for_a_byte_(8 * (static_cast<double>(map.mtu) + kBytesAroundADatagram) /
                       (static_cast<double>(map.mtu) - kBytesOfADatagramsHeaders)),
      turns_per_second_(1 / seconds(tick_of_switch(map.shortest_latency, true))),
      loads_(map.machines.size()) {
  for (const Leg leg : kLegs) {
    trunks_[leg].resize(map.machines.size());
    for (std::size_t lower = 0; lower < map.machines.size(); ++lower) {
      const std::optional<std::size_t> upper = map.machines[lower].parents[leg];
      if (!upper) continue;
      trunks_[leg][lower].upper = *upper;
      for (const bool goes_up : {false, true}) charge(leg, lower, goes_up, kBitsOfAnIdleTrunk);
    }
  }
}

// Each turn that has a packet for a trunk ends with a datagram that is not full.
void TrunkTally::count(const StreamWeight& stream, Leg leg, std::size_t lower, bool goes_up, int sign) {
  double& packets = trunks_[leg][lower].packets_per_second.at(goes_up ? 1 : 0);
  const double turns_before = std::min(packets, turns_per_second_);
  packets += sign * stream.packets_per_second;
  const double more_turns = std::min(packets, turns_per_second_) - turns_before;
  charge(leg, lower, goes_up,
         sign * bits_for_a_byte_ * stream.bytes_on_a_trunk() +
             8 * (kBytesAroundADatagram + kBytesOfADatagramsHeaders) * more_turns);
}

void TrunkTally::charge(Leg leg, std::size_t lower, bool goes_up, double bits) {
  const std::size_t upper = trunks_[leg][lower].upper;
  loads_[goes_up ? lower : upper].bits_out += bits;
  loads_[goes_up ? upper : lower].bits_in += bits;
}

}  // namespace corvane::control
