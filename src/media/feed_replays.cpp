#include "media/feed_replays.hpp"

#include <algorithm>
#include <utility>

#include "base/wrap.hpp"

namespace corvane::media {
namespace {

/// A sender that begins again with the very same packets is silent until it has passed them, or for this long.
constexpr Duration kOldestReplay = 6s;

constexpr std::int64_t kSparePackets = 8;

/// In samples, from the packet's start to the end of the `newest`.
std::int64_t behind(const FeedReplays::Packet& newest, const FeedReplays::Packet& packet) {
  return wrapped_distance(packet.timestamp, static_cast<std::uint32_t>(newest.timestamp + newest.frames));
}

}  // namespace

// A sender that cuts long periods into packets has a short one at the end of each.
bool FeedReplays::Run::is_older(Leg leg, const Packet& packet) const {
  const auto frames = static_cast<std::int64_t>(std::max(fewest_frames, most_frames / 4));
  const auto packets = static_cast<std::uint16_t>(newest[leg]->sequence - packet.sequence);
  return packets <= behind(*newest[leg], packet) / frames + kSparePackets;
}

bool FeedReplays::Run::is_replayed(Leg leg, const Packet& packet, Duration least_age) const {
  if (!newest[leg] || newest[leg]->ssrc != packet.ssrc) return false;
  const Duration since = packet.arrived - newest[leg]->arrived;
  const std::int64_t back = behind(*newest[leg], packet);
  if (back <= 0 || since > kOldestReplay) return false;
  const std::int64_t age = back + samples_in(since);
  return age > samples_in(least_age) && age < samples_in(kOldestReplay) && is_older(leg, packet);
}

bool FeedReplays::has_new_sound(const Packet& packet) const {
  const auto& [later, earlier] = sounds_[packet.sequence % sounds_.size()];
  return later.digest != 0 && later.timestamp == packet.sound.timestamp && packet.sound != later &&
         packet.sound != earlier;
}

bool FeedReplays::is_replayed(const Packet& packet, Duration most_late) const {
  return !has_new_sound(packet) && std::ranges::any_of(kLegs, [&](Leg leg) {
    return run_.is_replayed(leg, packet, most_late) || former_.is_replayed(leg, packet, 0ns);
  });
}

bool FeedReplays::has_gone_back(Leg leg, const Packet& packet, std::int64_t doubt) const {
  return run_.newest[leg] && behind(*run_.newest[leg], packet) > doubt &&
         (!run_.is_older(leg, packet) || has_new_sound(packet));
}

void FeedReplays::begin_run() { former_ = std::exchange(run_, {}); }

void FeedReplays::note_kept(Leg leg, const Packet& packet) {
  // The sender has begun again with the numbers of the run before, so those no longer tell a replay.
  if (has_new_sound(packet)) former_ = {};
  if (auto& [later, earlier] = sounds_[packet.sequence % sounds_.size()]; later != packet.sound)
    earlier = std::exchange(later, packet.sound);
  run_.fewest_frames = std::min(run_.fewest_frames, packet.frames);
  run_.most_frames = std::max(run_.most_frames, packet.frames);
  std::optional<Packet>& newest = run_.newest[leg];
  // Timestamps wrap, so one from long ago says nothing.
  if (!newest || behind(*newest, packet) <= 0 || packet.arrived - newest->arrived > kOldestReplay) newest = packet;
}

}  // namespace corvane::media
