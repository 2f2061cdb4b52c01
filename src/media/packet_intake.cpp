#include "media/packet_intake.hpp"

#include <algorithm>

#include "wire/rtp.hpp"

namespace corvane::media {
namespace {

bool has_its_tag(const Subscription& subscription, Leg leg, const wire::Datagram& datagram, PlayerActions& actions) {
  if (!has_room_for_source_tags(subscription.packetiser)) return true;
  for (std::size_t pair = 0; pair < SourceTags{}.by_generation.size(); ++pair) {
    if (actions.admits(subscription.stream, leg, datagram.source.address, source_tag_in(datagram.payload, leg, pair)))
      return true;
  }
  return false;
}

/// For a packet that is sound RTP, and has that `digest` of its content.
[[gnu::always_inline]] inline bool is_from_its_sender(Subscription& subscription, Leg leg,
                                                      const wire::Datagram& datagram, LocalTime arrived,
                                                      PlayerActions& actions, std::uint32_t digest) {
  if (!subscription.sources) return true;
  const wire::RtpHeader header = wire::rtp_header_of(datagram.payload);
  const SourceFilter::Source source{datagram.source.address, header.ssrc};
  if (!subscription.sources->is_chosen(leg, source) && !has_its_tag(subscription, leg, datagram, actions)) return false;
  return subscription.sources->takes({.leg = leg,
                                      .source = source,
                                      .key = std::uint64_t{header.timestamp} << 32 | header.sequence,
                                      .arrived = arrived,
                                      .port = datagram.source.port,
                                      .digest = digest},
                                     subscription.last_arrival);
}

bool is_from_its_foreign_sender(Subscription& subscription, Leg leg, const wire::Datagram& datagram,
                                LocalTime arrived) {
  const wire::RtpPacket rtp = *wire::parse_rtp(datagram.payload);
  SourceFilter::Packet packet{
      leg, {datagram.source.address, rtp.header.ssrc}, std::uint64_t{rtp.header.timestamp} << 32, rtp.payload, arrived};
  if (subscription.packetiser.cadence().is_video()) {
    // Other makers' packets may be numbered differently on each leg, so a first row and pixel stand for the number.
    packet.content = rtp.payload.subspan(2);
    packet.key |= load_be<std::uint32_t>(&packet.content[2]) ^ rtp.payload.size() << 21;
  } else {
    packet.key |= rtp.payload.size();
  }
  packet.sequence = rtp.header.sequence;
  return subscription.sources->takes(packet, subscription.last_arrival);
}

void note_wrong_clock(Subscription::Heard& heard, const FeedClock& clock, LocalTime arrived) {
  heard.behind.set(clock.behind);
  heard.drift.set(clock.drift);
  heard.is_unplayable.set(clock.is_unplayable);
  heard.wrong_clock.set(arrived);
}

void tell_standby_of_source(const Subscription& subscription, Leg leg, const wire::Datagram& datagram,
                            Verdict verdict) {
  Subscription::Lanes& lanes = *subscription.lanes;
  const std::uint64_t source = Subscription::Lanes::accepted(datagram);
  if (verdict == Verdict::taken) lanes.source[leg].set(source);
  if (verdict == Verdict::unwanted && lanes.source[leg].get() == source) lanes.source[leg].set(0);
}

void tell_standby_of_place(const Subscription& subscription, const Copy& copy, ShowTime now) {
  const MergedStream& stream = subscription.merged;
  const bool has_its_latency =
      copy.senders_latency == 0ns || samples_in(copy.senders_latency) == samples_in(stream.latency_of(copy.packet));
  const bool is_in_place = stream.shift_in_use(now).value_or(copy.shift) == copy.shift && !copy.unsettled &&
                           copy.packet >= stream.resumes_from();
  subscription.lanes->shift.set(is_in_place && has_its_latency ? copy.shift : Subscription::Lanes::kNoShift);
}

}  // namespace

Verdict PacketIntake::on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  Verdict verdict = Verdict::unwanted;
  index_.for_each_taker(leg, datagram, [&](Subscription& subscription) {
    const Verdict own = subscription.repacketiser ? take_foreign(subscription, leg, datagram, arrived)
                                                  : take(subscription, leg, datagram, arrived);
    if (subscription.lanes) tell_standby_of_source(subscription, leg, datagram, own);
    verdict = std::min(verdict, own);
  });
  return verdict;
}

