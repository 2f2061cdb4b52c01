#include "control/leader/datagram_router.hpp"

#include <algorithm>

#include "control/leader/term.hpp"

namespace corvane::control {
namespace {

/// Null if the delivery has another message, or none.
template <class Kind>
Kind* message_in(ControlTransport::Delivery& delivery) {
  return delivery.message ? std::get_if<Kind>(&*delivery.message) : nullptr;
}

}  // namespace

DatagramRouter::DatagramRouter(const ControllerParts& parts, LeaderRole& role, Beacons& beacons, NodeStatuses& statuses,
                               Life life)
    : show_(parts.show),
      transport_(parts.transport),
      key_server_(parts.key_server),
      troubles_(parts.troubles),
      leaderless_mutes_(parts.leaderless_mutes),
      now_(parts.now),
      role_(role),
      beacons_(beacons),
      statuses_(statuses),
      challenges_(life) {}

bool DatagramRouter::hear(Leg leg, Bytes datagram, LocalTime arrived, wire::Ipv4 source) {
  has_proved_source_ = false;
  lag_.note(arrived, now_());
  Delivery delivery = transport_.receive(datagram);
  if (delivery.dropped) note_drop(delivery, arrived);
  if (!delivery.authentic) return false;
  if (const auto* beacon = message_in<Beacon>(delivery)) {
    beacons_.hear(delivery.from, *beacon);
    return show_.is_colleague(delivery.from) && !beacon->is_replayed(leg, source.bits);
  }
  // Another controller's Release is for the devices, and proves nothing about its sender's address.
  if (delivery.is_for_everyone) return false;
  if (delivery.from == delivery.signer.holder && !show_.nodes().contains(delivery.from))
    return hear_box(leg, delivery, arrived);
  std::optional<Order> challenge;
  const auto* doubted = message_in<StatusReport>(delivery);
  const bool is_stale = doubted && !challenges_.is_fresh(delivery.from, *doubted);
  if (is_stale) challenge = challenges_.challenge(delivery.from, *doubted);
  if (key_server_.hear(leg, delivery, is_stale, arrived) != KeyServer::Standing::member) return false;
  const bool is_machine_switch = key_server_.is_machine_switch(delivery.from);
  if (!is_machine_switch) first_heard_ = std::min(first_heard_, arrived);
  if (challenge) key_server_.send(delivery.from, *challenge);
  if (is_stale) return true;
  if (is_machine_switch) {
    has_proved_source_ = doubted != nullptr && challenges_.accept(delivery.from, leg, *doubted);
    if (doubted && role_.term()) role_.term()->show().hear(delivery.from, leg, *doubted, arrived);
    return true;
  }
  return hear_member(leg, delivery, arrived);
}

/// A box reports on its settings under its own name, since it may have no place in the show.
/// False for a second box of the same name, whose address must not be taken for the first's.
bool DatagramRouter::hear_box(Leg leg, Delivery& delivery, LocalTime arrived) {
  auto* report = message_in<proto::ShowReport>(delivery);
  Term* term = role_.term();
  if (!report || !term || holder_of(report->box()) != delivery.from) return true;
  // The network may have been down when this controller started, so the rest of the plant is asked to report too.
  if (beacons_.calls_nodes() && term->show().boxes().all().empty()) beacons_.hurry();
  // If spares are all that a leader hears, it must lead for long enough to give them their places.
  role_.note_node(arrived);
  return term->show().hear(leg, delivery.signer, std::move(*report), delivery.digest, arrived);
}

bool DatagramRouter::hear_member(Leg leg, Delivery& delivery, LocalTime arrived) {
  Term* term = role_.term();
  if (term) ask_for_show(*term, leg, delivery);
  if (auto* report = message_in<StatusReport>(delivery)) {
    has_proved_source_ = challenges_.accept(delivery.from, leg, *report);
    if (term) term->show().hear(delivery.from, leg, *report, arrived);
    // Only a boundary clock knows who answers on its ports.
    if (report->hardware && report->hardware->ptp != timing::SwitchKind::boundary) return true;
    statuses_.hear(delivery.from, leg, std::move(*report), arrived);
    return true;
  }
  if (const auto* order = message_in<Order>(delivery); order && show_.is_colleague(delivery.from)) {
    beacons_.answer(*order);
    return true;
  }
  // A standby that has just taken over still delivers the mutes that it was given before.
  if (const auto* status = message_in<Status>(delivery))
    leaderless_mutes_.hear(delivery.from, *status, *show_.stored(), now_());
  return !term || hear_receiver(*term, leg, delivery, arrived);
}

/// A new leader must learn the show from the boxes, which would else report only within a second.
/// Each leg's copy brings a question, since a box may take either for the twin of an earlier one.
void DatagramRouter::ask_for_show(const Term& term, Leg leg, const Delivery& delivery) {
  if (!(delivery.message || delivery.is_known) || term.show().boxes().find(delivery.signer.holder)) return;
  const auto node = show_.nodes().find(delivery.from);
  const Member* member = node == show_.nodes().end() ? nullptr : show_.member_at(node->second);
  if (member && member->has_settings() && (member->is_keeper || !term.show().is_founded()))
    transport_.send(delivery.signer.holder, proto::ShowDirective{}, delivery.signer, leg);
}

bool DatagramRouter::hear_receiver(Term& term, Leg leg, Delivery& delivery, LocalTime arrived) {
  if (!term.receivers().mirrors().contains(delivery.from)) return false;
  role_.note_node(arrived);
  if (beacons_.calls_nodes()) term.receivers().timer().expect_addresses_by(first_heard_ + 2 * kStatusReportInterval);
  if (delivery.lacks_pieces) term.receivers().note_missing_pieces(delivery.from);
  if (delivery.is_known) term.receivers().hear_status_again(leg, delivery.from, arrived);
  if (!delivery.message) return true;

  if (const auto* status = std::get_if<Status>(&*delivery.message)) {
    troubles_.note_total(Trouble::Kind::directive_not_understood, delivery.from, status->not_understood, arrived);
    troubles_.note_total(Trouble::Kind::forged, delivery.from, status->differing_copies, arrived);
    note_second_sender(delivery.from, *status, arrived);
  }
  if (std::holds_alternative<proto::TableReport>(*delivery.message)) term.show().note_table(delivery.from);
  term.receivers().hear(leg, delivery.from, std::move(*delivery.message), delivery.digest, arrived, now_());
  return true;
}

/// A sender's own second leg, or its spare, is refused for a moment too.
void DatagramRouter::note_second_sender(Uid node, const Status& status, LocalTime arrived) {
  constexpr Duration kRivalAfter = 2500ms;
  const auto rivalled = std::ranges::find_if(status.playing, [&](const Playing& it) {
    return it.wrong_stream && (it.arriving.red || it.arriving.blue) && show_.plant().knows(it.feed.selected());
  });
  if (rivalled == status.playing.end()) {
    second_sender_since_.erase(node);
  } else if (arrived - second_sender_since_.try_emplace(node, arrived).first->second >= kRivalAfter) {
    troubles_.count(Trouble::Kind::rival, node, arrived,
                    "The stream is " + show_.plant().stream(rivalled->feed.selected()).source.name);
  }
}

void DatagramRouter::note_drop(const Delivery& delivery, LocalTime now) {
  using enum Trouble::Kind;
  constexpr Trouble::Kind kKinds[] = {other_protocol, other_show, wrong_key, not_understood};
  // While keys are changed, another controller's beacons may use a generation that this one does not have yet.
  if (delivery.dropped == Drop::wrong_key && delivery.is_for_everyone) return;
  troubles_.count(kKinds[static_cast<int>(*delivery.dropped)], show_.node_of(delivery.from), now);
}

}  // namespace corvane::control
