// What one switch of a process runs on. A rack has its machine's clock; a rehearsal hands in a modelled chassis.
#pragma once

#include <functional>
#include <memory>

#include "fabric/port_bank.hpp"
#include "platform/platform.hpp"
#include "switching/plan.hpp"

namespace corvane::switching {

/// What the process gives one switch's hardware. Times are by native::machine_now().
class Enclosure {
 public:
  virtual ~Enclosure() = default;

  virtual const SwitchPlan& plan() const = 0;
  virtual fabric::FramePool& frames() = 0;
  virtual platform::Disk& disk() = 0;
  virtual platform::Disk* link_disk() = 0;
  virtual control::KeyStore& keys() = 0;

  /// Takes a frame to the far end of a port's link, where its first bit `arrives`. That may be far ahead.
  virtual void carry(PortId port, fabric::Frame&& frame, TrueTime arrives, std::uint32_t tag) = 0;

  /// Every port starts disabled, and so without carrier.
  virtual void set_enabled(PortId port, bool enabled) = 0;

  /// Null unless the port's link leaves the process.
  virtual const ports::Port* outer_port(PortId port) const = 0;
};

class Hardware {
 public:
  virtual ~Hardware() = default;

  virtual const platform::Platform& platform() const = 0;
  virtual fabric::PortBank& ports() = 0;

  /// For a link that queues_input: the line from that queue into the port's inbox.
  virtual fabric::Line& input_line(PortId port) = 0;

  /// Called first in each turn. `now` never goes back.
  virtual void begin_turn(TrueTime now) = 0;

  /// Called once, before the first turn.
  virtual void seat(std::unique_ptr<platform::Node> node) = 0;

  /// Gives the switch the frames that are in on those ports.
  virtual void deliver(fabric::PortRange from, TrueTime now) = 0;
  virtual void run() = 0;

  /// When run() is next wanted.
  virtual TrueTime next_run() const = 0;

  /// Called every few dozen frames while a turn reads its ports.
  virtual void note_reading() {}

  /// The frames have just been given to a port that leaves the process.
  virtual void note_streams_sent(PortId /*port*/, std::span<const ports::TimedFrame> /*frames*/) {}

  /// After the last turn.
  virtual void finish(TrueTime /*now*/) {}
};

/// The enclosure outlives the hardware.
using MakeHardware = std::function<std::unique_ptr<Hardware>(Enclosure&, TrueTime now)>;

/// The machine's crystal, stamps that are exact, lines of no length, and the log. Its ports are all enabled.
std::unique_ptr<Hardware> make_machine_hardware(Enclosure& enclosure, TrueTime now);

}  // namespace corvane::switching