[[gnu::always_inline]] inline Verdict PacketIntake::take(Subscription& subscription, Leg leg,
                                                         const wire::Datagram& datagram, LocalTime arrived) {
  if (const std::optional<Verdict> verdict = take_again(subscription, leg, datagram, arrived)) return *verdict;
  const auto opened = subscription.packetiser.open(datagram.payload);
  if (!opened || (opened->ssrc ^ rules_.plant_id) != subscription.packetiser.ssrc()) [[unlikely]] {
    refuse(subscription, datagram.payload, arrived);
    return opened ? Verdict::unwanted : Verdict::malformed;
  }
  std::optional<GoodTag> tag;
  if (rules_.tag_keys.count > 0) {
    tag = find_good_tag(rules_.tag_keys, datagram.payload, &digests_);
    if (!tag) [[unlikely]] {
      actions_.copies_differ(subscription.stream);
      return refuse(subscription, datagram.payload, arrived);
    }
  }
  const PacketDigest digest = digest_of(datagram.payload, opened->content);
  if (!is_from_its_sender(subscription, leg, datagram, arrived, actions_, digest.content)) [[unlikely]]
    return refuse(subscription, datagram.payload, arrived);
  if (!clock_.is_set()) {
    subscription.note_arrival(leg, arrived);
    return Verdict::taken;
  }
  const Cadence& cadence = subscription.packetiser.cadence();
  const Renumbering own = clock_.renumbering();
  const Duration senders = cadence.in_whole_frames(opened->renumbering.total);
  const Duration shift = senders - own.total;
  const ShowTime at_sender = clock_.now() - subscription.merged.shift_in_use(clock_.now()).value_or(shift);
  if (at_sender < ShowTime{} || at_sender > kLastCount) return Verdict::malformed;
  const auto packet = cadence.packet_at(opened->place, at_sender, opened->renumbering.total);
  if (!packet) return Verdict::malformed;
  // A packet that is too far off to be played may be from another time, and so have been given the wrong number.
  if (tag && tag->is_replayed_at(cadence.stamp(*packet)) &&
      abs(time_of(cadence.stamp(*packet)) - at_sender) < 2 * kLongestLatency) [[unlikely]]
    return Verdict::malformed;
  const auto sequence_offset = static_cast<std::uint16_t>(opened->sequence - *packet);
  Duration senders_latency{};
  if (!opened->extension.empty() || !latency_.is_agreed(sequence_offset)) [[unlikely]] {
    const ShowTime stamp = time_of(cadence.stamp(*packet));
    // A packet from another time may have been given the wrong number.
    if (abs(stamp - at_sender) < 1s)
      senders_latency = hear_latency(opened->extension, sequence_offset, stamp + senders);
  }
  if (subscription.patched_from || subscription.lanes)
    fence_.before_playing(subscription,
                          *packet + cadence.packets_in(std::max({shift, subscription.merged.alignment().shift(),
                                                                 subscription.settled_shift.value_or(shift)})));
  Copy copy = Copy::place(cadence, subscription.merged.latency(), leg, *packet, shift, clock_.show_time_of(arrived),
                          opened->content);
  if (!is_trusted(subscription, copy, *packet, digest.content, arrived)) [[unlikely]]
    return refuse(subscription, datagram.payload, arrived);
  // A packet that was on its way while both ends jumped far says nothing of where outputs sound.
  if (subscription.settled_shift != shift && !opened->renumbering.age && !own.age && copy.margin > 0ns &&
      !copy.is_stray(clock_.now())) [[unlikely]]
    subscription.settled_shift = shift;
  copy.unsettled = is_unsettled(opened->renumbering, own, subscription.settled_shift.value_or(shift) != shift);
  if (copy.unsettled) [[unlikely]] {
    copy.just_parted = subscription.settled_shift && has_just_parted(opened->renumbering, own);
    if (copy.just_parted) copy.parted_for = own.age ? *own.age : *opened->renumbering.age;
  }
  copy.senders_latency = senders_latency;
  copy.datagram = datagram.payload;
  copy.follows_others = opened->follows_others;
  copy.clock_error = clock_.quality().error;
  copy.shares_time = clock_.has_the_only_time() && !opened->renumbering.is_adrift && !opened->renumbering.age;
  if (!copy.shares_time) [[unlikely]]
    copy.shares_time = may_share_founding(subscription.founding, opened->renumbering, opened->sequence, shift);
  offer(subscription, copy, arrived);
  if (subscription.lanes) tell_standby_of_place(subscription, copy, clock_.now());
  if (!copy.unsettled) subscription.firsts.add(datagram.payload, digest, opened->content, *packet, shift);
  return Verdict::taken;
}

