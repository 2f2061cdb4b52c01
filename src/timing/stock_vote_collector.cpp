#include "timing/stock_vote_collector.hpp"

#include <algorithm>
#include <utility>

namespace corvane::timing {
namespace {

/// A vote binds its voter for a lock's warrant. It counts for less, since a status is vouched for past the next pulse.
constexpr Duration kCounts = kLockWarrant - kInterval - 50ms;

/// A voter's time may be this far ahead.
constexpr Duration kFurthestAhead = 10ms;

}  // namespace

StockVoteCollector::StockVoteCollector(const Settings& settings, LocalTime boot)
    : settings_(settings), own_{0, boot + kCounts + settings.profile.grace}, votes_(0) {}

void StockVoteCollector::follow(ClockIdentity leader, const Timeline& time) {
  if (std::exchange(leader_, leader) != leader) of_leader_ = {};
  time_ = time;
  const std::uint16_t seats = room_for_seats(settings_.voters);
  if (by_seat_.size() == seats) return;
  by_seat_.assign(seats, {});
  votes_ = VoterSet(seats);
}

ClockIdentity StockVoteCollector::true_leader(LocalTime now) const {
  return of_leader_.leader != 0 && now < of_leader_.counts_until ? of_leader_.leader : leader_;
}

std::optional<StockVote> StockVoteCollector::cast(const Electorate& electorate, LocalTime now) {
  const bool speaks = settings_.voter || settings_.role == ClockRole::candidate || electorate.was_ordered_here();
  if (!speaks || leader_ == 0) return std::nullopt;
  StockVote vote{.voter_list = settings_.voter_list, .leader = true_leader(now), .cast_at = time_.show_time(now)};
  if (vote.leader == own_.leader || now >= own_.counts_until + kLockWarrant - kCounts) {
    own_ = {vote.leader, now + kCounts + settings_.profile.grace};
    if (settings_.voter && electorate.seats().may_vote() && !settings_.withholds_vote) vote.seat = *settings_.voter;
    vote.stands_alone = electorate.stands_alone();
  }
  hear(vote, 0, electorate.declaration().serial, now);
  return vote;
}

bool StockVoteCollector::hear(const StockVote& vote, ClockIdentity sender, std::uint32_t declaration, LocalTime now) {
  const Duration age = time_.show_time(now) - vote.cast_at;
  const Duration counts = kCounts + settings_.profile.grace;
  if (leader_ == 0 || vote.voter_list != settings_.voter_list || age < -kFurthestAhead || age >= counts) return false;
  const Heard heard{vote.leader, now + counts - std::max(age, Duration{}), declaration};
  const auto keep = [&](Heard& kept) {
    if (kept.leader == 0 || heard.counts_until > kept.counts_until) kept = heard;
  };
  if (sender == leader_) keep(of_leader_);
  if (vote.stands_alone) keep(of_lone_clock_);
  if (vote.seat < by_seat_.size()) keep(by_seat_[vote.seat]);
  return true;
}

bool StockVoteCollector::has_quorum(const Electorate& electorate, LocalTime now) {
  if (settings_.voters == 0) return true;
  const auto counts = [&](const Heard& heard) {
    return heard.leader != 0 && heard.leader == true_leader(now) && now < heard.counts_until &&
           heard.declaration >= electorate.declaration().serial;
  };
  votes_.clear();
  for (std::size_t seat = 0; seat < by_seat_.size(); ++seat) {
    if (counts(by_seat_[seat])) votes_.insert(static_cast<std::uint16_t>(seat));
  }
  return counts(of_lone_clock_) || electorate.is_sure_quorum(votes_);
}

}  // namespace corvane::timing
