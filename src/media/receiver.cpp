#include "media/receiver.hpp"

#include <algorithm>
#include <utility>

#include "base/prefetch.hpp"
#include "wire/address_text.hpp"
#include "wire/rtp.hpp"
#include "wire/sap.hpp"
#include "wire/sdp.hpp"

namespace corvane::media {
namespace {

constexpr Duration kStatsInterval = 1s;
constexpr Duration kPrefetchInterval = 700us;
/// A change of latency cannot be taken back, and holds up later patches, so it is made only this far ahead.
constexpr Duration kLatencyChangeAhead = 3ms;
/// No change is set further ahead. One that seems to be was made before show time went back.
constexpr Duration kFurthestLatencyChange = 1s;
/// Beyond the latency, for the length of a picture. No older stamp can still be played.
constexpr Duration kLongestFrame = 100ms;
/// A place is taken up again only if it will still be kept when the stream has had this long to arrive.
constexpr Duration kLongestJoin = 50ms;
/// A sender may say its fingerprints in turn, so this is longer than a picture, and shorter than any sender takes to
/// restart.
constexpr Duration kFingerprintLasts = 100ms;
constexpr ShowTime kLastCount = ShowTime{} + 24h * 365 * 97;
static_assert(kSettleAfter + kSweepInterval < kGapNotice);

constexpr std::uint64_t key_of(Leg leg, wire::Endpoint group) {
  return std::uint64_t{group.address.bits} << 32 | std::uint64_t{group.port} << 1 | port_of(leg);
}

/// The first whole millisecond at or after `sample`, where every audio stream begins a packet.
constexpr SampleTime whole_millisecond(SampleTime sample) {
  constexpr std::int64_t kSamples = samples_in(1ms);
  return {(sample.n + kSamples - 1) / kSamples * kSamples};
}

Route part_of(Route route, std::ptrdiff_t skipped, std::ptrdiff_t channels) {
  route.first_channel = static_cast<std::uint16_t>(route.first_channel + skipped);
  route.output = static_cast<OutputId>(route.output + skipped);
  route.channels = static_cast<std::uint16_t>(channels);
  return route;
}

/// Of the route that is sounding the same stream on some of `route`'s outputs, and is about to hand them over.
std::optional<Alignment> alignment_before(const Subscription& subscription, const Route& route, ShowTime now) {
  for (const Playout& playout : subscription.playouts) {
    const Route& old = playout.route();
    const bool overlaps = old.output < route.output + route.channels && route.output < old.output + old.channels;
    if (overlaps && playout.stopped() && playout.alignment().is_sounding(now)) return playout.alignment();
  }
  return std::nullopt;
}

std::optional<Duration> shift_in_use(const Subscription& subscription, ShowTime now) {
  for (const Playout& playout : subscription.playouts) {
    if (playout.alignment().is_sounding(now)) return playout.alignment().shift();
  }
  return std::nullopt;
}

bool has_its_tag(const Subscription& subscription, Leg leg, const wire::Datagram& datagram, ReceiverActions& actions) {
  for (std::size_t pair = 0; pair < SourceTags{}.by_generation.size(); ++pair) {
    if (actions.admits(subscription.stream, leg, datagram.source.address, source_tag_in(datagram.payload, leg, pair)))
      return true;
  }
  return false;
}

bool takes_plain_packets(const Subscription& subscription) {
  return subscription.meaning.takes_plain_packets &&
         (!subscription.files_meaning || subscription.files_meaning->takes_plain_packets);
}

/// For a packet that is sound RTP.
bool is_from_its_sender(Subscription& subscription, Leg leg, const wire::Datagram& datagram, LocalTime arrived,
                        ReceiverActions& actions) {
  const wire::RtpPacket rtp = *wire::parse_rtp(datagram.payload);
  SourceFilter::Packet packet{
      leg, {datagram.source.address, rtp.header.ssrc}, std::uint64_t{rtp.header.timestamp} << 32, rtp.payload, arrived};
  if (!subscription.recutter) {
    if (!subscription.sources->is_chosen(leg, packet.source) && !has_its_tag(subscription, leg, datagram, actions))
      return false;
    packet.key |= rtp.header.sequence;
    packet.port = datagram.source.port;
  } else if (subscription.packetiser.cadence().is_video()) {
    // Other makers' packets may be numbered differently on each leg, so a first row and pixel stand for the number.
    packet.content = rtp.payload.subspan(2);
    packet.key |= load_be<std::uint32_t>(&packet.content[2]) ^ rtp.payload.size() << 21;
  } else {
    packet.key |= rtp.payload.size();
  }
  return subscription.sources->takes(packet, subscription.last_arrival);
}

}  // namespace

Receiver::Receiver(Duration latency, ReceiverActions& actions)
    : latency_(latency), tracker_(latency), actions_(actions) {}

// ---- Packets

void Receiver::set_clock(const Timeline& clock, LocalTime now, Duration renumbering) {
  const bool first = !clock_;
  renumbering_.set(renumbering, latency_, now);
  clock_ = clock;
  if (first) {
    const ShowTime time = clock.show_time(now);
    next_stats_ = time + kStatsInterval;
    for (const auto& subscription : subscriptions_) {
      for (Playout& playout : subscription->playouts) playout.hold_until(whole_millisecond(sample_at(time) + 1));
    }
  }
  move_to(now);
}

// Nearly every route has a packet each millisecond, and by then the cache has lost it. A packet would wait for its
// subscription, then its playout and then its slot. Here each of those waits is shared by all the routes.
void Receiver::prefetch_routes() {
  next_prefetch_ = now_ + kPrefetchInterval;
  prefetch(memberships_.data(), memberships_.size() * sizeof(Membership));
  for (const auto& subscription : subscriptions_)
    prefetch(subscription.get(),
             sizeof(Subscription) - sizeof(Stream) - sizeof(Meaning) - sizeof(Subscription::files_meaning));
  for (const auto& subscription : subscriptions_) {
    prefetch(subscription->playouts.data(), subscription->playouts.size() * sizeof(Playout));
  }
  for (const auto& subscription : subscriptions_) {
    for (const Playout& playout : subscription->playouts) playout.prefetch_slots();
  }
}

// Several subscriptions share a group while a route changes to another format, or to a corrected SDP.
Receiver::Verdict Receiver::on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  const std::uint64_t key = key_of(leg, datagram.destination);
  Verdict verdict = Verdict::unwanted;
  for (auto found = first_membership(key); found != memberships_.end() && found->key == key; ++found) {
    if (!found->takes(datagram)) continue;
    Subscription& subscription = *found->subscription;
    verdict = std::min(verdict, subscription.recutter ? take_foreign(subscription, leg, datagram, arrived)
                                                      : take(subscription, leg, datagram, arrived));
  }
  return verdict;
}

