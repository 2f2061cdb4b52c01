#include "nodes/announcer.hpp"

#include <algorithm>
#include <utility>

#include "media/description.hpp"
#include "wire/sap.hpp"

namespace corvane::nodes {
namespace {

/// News is repeated soon, and then ever more seldom, down to what AES67 gear expects.
constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 30s;
constexpr Duration kBetweenSessions = 3ms;
constexpr int kDeletionsSent = 3;

/// RFC 2974, 6 allows 1 KiB. The rest is for SAP's header, the version and the ends of two lines.
constexpr std::size_t kLongestAnnouncedSdp = 970;

/// For gear that cannot read a=group:DUP. PipeWire, for one, would join blue's group on whichever network it is on.
wire::Sdp one_leg_of(wire::Sdp sdp, Leg leg) {
  sdp.name = fmt::format("{} ({})", sdp.name, name(leg));
  sdp.session ^= 1 + port_of(leg);
  sdp.paths = {sdp.paths[port_of(leg)]};
  return sdp;
}

}  // namespace

void Announcer::set_streams(std::vector<control::Source> streams, std::uint8_t ptp_domain, ChannelLabels labels) {
  is_stale_ |= streams != streams_ || ptp_domain != ptp_domain_ || labels != labels_;
  labels_ = std::move(labels);
  streams_ = std::move(streams);
  ptp_domain_ = ptp_domain;
}

LocalTime Announcer::run(LocalTime now, ShowTime time, timing::ClockIdentity grandmaster) {
  // Listeners may discard an announcement whose originating source is zero (RFC 2974, 6).
  const wire::Ipv4 origin = media::origin_among({network_.address(Leg::red), network_.address(Leg::blue)});
  if (origin != wire::Ipv4{}) is_stale_ |= std::exchange(origin_, origin) != origin;
  if (grandmaster != 0) is_stale_ |= std::exchange(grandmaster_, grandmaster) != grandmaster;
  if (grandmaster_ != 0 && origin_ != wire::Ipv4{} && std::exchange(is_stale_, false) && revise(time)) {
    next_session_ = 0;
    pause_ = kFirstPause;
    due_ = now;
  }
  if (sessions_.empty()) return LocalTime::never();
  if (now < due_) return due_;

  Session& session = sessions_[next_session_];
  send(session);
  if (session.deletions_left) --*session.deletions_left;
  if (++next_session_ < sessions_.size()) return due_ = now + kBetweenSessions;
  next_session_ = 0;
  std::erase_if(sessions_, [](const Session& each) { return each.deletions_left.value_or(1) <= 0; });
  return due_ = now + std::exchange(pause_, std::min(2 * pause_, kLongestPause));
}

void Announcer::withdraw_all() {
  streams_.clear();
  for (Session& session : std::exchange(sessions_, {})) {
    session.withdraw();
    send(session);
  }
}

void Announcer::Session::withdraw() {
  packet = wire::write_sap({true, hash, sdp.origin, wire::write_origin(sdp)});
  deletions_left = kDeletionsSent;
}

void Announcer::send(const Session& session) {
  for (const Leg leg : kLegs) {
    if (session.only_on.value_or(leg) == leg)
      network_.send(leg, {{.port = wire::kSapPort}, wire::kSapGroup, 0, session.packet}, platform::kNoStamp);
  }
}

std::vector<Announcer::Session> Announcer::wanted() const {
  std::vector<Session> sessions;
  for (const auto& [name, stream] : streams_) {
    wire::Sdp sdp = media::describe(name, stream, {grandmaster_, ptp_domain_});
    sdp.origin = origin_;
    sdp.plant = plant_id_;
    const std::size_t first = sessions.size();
    sessions.push_back({sdp});
    for (const Leg leg : kLegs) sessions.push_back({one_leg_of(sdp, leg), leg});
    for (std::size_t each = first; each < sessions.size() && labels_.contains(stream.uid); ++each) {
      wire::Sdp& own = sessions[each].sdp;
      const std::size_t room = kLongestAnnouncedSdp - std::min(wire::write_sdp(own).size(), kLongestAnnouncedSdp);
      own.information = media::describe_channels(stream, labels_.at(stream.uid), room / own.paths.size());
    }
  }
  return sessions;
}

/// True if there is news. A session that has only changed is not deleted (RFC 2974, 5), which would stop its players.
bool Announcer::revise(ShowTime time) {
  // Show time keeps the versions rising across a restart, and the count does if show time goes back.
  version_ = std::max(version_, static_cast<std::uint64_t>(Duration{time.ns} / 1ms));
  const auto id_of = [](const Session& session) { return std::pair(session.sdp.session, session.sdp.origin); };
  std::vector<Session> fresh = wanted();
  bool has_news = false;
  for (Session& session : sessions_) {
    if (session.deletions_left || std::ranges::count(fresh, id_of(session), id_of) > 0) continue;
    session.withdraw();
    // A stream that goes on under a new origin is soon announced, and the old address may be another host's by then.
    if (session.sdp.origin != origin_) session.deletions_left = 1;
    has_news = true;
  }
  for (Session& session : fresh) {
    const auto known = std::ranges::find(sessions_, id_of(session), id_of);
    if (known != sessions_.end()) session.sdp.version = known->sdp.version;
    if (known != sessions_.end() && !known->deletions_left && known->sdp == session.sdp) continue;
    // The hash must differ between a device's announcements, and between versions. Zero means that there is none.
    do {
      session.sdp.version = ++version_;
      session.hash = static_cast<std::uint16_t>(version_);
    } while (session.hash == 0 || std::ranges::count(sessions_, session.hash, &Session::hash) > 0);
    session.packet = wire::write_sap({false, session.hash, origin_, wire::write_sdp(session.sdp)});
    (known == sessions_.end() ? sessions_.emplace_back() : *known) = std::move(session);
    has_news = true;
  }
  return has_news;
}

}  // namespace corvane::nodes
