// One end of a cable between two switches, made of unicast datagrams. It does no I/O.
//
//   batch:  (length (2)  frame)...       which the tunnel cuts into datagrams, and repairs
//   probe:  kind (1)  sent (8)  pieces sent so far (8)  transit floor of the way back (8)  a PTP frame, or nothing
//   trial:  kind (1)  zeros              which the listener sends back, to show how wide the path is
#pragma once

#include "timing/status.hpp"
#include "trunk/channel.hpp"
#include "trunk/path_width.hpp"
#include "trunk/transit_floor.hpp"
#include "trunk/tunnel_receiver.hpp"

namespace corvane::trunk {

/// A trunk's stamps leave out queues, but any part of the quickest round trip may still be all one way.
inline constexpr timing::StampQuality kStampQuality{.noise = 20us, .far_from_wire = true, .is_trunk = true};

struct Settings {
  Number number = 0;
  std::vector<Key> keys;                       ///< the best first. The ends need one in common
  std::optional<wire::Endpoint> listener;      ///< which this end calls. Without one, this end listens
  std::size_t mtu = 1500;                      ///< the ends agree on the smaller
  Duration latency = 100ms;                    ///< after which a lost frame is no longer asked for
  std::int64_t bits_per_second = 800'000'000;  ///< the most that it is expected to carry, each way
  Suite suite = best_suite();                  ///< the ends agree on the lesser
  wire::Marks marks{};                         ///< of its own datagrams: timing's for the urgent, and audio's
};

class Trunk {
 public:
  /// `frame` lasts only for the call. A PTP frame has arrived when it would have, had it been as quick as the quickest
  /// recent probe. That is never before it left.
  using Deliver = std::function<void(Bytes frame, LocalTime arrived)>;

  struct Status {
    Channel::Counts channel;
    TunnelCounts pieces;
    std::optional<wire::Endpoint> peer;
    std::optional<Duration> round_trip;  ///< the quickest lately
    std::size_t mtu = 0;                 ///< that the ends have agreed on
    bool has_narrowed = false;           ///< since the path drops anything larger
  };

  Trunk(const Settings& settings, Transport& transport, Deliver deliver);
  Trunk(Trunk&&) = delete;

  /// See Settings::latency. The session goes on.
  void set_latency(Duration latency);

  /// `arrived` may be late, but never early. True if the datagram is the far end's, from where that now is.
  bool receive(Bytes datagram, wire::Endpoint from, LocalTime arrived);

  /// PTP leaves at once, and `now` is its departure. The rest may wait for flush(). False if there is no carrier.
  bool send(Bytes frame, LocalTime now);

  /// Ends a turn, after which the transport sends its queue. Returns when the next turn is due.
  LocalTime flush(LocalTime now);

  /// True while each end hears the other, as of the last flush(). It drops for a moment when either end restarts.
  bool has_carrier() const { return has_carrier_; }

  /// For a caller whose listener has a name.
  void set_listeners_address(wire::Ipv4 address) { channel_.set_listeners_address(address); }

  Status status() const;

 private:
  /// A stall that is shorter than the latency loses nothing, unless the carrier drops and the switch stops sending.
  Duration silence_of_a_cut() const;

  void begin_session(LocalTime now);
  void make_tunnel(std::size_t content_bytes);
  void hear_probe(Bytes content, LocalTime arrived);
  void hear_trial(Bytes content, LocalTime arrived);
  void try_width(LocalTime now);
  void unpack(Bytes batch);
  void send_probe(Bytes frame, LocalTime now);
  void send_batch(LocalTime now);

  Channel channel_;
  Deliver deliver_;
  TunnelSpec spec_;
  std::optional<TunnelSender> sender_;
  std::optional<TunnelReceiver> receiver_;
  std::vector<std::uint8_t> batch_;
  std::size_t batched_ = 0;
  std::uint64_t pieces_flushed_ = 0;  ///< a probe overtakes the rest, and must not make them look lost

  std::uint64_t sessions_ = 0;
  LocalTime session_began_;
  LocalTime arrived_;                     ///< of the datagram that is being received
  std::optional<LocalTime> heard_at_;     ///< when the last probe came
  std::optional<LocalTime> answered_at_;  ///< when the last came that said that the far end hears this one
  LocalTime flushed_at_;
  LocalTime probe_due_;
  TransitFloor floor_;
  std::optional<Duration> latest_floor_;
  std::optional<Duration> round_trip_;
  bool has_carrier_ = false;

  std::vector<std::uint8_t> trial_;
  PathWidth width_;
  bool has_narrowed_ = false;
};

}  // namespace corvane::trunk