[[gnu::always_inline]] inline Receiver::Verdict Receiver::take(Subscription& subscription, Leg leg,
                                                               const wire::Datagram& datagram, LocalTime arrived) {
  const auto opened = subscription.packetiser.open(datagram.payload);
  if (!opened || (opened->ssrc ^ plant_id_) != subscription.packetiser.ssrc() ||
      !(opened->extension.empty() && has_no_fingerprint(datagram.payload)
            ? subscription.takes_plain_packets
            : is_named_alike(subscription, datagram.payload, opened->extension)) ||
      (subscription.sources && !is_from_its_sender(subscription, leg, datagram, arrived, actions_))) [[unlikely]] {
    refuse(subscription, datagram.payload, arrived);
    return opened ? Verdict::unwanted : Verdict::malformed;
  }
  if (!clock_) {
    subscription.last_arrival[leg] = arrived;
    return Verdict::taken;
  }
  const Cadence& cadence = subscription.packetiser.cadence();
  const Renumbering own = renumbering();
  const Duration shift = opened->renumbering.total - own.total;
  const ShowTime at_sender = now_ - shift_in_use(subscription, now_).value_or(shift);
  if (at_sender < ShowTime{} || at_sender > kLastCount) return Verdict::malformed;
  const auto packet = cadence.packet_at(cadence.moved(opened->place, -opened->renumbering.total), at_sender);
  if (!packet) return Verdict::malformed;
  const auto sequence_offset = static_cast<std::uint16_t>(opened->sequence - *packet);
  Duration senders_latency{};
  if (!opened->extension.empty() || sequence_offset != last_sequence_offset_) [[unlikely]] {
    const ShowTime stamp = time_of(cadence.stamp(*packet));
    // A packet from another time may have been given the wrong number.
    if (abs(stamp - at_sender) < 1s)
      senders_latency = hear_latency(opened->extension, sequence_offset, stamp + opened->renumbering.total);
  }
  Copy copy = Copy::place(cadence, latency_, leg, *packet, shift, show_time_of(arrived), opened->content);
  if (copy.margin > -kSettleAfter && !copy.is_stray(now_) &&
      !subscription.copies.agrees(leg, *packet, copy.content, arrived)) [[unlikely]]
    actions_.copies_differ(subscription.stream);
  if (subscription.copies.is_distrusted(leg, arrived, subscription.last_arrival)) [[unlikely]] {
    refuse(subscription, datagram.payload, arrived);
    return Verdict::unwanted;
  }
  if (!opened->renumbering.age && !own.age) subscription.settled_shift = shift;
  copy.unsettled = is_unsettled(opened->renumbering, own, subscription.settled_shift);
  if (copy.unsettled) [[unlikely]]
    copy.just_parted = subscription.settled_shift && has_just_parted(opened->renumbering, own);
  copy.senders_latency = senders_latency;
  copy.follows_others = opened->follows_others;
  copy.clock_error = clock_error_;
  copy.shares_time = has_the_only_time_ && !opened->renumbering.is_adrift && !opened->renumbering.age;
  copy.has_new_founding = renumbering_.has_new_founding(local_now_);
  if (!copy.shares_time) [[unlikely]]
    compare_times(opened->renumbering, opened->sequence, copy);
  offer(subscription, copy, arrived);
  return Verdict::taken;
}

