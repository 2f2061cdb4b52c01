// A leg on one of the kernel's interfaces: its sockets, its packet rings and its memberships.
#pragma once

#include <poll.h>

#include <boost/circular_buffer.hpp>
#include <boost/container/static_vector.hpp>
#include <future>
#include <map>
#include <set>

#include "native/address_watch.hpp"
#include "native/igmp_reporter.hpp"
#include "native/kernel_media_leg.hpp"
#include "native/leg_stamper.hpp"
#include "native/memberships.hpp"
#include "native/network_leg.hpp"
#include "native/ring_sizer.hpp"

namespace corvane::native {

class KernelLeg final : public NetworkLeg {
 public:
  struct Settings {
    wire::Ipv4 fixed_address;   ///< zero if any will do
    bool sockets_only = false;  ///< see Options::sockets
  };

  /// `claim` is from Interface::claim(). The lanes raise `control` when they have heard a query.
  KernelLeg(Leg leg, Interface interface, Descriptor claim, const Settings& settings, WakeEvent& control);

  std::string describe() const override;
  wire::Ipv4 address() const override { return interface_.address(); }
  std::uint64_t hardware_address() const override { return interface_.hardware_address(); }
  void send(const wire::Datagram& datagram, platform::StampTag tag) override;
  void join(wire::Endpoint group, wire::Ipv4 source) override;
  void leave(wire::Endpoint group, wire::Ipv4 source) override;
  void listen(std::uint16_t udp_port) override;
  void prefer_address(wire::Ipv4 address) override { addresses_.set_fixed(address); }

  MediaLeg& add_lane(WakeEvent& wake) override;
  void prepare_media(std::size_t outputs, Duration latency) override;
  void make_room_for(std::size_t packets) override;
  void set_source_ports(const std::vector<platform::MediaThread::SourcePort>& ports) override;
  void set_unicast_ports(const std::vector<std::uint16_t>& ports) override;
  bool is_port_in_use(std::uint16_t port) const override;

  TrueTime watch(std::vector<pollfd>& watched, Sleep sleep) override;
  void collect(std::span<const pollfd> polled, Turn& turn) override;
  bool check_link(LocalTime now, bool may_have_lost_ptp) override;
  LocalTime end_turn(LocalTime now) override;

  timing::StampQuality stamp_quality() const override { return stamper_.quality(); }
  evidence::PortCounters& counters() override { return counters_; }
  evidence::PortCounters all_counters() const override;
  std::optional<Error> take_trouble() override { return std::exchange(trouble_, {}); }

 private:
  static constexpr Duration kJoinCheckInterval = 250ms;

  /// A switch's query is answered at once for the streams that have been quiet for this long.
  static constexpr Duration kQuietAfter = 50ms;

  /// The kernel gives a stamped frame back whole, and it is known again by how its payload begins.
  struct AwaitedStamp {
    platform::StampTag tag;
    boost::container::static_vector<std::uint8_t, 34> opening;
  };

  using SocketName = std::pair<std::uint16_t, wire::Ipv4>;  ///< a port, then our address or zero

  struct Lane {
    std::unique_ptr<KernelMediaLeg> leg;
    WakeEvent* wake;
    std::map<std::uint16_t, SharedSocket> receivers{};
    std::vector<std::shared_ptr<PacketRing>> rings{};
    std::shared_ptr<Outbox> outbox{};
  };

  using NewRings = std::vector<Result<PacketRing>>;  ///< one for each lane

  /// Gives each lane a ring, or a longer one in place of the one that it has. Until then, media comes through sockets.
  void open_rings(std::size_t frames);

  /// Tells the lanes what has changed, and answers a query that one has heard.
  void attend_lanes();

  /// The interface has been given another address, or has lost the one it had. Without one, the leg is down.
  void move_to(wire::Ipv4 address);

  /// Notices a change of carrier, and an interface that has gone or come back. True when either happened.
  bool check_interface();

  /// Asks the switches again for each group from which nothing is coming.
  void repeat_silent_joins(bool may_have_lost_ptp);

  /// So that other programs on this machine hear the streams that they join.
  void find_local_listeners();

  void tick();
  void retry_unicast_ports();

  /// True while the leg has its carrier, but its streams and all other traffic stopped together over 500 ms ago.
  bool is_silently_cut() const {
    return counters_.carrier && stream_heard_in_ && heard_in_ - *stream_heard_in_ <= 1 &&
           ticks_ - heard_in_ > 500ms / kQuietAfter;
  }

  /// In a silent cut, the switches may drop this leg's streams. This reports those that are quiet, and once more
  /// afterwards: other traffic may end the silence before any report has got through.
  void report_through_silent_cut();

  void collect_ready(const pollfd& ready, Turn& turn);
  void take_up(NewRings rings);
  void attend_ordered_rings();
  void report_full_rings();
  const SharedSocket& socket_for(SocketName name);
  SharedSocket open_socket(SocketName name);
  bool is_for_a_lane(SocketName name) const;
  void publish_to_lanes();
  void hear_lanes();
  void look_at_outgoing(bool looks);
  void answer_query();
  void reopen();
  void note(const Result<>& outcome);
  void take_arrival(const Stamped& stamped, Turn& turn);
  void take_departure(const Stamped& stamped, Turn& turn);

  Leg leg_;
  Interface interface_;
  Descriptor claim_;
  bool uses_only_sockets_;
  WakeEvent& control_;
  AddressWatch addresses_;
  int index_ = 0;
  std::vector<Lane> lanes_;
  RingSizer ring_sizer_;
  std::size_t ordered_frames_ = 0;
  std::future<NewRings> coming_rings_;
  bool are_lanes_stale_ = false;
  bool looks_at_outgoing_ = true;
  std::map<std::uint16_t, std::uint16_t> source_ports_;  ///< and the fallback of each
  std::vector<std::uint16_t> unicast_ports_;
  std::shared_ptr<const FrameSocket> frames_;
  std::vector<std::uint32_t> local_groups_;
  std::shared_ptr<const StreamJoins> stream_joins_ = std::make_shared<StreamJoins>();
  LegStamper stamper_;
  std::map<SocketName, SharedSocket> sockets_;  ///< empty while there is no interface
  std::set<std::uint16_t> listening_;
  platform::Joins joins_;
  Memberships memberships_;
  IgmpReporter reporter_;
  std::unique_ptr<Inbox> inbox_ = std::make_unique<Inbox>();
  std::vector<pollfd> unwatched_;  ///< its sockets, during a rest
  LocalTime link_due_;
  LocalTime joins_due_;
  LocalTime tick_due_;
  std::int64_t ticks_ = 0;
  std::int64_t heard_in_ = 0;                    ///< the last tick in which a wanted datagram came from another host
  std::optional<std::int64_t> stream_heard_in_;  ///< the same, for a stream's packet
  bool was_silently_cut_ = false;
  std::uint32_t checks_in_doubt_ = 0;
  bool has_answered_ = false;  ///< a query, since the last tick
  boost::circular_buffer<AwaitedStamp> awaited_{64};
  evidence::PortCounters counters_;
  std::optional<Error> trouble_;
};

}  // namespace corvane::native
