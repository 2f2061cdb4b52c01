// The part of every node that keeps show time: it joins the timing protocol to the node's ports, clock and reporter.
#pragma once

#include <optional>
#include <vector>

#include "nodes/link_store.hpp"
#include "platform/network.hpp"
#include "platform/platform.hpp"
#include "timing/ptp_clock.hpp"
#include "timing/sample_clock.hpp"
#include "timing/settings.hpp"
#include "wire/datagram.hpp"

namespace corvane::nodes {

/// Where a Timekeeper's datagrams leave. A switch frames them itself; a host uses HostTimekeeper.
class TimingPorts {
 public:
  virtual ~TimingPorts() = default;
  virtual void send_timing(PortId port, const wire::Datagram& datagram, platform::StampTag tag) = 0;
};

/// Takes its turns as a node does: any number of on_*() calls, then run(). A run() with nothing due is cheap.
class Timekeeper : private timing::Transmitter {
 public:
  Timekeeper(const timing::Settings& settings, const platform::Platform& platform, TimingPorts& ports);

  /// True of PTP, which a boundary clock takes in and never forwards.
  static constexpr bool wants(const wire::Datagram& datagram) {
    return datagram.destination.port == wire::ptp::kEventPort || datagram.destination.port == wire::ptp::kGeneralPort;
  }

  void on_datagram(PortId port, const wire::Datagram& datagram, LocalTime arrived);
  void on_departure(PortId port, platform::StampTag tag, LocalTime departed);
  void on_carrier(PortId port, bool up);

  /// Settings that cannot change live start the protocol again. The sample clock runs on meanwhile.
  void reconfigure(const timing::Settings& settings);
  LocalTime run();

  /// An operator's order, from the panel or from a controller.
  void obey(platform::Press order);
  /// A copy of a controller's order may come after other orders, or after a restart.
  void obey_once(std::uint64_t id, platform::Press order) {
    if (link_store_.note_order(id, clock_.now())) obey(order);
  }
  bool can_obey(platform::Button button) const {
    return !link_store_.is_opening(clock_.now()) &&
           (button != platform::Button::take_over || protocol_.can_take_over(clock_.now()));
  }

  /// How the hardware's clocks run. They are set only once, so a node that takes another's place inherits them.
  struct Clocks {
    std::optional<Timeline> clock;
    timing::SampleClock samples;
  };
  Clocks clocks() const;
  void inherit(const Clocks& clocks);

  /// What the clock runs along, as of the last run(). Empty until the clock has been set.
  const std::optional<Timeline>& timeline() const { return protocol_.timeline(); }

  /// False when show time came from a stock clock with an arbitrary timescale, which no calendar need agree with.
  bool is_time_of_day() const { return (protocol_.time_properties().flags & wire::ptp::kPtpTimescale) != 0; }

  /// What the converters run on, as of the last run().
  const timing::SampleClock& samples() const { return samples_; }

  /// As of the last run(), so call that before marking any output in the same turn.
  const timing::ClockStatus& status() const { return protocol_.status(); }

  Duration estimate_error() const { return protocol_.estimate_error(); }
  bool knows_show_time() const { return protocol_.knows_show_time(); }
  std::uint32_t time_name() const { return protocol_.time_name(); }
  bool has_latest_time_unbacked() const { return protocol_.has_latest_time_unbacked(); }
  bool follows_stock_clock() const { return protocol_.follows_stock_clock(); }

  timing::ReferenceStatus reference_status() const { return protocol_.reference_status(); }
  Duration untrusted_growth(PortId port) const { return protocol_.untrusted_growth(port, clock_.now()); }
  const timing::PortFault& fault(PortId port) const { return protocol_.fault(port); }
  bool is_answered(PortId port) const { return protocol_.is_answered(port, clock_.now()); }

 private:
  void transmit(PortId port, const wire::Datagram& datagram, timing::Ticket ticket) override;
  void steer(LocalTime now, bool clock_changed);
  void read_reference(LocalTime now);
  void report(LocalTime now);
  void report_faults();
  void take_keys();
  void restart(const timing::Settings& settings);

  platform::Clock& clock_;
  platform::Reporter& reporter_;
  platform::Panel* panel_;
  const control::KeyStore& keys_;
  std::uint32_t keys_taken_ = 0;
  TimingPorts& ports_;
  std::uint64_t entropy_;
  std::uint64_t serial_;
  std::vector<bool> carrier_;
  std::vector<timing::PortFault> reported_faults_;  ///< empty in a switch
  timing::PtpClock protocol_;
  timing::SampleClock samples_;
  Clocks inherited_;
  LinkStore link_store_;
  LocalTime reference_due_;
  timing::ClockStatus reported_;
  std::optional<LocalTime> reported_at_;
};

/// A Timekeeper on a host's two legs. It joins PTP's group itself. Give it port_of(leg).
class HostTimekeeper : private TimingPorts, public Timekeeper {
 public:
  HostTimekeeper(const timing::Settings& settings, const platform::Platform& platform, platform::Network& network);

  static constexpr bool wants(const wire::Datagram& datagram) {
    return Timekeeper::wants(datagram) || datagram.destination.port == wire::ptp::kVoteGroup.port;
  }

 private:
  void send_timing(PortId port, const wire::Datagram& datagram, platform::StampTag tag) override;

  platform::Network& network_;
};

}  // namespace corvane::nodes
