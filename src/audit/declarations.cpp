#include "audit/declarations.hpp"

#include <algorithm>

namespace corvane::audit {
namespace {

/// For news to cross a sound part, and for a lock that rested on older news to run out.
constexpr Duration kSpreading = 2s;

/// A grandmaster that restarts must hear a declaration within 2 s of the last quorum.
constexpr Duration kLongestOutage = 1500ms;

}  // namespace

Declarations::Declarations(const show::Show& show, const History& history)
    : show_(show), history_(history), pending_(history.declarations()) {
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::grandmaster) grandmasters_.push_back(node);
    if (show.nodes[node].votes()) voters_.push_back({node});
  }
}

void Declarations::update(const Reach& reach, TrueTime now) {
  for (; !pending_.empty() && pending_.begin()->first <= now; pending_.erase(pending_.begin())) {
    const NodeId node = pending_.begin()->second;
    if (!reach.has_power(node)) continue;
    informed_.assign(reach.sound().size(), false);
    informed_[node] = true;
    saved_.assign(informed_.size(), false);
    outages_.assign(informed_.size(), {});
    parts_.clear();
    for (Voter& voter : voters_) {
      const bool hears = reach.is_awake(node) && reach.sound()[voter.node] == reach.sound()[node];
      voter = {.node = voter.node, .counts = false, .known = hears, .hidden = voter.hidden, .since = now};
    }
  }
  if (informed_.empty()) return;
  next_change_ = TrueTime::never();
  for (Voter& voter : voters_) follow(voter, reach, now);
  spread(reach, now);
  lapse(reach, now);
}

/// A clock that starts during an outage takes no declaration, unless it is a grandmaster or a voter whose disk has it.
std::vector<bool> Declarations::parts_with_a_forgetful_start(const Reach& reach, TrueTime now) {
  std::vector<bool> forgetful(informed_.size());
  for (NodeId node = 0; node < informed_.size(); ++node) {
    const NodeHistory& history = history_.node(node);
    saved_[node] = (saved_[node] && !history.disks.contains(now)) || informed_[node];
    const std::optional<std::size_t> life = history.life_at(now);
    if (!life || start_of(history.lives[*life]) != now) continue;
    const show::Node& it = show_.nodes[node];
    const bool goes_by_disk = it.role == show::Role::grandmaster || it.votes();
    if (goes_by_disk ? !saved_[node] : it.role == show::Role::network_switch && !it.forwards_ptp())
      forgetful[reach.sound()[node]] = true;
  }
  return forgetful;
}

void Declarations::lapse(const Reach& reach, TrueTime now) {
  const Parts& parts = reach.sound();
  std::vector<std::size_t> present(parts.size());
  std::vector<std::size_t> candidates(parts.size());
  for (const Voter& voter : voters_) present[parts[voter.node]] += reach.is_awake(voter.node);
  for (const NodeId node : grandmasters_) candidates[parts[node]] += reach.is_awake(node);
  const auto counting = static_cast<std::size_t>(std::ranges::count(voters_, true, &Voter::counts));
  const std::vector<bool> forgetful = parts_with_a_forgetful_start(reach, now);
  for (NodeId node = 0; node < parts.size(); ++node) {
    auto& [began, ended] = outages_[node];
    if (ended != TrueTime::never() && now >= ended + kSpreading) outages_[node] = {};
    const bool renewed = candidates[parts[node]] > 0 && 2 * present[parts[node]] > counting;
    if (!renewed) began = std::min(began, now);
    if (began == TrueTime::never()) continue;
    ended = renewed ? std::min(ended, now) : TrueTime::never();
    if (std::min(ended, now) - began > kLongestOutage || (forgetful[parts[node]] && ended >= now))
      informed_[node] = false;
    const TrueTime review = renewed ? ended + kSpreading : began + kLongestOutage + 1ns;
    if (review > now) next_change_ = std::min(next_change_, review);
  }
}

void Declarations::follow(Voter& voter, const Reach& reach, TrueTime now) {
  const bool powered = reach.has_power(voter.node);
  const bool joined = reach.is_awake(voter.node) && std::ranges::all_of(grandmasters_, [&](NodeId grandmaster) {
                        return !reach.has_power(grandmaster) || reach.sound()[grandmaster] == reach.sound()[voter.node];
                      });
  const bool settling = joined || !powered;
  if (settling != voter.settling || powered != voter.powered) voter.since = now;
  voter.settling = settling;
  voter.powered = powered;
  voter.counts |= powered;
  voter.hidden |= !settling && !voter.known;
  if (!settling) return;
  if (now < voter.since + kSpreading) {
    next_change_ = std::min(next_change_, voter.since + kSpreading);
    return;
  }
  voter.hidden = false;
  voter.known |= powered;
}

void Declarations::spread(const Reach& reach, TrueTime now) {
  if (parts_ != reach.sound()) parts_since_ = now;
  parts_ = reach.sound();
  for (NodeId node = 0; node < parts_.size(); ++node) informed_[node] = informed_[node] && reach.has_power(node);
  if (now < parts_since_ + kSpreading) {
    next_change_ = std::min(next_change_, parts_since_ + kSpreading);
    return;
  }
  for (NodeId node = 0; node < parts_.size(); ++node)
    informed_[parts_[node]] = informed_[parts_[node]] || informed_[node];
  for (NodeId node = 0; node < parts_.size(); ++node) informed_[node] = informed_[parts_[node]];
}

std::vector<bool> Declarations::quorums(const Reach& reach, const Parts& parts) const {
  std::vector<std::size_t> present(parts.size());
  for (const Voter& voter : voters_) present[parts[voter.node]] += reach.is_awake(voter.node);
  const auto counting = static_cast<std::size_t>(std::ranges::count(voters_, true, &Voter::counts));
  std::vector<bool> quorums(parts.size());
  for (NodeId node = 0; node < parts.size(); ++node) {
    if (2 * present[parts[node]] > (has_reached(node) ? counting : voters_.size())) quorums[parts[node]] = true;
  }
  return quorums;
}

bool Declarations::is_false() const { return std::ranges::any_of(voters_, &Voter::hidden); }

}  // namespace corvane::audit