void Receiver::compare_times(const Renumbering& sender, std::uint16_t sequence, Copy& copy) const {
  const std::uint32_t own = renumbering().time_name;
  if (own == 0 || sender.age) return;
  if (!sender.is_adrift) {
    // The sender's time has a quorum now. It is taken for this device's, if that had one later than the old one.
    copy.shares_founding = has_latest_time_unbacked_;
    return;
  }
  const std::uint32_t differences = (sender.time_name ^ own) & told_bits(sequence);
  copy.shares_founding = founding_of(differences) == 0;
  copy.shares_time = differences == 0 && own != founding_of(own);
}

bool Receiver::is_named_alike(Subscription& subscription, Bytes packet, Bytes extension) const {
  bool alike = is_meant(subscription.meaning, subscription, packet, extension);
  if (subscription.files_meaning) alike &= is_meant(*subscription.files_meaning, subscription, packet, extension);
  subscription.takes_plain_packets = takes_plain_packets(subscription);
  return alike && (wrong_inputs_.empty() || !has_wrong_inputs(subscription, packet, extension));
}

bool Receiver::has_wrong_inputs(Subscription& subscription, Bytes packet, Bytes extension) const {
  const std::optional<SaidFingerprint> last = fingerprint_in(packet, extension);
  if (!last || !last->is_from_file) return false;
  for (std::size_t each = 0; const auto said = fingerprint_in(packet, extension, each); ++each) {
    if (std::ranges::binary_search(wrong_inputs_, said->value)) subscription.miswired_at = local_now_;
  }
  return subscription.miswired_at > local_now_ - kFingerprintLasts;
}

bool Receiver::is_meant(Meaning& meaning, Subscription& subscription, Bytes packet, Bytes extension) const {
  const Naming& own = meaning.naming;
  const Naming theirs = naming_in(extension, subscription.stream.uid, has_controller_);
  if (!mean_the_same(own, theirs)) return false;
  const std::optional<SaidFingerprint> said = fingerprint_in(packet, extension);
  if (!theirs.is_from_file() && theirs.is_renamed()) subscription.senders_name = theirs.name;
  if (!said) return !own.is_from_file() || theirs.is_renamed() || meaning.takes_plain_packets;
  // A file that has a `was` for the stream has not lost that line.
  const bool is_own_doubtful = own.is_from_file() && !own.has_was();
  if (!is_own_doubtful && !(said->is_from_file && !theirs.has_was())) return true;
  for (std::size_t each = 0; const auto fingerprint = fingerprint_in(packet, extension, each); ++each) {
    if (knows(own, subscription, *fingerprint)) meaning.agreed_at = local_now_;
  }
  const bool agrees = meaning.agreed_at > local_now_ - kFingerprintLasts;
  // The doubt stands when the sender stops saying its fingerprints.
  if (is_own_doubtful && !theirs.is_renamed()) meaning.takes_plain_packets = agrees;
  return agrees;
}

bool Receiver::knows(const Naming& own, const Subscription& subscription, const SaidFingerprint& said) const {
  // A sender that a controller told says those of routes only while it expects to know of any rename.
  const bool may_have_missed_one =
      !expects_to_know_renames_ || subscription.senders_name.value_or(own.name) != own.name;
  if (said.value & kOfRoutes && said.is_from_file && may_have_missed_one) return false;
  if (own.is_from_file()) return std::ranges::count(own.fingerprints, said.value) > 0;
  return fingerprints_.empty() || std::ranges::binary_search(fingerprints_, said.value);
}

