// Joins a ports::Port to its switch: bounds what comes in, and hands nothing over before it has arrived.
#pragma once

#include <optional>

#include "fabric/port_bank.hpp"
#include "ports/port.hpp"

namespace corvane::switching {

class OuterPort final : private ports::Port::Receiver {
 public:
  /// What one turn took in.
  struct Intake {
    bool has_media = false;
    bool has_left_some = false;
    Duration lateness{};  ///< of the oldest frame of media from another switch
  };

  /// With an `input_line`, the far end's frames wait in a queue before that line. The references outlive the port.
  OuterPort(ports::Port& port, PortId id, const fabric::PortSpec& spec, fabric::PortBank& bank,
            fabric::FramePool& frames, fabric::Line* input_line, TrueTime now);

  /// Takes what the far end has sent by `now` towards the bank's inbox.
  void receive(TrueTime now, Intake& intake);

  /// Between receive() and flush().
  void send(fabric::Frame&& frame, TrueTime arrives, std::uint32_t tag);

  /// Ends the turn, and returns when the port next needs one.
  TrueTime flush();

  /// Frames that the far end's own queue has refused.
  std::uint64_t overflowed() const;

 private:
  struct Held {
    TrueTime at;  ///< of its last bit
    TrueTime first_bit;
    fabric::Frame frame;
    std::uint32_t tag = 0;
  };

  void arrived(Bytes bytes, TrueTime at) override;
  void departed(platform::StampTag tag, TrueTime at) override { bank_.stamp_departure({at, id_, tag}); }
  Duration line_time(std::size_t size) const { return Duration{wire::line_size(size) * picoseconds_per_byte_ / 1000}; }

  ports::Port& port_;
  fabric::PortBank& bank_;
  fabric::FramePool& frames_;
  fabric::Line* input_line_;
  PortId id_;
  bool is_on_real_line_;
  std::uint64_t picoseconds_per_byte_;
  Duration least_charge_;   ///< for a frame, however short
  Duration most_charge_;    ///< for the longest
  Duration longest_burst_;  ///< by which the charges may run ahead of the present
  TrueTime charged_until_;  ///< when the line would be free, if each frame took as long as its charge
  TrueTime now_;
  TrueTime last_turn_;
  TrueTime input_due_ = TrueTime::never();
  Intake* intake_ = nullptr;
  fabric::TimedQueue<Held> held_;
  fabric::TimedQueue<fabric::DepartureStamp> no_stamps_;
  std::optional<fabric::Transmitter> input_queue_;
};

}  // namespace corvane::switching