/// The short way, for a copy that has the same bytes as an earlier one and is only to be counted. It does all that
/// concerns its leg. The rest would be left undone too if that leg were down. Nothing, if the copy needs the long way.
[[gnu::always_inline]] inline std::optional<Verdict> PacketIntake::take_again(Subscription& subscription, Leg leg,
                                                                              const wire::Datagram& datagram,
                                                                              LocalTime arrived) {
  const std::optional<FirstCopies::Found> first = subscription.firsts.find(datagram.payload);
  if (!first) return std::nullopt;
  MergedStream& stream = subscription.merged;
  const Copy copy = Copy::place(subscription.packetiser.cadence(), stream.latency(), leg, first->sent, first->shift,
                                clock_.show_time_of(arrived), first->content);
  if (copy.margin < -kLateMemory || !(stream.playouts().empty() || stream.would_only_count(copy))) [[unlikely]]
    return std::nullopt;
  if (!is_from_its_sender(subscription, leg, datagram, arrived, actions_, first->content_digest) ||
      !is_trusted(subscription, copy, first->sent, first->content_digest, arrived)) [[unlikely]]
    return refuse(subscription, datagram.payload, arrived);
  offer(subscription, copy, arrived);
  return Verdict::taken;
}

/// Compares the copy with the others of its packet, and says whether its leg may be played.
[[gnu::always_inline]] inline bool PacketIntake::is_trusted(Subscription& subscription, const Copy& copy,
                                                            PacketNumber sent, std::uint32_t digest,
                                                            LocalTime arrived) {
  if (copy.margin > -kSettleAfter && !copy.is_stray(clock_.now()) &&
      !subscription.copies.agrees(copy.leg, sent, digest, arrived)) [[unlikely]]
    actions_.copies_differ(subscription.stream);
  return rules_.tag_keys.count > 0 || !subscription.copies.is_distrusted(copy.leg, arrived, subscription.last_arrival);
}

// Times that have only drifted apart count as one. A sender that has drifted looks just like packets that are slow, and
// silence is safe in both cases. See journal/bugs/bug-late-output-behind-a-delay.md.
bool PacketIntake::may_share_founding(FoundingWatch& watch, const Renumbering& sender, std::uint16_t sequence,
                                      Duration shift) const {
  const std::uint32_t own = clock_.renumbering().time_name;
  if (own == 0 || sender.age) return false;
  // The sender's time has a quorum now. It is taken for this device's, if that had one later than the old one.
  if (!sender.is_adrift) return clock_.quality().is_latest_unbacked && !watch.has_left(own, shift);
  return watch.hear(own, sender.time_name, sequence, shift);
}

