// A two-step, end-to-end transparent clock (IEEE 1588 10.2 and 11.5): it forwards PTP, and adds to each message's
// correctionField the time that it spent in the switch. It keeps no time of its own.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "timing/message_writer.hpp"

namespace corvane::timing {

class TransparentClock {
 public:
  TransparentClock(std::size_t ports, Transmitter& transmitter);

  /// False when the message is malformed.
  bool on_message(PortId port, const wire::Datagram& datagram, LocalTime arrived);
  void on_departure(PortId port, Ticket ticket, LocalTime departed);
  void on_carrier(PortId port, bool up) { ports_[port].carrier = up; }

 private:
  /// An event message, as it leaves by one port.
  struct Key {
    wire::ptp::PortIdentity source;
    std::uint16_t sequence = 0;
    wire::ptp::Type type{};
    PortId egress = 0;

    bool operator==(const Key&) const = default;
  };

  /// Kept until the message that will carry its residence time comes by: a Follow_Up, or a Delay_Resp.
  struct Passage {
    Key key;
    Ticket ticket = 0;
    PortId ingress = 0;
    LocalTime arrived;
    std::optional<Duration> residence;
    bool reported = false;
    wire::Datagram waiting;  ///< the report, if it has come before the departure's stamp
    std::array<std::uint8_t, 224> bytes{};
  };

  struct Port {
    bool carrier = false;
    std::optional<LocalTime> heard_sync;
  };

  void pass_in_two_steps(PortId port, wire::ptp::Message sync, wire::Datagram datagram, LocalTime arrived);
  void pass_event(const Key& key, PortId ingress, const wire::Datagram& datagram, LocalTime arrived);
  void take_report(const Key& key, const wire::Datagram& datagram);
  void send_report(Passage& passage);
  std::size_t slot_of(const Key& key) const;

  std::vector<Port> ports_;
  Transmitter& transmitter_;
  std::vector<Passage> passages_;  ///< in buckets, by hash. A full bucket gives up its oldest
  std::uint32_t passed_ = 0;
};

}  // namespace corvane::timing