/// Returns the latency that others may have for this stamp, which is the sender's, or zero if the packet does not tell.
Duration Receiver::hear_latency(Bytes extension, std::uint16_t sequence_offset, ShowTime stamp) {
  const std::optional<LatencyClaim> claim = latency_in(extension, sequence_offset, has_controller_);
  if (!claim) return {};
  if (tracker_.hear(*claim, local_now_)) change_latency_if_due(now_);
  if (claim->version == LatencyClaim::kFromFile) note_dispute(*claim);
  const bool is_settled = !retiring_ && !tracker_.is_overruled() && samples_in(claim->latency) == samples_in(latency_);
  last_sequence_offset_ = extension.empty() && is_settled ? sequence_offset : 0;
  // This device's own file may be the right one, and then it echoes the neighbours that a controller told.
  if (has_controller_ && tracker_.best().version == LatencyClaim::kFromFile && tracker_.is_overruled())
    return tracker_.own().latency;
  const bool is_to_come = stamp < claim->from && claim->from < stamp + kFurthestLatencyChange;
  return is_to_come ? claim->before.value_or(0ns) : claim->latency;
}

void Receiver::hear_neighbour(const LatencyClaim& theirs, LocalTime now) {
  if (tracker_.own().version != LatencyClaim::kFromFile) return note_dispute(theirs);
  if (tracker_.hear(theirs, now) && clock_) change_latency_if_due(now_);
}

void Receiver::note_dispute(const LatencyClaim& theirs) {
  const LatencyClaim& own = tracker_.own();
  is_disputed_ |=
      theirs.version < own.version && samples_in(theirs.latency) != samples_in(own.latency) && !tracker_.is_overruled();
}

void Receiver::refuse(Subscription& subscription, Bytes packet, LocalTime arrived) const {
  if (!wire::parse_rtp(packet)) return;
  subscription.last_refusal = arrived;
  for (Playout& playout : subscription.playouts) playout.note_wrong_stream(now_);
}

Receiver::Verdict Receiver::take_foreign(Subscription& subscription, Leg leg, const wire::Datagram& datagram,
                                         LocalTime arrived) {
  const bool is_sound = subscription.recutter->is_sound(datagram.payload);
  if (!is_sound || !is_from_its_sender(subscription, leg, datagram, arrived, actions_)) {
    refuse(subscription, datagram.payload, arrived);
    return is_sound ? Verdict::unwanted : Verdict::malformed;
  }
  if (!clock_) {
    subscription.last_arrival[leg] = arrived;
    return Verdict::taken;
  }
  // A foreign sender on show time says nothing of renumbering. One with its own clock is placed by our count.
  const Duration shift = subscription.stream.dialect->clock_offset ? -renumbering().total : 0ns;
  const ShowTime at_sender = show_time_of(arrived) - shift_in_use(subscription, now_).value_or(shift);
  const Cadence& cadence = subscription.packetiser.cadence();
  for (const auto& [packet, content] : subscription.recutter->take(leg, datagram.payload, at_sender)) {
    offer(subscription, Copy::place(cadence, latency_, leg, packet, shift, show_time_of(arrived), content), arrived);
  }
  if (!subscription.recutter->has_wrong_format(leg)) return Verdict::taken;
  refuse(subscription, datagram.payload, arrived);
  return Verdict::malformed;
}

void Receiver::on_announcement(Bytes packet) {
  const std::string_view text(reinterpret_cast<const char*>(packet.data()), packet.size());
  for (const auto& subscription : subscriptions_) {
    const Stream& stream = subscription->stream;
    const wire::Ipv4 group = (stream.flows.red.exists() ? stream.flows.red : stream.flows.blue).group.address;
    if (!stream.is_foreign_on_show_time() || text.find(dotted(group)) == text.npos) continue;
    const auto sdp = wire::parse_sap(packet).and_then([](const wire::Sap& sap) { return wire::parse_sdp(sap.sdp); });
    const auto is_that_group = [&](const wire::SdpPath& path) { return path.group.address == group; };
    if (sdp && sdp->media.clock_offset && std::ranges::any_of(sdp->paths, is_that_group)) {
      subscription->recutter->hear_announced(*sdp->media.clock_offset);
    }
  }
}

// A stamp's noise can put an arrival after the turn that it caused.
inline ShowTime Receiver::show_time_of(LocalTime arrived) const {
  return arrived < local_now_ ? clock_->show_time(arrived) : now_;
}

