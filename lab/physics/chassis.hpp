// One node's modelled hardware for one life, from power-up to power-off: the same in the sim and in the rig.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "physics/modelled_ports.hpp"
#include "physics/steered_clock.hpp"
#include "platform/platform.hpp"
#include "recording/converters.hpp"
#include "recording/status_recorder.hpp"

namespace corvane::physics {

struct ChassisSpec {
  NodeId node = 0;
  std::uint64_t seed = 0;  ///< of the run
  PowerUp power_up;
  Stamps stamps = Stamps::phy;
  bool listen = false;
  std::vector<PortId> pcap_ports;
  Duration kernel_lateness{};  ///< see timing::StampQuality
  std::uint64_t salt = 0;      ///< makes the node's own random numbers differ between runs with one seed
  std::string_view build{};    ///< see platform::Platform
};

/// A world builds one, seats a node in it, and then repeats: obey() and receive() whatever has come, and turn().
/// To freeze a node, give it no turns. To cut its power, destroy it.
class Chassis final : private recording::WordClock {
 public:
  /// Writes the Boot record. Everything passed by reference outlives the chassis.
  Chassis(const show::Show& show, const Sources& sources, const ChassisSpec& spec, Surroundings& world,
          evidence::Sink& evidence, fabric::FramePool& frames);

  const platform::Platform& platform() const { return platform_; }
  fabric::PortBank& ports() { return ports_.bank(); }
  void witness_arrivals() { ports_.witness_arrivals(); }
  recording::Converters& converters() { return converters_; }
  void seat(std::unique_ptr<platform::Node> node) {
    node_ = std::move(node);
    ports().forward_streams_by(dynamic_cast<fabric::StreamTable*>(node_.get()));
  }

  /// The hardware obeys at once, and the node hears of it in its next turn.
  void obey(const Order& order, TrueTime now);

  /// In any order. A frame that is early is held until it is due; a late one is stamped from the oscillator's past.
  /// With kernel stamps, `arrives` is the kernel's stamp. Returns when the frame will be wholly in, and wants a turn.
  TrueTime receive(PortId port, fabric::Frame frame, TrueTime arrives) {
    return ports_.bank().inbox(port).receive(std::move(frame), arrives);
  }

  /// Instead, for a node that passes nothing on: gives it media that is in by `now` at once, with no copy. False, with
  /// nothing done, for any other frame. Each port keeps its order, but the ports are not merged by time.
  bool deliver_in_place(PortId port, Bytes frame, TrueTime arrives, TrueTime now);

  /// With kernel stamps: when the datagram of a tagged Departure really left.
  void stamp_departure(PortId port, std::uint32_t tag, TrueTime departed) {
    ports_.bank().stamp_departure({departed, port, tag});
  }

  /// Gives the node what is in by `now`, runs it, and carries off every frame that starts to leave by `horizon`.
  /// A frame that a switch passes on joins its egress queue as of its arrival; a node's own joins it at `now`.
  /// Returns when the next turn is wanted if nothing more comes. `now` never goes back, nor is `horizon` before it.
  TrueTime turn(TrueTime now, TrueTime horizon);

  /// For a world whose host can stall: the node had had no turn for kLockLapse `at` that time. To be called before the
  /// chassis is given any later time.
  void lapse_lock(TrueTime at);

  /// Of its latest turn.
  TrueTime now() const { return witness_.now(); }

  /// The run is over, or the power is about to go in a world that knows it beforehand: the last reading and counters.
  void settle(TrueTime now);

  /// Settles, and writes the End record.
  void finish(TrueTime now);

  // The steps of a turn, which the sim takes in an order of its own. ports() has the rest.
  void move_to(TrueTime now) {
    if (now > witness_.now()) clock_.move_to(now);
  }
  void deliver(fabric::PortRange from, TrueTime now) {
    move_to(now);
    ports_.bank().deliver(*node_, from, now);
  }
  void run() {
    if (now() >= wake_ || now() >= counters_due_ || !node_->is_at_ease()) run_node();
  }

  /// The end of the packet time in which the node next wakes, which is when a sender has audio to send.
  TrueTime next_capture(Duration packet_time) const;

  /// An instant near now at which its clock reads a whole multiple of `period`. Time zero, if it is not set.
  TrueTime next_beat(Duration period) const;
  TrueTime next_transmission() const { return ports_.bank().next_transmission(); }
  TrueTime next_run() const { return std::min(wake_, clock_.reading_due()); }
  TrueTime next_turn() const { return std::min(next_run(), ports_.bank().next_delivery()); }

 private:
  Tick tick() override;
  void run_node();
  void edit_keys(const EditKeys& edit);

  ChassisSpec spec_;
  recording::Witness witness_;
  Backplane backplane_;
  Oscillator oscillator_;
  Gnss gnss_;
  SteeredClock clock_;
  ModelledPorts ports_;
  recording::Converters converters_;
  recording::StatusRecorder status_recorder_;
  platform::Panel panel_;
  platform::Platform platform_;
  control::Generation keys_given_;
  LocalTime wanted_;  ///< by the node
  TrueTime wake_;     ///< the same instant
  TrueTime counters_due_;
  std::unique_ptr<platform::Node> node_;
};

}  // namespace corvane::physics
