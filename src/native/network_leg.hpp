// One leg of a node as control has it, whether that is a kernel's interface or a memory port of a switch.
#pragma once

#include "native/media_leg.hpp"
#include "native/wake_event.hpp"
#include "platform/media_thread.hpp"
#include "platform/network.hpp"
#include "timing/status.hpp"

namespace corvane::native {

/// Takes what a leg has collected for control.
class Turn {
 public:
  virtual ~Turn() = default;

  /// Comes after each batch is read, so that no stamp lies in the turn's future. Returns the turn's time.
  virtual TrueTime begin() = 0;

  /// The crystal's reading at `at`, or at the turn's beginning if that is earlier.
  virtual LocalTime stamp(TrueTime at) const = 0;

  virtual void arrived(Leg leg, const wire::Datagram& datagram, LocalTime stamp) = 0;
  virtual void departed(Leg leg, platform::StampTag tag, LocalTime stamp) = 0;
};

/// What control may sleep through, and collect afterwards.
enum class Sleep : std::uint8_t { through_nothing, through_timing, through_all_messages };

/// It shares nothing with the other leg, and never waits, so its failure cannot hold that one up.
/// Only control calls it. Streams come and go through the MediaLeg that it keeps for each lane.
class NetworkLeg {
 public:
  virtual ~NetworkLeg() = default;

  /// For the log: the leg's address, where it is plugged in, and what stamps its frames.
  virtual std::string describe() const = 0;

  // See platform::Network.

  virtual wire::Ipv4 address() const = 0;
  virtual std::uint64_t hardware_address() const = 0;
  virtual void send(const wire::Datagram& datagram, platform::StampTag tag) = 0;
  virtual void join(wire::Endpoint group, wire::Ipv4 source) = 0;
  virtual void leave(wire::Endpoint group, wire::Ipv4 source) = 0;
  virtual void listen(std::uint16_t udp_port) = 0;

  /// Receivers take the node's streams only from this address, so it is used whenever the leg has it.
  virtual void prefer_address(wire::Ipv4 /*address*/) {}

  // The lanes. See platform::MediaThread.

  /// `wake` is raised when the leg has news for the lane.
  virtual MediaLeg& add_lane(WakeEvent& wake) = 0;

  /// Once, after the last add_lane().
  virtual void prepare_media(std::size_t /*outputs*/, Duration /*latency*/) {}

  virtual void make_room_for(std::size_t /*packets*/) {}
  virtual void set_source_ports(const std::vector<platform::MediaThread::SourcePort>& /*ports*/) {}
  virtual void set_unicast_ports(const std::vector<std::uint16_t>& ports) = 0;
  virtual bool is_port_in_use(std::uint16_t /*port*/) const { return false; }

  /// What the switch says, for choose_wake_interval().
  virtual std::optional<Duration> switches_latency() const { return 0ns; }

  // A turn, in this order.

  /// Adds the descriptors that are to end control's sleep, and returns when something else must end it.
  virtual TrueTime watch(std::vector<pollfd>& watched, Sleep sleep) = 0;

  /// Reads a limited amount. `polled` may hold other descriptors than this leg's.
  virtual void collect(std::span<const pollfd> polled, Turn& turn) = 0;

  /// True if the carrier has changed, or the leg has been plugged in afresh. `may_have_lost_ptp` is true while the
  /// node leads, or has no grandmaster with a quorum.
  virtual bool check_link(LocalTime now, bool may_have_lost_ptp) = 0;

  /// Tells the lanes and the switch what has changed. Returns when the leg next needs a turn.
  virtual LocalTime end_turn(LocalTime now) = 0;

  virtual timing::StampQuality stamp_quality() const = 0;

  /// Control's own, and then with the lanes'.
  virtual evidence::PortCounters& counters() = 0;
  virtual evidence::PortCounters all_counters() const = 0;

  /// The last thing that was refused since the last call.
  virtual std::optional<Error> take_trouble() = 0;
};

}  // namespace corvane::native