[[gnu::always_inline]] inline void Receiver::offer(Subscription& subscription, const Copy& copy, LocalTime arrived) {
  bool in_time = copy.margin > 0ns && !copy.is_stray(now_) && !copy.unsettled;
  if (in_time) subscription.newest = std::max(copy.packet, subscription.newest.value_or(copy.packet));
  // An arrival is a route's proof, so it counts only if every route can play it.
  in_time |= !subscription.playouts.empty();
  for (Playout& playout : subscription.playouts) {
    // The route that it replaces may have begun to sound, or been renumbered, since the patch was made.
    if (retiring_ && playout.newest() < 0) [[unlikely]] {
      if (const auto kept = alignment_before(subscription, playout.route(), now_)) playout.inherit(*kept);
    }
    if (retiring_ && playout.latency() != latency_) [[unlikely]] {
      Copy earlier = copy;  // for a route that is playing out its last stamps under the old latency
      earlier.margin += playout.latency() - latency_;
      playout.offer(earlier, now_);
      continue;
    }
    if (copy.just_parted && !playout.alignment().is_sounding(now_)) [[unlikely]] {
      in_time &= playout.offer_in_old_place(copy, *subscription.settled_shift, now_);
      continue;
    }
    in_time &= playout.offer(copy, now_);
  }
  if (in_time) subscription.last_arrival[copy.leg] = arrived;
}

std::vector<Receiver::Membership>::const_iterator Receiver::first_membership(std::uint64_t key) const {
  // A console's streams come in no order that a branch could learn, so this search has none. It may end one short.
  auto found = memberships_.begin();
  for (auto left = std::ssize(memberships_); left > 1; left -= left / 2)
    found += (found[left / 2].key < key) * (left / 2);
  return found != memberships_.end() && found->key < key ? found + 1 : found;
}

const Subscription* Receiver::subscription_to(const Stream& stream) const {
  const auto found = std::ranges::find(subscriptions_, stream, &Subscription::stream);
  return found == subscriptions_.end() ? nullptr : found->get();
}

std::optional<LocalTime> Receiver::last_arrival(const Stream& stream, Leg leg) const {
  const Subscription* subscription = subscription_to(stream);
  return subscription ? subscription->last_arrival[leg] : std::nullopt;
}

bool Receiver::has_same_last_packet(const Stream& stream) const {
  const Subscription* subscription = stream.dialect ? subscription_to(stream) : nullptr;
  return subscription && subscription->recutter && subscription->recutter->has_same_last_packet();
}

std::optional<LocalTime> Receiver::last_refusal(const Stream& stream) const {
  const Subscription* subscription = subscription_to(stream);
  return subscription ? subscription->last_refusal : std::nullopt;
}

// ---- Reports

ShowTime Receiver::run() {
  if (!clock_) return ShowTime::never();
  ShowTime next = retiring_ ? retire_stopped() : ShowTime::never();
  if (now_ < time_of(last_patch_)) next = std::min(next, time_of(last_patch_));
  if (subscriptions_.empty() && sounding_out_.empty()) return next;
  if (now_ >= next_sweep_) sweep();
  return std::min(next, next_sweep_);
}

void Receiver::note_muted(bool muted, SampleTime from) {
  constexpr SampleTime kNever = sample_at(kLastCount);
  // A sound card unmutes a little ahead, so the last muting may not be over yet.
  if (muted_) report_muted();
  if (muted && muted_) note_outage(*muted_, GapCause::muted);
  if (muted) muted_ = {from, kNever};
  if (!muted && muted_) muted_->until = from;
}

void Receiver::report_muted() {
  const SampleTime until = std::min(muted_->until, sample_at(now_));
  if (muted_->from < until) note_outage({std::exchange(muted_->from, until), until}, GapCause::muted);
  if (muted_->from >= muted_->until) muted_.reset();
}

void Receiver::note_outage(SampleSpan outage, GapCause cause) {
  for (Playout& playout : sounding_out_) playout.note_outage(outage, cause);
  for (const auto& subscription : subscriptions_) {
    for (Playout& playout : subscription->playouts) playout.note_outage(outage, cause);
  }
}

