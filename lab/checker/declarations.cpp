#include "checker/declarations.hpp"
#include "show/voters.hpp"

#include <algorithm>
#include <functional>

namespace corvane::checker {
namespace {

/// For news to cross a sound part, and for a lock that rested on older news to run out.
constexpr Duration kSpreading = 2s;

/// A declaration lapses 2 s after the last quorum.
constexpr Duration kLongestOutage = 1500ms;

/// By part: twice the votes that are cast there, less the seats that `counts`. A majority is over zero.
/// A seat that is still being added counts against every part but its own.
std::vector<int> margins(const VoterSeats& seating, const Reach& reach, const Parts& parts, const auto& voters,
                         auto counts) {
  std::vector<int> margins(parts.size());
  int seats = 0;
  for (const auto& voter : voters) {
    if (!seating.may_have_a_seat(voter.node) || !counts(voter)) continue;
    ++seats;
    if (!reach.is_awake(voter.node)) continue;
    margins[parts[voter.node]] += !seating.surely_has_a_seat(voter.node) ? 1 : seating.casts_a_vote(voter.node) ? 2 : 0;
  }
  for (int& margin : margins) margin -= seats;
  return margins;
}

bool restarts_a_clock(const show::Show& show, const History& history, TrueTime since, TrueTime now) {
  const auto ended = [&](Span life) { return since <= end_of(life) && end_of(life) <= now; };
  const auto begins = [&](Span life) { return start_of(life) == now; };
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const show::Node& it = show.nodes[node];
    const bool matters = it.is_grandmaster() || it.votes() || it.role == show::Role::network_switch;
    const auto& lives = history.node(node).lives;
    if (matters && std::ranges::any_of(lives, ended) && std::ranges::any_of(lives, begins)) return true;
  }
  return false;
}

}  // namespace

Declarations::Declarations(const CheckContext& context)
    : show_(context.show), history_(context.history), seating_(context), pending_(history_.declarations()) {
  for (NodeId node = 0; node < show_.nodes.size(); ++node) {
    if (context.is_grandmaster(node)) grandmasters_.push_back(node);
  }
  for (const NodeId node : seating_.voters()) voters_.push_back({node});
}

void Declarations::update(const Reach& reach, TrueTime now) {
  for (; !pending_.empty() && pending_.begin()->first <= now; pending_.erase(pending_.begin())) {
    const NodeId node = pending_.begin()->second;
    if (!reach.has_power(node)) continue;
    informed_.assign(reach.sound().size(), false);
    informed_[node] = true;
    declared_at_ = now;
    outages_.assign(informed_.size(), {});
    parts_.clear();
    for (Voter& voter : voters_) {
      const bool hears = reach.is_awake(node) && reach.sound()[voter.node] == reach.sound()[node];
      voter = {.node = voter.node,
               .counts = false,
               .heard_since = voter.node == node ? TrueTime{} : TrueTime::never(),
               .known = hears,
               .hidden = voter.hidden,
               .since = now};
    }
  }
  if (informed_.empty()) return seating_.update(reach, informed_, now);
  next_change_ = TrueTime::never();
  for (Voter& voter : voters_) follow(voter, reach, now);
  spread(reach, now);
  seating_.update(reach, informed_, now);
  lapse(reach, now);
}

/// A clock that starts during an outage takes no declaration. A voter that was left out and starts with no cable counts
/// as starting when it is first heard.
std::vector<bool> Declarations::parts_with_a_forgetful_start(const Reach& reach, TrueTime now) const {
  std::vector<bool> forgetful(informed_.size());
  for (NodeId node = 0; node < informed_.size(); ++node) {
    const NodeHistory& history = history_.node(node);
    const std::optional<std::size_t> life = history.life_at(now);
    const auto voter = std::ranges::find(voters_, node, &Voter::node);
    const TrueTime heard =
        voter != voters_.end() && voter->heard_since > declared_at_ ? voter->heard_since : TrueTime{};
    if (!life || std::max(start_of(history.lives[*life]), heard) != now) continue;
    const show::Node& it = show_.nodes[node];
    // A part that is cut off just now may need this clock for its next quorum too.
    if (it.is_grandmaster() || it.votes()) forgetful.assign(forgetful.size(), true);
    if (it.role == show::Role::network_switch && !it.forwards_ptp()) forgetful[reach.sound()[node]] = true;
  }
  return forgetful;
}

void Declarations::lapse(const Reach& reach, TrueTime now) {
  const Parts& parts = reach.sound();
  std::vector<std::size_t> candidates(parts.size());
  for (const NodeId node : grandmasters_) candidates[parts[node]] += reach.is_awake(node);
  const std::vector<int> margin =
      margins(seating_, reach, parts, voters_, [now](const Voter& it) { return it.heard_since <= now; });
  const std::vector<bool> forgetful = parts_with_a_forgetful_start(reach, now);
  // Until its first quorum a declaration is as frail as in an outage, if a clock that had it starts again.
  const bool is_frail = now < declared_at_ + kSpreading && restarts_a_clock(show_, history_, declared_at_, now);
  for (NodeId node = 0; node < parts.size(); ++node) {
    if (forgetful[parts[node]] && is_frail) informed_[node] = false;
    auto& [began, ended] = outages_[node];
    if (ended != TrueTime::never() && now >= ended + kSpreading) outages_[node] = {};
    const bool renewed = candidates[parts[node]] > 0 && margin[parts[node]] > 0;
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
  if (powered && std::ranges::count(reach.possible(), reach.possible()[voter.node]) > 1)
    voter.heard_since = std::min(voter.heard_since, now);
  voter.hidden |= !settling && !voter.known && seating_.may_have_a_seat(voter.node);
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
  const std::vector<int> declared = margins(seating_, reach, parts, voters_, std::mem_fn(&Voter::counts));
  const std::vector<int> of_all = margins(seating_, reach, parts, voters_, [](const Voter&) { return true; });
  std::vector<bool> quorums(parts.size());
  for (NodeId node = 0; node < parts.size(); ++node) {
    if ((has_reached(node) ? declared : of_all)[parts[node]] > 0) quorums[parts[node]] = true;
  }
  return quorums;
}

std::vector<bool> Declarations::sure_parts(const Reach& reach, const Parts& parts) const {
  std::vector<std::string> names;  // seats are in their order
  for (const Voter& voter : voters_) {
    if (seating_.is_of_the_first_list(voter.node)) names.push_back(show_.nodes[voter.node].name);
  }
  const std::size_t seats = std::min<std::size_t>(show::deciding_seats(show_), names.size());
  std::vector<bool> sure(parts.size(), seats == voters_.size());
  if (sure.empty() || sure.front()) return sure;
  std::ranges::sort(names);
  names.resize(seats);
  const auto decides = [&](const Voter& it) { return std::ranges::binary_search(names, show_.nodes[it.node].name); };
  const std::vector<int> margin = margins(seating_, reach, parts, voters_, decides);
  for (NodeId node = 0; node < parts.size(); ++node) {
    if (has_reached(node) || margin[parts[node]] > 0) sure[parts[node]] = true;
  }
  return sure;
}

bool Declarations::is_false() const { return std::ranges::any_of(voters_, &Voter::hidden); }

}  // namespace corvane::checker
