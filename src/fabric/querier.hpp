// The serving end of IGMP on one switch port: what the neighbour there wants.
#pragma once

#include <boost/container/flat_map.hpp>

#include "fabric/igmp_link.hpp"

namespace corvane::fabric {

/// A join is believed at once, since a stream too many costs only bandwidth. A leave, or a silence, only raises a
/// doubt: the stream flows on until the neighbour answers a fresh challenge with "no". Guests cannot answer one,
/// so for them an unanswered doubt is enough, as in RFC 3376.
class Querier {
 public:
  struct Listener {
    virtual ~Listener() = default;
    virtual void on_membership(PortId port, wire::Membership membership, bool wanted) = 0;
  };

  /// Bounds what one neighbour can make a switch remember.
  static constexpr std::size_t kMostMemberships = 16'384;
  /// Far fewer, so that no one port can use up the room of the trunks above it.
  static constexpr std::size_t kMostAtTheEdge = 5'000;

  /// A stream outlasts this much loss of carrier, so that it is there again with the first frame.
  static constexpr Duration kCarrierGrace = 60s;

  Querier(PortId port, std::size_t room, wire::Challenge first_challenge, IgmpPorts& out, Listener& listener);

  /// False when a join was refused for lack of room.
  bool on_report(const wire::IgmpMessage& report, LocalTime now);
  void on_carrier(bool up, LocalTime now);

  LocalTime due() const { return carrier_ ? std::min(general_.due, review_due_) : forget_at_; }
  void run(LocalTime now);

 private:
  struct Member {
    Backoff review;                              ///< when to doubt it, or to ask again
    wire::Challenge doubt = wire::kNoChallenge;  ///< raised since the last join that was heard
    bool guest = false;

    /// A host with IGMPv1 has joined, which may take 10 s to answer, so no leave counts (RFC 3376, 7.3.2). That lasts
    /// as long as the membership, since a neighbour's quicker reports suppress its own.
    bool answers_slowly = false;
  };

  bool on_join(wire::Membership membership, const wire::IgmpMessage& report, LocalTime now);
  void on_leave(wire::Membership membership, wire::Challenge answering);
  void review(LocalTime now);
  void ask(wire::Membership about, wire::Challenge challenge);
  wire::Challenge fresh_challenge();

  PortId port_;
  std::size_t room_;
  wire::Challenge last_challenge_;
  IgmpPorts& out_;
  Listener& listener_;
  bool carrier_ = false;
  Backoff general_;
  LocalTime review_due_ = LocalTime::never();
  LocalTime forget_at_ = LocalTime::never();
  boost::container::flat_map<wire::Membership, Member> members_;
};

}  // namespace corvane::fabric