void Receiver::sweep() {
  while (const std::optional<SampleSpan> outage = actions_.take_outage(sample_at(now_)))
    note_outage(*outage, GapCause::overrun);
  if (muted_) report_muted();
  std::erase_if(sounding_out_, [&](const Playout& playout) { return playout.silent_from() <= sample_at(now_); });
  const bool stats_due = now_ >= next_stats_;
  ShowTime patience_ends = ShowTime::never();
  for (const auto& subscription : subscriptions_) {
    for (Playout& playout : subscription->playouts) {
      if (!playout.begun() && now_ >= time_of(playout.earliest()) + kRoutePatience) stop_waiting(playout, now_);
      if (!playout.begun()) patience_ends = std::min(patience_ends, time_of(playout.earliest()) + kRoutePatience);
      playout.settle(now_ - kSettleAfter);
      playout.settle_overtaken(now_ - kSettleOvertakenAfter);
      playout.notice_gaps(now_);
      if (stats_due) playout.report_stats();
    }
  }
  // On the grid of show time, so that a late turn does not push the next one later.
  const auto next_multiple = [&](Duration step) { return now_ - Duration{now_.ns} % step + step; };
  next_sweep_ = std::min(next_multiple(kSweepInterval), patience_ends);
  if (stats_due) next_stats_ = next_multiple(kStatsInterval);
}

/// Its silence so far, up to `until`, becomes a gap. Only after a freeze can there be more of that than its patience.
void Receiver::stop_waiting(Playout& playout, ShowTime until) const {
  playout.begin(playout.earliest());
  playout.settle(std::min(now_ - kSettleAfter, until));
}

ShowTime Receiver::retire_stopped() {
  ShowTime next = ShowTime::never();
  for (const auto& subscription : subscriptions_) {
    for (Playout& playout : subscription->playouts) {
      if (playout.stopped()) next = std::min(next, playout.try_to_retire(now_));
      const bool may_be_muted = playout.retired() && (muted_ || time_of(playout.silent_from()) > now_ + mute_notice());
      if (may_be_muted) sounding_out_.push_back(std::move(playout));
    }
    std::erase_if(subscription->playouts, [](const Playout& playout) { return playout.retired(); });
  }
  leave_unused();
  retiring_ = next != ShowTime::never();
  return next;
}

// ---- Changes

void Receiver::prepare(std::span<const Route> routes) {
  for (const auto& subscription : subscriptions_) subscription->prepared = false;
  for (const Route& route : routes) subscribe(route.stream).prepared = true;
  leave_unused();
}

SampleTime Receiver::patch(std::span<const Route> routes, SampleTime from) {
  if (clock_) change_latency_if_due(std::max(now_, time_of(from)));
  last_patch_ = clock_ ? earliest_patch(routes, from, sample_at(now_) + 1) : SampleTime{};
  remove_all_but(routes, last_patch_);
  for (const Route& route : routes) add(route, last_patch_);
  leave_unused();
  return last_patch_;
}

void Receiver::set_latency(Duration latency, const LatencyChange& change, std::uint64_t show_version) {
  tracker_.configure(latency, change, show_version);
  if (clock_) change_latency_if_due(now_);
}

// It may be called while a packet is being taken, so it neither joins nor leaves a stream.
void Receiver::change_latency_if_due(ShowTime horizon) {
  const LatencyClaim& claim = tracker_.best();
  ShowTime due = claim.from - renumbering().total;
  if (due > now_ + kFurthestLatencyChange || due < ShowTime{}) due = {};
  // A change is made once, though show time may go back and come to its stamp again.
  if (due <= horizon + kLatencyChangeAhead || claim.version == changed_in_) {
    changed_in_ = claim.version;
    return change_latency(claim.latency, sample_at(std::min(due, horizon + kLatencyChangeAhead)));
  }
  if (claim.before && last_patch_ < sample_at(due)) change_latency(*claim.before, {});
}

void Receiver::change_latency(Duration latency, SampleTime wanted) {
  if (samples_in(latency) == samples_in(latency_)) return;
  SampleTime first_open = sample_at(now_ - std::exchange(latency_, latency) - kLongestFrame);
  last_sequence_offset_ = 0;
  std::vector<Route> routes;
  for (const auto& subscription : subscriptions_) {
    if (subscription->recutter) subscription->recutter->set_latency(latency_);
    for (const Playout& playout : subscription->playouts) {
      if (playout.stopped()) continue;
      routes.push_back(playout.asked());
      first_open = std::max(first_open, playout.first_open());
    }
  }
  // The stamp may be past, so long as nothing from it on has been played or reported.
  const SampleTime from =
      earliest_patch(routes, wanted, routes.empty() ? sample_at(now_) : std::min(first_open, sample_at(now_)));
  // A waiting route may still begin, under the old latency, as it is removed.
  last_patch_ = from;
  remove_all_but(routes, from);
  actions_.latency_changed(latency_, from);
  for (const Route& route : routes) add(route, from);
}

