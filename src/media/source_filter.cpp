#include "media/source_filter.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/random.hpp"
#include "media/cadence.hpp"

namespace corvane::media {
namespace {

/// A source that has been silent for this long, beyond the time between two pictures, has gone.
constexpr Duration kSenderTimeout = 100ms;
/// A source that has sent beside the chosen one for this long is a rival, and not a spare that is taking its place.
constexpr Duration kRivalAfter = 500ms;
/// While there is a rival, the chosen sender has gone only after this long.
constexpr Duration kRivalTimeout = 2s;
/// Until a new pair of sources has lasted this long, the pair before it may take the stream back.
constexpr Duration kProvedAfter = 1s;
constexpr Duration kBanLasts = 10s;
constexpr Duration kLeastStop = 2ms;
constexpr int kMostMissed = 1024;

Duration picture_time(const Cadence& cadence) {
  return cadence.is_video() ? time_of(cadence.stamp(cadence.packets_per_frame())) - ShowTime{} : 0ns;
}

}  // namespace

std::uint16_t pairing_port(const PerLeg<wire::Ipv4>& addresses) {
  const std::uint64_t both = std::uint64_t{addresses.red.bits} << 32 | addresses.blue.bits;
  return static_cast<std::uint16_t>(kFirstPairingPort + Random(both).next() % (65'536 - kFirstPairingPort));
}

SourceFilter::SourceFilter(const Stream& stream, Duration latency)
    : probe_life_(latency + 2 * kSenderTimeout),
      timeout_(kSenderTimeout + picture_time(Cadence(stream.format))),
      fixed_{stream.flows.red.source, stream.flows.blue.source} {}

bool SourceFilter::takes(const Packet& packet, const Arrivals& playable) {
  if (chosen_[packet.leg] != packet.source && !consider(packet, playable)) return false;
  if (chosen_[other(packet.leg)] || last_stranger_) compare(packet);
  if (chosen_[packet.leg] != packet.source) return false;
  sequences_[packet.leg] = packet.sequence;
  return true;
}

/// Whether a foreign source that is new on its leg goes on with the sequence of the other leg, which has just stopped.
/// They have no packet in common to compare, but a second sender would have drawn its own sequence (RFC 3550, 5.1).
bool SourceFilter::carries_on(const Packet& packet, const Arrivals& playable) const {
  const std::optional<std::uint16_t> last = sequences_[other(packet.leg)];
  if (!packet.sequence || !last || chosen_[packet.leg] || banned_[packet.leg] || has_rival_) return false;
  const auto ahead = static_cast<std::uint16_t>(*packet.sequence - *last);
  return ahead >= 2 && ahead <= kMostMissed && packet.arrived - last_heard(other(packet.leg), playable) >= kLeastStop;
}

bool SourceFilter::has_address(wire::Ipv4 address) const {
  return address != wire::Ipv4{} && std::ranges::any_of(kLegs, [&](Leg leg) {
           return fixed_[leg] == address || (chosen_[leg] && chosen_[leg]->address == address);
         });
}

LocalTime SourceFilter::last_heard(Leg leg, const Arrivals& playable) const {
  return std::max(chosen_at_[leg], playable[leg].value_or(chosen_at_[leg]));
}

/// For a source that is not the chosen one. False if its packet is not even worth comparing.
bool SourceFilter::consider(const Packet& packet, const Arrivals& playable) {
  const Leg leg = packet.leg;
  const LocalTime now = packet.arrived;
  if (proved_[leg] == packet.source) {
    chosen_ = proved_;
    chosen_at_ = {now, now};
    return true;
  }
  std::optional<LocalTime> heard;
  for (const Leg each : kLegs) {
    if (chosen_[each]) heard = std::max(heard, std::optional(last_heard(each, playable)));
  }
  if ((!heard || may_take_over(now, *heard)) && packet.may_take_over) {
    chosen_ = {};
    banned_ = {};
    last_stranger_.reset();
    has_rival_ = false;
    choose(leg, packet.source, now);
    return true;
  }
  if (chosen_[leg] && now - last_heard(leg, playable) < timeout_) return false;
  if (banned_[leg] && banned_[leg]->source == packet.source && now < banned_[leg]->ends) return false;

  // A sender's two legs begin together, and may lose different packets from the start.
  const std::optional<Source>& first = chosen_[other(leg)];
  const bool begins_with_it = !chosen_[leg] && !banned_[leg] && now - chosen_at_[other(leg)] < timeout_;
  if (!first || first->ssrc != packet.source.ssrc) return true;
  PerLeg<wire::Ipv4> addresses{first->address, first->address};
  addresses[leg] = packet.source.address;
  if (begins_with_it || fixed_[leg] != wire::Ipv4{} || packet.port == pairing_port(addresses) ||
      carries_on(packet, playable))
    choose(leg, packet.source, now);
  return true;
}

/// Notes a stranger's packet, and says whether the chosen sender has gone.
bool SourceFilter::may_take_over(LocalTime now, LocalTime last_heard) {
  if (last_stranger_ && last_heard - *last_stranger_ > timeout_) has_rival_ = false;
  if (!last_stranger_ || now - *last_stranger_ > timeout_) strangers_since_ = now;
  last_stranger_ = now;
  has_rival_ |= last_heard - strangers_since_ >= kRivalAfter;
  // A silence of the rival too may be this receiver's own fault, so it does not count.
  return has_rival_ ? now - std::max(last_heard, strangers_since_) >= kRivalTimeout : now - last_heard >= timeout_;
}

void SourceFilter::choose(Leg leg, Source source, LocalTime now) {
  chosen_[leg] = source;
  chosen_at_[leg] = now;
  newer_ = fixed_[leg] != wire::Ipv4{} && fixed_[other(leg)] == wire::Ipv4{} ? other(leg) : leg;
}

inline void SourceFilter::compare(const Packet& packet) {
  const auto digest = [&] {
    return packet.digest ? *packet.digest : XXH3_64bits(packet.content.data(), packet.content.size());
  };
  const Leg theirs = other(packet.leg);
  std::uint8_t& used = probes_used_[theirs];
  for (PerLeg<Probe>& both : std::span(probes_).first(used)) {
    Probe& probe = both[theirs];
    if (probe.key != packet.key || probe.expires <= packet.arrived) continue;
    probe.expires = kSpent;
    while (used > 0 && probes_[used - 1][theirs].expires <= packet.arrived - probe_life_) --used;
    const bool agrees = probe.digest == digest();
    if (agrees && proved_ == chosen_ && chosen_[theirs] == probe.source && chosen_[packet.leg] == packet.source) return;
    PerLeg<Source> pair{probe.source, probe.source};
    pair[packet.leg] = packet.source;
    return judge(pair, agrees, packet.arrived);
  }
  if (Probe* free = find_free_probe(packet))
    *free = {packet.key, digest(), packet.arrived + probe_life_, packet.source};
}

inline SourceFilter::Probe* SourceFilter::find_free_probe(const Packet& packet) {
  const Leg leg = packet.leg;
  std::uint8_t& used = probes_used_[leg];
  for (PerLeg<Probe>& both : std::span(probes_).first(used)) {
    if (both[leg].expires <= packet.arrived) return &both[leg];
  }
  if (used < kProbes) {
    most_used_ = std::max(most_used_, ++used);
    return &probes_[used - 1][leg];
  }
  // A leg that has just come must not wait for probes that the other leg lost, so half of them follow the newest
  // packets.
  const bool is_on_trial = !(chosen_.red && chosen_.blue) && last_stranger_ > packet.arrived - timeout_;
  const auto expiry = [leg](const PerLeg<Probe>& both) { return both[leg].expires; };
  return is_on_trial ? &(*std::ranges::min_element(probes_.begin() + kProbes / 2, probes_.end(), {}, expiry))[leg]
                     : nullptr;
}

void SourceFilter::judge(const PerLeg<Source>& pair, bool agrees, LocalTime now) {
  const PerLeg<bool> is_chosen{chosen_.red == pair.red, chosen_.blue == pair.blue};
  if (!is_chosen.red && !is_chosen.blue) return;
  const Leg tried = is_chosen.red == is_chosen.blue ? newer_ : is_chosen.red ? Leg::blue : Leg::red;
  if (agrees) {
    if (!is_chosen[tried]) choose(tried, pair[tried], now);
    const bool has_lasted = now - std::max(chosen_at_.red, chosen_at_.blue) >= kProvedAfter;
    if (has_lasted || (!proved_.red && !proved_.blue)) proved_ = chosen_;
    return;
  }
  banned_[tried] = {pair[tried], now + kBanLasts};
  if (is_chosen[tried]) chosen_[tried].reset();
  if (proved_[tried] == pair[tried]) proved_[tried].reset();
}

}  // namespace corvane::media
