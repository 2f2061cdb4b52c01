#include "media/standby_player.hpp"

#include <algorithm>

#include "media/source_pair.hpp"

namespace corvane::media {
namespace {

/// The stamps that a part of a route is sure to play, as far as a standby can know.
SampleSpan span_of(const StandbyPlan::Entry& entry, const PlannedPart& part, const Cadence& cadence) {
  const SampleTime patched = entry.added->stamp.get();
  const SampleTime until = entry.removed ? entry.removed->stamp.get() : kNoStamp;
  if (patched == kNoStamp) return {patched, until};
  if (patched != SampleTime{})
    return {first_stamp(part, patched, cadence.playout_offset(entry.route->latency) + part.route.delay_samples), until};
  // A route that was patched before show time begins when the first lane says. A claim is for a whole packet.
  const SampleTime from = entry.route->all_play_from.get();
  return {from == kNoStamp ? from : cadence.stamp(cadence.first_from(from)), until};
}

}  // namespace

void StandbyPlayer::move_to(LocalTime now) {
  if (mapping_.update()) clock_.set(mapping_.get());
  clock_.move_to(now);
  if (clock_.is_set()) take_plan();
}

/// Agrees the stamp of each patch that has been posted, should the first lane have stalled before it could.
void StandbyPlayer::take_plan() {
  const std::uint64_t posted = patches_posted_.get();
  plan_.update();
  SampleTime last;
  for (const auto& patch : plan_.get().patches) {
    if (patch->serial > posted) break;
    const SampleTime agreed = patch->stamp.get();
    last = agreed != kNoStamp ? agreed : patch->agree(patch->is_awaited ? last : sample_at(clock_.now()) + 1, last);
  }
  agreed_ = posted;
}

/// The packets of ours that a datagram is, or completes.
template <class Visit>
void StandbyPlayer::for_each_packet(Subscription& subscription, Leg leg, const wire::Datagram& datagram,
                                    LocalTime arrived, const Visit& visit) {
  Subscription::Lanes& lanes = *subscription.lanes;
  if (lanes.source[leg].get() != Subscription::Lanes::accepted(datagram)) return;
  if (!subscription.stream.dialect) {
    if (const std::optional<Packet> packet = open(subscription, datagram, arrived)) visit(*packet);
    return;
  }
  if (!lanes.foreign) return;
  const Duration shift = foreign_shift(subscription.stream, clock_.renumbering());
  const PacketNumber ahead = subscription.packetiser.cadence().packets_in(shift);
  for (const auto& [sent, content] :
       lanes.foreign->take(datagrams_, leg, datagram.payload, clock_.show_time_of(arrived), shift)) {
    if (shift == lanes.shift.get()) visit(Packet{datagram.payload, content, sent, sent + ahead, shift, arrived});
  }
}

bool StandbyPlayer::on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  ++datagrams_;
  bool has_played = false;
  for (bool is_stale = clock_.is_set(); std::exchange(is_stale, false);) {
    plan_.get().index.for_each_taker(leg, datagram, [&](Subscription& subscription) {
      for_each_packet(subscription, leg, datagram, arrived, [&](const Packet& packet) {
        // See PatchHeader::agree().
        subscription.lanes->reach.raise_to(packet.number);
        is_stale |= patches_posted_.get() != agreed_;
        if (!is_stale) has_played |= play(subscription, packet);
      });
    });
    if (is_stale) take_plan();
  }
  return has_played;
}

std::optional<StandbyPlayer::Packet> StandbyPlayer::open(const Subscription& subscription,
                                                         const wire::Datagram& datagram, LocalTime arrived) const {
  const Subscription::Lanes& lanes = *subscription.lanes;
  const auto opened = subscription.packetiser.open(datagram.payload);
  if (!opened || (opened->ssrc ^ plan_.get().plant_id) != subscription.packetiser.ssrc()) return std::nullopt;
  const Renumbering own = clock_.renumbering();
  const Cadence& cadence = subscription.packetiser.cadence();
  const Duration shift = cadence.in_whole_frames(opened->renumbering.total) - own.total;
  if (shift != lanes.shift.get() || is_unsettled(opened->renumbering, own, false)) return std::nullopt;
  const auto sent = cadence.packet_at(opened->place, clock_.now() - shift, opened->renumbering.total);
  // The first lane decides about a packet that has come before it can have been captured.
  if (!sent || time_of(cadence.stamp(*sent)) + shift > clock_.now() + 500us) return std::nullopt;
  return Packet{datagram.payload, opened->content, *sent, *sent + cadence.packets_in(shift), shift, arrived};
}