void Receiver::set_namings(std::vector<Naming> namings, bool has_controller, std::vector<Fingerprint> fingerprints) {
  fingerprints_ = std::move(fingerprints);
  namings_ = std::move(namings);
  has_controller_ = has_controller;
  remembers_file_ = true;
  for (const auto& subscription : subscriptions_) name(*subscription);
}

void Receiver::name(Subscription& subscription) const {
  const Naming naming = naming_of(subscription.stream.uid, namings_);
  // What the packets have shown of a file's word still stands.
  if (const Naming& old = subscription.meaning.naming; naming.is_from_file() && naming.name == old.name &&
                                                       naming.siblings == old.siblings &&
                                                       naming.fingerprints == old.fingerprints)
    return;
  if (subscription.meaning.naming.is_from_file() && !naming.is_from_file())
    subscription.files_meaning = subscription.meaning;
  subscription.meaning = {naming, mean_the_same(naming, naming_in({}, subscription.stream.uid, has_controller_))};
  subscription.takes_plain_packets = takes_plain_packets(subscription);
}

void Receiver::forget_file() {
  if (!std::exchange(remembers_file_, false)) return;
  for (const auto& subscription : subscriptions_) {
    subscription->files_meaning.reset();
    subscription->takes_plain_packets = takes_plain_packets(*subscription);
  }
}

void Receiver::leave_all() {
  for (const auto& subscription : std::exchange(subscriptions_, {})) {
    for (Playout& playout : subscription->playouts) {
      if (playout.begun() && !playout.stopped()) stop(playout, sample_at(now_));
      if (playout.begun() && !playout.retired()) playout.try_to_retire(ShowTime::never());  // reports its last gaps
    }
    actions_.leave(subscription->stream);
  }
  index_memberships();
}

void Receiver::begin_regardless(const Route& route) {
  for (const auto& subscription : subscriptions_) {
    for (Playout& playout : subscription->playouts) {
      if (playout.begun() || playout.asked() != route) continue;
      // It may have waited since long before this patch, and that silence is already due to be reported.
      playout.begin(playout.earliest());
      playout.settle(now_ - kSettleAfter);
      playout.notice_gaps(now_);
    }
  }
}

bool Receiver::patched() const { return !retiring_ && now_ >= time_of(last_patch_); }

bool Receiver::is_among(std::span<const Route> routes, const Playout& playout) const {
  return playout.latency() == latency_ && std::ranges::count(routes, playout.asked()) > 0;
}

bool Receiver::plays(const Subscription& subscription, const Route& route) const {
  return std::ranges::any_of(subscription.playouts, [&](const Playout& playout) {
    return !playout.stopped() && is_among({&route, 1}, playout);
  });
}

bool Receiver::is_changed_by(const Subscription& subscription, std::span<const Route> routes) const {
  const auto added = [&](const Route& route) {
    return route.stream == subscription.stream && !plays(subscription, route);
  };
  const auto removed = [&](const Playout& playout) { return !playout.stopped() && !is_among(routes, playout); };
  return std::ranges::any_of(routes, added) || std::ranges::any_of(subscription.playouts, removed);
}

SampleTime Receiver::earliest_patch(std::span<const Route> routes, SampleTime from, SampleTime earliest) const {
  for (const auto& subscription : subscriptions_) {
    if (!subscription->newest || !is_changed_by(*subscription, routes)) continue;
    const Cadence& cadence = subscription->packetiser.cadence();
    PacketNumber newest = *subscription->newest;
    for (const Playout& playout : subscription->playouts) newest = std::max(newest, playout.newest());
    earliest = std::max(earliest, cadence.is_video() ? cadence.stamp(newest) + 1 : cadence.stamp(newest + 1));
  }
  return std::max(from >= earliest ? from : whole_millisecond(earliest), last_patch_);
}

