// The ports of one chassis: a bank of queues, with modelled cables, noisy stamps, and counters in the evidence.
#pragma once

#include <optional>
#include <vector>

#include "fabric/port_bank.hpp"
#include "physics/arrivals.hpp"
#include "physics/cable.hpp"
#include "physics/kernel_noise.hpp"
#include "physics/oscillator.hpp"
#include "physics/stamp_noise.hpp"
#include "recording/discard_counter.hpp"

namespace corvane::physics {

class ModelledPorts final : public recording::DiscardCounter, private fabric::Stamper {
 public:
  ModelledPorts(const Backplane& backplane, NodeId node, std::span<const PortId> tapped, Oscillator& oscillator,
                Random stamp_noise);

  fabric::PortBank& bank() { return bank_; }
  const fabric::PortBank& bank() const { return bank_; }

  /// It allocates, so it is not for a device on the wall clock.
  void witness_arrivals() { arrivals_.emplace(backplane_); }

  void begin_fault(const BeginLinkFault& order, Random random);
  void begin_bad_stamps(const BeginBadStamps& order) { stamp_noise_.begin_fault(order); }
  void end_fault(evidence::FaultId id);

  void count_discard(PortId port, platform::Discard why) override { bank_.count_discard(port, why); }

  /// With `must_write`, the first port's are written even if they have not changed.
  void write_counters(bool must_write = false);

 private:
  LocalTime stamp_media(PortId port, Bytes outline, TrueTime arrives) override;
  LocalTime stamp_arrival(TrueTime at) override;
  LocalTime stamp_departure(TrueTime at) override;

  const Backplane& backplane_;
  Oscillator& oscillator_;
  std::optional<Arrivals> arrivals_;
  std::vector<Cable> cables_;
  fabric::PortBank bank_;
  StampNoise stamp_noise_;
  KernelNoise kernel_noise_;
  std::vector<std::uint64_t> written_;  ///< a digest of each port's counters when they last went into the evidence
};

}  // namespace corvane::physics