bool StandbyPlayer::play(Subscription& subscription, Packet packet) {
  const StandbyPlan::Joined& joined = plan_.get().streams.at(&subscription);
  if (!joined.grouped_routes.empty() && !play_group(subscription, joined.groups, packet)) {
    for (const StandbyPlan::Entry& entry : joined.grouped_routes) play_route(subscription, entry, packet);
  }
  for (const StandbyPlan::Entry& entry : joined.other_routes) play_route(subscription, entry, packet);
  if (packet.has_played && outputs_.is_metered()) {
    measure(subscription.packetiser.cadence(), joined.grouped_routes, packet);
    measure(subscription.packetiser.cadence(), joined.other_routes, packet);
  }
  return packet.has_played;
}

// The first lane passes over a packet that has been played.
void StandbyPlayer::measure(const Cadence& cadence, std::span<const StandbyPlan::Entry> routes, const Packet& packet) {
  for (const StandbyPlan::Entry& entry : routes) {
    PatchedRoute& route = *entry.route;
    const Block block = block_of(cadence, route.route, route.latency, packet);
    const bool has_begun = block.stamp >= std::max(entry.added->stamp.get(), route.in_table_from.get());
    if (has_begun && (!entry.removed || block.stamp < entry.removed->stamp.get())) route.meter.measure(block);
  }
}

/// True if either lane has played the packet on all of the stream's grouped routes, or if it is too late for them all.
bool StandbyPlayer::play_group(Subscription& subscription, const StandbyPlan::Groups& groups, Packet& packet) {
  const Cadence& cadence = subscription.packetiser.cadence();
  const bool is_before_patch = cadence.stamp(packet.number + 1) <= groups.patch->stamp.get();
  const RouteGroup* group = (is_before_patch ? groups.previous : groups.current).get();
  if (group == nullptr) return false;
  bool is_late = false;
  if (const Claims::Fate fate = group->claims->of(packet.number);
      fate != Claims::Fate::played && packet.number >= group->from.get()) {
    is_late = !is_in_time(cadence, group->latency, packet);
    if (fate == Claims::Fate::open && !is_late && is_genuine(subscription, packet)) {
      Block block = block_of(cadence, group->first, group->latency, packet);
      block.claims = group->claims.get();
      block.claims->make_room_for(packet.number);
      block.group = group;
      block.is_late_for_all = &is_late;
      packet.has_played |= outputs_.play(block) == HandOver::played;
    }
  }
  return is_late || group->claims->of(packet.number) == Claims::Fate::played;
}

void StandbyPlayer::play_route(Subscription& subscription, const StandbyPlan::Entry& entry, Packet& packet) {
  const Cadence& cadence = subscription.packetiser.cadence();
  PatchedRoute& route = *entry.route;
  for (std::size_t part = 0; part < route.planned.size(); ++part) {
    if (route.claims[part].of(packet.number) != Claims::Fate::open) continue;
    const SampleSpan span = span_of(entry, route.planned[part], cadence);
    const SampleTime stamp = cadence.stamp(packet.number);
    if (span.from >= span.until || stamp >= span.until || packet.number < cadence.first_heard(span.from)) continue;
    if (stamp < route.in_table_from.get() || !is_in_time(cadence, route.latency, packet)) return;
    if (!is_genuine(subscription, packet)) return;
    Block block = block_of(cadence, route.planned[part].route, route.latency, packet);
    block.cut_to(span);
    block.claims = &route.claims[part];
    block.claims->make_room_for(packet.number);
    if (route.pair != nullptr) block.precedence = route.pair->precedence(route, stamp);
    // The first lane leaves a needless fallback unclaimed, so that is no sign of a stall.
    packet.has_played |= outputs_.play(block) == HandOver::played && block.precedence != Precedence::fallback;
  }
}

bool StandbyPlayer::is_in_time(const Cadence& cadence, Duration latency, const Packet& packet) const {
  return cadence.deadline(packet.number, latency) - cadence.excess_over(packet.shift) >
         clock_.show_time_of(packet.arrived);
}

Block StandbyPlayer::block_of(const Cadence& cadence, const Route& route, Duration latency, const Packet& packet) {
  const SampleTime stamp = cadence.stamp(packet.number);
  Block block{route, packet.number, stamp, stamp + cadence.playout_offset(latency) + route.delay_samples,
              packet.content};
  block.displacement = {packet.number - packet.sent, -cadence.excess_over(packet.shift)};
  return block;
}

bool StandbyPlayer::is_genuine(Subscription& subscription, Packet& packet) {
  const TagKeys& keys = plan_.get().tag_keys;
  if (keys.count == 0 || subscription.stream.dialect) return true;
  if (!packet.is_genuine) {
    const std::optional<GoodTag> tag = find_good_tag(keys, packet.bytes, &digests_);
    packet.is_genuine = tag && !tag->is_replayed_at(subscription.packetiser.cadence().stamp(packet.sent));
  }
  return *packet.is_genuine;
}

}  // namespace corvane::media
