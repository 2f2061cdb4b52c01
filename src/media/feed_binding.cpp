#include "media/feed_binding.hpp"

#include <algorithm>

namespace corvane::media {
namespace {

/// A sender's own second leg, or its restart, is refused for less.
constexpr Duration kSenderTimeout = 100ms;

/// A source that has been silent for longer has stopped.
constexpr Duration kPause = 250ms;

/// Two sources that overlap for so long are two senders. It is shorter than a feed takes to be timed.
constexpr Duration kDisputedAfter = 200ms;

/// The same, but sure enough to bar an SSRC for good: a path that becomes shorter mixes a sender's lives for less.
constexpr Duration kRivalAfter = 500ms;

constexpr Duration kAlarmAfter = 2500ms;

}  // namespace

FeedBinding overruled(FeedBinding binding, PerLeg<wire::Ipv4> named) {
  const auto is_named = [&](Leg leg) { return named[leg] != wire::Ipv4{}; };
  const auto agrees = [&](Leg leg) { return is_named(leg) && named[leg] == binding.addresses[leg]; };
  const auto differs = [&](Leg leg) { return is_named(leg) && !agrees(leg) && binding.addresses[leg] != wire::Ipv4{}; };
  if (std::ranges::any_of(kLegs, is_named) &&
      (std::ranges::none_of(kLegs, agrees) || std::ranges::any_of(kLegs, differs)))
    binding = {};
  for (const Leg leg : kLegs) {
    if (is_named(leg)) binding.addresses[leg] = named[leg];
  }
  return binding;
}

bool FeedBinder::follow(FeedBinding binding, PerLeg<wire::Ipv4> named) {
  binding_ = overruled(std::move(binding), named);
  const auto is_wrong = [&](Leg leg) { return taken_[leg] && is_barred(leg, *taken_[leg]); };
  const auto leads = [&](Leg leg) { return taken_[leg] && may_lead(leg); };
  if (std::ranges::none_of(kLegs, is_wrong) && std::ranges::any_of(kLegs, leads)) return false;
  sources_ = unused_;
  taken_ = {};
  taken_heard_ = bound_heard_ = {};
  return true;
}

bool FeedBinder::is_barred(Leg leg, Source source) const {
  const wire::Ipv4 bound = binding_.addresses[leg];
  return binding_.is_disputed || (bound != wire::Ipv4{} && bound != source.address) ||
         std::ranges::count(binding_.rivals, source.ssrc) > 0;
}

FeedBinder::Verdict FeedBinder::judge(SourceFilter::Packet packet, const SourceFilter::Arrivals& playable) {
  const Leg leg = packet.leg;
  const bool is_own = is_bound(leg, packet.source);
  if (is_own) bound_heard_[leg] = packet.arrived;
  const bool gives_way = !is_own && bound_heard_[leg] > packet.arrived - kSenderTimeout;
  packet.may_take_over = may_lead(leg);
  if (gives_way || is_barred(leg, packet.source) || !sources_.takes(packet, playable)) {
    note_refusal(packet);
    return Verdict::refused;
  }
  taken_heard_[leg] = packet.arrived;
  if (taken_[leg] == packet.source) return Verdict::taken;
  for (Other& it : others_) {
    if (it.leg == leg && it.source == packet.source) it.heard.reset();
  }
  const std::optional<Source>& twin = taken_[other(leg)];
  const bool goes_on =
      twin && (sources_.is_chosen(other(leg), *twin) || (!taken_[leg] && twin->ssrc == packet.source.ssrc));
  if (!goes_on) taken_ = {};
  taken_[leg] = packet.source;
  return goes_on ? Verdict::taken : Verdict::taken_from_new_sender;
}

void FeedBinder::note_refusal(const SourceFilter::Packet& packet) {
  const auto is_it = [&](const Other& it) { return it.leg == packet.leg && it.source == packet.source; };
  auto found = std::ranges::find_if(others_, is_it);
  if (found == others_.end()) found = std::ranges::min_element(others_, {}, &Other::heard);
  if (!is_it(*found) || found->heard < packet.arrived - kPause)
    *found = {packet.leg, packet.source, packet.arrived, {}};
  found->heard = packet.arrived;
}

/// A leg that is far behind the other is refused until their packets can be compared.
bool FeedBinder::is_second_sender(const Other& it, LocalTime now) const {
  if (it.heard < now - kPause || *it.heard - it.since < kSenderTimeout) return false;
  const std::optional<Source>& twin = taken_[other(it.leg)];
  const bool is_only_one_on_leg =
      !taken_[it.leg] || taken_[it.leg] == it.source || taken_[it.leg]->ssrc != it.source.ssrc;
  return is_barred(it.leg, it.source) || !(twin && twin->ssrc == it.source.ssrc && is_only_one_on_leg);
}

bool FeedBinder::has_a_claim(const Other& it, LocalTime now) const {
  return is_second_sender(it, now) && may_lead(it.leg) && !is_barred(it.leg, it.source);
}

/// For how long it has sent beside the source that is taken, on its own leg if that has one.
Duration FeedBinder::overlap_of(const Other& it) const {
  const std::optional<LocalTime> heard = taken_heard_[taken_[it.leg] ? it.leg : other(it.leg)];
  return heard ? std::min(*heard, *it.heard) - it.since : 0ns;
}

bool FeedBinder::may_play(LocalTime now) const {
  if (binding_.is_disputed) return false;
  return std::ranges::any_of(kLegs, [&](Leg leg) { return taken_[leg] && is_bound(leg, *taken_[leg]); }) ||
         std::ranges::none_of(others_, [&](const Other& it) { return has_a_claim(it, now); });
}

void FeedBinder::review(FeedStatus& status, PerLeg<bool> is_kept, LocalTime now) {
  if (status.state == FeedState::playing) bind(is_kept, status.is_whole.red || status.is_whole.blue, now);
  for (const Other& it : others_) {
    if (!is_second_sender(it, now)) continue;
    const auto has_its_address = [&](Leg leg) { return taken_[leg] && taken_[leg]->address == it.source.address; };
    binding_.is_disputed |=
        !binding_.has_address() && overlap_of(it) >= kDisputedAfter && std::ranges::none_of(kLegs, has_its_address);
    status.has_rival |= status.state == FeedState::playing && *it.heard - it.since >= kAlarmAfter;
  }
  status.senders = binding_.addresses;
  status.is_disputed = binding_.is_disputed;
  list_others(status, now);
  if (status.state == FeedState::playing || status.other == PerLeg<wire::Ipv4>{}) return;
  if (!may_play(now)) {
    status.state = FeedState::two_senders;
  } else if (status.state == FeedState::absent) {
    status.state = FeedState::other_sender;
  }
}

void FeedBinder::bind(PerLeg<bool> is_kept, bool is_whole, LocalTime now) {
  for (const Leg leg : kLegs) {
    if (!is_kept[leg] || !taken_[leg] || !sources_.is_chosen(leg, *taken_[leg])) continue;
    binding_.addresses[leg] = taken_[leg]->address;
    binding_.ssrcs[leg] = taken_[leg]->ssrc;
  }
  for (const Other& it : others_) {
    const auto is_played = [&](Leg leg) { return binding_.ssrcs[leg] == it.source.ssrc; };
    if (!is_whole || !has_a_claim(it, now) || !taken_[it.leg] || overlap_of(it) < kRivalAfter ||
        std::ranges::any_of(kLegs, is_played))
      continue;
    if (binding_.rivals.size() == binding_.rivals.capacity()) binding_.rivals.erase(binding_.rivals.begin());
    binding_.rivals.push_back(it.source.ssrc);
  }
}

/// Only its SSRC ties a sender's red address to its blue one.
void FeedBinder::list_others(FeedStatus& status, LocalTime now) const {
  const std::array listed{&status.other, &status.second_other};
  std::array<std::optional<std::uint32_t>, listed.size()> ssrcs;
  for (const Other& it : others_) {
    for (std::size_t each = 0; each < listed.size() && is_second_sender(it, now); ++each) {
      wire::Ipv4& address = (*listed[each])[it.leg];
      if (ssrcs[each].value_or(it.source.ssrc) != it.source.ssrc || address != wire::Ipv4{}) continue;
      ssrcs[each] = it.source.ssrc;
      address = it.source.address;
      break;
    }
  }
}

}  // namespace corvane::media
