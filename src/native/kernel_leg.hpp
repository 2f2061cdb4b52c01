// One leg of a native node: its interface, its sockets and its memberships.
#pragma once

#include <poll.h>

#include <boost/circular_buffer.hpp>
#include <boost/container/static_vector.hpp>
#include <future>
#include <map>
#include <set>

#include "evidence/records.hpp"
#include "native/igmp_reporter.hpp"
#include "native/leg_stamper.hpp"
#include "native/media_leg.hpp"
#include "native/memberships.hpp"
#include "native/wake_event.hpp"
#include "platform/joins.hpp"
#include "platform/media_thread.hpp"
#include "platform/network.hpp"

namespace corvane::native {

/// Takes what a leg has collected from one socket.
class Turn {
 public:
  virtual ~Turn() = default;

  /// Comes after the socket is read, so that no stamp lies in the turn's future.
  virtual void begin() = 0;

  /// `at` is never() when the stamp is missing, which only matters to PTP, and so is never true of it.
  virtual void arrived(Leg leg, const wire::Datagram& datagram, TrueTime at) = 0;
  virtual void departed(Leg leg, platform::StampTag tag, TrueTime at) = 0;
};

/// It shares nothing with the other leg, and never waits, so its failure cannot hold that one up.
/// It belongs to control. Streams come and go through the MediaLeg that it keeps for each lane.
class KernelLeg {
 public:
  KernelLeg(Leg leg, Interface interface);

  MediaLeg& add_lane(WakeEvent& wake);

  /// Gives each lane a ring, or a longer one in place of the one that it has. Until then, media comes through sockets.
  void open_rings(std::size_t frames);

  /// The same in a later turn, for rings so long that control would lose its lock if it waited for their memory.
  void order_rings(std::size_t frames) { ordered_frames_ = frames; }

  /// Before any stream is sent. The lanes then use a FrameSocket, if the kernel permits that.
  void allow_frames() { may_send_frames_ = true; }
  void set_source_ports(const std::vector<platform::MediaThread::SourcePort>& ports);

  /// At the end of each turn: tells the lanes what has changed, and answers a query that one has heard.
  void attend_lanes();

  void send(const wire::Datagram& datagram, platform::StampTag tag);
  void join(wire::Endpoint group, wire::Ipv4 source);
  void leave(wire::Endpoint group, wire::Ipv4 source);
  void listen(std::uint16_t udp_port);

  /// The interface has been given another address, or has lost the one it had. Without one, the leg is down.
  void move_to(wire::Ipv4 address);

  /// Notices a change of carrier, and an interface that has gone or come back. True when either happened.
  bool check_link();

  /// To be called every kJoinCheckInterval. Asks the switches again for each group from which nothing is coming,
  /// and for PTP's while the node leads, or has no grandmaster with a quorum.
  void repeat_silent_joins(bool may_have_lost_ptp);
  static constexpr Duration kJoinCheckInterval = 250ms;

  /// To be called every kJoinCheckInterval, so that other programs on this machine hear the streams that they join.
  void find_local_listeners();

  /// To be called every kQuietAfter. A switch's query is answered at once for the streams that have been quiet for that
  /// long.
  void tick();
  static constexpr Duration kQuietAfter = 50ms;

  /// True while the leg has its carrier, but its streams and all other traffic stopped together over 500 ms ago.
  bool is_silently_cut() const {
    return counters_.carrier && stream_heard_in_ && heard_in_ - *stream_heard_in_ <= 1 &&
           ticks_ - heard_in_ > 500ms / kQuietAfter;
  }

  /// To be called every few milliseconds of a silent cut, in which the switches may drop this leg's streams. It reports
  /// those that are quiet, and once more afterwards: other traffic may end the silence before any report has got
  /// through.
  void report_through_silent_cut();

  /// Adds its sockets to `watched`, PTP's event port before its general one.
  void watch(std::vector<pollfd>& watched) const;

  /// Reads one batch at most, and nothing unless `ready` is one of its own sockets.
  void collect(const pollfd& ready, Inbox& inbox, Turn& turn);

  const Interface& interface() const { return interface_; }
  const LegStamper& stamper() const { return stamper_; }
  evidence::PortCounters& counters() { return counters_; }
  evidence::PortCounters all_counters() const;  ///< with the lanes'

  /// The last thing that the kernel refused since the last call.
  std::optional<Error> take_trouble() { return std::exchange(trouble_, {}); }

 private:
  /// The kernel gives a stamped frame back whole, and it is known again by how its payload begins.
  struct AwaitedStamp {
    platform::StampTag tag;
    boost::container::static_vector<std::uint8_t, 34> opening;
  };

  using SocketName = std::pair<std::uint16_t, wire::Ipv4>;  ///< a port, then our address or zero

  struct Lane {
    std::unique_ptr<MediaLeg> leg;
    WakeEvent* wake;
    std::map<std::uint16_t, SharedSocket> receivers{};
    std::vector<std::shared_ptr<PacketRing>> rings{};
    std::shared_ptr<Outbox> outbox{};
  };

  using NewRings = std::vector<Result<PacketRing>>;  ///< one for each lane

  void take_up(NewRings rings);
  void attend_ordered_rings();
  void report_full_rings();
  const SharedSocket& socket_for(SocketName name);
  SharedSocket open_socket(SocketName name);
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
  int index_ = 0;
  std::vector<Lane> lanes_;
  std::size_t ordered_frames_ = 0;
  std::future<NewRings> coming_rings_;
  bool are_lanes_stale_ = false;
  bool may_send_frames_ = false;
  bool looks_at_outgoing_ = true;
  std::map<std::uint16_t, std::uint16_t> source_ports_;  ///< and the fallback of each
  std::shared_ptr<const FrameSocket> frames_;
  std::vector<std::uint32_t> local_groups_;
  std::shared_ptr<const StreamJoins> stream_joins_ = std::make_shared<StreamJoins>();
  LegStamper stamper_;
  std::map<SocketName, SharedSocket> sockets_;  ///< empty while there is no interface
  std::set<std::uint16_t> listening_;
  platform::Joins joins_;
  Memberships memberships_;
  IgmpReporter reporter_;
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
