// How a clock speaks: what it is saying at present, and the messages that say it.
#pragma once

#include <array>
#include <vector>

#include "timing/extensions.hpp"
#include "timing/signature.hpp"

namespace corvane::timing {

/// Names an event message whose departure is to be stamped. Zero asks for no stamp.
using Ticket = std::uint32_t;

class Transmitter {
 public:
  virtual ~Transmitter() = default;

  /// The node fills in the source's address and the DSCP.
  virtual void transmit(PortId port, const wire::Datagram& datagram, Ticket ticket) = 0;
};

constexpr Ticket ticket_of(wire::ptp::Type type, std::uint16_t sequence) {
  return wire::ptp::is_event(type) ? (static_cast<Ticket>(type) + 1) << 16 | sequence : 0;
}

/// What all of a clock's ports say.
struct Stance {
  const AnnounceData& claim;
  const PathTrace& path;
  const Ballot& ballot;
  const Declaration& declaration;
  const Seats* seats = nullptr;
};

/// The fields of an Announce on which a stock clock bases its state decision.
struct AnnouncedLeader {
  Dataset dataset;
  std::uint16_t steps_removed = 0;

  bool operator==(const AnnouncedLeader&) const = default;
};

class MessageWriter {
 public:
  MessageWriter(const Settings& settings, Life life, const Stance& stance, Transmitter& transmitter)
      : settings_(settings), life_(life), stance_(stance), transmitter_(transmitter) {}

  /// Each port has its own, so that an answer to one cannot be replayed at another.
  Life life(PortId port) const { return life_ + 2 * Life{port}; }
  const AnnounceData& claim() const { return stance_.claim; }
  const Ballot& ballot() const { return stance_.ballot; }

  /// The dataset that this clock may put forward as its own in a stock election, if any.
  void set_candidacy(const std::optional<Dataset>& dataset) { candidacy_ = dataset; }

  /// What stock clocks may be told. Empty when they must hear no Announce from this clock.
  std::optional<AnnouncedLeader> announced_leader() const;

  /// With no keys, nothing is signed.
  void set_keys(std::vector<Key> keys) { keys_ = std::move(keys); }
  std::span<const Key> keys() const { return keys_; }

  /// Of each port. The far end's bound must allow for them too.
  StampQuality& stamps(PortId port) { return stamps_[port]; }

  /// For a while this port then speaks in the first layout, which later builds read too.
  void note_earlier_build(PortId port, LocalTime heard) { earlier_build_heard_[port] = heard; }

  void announce(PortId port, std::uint16_t sequence, const AnnouncedLeader& leader, LocalTime now);

  /// All that an Announce would tell our own clocks, in a Signaling, which stock clocks ignore.
  void announce_privately(PortId port, std::uint16_t sequence, LocalTime now);

  /// `count` is of the port's earlier Syncs. Its low bits are the sequenceId.
  void sync(PortId port, std::uint64_t count, LocalTime now);
  void follow_up(PortId port, std::uint64_t count, LocalTime departed);

  /// With no TLV and no signature, for a stock master. ptpd drops one of over 300 bytes.
  void plain_delay_req(PortId port, std::uint16_t sequence);
  void delay_req(PortId port, std::uint16_t sequence, LocalTime now, const std::optional<Echo>& echo,
                 RoundTrip round_trip, wire::Ipv4 to = wire::ptp::kGroup,
                 const std::optional<CablingQuery>& query = {});
  void delay_resp(PortId port, const wire::ptp::Message& request, wire::Ipv4 to, LocalTime arrived,
                  RoundTrip round_trip, const std::optional<Reading>& asked,
                  const std::optional<CablingAnswer>& cabling);

  /// A follower's claim and ballot, when they cannot wait for its next Delay_Req.
  void signal(PortId port, std::uint16_t sequence, LocalTime now);

  /// A Signaling that holds nothing but a course for the sample clocks.
  void course(PortId port, std::uint16_t sequence, const Course& course, LocalTime now);

  /// A Signaling that is sent outside PTP's own group and ports.
  void vote(PortId port, const StockVote& vote, LocalTime now);

  /// Asks `whom` to prove that it is live, and the reply. A Signaling that is addressed to one port is one of these.
  void challenge(PortId port, std::uint16_t sequence, wire::ptp::PortIdentity whom, LocalTime now);
  void prove(PortId port, const wire::ptp::Message& challenge, const Reading& asked, LocalTime now);

 private:
  wire::ptp::Message message(wire::ptp::Type type, PortId port, std::uint16_t sequence) const;
  ByteWriter begin(const wire::ptp::Message& message);
  Layout layout(PortId port, LocalTime now) const;
  void write_stance(ByteWriter& out, PortId port, LocalTime now, RoundTrip round_trip) const;
  void write_ballot(ByteWriter& out, Layout layout) const;
  void write_seats(ByteWriter& out, bool always, LocalTime now) const;
  void send(ByteWriter& out, const wire::ptp::Message& message, wire::Ipv4 to = wire::ptp::kGroup);
  void transmit(Bytes payload, const wire::ptp::Message& message, wire::Ipv4 to = wire::ptp::kGroup);
  SyncNonce sync_nonce(PortId port, std::uint64_t count) const { return make_sync_nonce(keys_[0], life(port), count); }
  ShowTime served(LocalTime time) const { return claim().estimate.timeline.show_time(time); }

  const Settings& settings_;
  Life life_;
  Stance stance_;
  Transmitter& transmitter_;
  std::vector<StampQuality> stamps_ = std::vector<StampQuality>(settings_.ports.size());
  std::vector<std::optional<LocalTime>> earlier_build_heard_{settings_.ports.size()};
  std::vector<Key> keys_;
  std::optional<Dataset> candidacy_;
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer_{};
};

}  // namespace corvane::timing
