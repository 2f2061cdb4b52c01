// The part of a switch, a grandmaster or a device that sends the controllers its reports, and takes their orders.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "control/transport.hpp"
#include "nodes/route_outlet.hpp"
#include "nodes/timekeeper.hpp"

namespace corvane::nodes {

struct StatusReporterConfig {
  Uid node = 0;
  Uid show = 0;
  std::vector<Uid> controllers;
};

class StatusReporter {
 public:
  StatusReporter(const StatusReporterConfig& config, PortId ports, const platform::Platform& platform,
                 control::Outlet& outlet);

  void set_controllers(std::vector<Uid> controllers);
  void on_carrier(PortId port, bool up);

  /// Has `timekeeper` carry out an order, unless it is old or a repeat. The next status report confirms it.
  void obey(const control::Order& order, Timekeeper& timekeeper);

  /// For a node to which controllers send nothing but keys, orders and a switch's settings.
  /// False if the datagram is not authentic.
  bool on_datagram(const wire::Datagram& datagram, Timekeeper* timekeeper);

  /// The controller that sent it, if it is a beacon, and from that controller's own address. Reports then go there too.
  std::optional<Uid> on_beacon(Leg leg, const wire::Datagram& datagram);

  std::optional<control::SwitchSettings> take_settings() { return std::exchange(settings_, std::nullopt); }

  /// Has the next status report go at once, unless the node has only just started.
  void hurry() {
    if (report().sequence > 0) look_at_ = send_at_ = clock_.now();
  }

  /// Whether a report should go now. It looks at the ports in the turns that PTP takes anyway, so it needs few more.
  bool has_news(const Timekeeper& timekeeper) { return clock_.now() >= look_at_ && look(timekeeper); }

  /// What the next will say. The node fills in what only it knows.
  control::StatusReport& report() { return std::get<control::StatusReport>(message_); }

  /// Sends it, and another within `interval`.
  void send(Duration interval = control::kStatusReportInterval);

  LocalTime due() const { return send_at_; }

 private:
  /// Answers a challenge. True for a recent order of any other kind.
  bool hear(const control::Order& order);
  bool look(const Timekeeper& timekeeper);

  platform::Clock& clock_;
  control::KeyStore& keys_;
  Duration first_delay_{};
  std::vector<Uid> controllers_;
  control::ControlTransport transport_;
  control::Message message_ = control::StatusReport{};
  std::optional<control::SwitchSettings> settings_;
  std::vector<LocalTime> dark_since_;
  std::uint64_t obeyed_after_ = 0;  ///< the last report that was sent before the last order
  LocalTime send_at_ = LocalTime::never();
  LocalTime look_at_ = LocalTime::never();
};

}  // namespace corvane::nodes
