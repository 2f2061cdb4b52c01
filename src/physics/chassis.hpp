// One node's modelled hardware for one life, from power-up to power-off: the same in the sim and in the rig.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "physics/orders.hpp"
#include "physics/surroundings.hpp"
#include "platform/platform.hpp"
#include "platform/ports.hpp"
#include "show/show.hpp"

namespace corvane::physics {

struct ChassisSpec {
  NodeId node = 0;
  std::uint64_t seed = 0;  ///< of the run
  PowerUp power_up;
  Stamps stamps = Stamps::phy;
  bool listen = false;
  std::vector<PortId> pcap_ports;
};

/// A world builds one, seats a node in it, and then repeats: obey() and receive() whatever has come, and turn().
/// To freeze a node, give it no turns: its inbox fills and then drops. To cut its power, destroy it.
class Chassis {
 public:
  /// Writes the Boot record. Everything passed by reference outlives the chassis.
  Chassis(const show::Show& show, const ChassisSpec& spec, Surroundings& world, evidence::Sink& evidence,
          FramePool& frames);
  ~Chassis();

  const platform::Platform& platform() const;
  platform::Ports& ports();
  void seat(std::unique_ptr<platform::Node> node);

  /// The hardware obeys at once, and the node hears of it in its next turn.
  void obey(const Order& order, TrueTime now);

  /// In any order. A frame that is early is held until it is due; a late one is stamped from the oscillator's past.
  /// With kernel stamps, `arrives` is the kernel's stamp. Returns when the frame will be wholly in, and wants a turn.
  TrueTime receive(PortId port, Frame frame, TrueTime arrives);

  /// With kernel stamps: when the datagram of a tagged Departure really left.
  void stamp_departure(PortId port, std::uint32_t tag, TrueTime departed);

  /// Gives the node what is in by `now`, runs it, and carries off every frame that starts to leave by `horizon`.
  /// A frame that a switch passes on joins its egress queue as of its arrival; a node's own joins it at `now`.
  /// Returns when the next turn is wanted if nothing more comes. `now` never goes back, and `horizon` is not before it.
  TrueTime turn(TrueTime now, TrueTime horizon);

  /// The run is over: writes the last readings and counters, and the End record.
  void finish(TrueTime now);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace corvane::physics
