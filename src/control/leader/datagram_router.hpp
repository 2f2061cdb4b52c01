// Checks who sent each datagram that reaches a controller, and passes it to the part that it is for.
#pragma once

#include <map>

#include "control/leader/backoff.hpp"
#include "control/leader/beacons.hpp"
#include "control/leader/challenges.hpp"
#include "control/leader/node_statuses.hpp"

namespace corvane::control {

class DatagramRouter {
 public:
  DatagramRouter(const ControllerParts& parts, LeaderRole& role, Beacons& beacons, NodeStatuses& statuses, Life life);

  /// False if it is not from the show's nodes.
  bool hear(Leg leg, Bytes datagram, LocalTime arrived, wire::Ipv4 source);

  /// Whether the last datagram was shown to be no recording, so that its source is where its sender is now.
  bool has_proved_source() const { return has_proved_source_; }
  /// How long datagrams have lately waited to be read.
  Duration lag() const { return lag_.at(now_()); }
  const ReadingLag& reading() const { return lag_; }

 private:
  using Delivery = ControlTransport::Delivery;

  bool hear_box(Leg leg, Delivery& delivery, LocalTime arrived);
  bool hear_member(Leg leg, Delivery& delivery, LocalTime arrived);
  bool hear_receiver(Term& term, Leg leg, Delivery& delivery, LocalTime arrived);
  void ask_for_show(const Term& term, Leg leg, const Delivery& delivery);
  void note_second_sender(Uid node, const Status& status, LocalTime arrived);
  void note_drop(const Delivery& delivery, LocalTime now);

  const ControllerShow& show_;
  ControlTransport& transport_;
  KeyServer& key_server_;
  TroubleLog& troubles_;
  LeaderlessMutes& leaderless_mutes_;
  const std::function<LocalTime()>& now_;
  LeaderRole& role_;
  Beacons& beacons_;
  NodeStatuses& statuses_;

  Challenges challenges_;
  bool has_proved_source_ = false;
  ReadingLag lag_;
  LocalTime first_heard_ = LocalTime::never();    ///< any member of the show, whether or not this controller led
  std::map<Uid, LocalTime> second_sender_since_;  ///< by receiver
};

}  // namespace corvane::control