/// Returns the latency that others may have for this stamp, which is the sender's, or zero if the packet does not tell.
Duration PacketIntake::hear_latency(Bytes extension, std::uint16_t sequence_offset, ShowTime stamp) {
  const std::optional<LatencyClaim> claim = latency_in(extension, sequence_offset, rules_.has_controller);
  return claim ? latency_.hear(*claim, stamp, clock_.local_now()) : 0ns;
}

Verdict PacketIntake::refuse(Subscription& subscription, Bytes packet, LocalTime arrived) const {
  if (wire::parse_rtp(packet)) {
    subscription.heard.refusal.set(arrived);
    subscription.merged.note_wrong_stream(clock_.now());
  }
  return Verdict::unwanted;
}

Verdict PacketIntake::take_foreign(Subscription& subscription, Leg leg, const wire::Datagram& datagram,
                                   LocalTime arrived) {
  const bool is_sound = subscription.repacketiser->is_sound(datagram.payload);
  if (!is_sound) subscription.repacketiser->note_unsound(leg, datagram.payload);
  if (!is_sound || !is_from_its_foreign_sender(subscription, leg, datagram, arrived)) {
    refuse(subscription, datagram.payload, arrived);
    return is_sound ? Verdict::unwanted : Verdict::malformed;
  }
  if (!clock_.is_set()) {
    subscription.note_arrival(leg, arrived);
    return Verdict::taken;
  }
  const Duration shift = foreign_shift(subscription.stream, clock_.renumbering());
  const Duration in_use = subscription.merged.shift_in_use(clock_.now()).value_or(shift);
  const ForeignClock& theirs = subscription.repacketiser->clock();
  // The offset may have been estimated for a sender that was on the new time first. The outputs pause, and it is found
  // again.
  if (in_use != shift && theirs.is_estimated()) return Verdict::taken;
  const Cadence& cadence = subscription.packetiser.cadence();
  for (const auto& [packet, content] :
       subscription.repacketiser->take(leg, datagram.payload, clock_.show_time_of(arrived), in_use)) {
    fence_.before_playing(subscription,
                          packet + cadence.packets_in(std::max(0ns, subscription.merged.alignment().shift() - shift)));
    Copy copy =
        Copy::place(cadence, subscription.merged.latency(), leg, packet, shift, clock_.show_time_of(arrived), content);
    if (latency_.is_in_doubt(clock_.now() + clock_.renumbering().total)) copy.senders_latency = -1ms;
    offer(subscription, copy, arrived);
    if (subscription.lanes) tell_standby_of_place(subscription, copy, clock_.now());
  }
  if (subscription.lanes && subscription.lanes->foreign)
    subscription.lanes->foreign->follow(*subscription.repacketiser);
  if (!theirs.finding().is_sound()) [[unlikely]]
    note_wrong_clock(subscription.heard, theirs.finding(), arrived);
  if (theirs.is_being_timed()) subscription.sources->note_on_trial(leg, arrived);
  subscription.heard.has_same_last_packet.set(subscription.repacketiser->has_same_last_packet());
  if (!subscription.repacketiser->has_wrong_format(leg)) return Verdict::taken;
  refuse(subscription, datagram.payload, arrived);
  return Verdict::malformed;
}

[[gnu::always_inline]] inline void PacketIntake::offer(Subscription& subscription, const Copy& copy,
                                                       LocalTime arrived) {
  bool in_time = copy.margin > 0ns && !copy.is_stray(clock_.now()) && !copy.unsettled;
  if (in_time) subscription.newest = std::max(copy.packet, subscription.newest.value_or(copy.packet));
  // An arrival is a route's proof, so it counts only if the routes can play it.
  if (MergedStream& stream = subscription.merged; !stream.playouts().empty()) {
    const bool begins_in_old_place = copy.just_parted && !stream.alignment().is_sounding(clock_.now());
    in_time = begins_in_old_place ? stream.offer_in_old_place(copy, *subscription.settled_shift, clock_.now())
                                  : stream.offer(copy, clock_.now());
  }
  if (in_time) subscription.note_arrival(copy.leg, arrived, copy.packet);
}

}  // namespace corvane::media
