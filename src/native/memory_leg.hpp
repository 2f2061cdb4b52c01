// A leg on a memory port of a `corvane switch` on this machine. It uses none of the kernel's networking.
#pragma once

#include <filesystem>

#include "fabric/host_port.hpp"
#include "native/memory_media_leg.hpp"
#include "native/network_leg.hpp"
#include "native/time_sources.hpp"
#include "ports/plug.hpp"

namespace corvane::native {

/// Whether a value of --red or --blue is the path of a jack. No interface's name has a slash.
inline bool is_jack(std::string_view name) { return name.find('/') != std::string_view::npos; }

/// It is down until the switch is there, and plugs in again whenever the switch has been restarted.
class MemoryLeg final : public NetworkLeg, private platform::Ports {
 public:
  MemoryLeg(Leg leg, const std::filesystem::path& jack, PortStamps& stamps);

  std::string describe() const override;
  wire::Ipv4 address() const override { return stack_.address(); }
  std::uint64_t hardware_address() const override { return hardware_address_; }
  void send(const wire::Datagram& datagram, platform::StampTag tag) override { stack_.send(datagram, tag); }
  void join(wire::Endpoint group, wire::Ipv4 source) override;
  void leave(wire::Endpoint group, wire::Ipv4 source) override;
  void listen(std::uint16_t udp_port) override { stack_.listen(udp_port); }
  void prefer_address(wire::Ipv4 address) override;

  MediaLeg& add_lane(WakeEvent& wake) override;
  void set_unicast_ports(const std::vector<std::uint16_t>& ports) override {
    are_lanes_stale_ |= std::exchange(unicast_ports_, ports) != ports;
  }

  std::optional<Duration> switches_latency() const override;

  TrueTime watch(std::vector<pollfd>& watched, Sleep sleep) override;
  void collect(std::span<const pollfd> polled, Turn& turn) override;
  bool check_link(LocalTime now, bool may_have_lost_ptp) override;
  LocalTime end_turn(LocalTime now) override;

  timing::StampQuality stamp_quality() const override { return stamps_.quality(leg_); }
  evidence::PortCounters& counters() override { return counters_; }
  evidence::PortCounters all_counters() const override;
  std::optional<Error> take_trouble() override { return std::exchange(trouble_, {}); }

 private:
  struct Lane {
    std::unique_ptr<MemoryMediaLeg> leg;
    WakeEvent* wake;
  };
  struct Departure {
    platform::StampTag tag;
    TrueTime at;
  };

  PortId count() const override { return 1; }
  void send(PortId port, Bytes frame, platform::StampTag tag) override;

  bool is_up() const { return plug_.link() && plug_.link()->has_carrier() && address() != wire::Ipv4{}; }
  void take_arrival(const ports::TimedFrame& arrival, Turn& turn);
  void attend_plug(LocalTime now);
  void check_address() const;
  void report_overruns();
  void publish_to_lanes();

  Leg leg_;
  PortStamps& stamps_;
  ports::Plug plug_;
  std::uint64_t hardware_address_;
  fabric::HostPort stack_;
  wire::Ipv4 fixed_address_;
  std::vector<Lane> lanes_;
  std::vector<Departure> departures_;
  std::vector<std::uint16_t> unicast_ports_;
  bool are_lanes_stale_ = false;
  bool has_sent_ = false;         ///< since the bell was last rung
  bool has_left_frames_ = false;  ///< that were due, in the last collect()
  bool has_plug_news_ = true;     ///< a greeting or a hang-up
  LocalTime plug_due_;
  LocalTime overruns_due_;
  std::uint64_t overruns_told_ = 0;
  std::string plug_trouble_;  ///< as last logged
  evidence::PortCounters counters_;
  std::optional<Error> trouble_;
};

}  // namespace corvane::native