void Receiver::remove_all_but(std::span<const Route> routes, SampleTime from) {
  std::size_t playouts = sounding_out_.size();
  for (const auto& subscription : subscriptions_) playouts += subscription->playouts.size();
  sounding_out_.reserve(playouts);  // since routes retire on the media path
  for (const auto& subscription : subscriptions_) {
    // A route that still waits for its stream is owed until `from`, and its first packets may be on their way.
    for (Playout& playout : subscription->playouts) {
      if (!clock_ || playout.begun() || is_among(routes, playout)) continue;
      if (playout.earliest() >= from) continue;
      stop_waiting(playout, time_of(from));
      playout.notice_gaps(std::min(now_, time_of(from)));  // no sweep has, since it had not begun
    }
    std::erase_if(subscription->playouts,
                  [&](const Playout& playout) { return !playout.begun() && !is_among(routes, playout); });
    for (Playout& playout : subscription->playouts) {
      if (playout.stopped() || is_among(routes, playout)) continue;
      stop(playout, from);
      retiring_ = true;
    }
  }
}

void Receiver::stop(Playout& playout, SampleTime from) {
  const Route& route = playout.route();
  const SampleTime silent = playout.stop(from);
  for (OutputId output = route.output; output < route.output + route.channels; ++output) {
    if (playout.is_empty()) {  // the route before it may still be sounding
      silent_from_[output] = std::max(silent_from_[output], silent);
      continue;
    }
    silent_from_[output] = silent;
    places_left_.erase(output);
    if (playout.alignment().is_astray()) places_left_.emplace(output, Place{route.stream, playout.alignment()});
  }
}

/// A late output sounds on after its route has gone. If the stream is back by then, its right place would be a jump.
std::optional<Alignment> Receiver::place_just_left(const Route& route, SampleTime first_fire) const {
  for (const auto& [output, place] : places_left_) {
    if (output < route.output || output >= route.output + route.channels || place.stream != route.stream) continue;
    const bool has_paused = first_fire >= silent_from_[output] + samples_in(kRestartPause);
    if (!has_paused && place.alignment.is_sounding(now_ + kLongestJoin)) return place.alignment;
  }
  return std::nullopt;
}

void Receiver::add(const Route& route, SampleTime from) {
  Subscription& subscription = subscribe(route.stream);
  if (plays(subscription, route)) return;

  // Under a shorter delay, the first samples would land on the old route's last. Each output skips only its own.
  silent_from_.resize(std::max<std::size_t>(silent_from_.size(), route.output + route.channels));
  const std::span silences = std::span(silent_from_).subspan(route.output, route.channels);
  // An output that goes on with the same stream keeps its place, even between two times.
  const std::int64_t fire_offset = subscription.packetiser.cadence().playout_offset(latency_) + route.delay_samples;
  std::optional<Alignment> kept = alignment_before(subscription, route, now_);
  if (!kept) kept = place_just_left(route, from + fire_offset);
  const auto free_from = [&](SampleTime silent) { return std::max(from, silent - fire_offset); };
  for (auto first = silences.begin(), end = first; first != silences.end(); first = end) {
    end = std::find_if(first, silences.end(), [&](SampleTime each) { return free_from(each) != free_from(*first); });
    const Route part = part_of(route, first - silences.begin(), end - first);
    actions_.route_added(part);
    Playout& playout = subscription.playouts.emplace_back(route, part, latency_, free_from(*first), actions_);
    if (kept) playout.inherit(*kept);
    // A prepared stream has been joined already, so what is lost before its first packet is a gap too.
    if (clock_ && subscription.prepared) playout.hold_until(from);
    // Where it takes over from another route, any wait for its stream is heard as a gap.
    if (subscription.newest || (clock_ && *std::max_element(first, end) > from)) playout.begin(from);
  }
}

// ---- Memberships

Subscription& Receiver::subscribe(const Stream& stream) {
  const auto found = std::ranges::find(subscriptions_, stream, &Subscription::stream);
  if (found != subscriptions_.end()) return **found;

  subscriptions_.push_back(std::make_unique<Subscription>(stream, latency_));
  name(*subscriptions_.back());
  index_memberships();
  actions_.join(stream);
  return *subscriptions_.back();
}

void Receiver::leave_unused() {
  const auto unused = [](const auto& subscription) {
    return !subscription->prepared && subscription->playouts.empty();
  };
  for (const auto& subscription : subscriptions_) {
    if (unused(subscription)) actions_.leave(subscription->stream);
  }
  if (std::erase_if(subscriptions_, unused) > 0) index_memberships();
}

void Receiver::index_memberships() {
  memberships_.clear();
  for (const auto& subscription : subscriptions_) {
    for (const Leg leg : kLegs) {
      const Flow& flow = subscription->stream.flows[leg];
      memberships_.push_back({key_of(leg, flow.group), flow.source, subscription.get()});
    }
  }
  std::ranges::sort(memberships_, {}, &Membership::key);
}

}  // namespace corvane::media
