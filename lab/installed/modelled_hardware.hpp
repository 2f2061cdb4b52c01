// The hardware that the laboratory lacks, for an installed node: its crystal, its PHYs' stamps and a GNSS receiver.
#pragma once

#include "installed/probe_channel.hpp"
#include "installed/shared_crystal.hpp"
#include "physics/gnss.hpp"
#include "physics/stamp_noise.hpp"

namespace corvane::installed {

/// The models and their random draws are the rig's. Only the crystal may be used by other threads than control.
class ModelledHardware final : public native::PortStamps, public native::Reference {
 public:
  ModelledHardware(const SharedRun& run, NodeId node, const physics::PowerUp& power_up);

  const SharedCrystal& crystal() const { return crystal_; }
  LocalTime stamp(Leg /*leg*/, LocalTime exact) override { return stamps_.by_phy(exact, stamp_noise_); }
  std::optional<Reading> read() override;

  /// Ignores an order that is for other hardware.
  void obey(const physics::Order& order, TrueTime now);

 private:
  SharedCrystal crystal_;
  Duration stamp_noise_;
  physics::StampNoise stamps_;
  physics::Gnss gnss_;
};

}  // namespace corvane::installed
