#include "control/leader/sap_directory.hpp"

#include <algorithm>

#include "wire/address_text.hpp"

namespace corvane::control {
namespace {

constexpr std::size_t kRefusalsKept = 8;

/// An older version that comes this soon after a newer one was overtaken. Any later, its sender has restarted.
constexpr Duration kLongestOvertaking = 2s;

}  // namespace

void SapDirectory::set_own_groups(std::vector<wire::Endpoint> groups) {
  own_groups_ = std::move(groups);
  std::erase_if(entries_,
                [&](const auto& entry) { return std::ranges::count(own_groups_, entry.sdp.paths.front().group) > 0; });
}

bool SapDirectory::hear(const wire::Datagram& datagram, LocalTime now) {
  const Result<> taken = take(datagram, now);
  if (taken) return true;
  std::erase_if(refusals_, [&](const Discoveries::Refused& earlier) {
    return earlier.announcer == datagram.source.address && earlier.why == taken.error().message;
  });
  if (refusals_.size() == kRefusalsKept) refusals_.pop_front();
  refusals_.push_back({datagram.source.address, taken.error().message});
  return false;
}

Result<> SapDirectory::take(const wire::Datagram& datagram, LocalTime now) {
  const Result<wire::Sap> sap = wire::parse_sap(datagram.payload);
  if (!sap) return tl::unexpected(sap.error());
  const Identity said{datagram.source.address, sap->origin, sap->hash,
                      wire::parse_origin(sap->sdp).value_or(wire::SdpOrigin{})};
  Result<wire::Sdp> sdp = wire::parse_sdp(sap->sdp);
  if (sap->deletion) {
    withdraw(said, sdp);
    return {};
  }
  if (!sdp) {
    // A stream that has changed to a format that cannot be played must not be offered as it was.
    std::erase_if(entries_, [&](const Entry& known) {
      const wire::SdpOrigin& origin = known.identity.origin;
      return said.speaks_for(known.identity) && origin.has_id && origin.session == said.origin.session &&
             origin.version < said.origin.version;
    });
    return tl::unexpected(sdp.error());
  }
  // RFC 8866, 5.3 has a session with no name say so in one of these ways.
  if (sdp->name.empty() || sdp->name == "-") sdp->name = dotted(sdp->paths.front().group.address);
  return add({said, std::move(*sdp), now});
}

// RFC 2974, 6 has the o= line name what is deleted. Some gear has one such line for all its streams, so the hash comes
// first.
void SapDirectory::withdraw(const Identity& said, const Result<wire::Sdp>& sdp) {
  const auto may_be_meant = [&](const Entry& known) {
    return said.speaks_for(known.identity) &&
           (said.origin.session.empty() || said.origin.session == known.identity.origin.session) &&
           (!sdp || sdp->paths.front().group == known.sdp.paths.front().group);
  };
  const auto has_the_hash = [&](const Entry& known) {
    return may_be_meant(known) && known.identity.hash == said.hash && known.identity.source == said.source;
  };
  if (std::erase_if(entries_, has_the_hash) > 0 || !said.origin.has_id) return;
  std::erase_if(entries_, [&](const Entry& known) {
    return may_be_meant(known) && known.identity.origin.version <= said.origin.version;
  });
}

bool SapDirectory::Entry::replaces(const Entry& known) const {
  if (!identity.speaks_for(known.identity)) return false;
  const bool has_its_name = sdp.name == known.sdp.name;
  const wire::SdpOrigin &origin = identity.origin, &before = known.identity.origin;
  // By RFC 2974, 5 the o= line would be enough, but ffmpeg and files written by hand have one line for many streams.
  const bool has_changed = origin.version != before.version;
  if (origin.session == before.session && (origin.has_id ? has_changed || has_its_name : has_changed && has_its_name))
    return true;
  // A group carries one stream, which may be announced twice: with two legs, and with one.
  return sdp.paths.front().group == known.sdp.paths.front().group &&
         (has_its_name || sdp.paths.size() == known.sdp.paths.size());
}

Result<> SapDirectory::add(Entry fresh) {
  for (const Entry& known : entries_) {
    if (!fresh.replaces(known)) continue;
    const Duration interval = fresh.heard - known.heard;
    const wire::SdpOrigin &origin = fresh.identity.origin, &before = known.identity.origin;
    if (origin.session != before.session) continue;
    if (origin.version < before.version && interval < kLongestOvertaking) return {};
    if (fresh.identity.hash == known.identity.hash)
      fresh.lifetime = std::min(std::max({fresh.lifetime, known.lifetime, 10 * interval}), kLongestLifetime);
  }
  const auto is_theirs = [&](const Entry& known) { return known.identity.announcer == fresh.identity.announcer; };
  const auto is_full = [&] {
    return entries_.size() >= kMostStreams ||
           std::ranges::count_if(entries_, is_theirs) >= std::ptrdiff_t{kMostFromOne};
  };
  // An entry that is no longer listed stays while there is room, so that a slow announcer's interval can be learnt.
  const bool needs_room = is_full();
  std::erase_if(entries_, [&](const Entry& known) {
    return fresh.replaces(known) || fresh.heard - known.heard > (needs_room ? known.lifetime : kLongestLifetime);
  });
  if (std::ranges::count(own_groups_, fresh.sdp.paths.front().group) > 0) return {};
  if (is_full())
    return fail("the list is full: it holds {} streams from one announcer, and {} in all", kMostFromOne, kMostStreams);
  entries_.push_back(std::move(fresh));
  return {};
}

Discoveries SapDirectory::list(LocalTime now) const {
  Discoveries found{.refusals = {refusals_.begin(), refusals_.end()}};
  for (const Entry& entry : entries_) {
    if (now - entry.heard <= entry.lifetime)
      found.streams.push_back({entry.sdp, entry.identity.announcer, now - entry.heard});
  }
  std::ranges::stable_sort(found.streams, {}, [](const Discoveries::Stream& stream) {
    return std::tie(stream.sdp.name, stream.sdp.paths.front().group);
  });
  const auto are_twins = [](const auto& one, const auto& other) { return one.sdp == other.sdp; };
  found.streams.erase(std::unique(found.streams.begin(), found.streams.end(), are_twins), found.streams.end());
  return found;
}

}  // namespace corvane::control
