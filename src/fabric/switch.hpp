// A switch: forwards frames to the ports that want them, and plays its part in PTP. Its ports do the queueing.
#pragma once

#include <optional>
#include <vector>

#include "fabric/forwarding_in_force.hpp"
#include "fabric/multicast.hpp"
#include "fabric/port_guard.hpp"
#include "fabric/stations.hpp"
#include "fabric/stream_table.hpp"
#include "fabric/switch_store.hpp"
#include "fabric/transparent_clock.hpp"
#include "nodes/status_reporter.hpp"
#include "nodes/timekeeper.hpp"
#include "platform/platform.hpp"
#include "platform/ports.hpp"
#include "timing/settings.hpp"
#include "wire/frame.hpp"

namespace corvane::nodes {

struct SwitchConfig {
  wire::Ipv4 address;  ///< the source of its own PTP and IGMP
  std::vector<fabric::PortKind> ports;
  timing::Settings timing;
  control::Forwarding forwarding;  ///< with a line for each port, or with none in a simulated switch
  timing::SwitchKind ptp = timing::SwitchKind::boundary;
  std::vector<Uid> neighbours;  ///< by PortId
  Leg network = Leg::red;
  StatusReporterConfig herald;
  Peers controllers;
  std::vector<fabric::PortGuard> guards;         ///< by PortId. A port without one lets all in
  std::vector<PortId> serving_only_with_keys{};  ///< until a controller's settings say otherwise
  Uid show = 0;
  std::uint64_t bandwidth = 0;  ///< see control::SwitchHardware
  std::uint32_t mtu = 0;
};

class Switch final : public platform::Node,
                     public fabric::StreamTable,
                     private TimingPorts,
                     private timing::Transmitter,
                     private fabric::IgmpPorts,
                     private control::Outlet {
 public:
  Switch(const SwitchConfig& config, const platform::Platform& platform, platform::Ports& ports);

  void on_frame(PortId port, Bytes bytes, LocalTime arrived) override;
  void on_departure(PortId port, platform::StampTag tag, LocalTime departed) override;
  void on_carrier(PortId port, bool up) override;
  LocalTime run() override;

  PortId* choose_ports(PortId ingress, Bytes bytes, PortId* ports) override;
  void expect(std::size_t frames) const override { multicast_.prefetch(frames); }
  Duration audio_lifetime() const override { return forwarding_.get().latency.longest; }

  /// Its ports are to follow this.
  const ForwardingInForce& forwarding() const { return forwarding_; }

  /// False if only streams that it knew of have passed since the last run().
  bool has_news() const { return has_news_ || multicast_.has_news(); }

 private:
  void on_timing(PortId port, const wire::Frame& frame, Bytes bytes, LocalTime arrived);
  void on_own_datagram(PortId port, const wire::Frame& frame);
  void on_beacon(const wire::Datagram& datagram);
  void on_igmp(PortId port, const wire::Frame& frame);
  void forward_multicast(PortId ingress, const wire::Frame& frame, Bytes bytes);
  void forward_by_station(PortId ingress, const wire::Frame& frame, Bytes bytes);

  void send_timing(PortId port, const wire::Datagram& datagram, platform::StampTag tag) override;
  void transmit(PortId port, const wire::Datagram& datagram, timing::Ticket ticket) override;
  void send_igmp(PortId port, wire::Ipv4 destination, Bytes message) override;
  void send(Leg leg, Uid to, Bytes datagram) override;
  void commit(Transaction) override {}
  control::KeyStore& keys() override { return keys_; }
  void pass_on(PortId port, Bytes frame);
  bool is_taken(PortId port) const { return kinds_[port] == fabric::PortKind::host && stations_.any_on(port); }
  bool is_media(const wire::Frame& frame) const;
  bool serves_only(PortId port) const;
  void gauge_ports();
  void send_status();
  LocalTime keep_settings();
  void follow(const control::SwitchSettings& settings);

  const wire::Marks& marks() const { return forwarding_.get().marks; }

  bool has_news_ = true;
  bool is_managed_;  ///< a simulated switch that is no boundary clock stands for another maker's
  wire::Ipv4 address_;
  ForwardingInForce forwarding_;
  platform::Clock& clock_;
  platform::Reporter& reporter_;
  control::KeyStore& keys_;
  platform::Ports& ports_;
  std::vector<fabric::PortKind> kinds_;
  std::vector<PortId> serving_only_with_keys_;
  std::vector<fabric::PortGuard> guards_;
  std::vector<bool> carrier_;
  fabric::Stations stations_;
  fabric::Multicast multicast_;

  // A switch that is unaware of PTP has neither.
  std::optional<Timekeeper> boundary_;
  std::optional<timing::TransparentClock> transparent_;

  struct Gauge {
    std::uint64_t bytes_in = 0;
    std::uint64_t bytes_out = 0;
  };
  std::vector<Gauge> gauges_;
  LocalTime gauged_at_;
  Leg network_;
  Peers controllers_;  ///< as its file has them
  AddressBook heard_controllers_{Peers{}};
  StatusReporter status_reporter_;
  timing::Settings timing_;
  std::vector<Uid> neighbours_;
  std::vector<Uid> shows_neighbours_;  ///< by the stored show's port numbers, where those differ
  SwitchStore store_;
};

}  // namespace corvane::nodes
