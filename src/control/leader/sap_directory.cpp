#include "control/leader/sap_directory.hpp"

#include <algorithm>

#include "wire/sap.hpp"

namespace corvane::control {
namespace {

constexpr std::size_t kRefusalsKept = 8;

}  // namespace

void SapDirectory::set_own_groups(std::vector<wire::Endpoint> groups) {
  own_groups_ = std::move(groups);
  std::erase_if(entries_, [&](const auto& entry) {
    return std::ranges::count(own_groups_, entry.second.sdp.paths.front().group) > 0;
  });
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
  const wire::Ipv4 announcer = datagram.source.address;
  const Key key{announcer, sap->origin, sap->hash};
  if (sap->deletion) {
    entries_.erase(key);
    return {};
  }
  const Result<wire::Sdp> sdp = wire::parse_sdp(sap->sdp);
  if (!sdp) return tl::unexpected(sdp.error());
  if (std::ranges::count(own_groups_, sdp->paths.front().group) > 0) return {};

  // A changed announcement has a new hash. Its group marks it better than its origin does, which ffmpeg never varies.
  // One stream may be announced twice, with two legs and with one.
  const auto is_theirs = [&](const auto& entry) { return std::get<0>(entry.first) == announcer; };
  std::erase_if(entries_, [&](const auto& entry) {
    const wire::Sdp& known = entry.second.sdp;
    const bool is_other_form = known.paths.size() != sdp->paths.size() && known.name != sdp->name;
    const bool replaced = is_theirs(entry) && known.paths.front().group == sdp->paths.front().group && !is_other_form;
    return replaced || entry.first == key || now - entry.second.heard > kLifetime;
  });
  if (entries_.size() >= kMostStreams || std::ranges::count_if(entries_, is_theirs) >= std::ptrdiff_t{kMostFromOne}) {
    return fail("the list is full: it holds {} streams from one announcer, and {} in all", kMostFromOne, kMostStreams);
  }
  entries_[key] = {*sdp, now};
  return {};
}

Discoveries SapDirectory::list(LocalTime now) const {
  Discoveries found{.refusals = {refusals_.begin(), refusals_.end()}};
  for (const auto& [key, entry] : entries_) {
    if (now - entry.heard <= kLifetime) found.streams.push_back({entry.sdp, std::get<0>(key), now - entry.heard});
  }
  std::ranges::stable_sort(found.streams, {}, [](const Discoveries::Stream& stream) {
    return std::tie(stream.sdp.name, stream.sdp.paths.front().group);
  });
  const auto are_twins = [](const auto& one, const auto& other) { return one.sdp == other.sdp; };
  found.streams.erase(std::unique(found.streams.begin(), found.streams.end(), are_twins), found.streams.end());
  return found;
}

}  // namespace corvane::control
