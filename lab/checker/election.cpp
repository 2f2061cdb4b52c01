#include "checker/election.hpp"

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/words.hpp"
#include "evidence/clock_number.hpp"

namespace corvane::checker {

void ElectionJudge::judge(const Moment& moment) {
  const std::optional<Dispute> dispute = find_dispute(moment);
  if (moment.reach_changed) {
    const bool electing = after_failure_ && disputed_ && !won_;
    after_failure_ = dispute && ((dispute->leaderless && was_led_) || electing);
    const bool is_afresh = !electing || moment.reach.was_ordered();
    if (is_afresh) since_ = moment.from;
    note_electorates(moment);
    won_ = handed_back_ = false;
    // A newcomer must still keep the lead, unless this fault has changed its choice.
    if (heir_ && (is_afresh || electorates_[heir_->node].since == moment.from)) heir_.reset();
  }
  judge_hand_back(moment, dispute);
  // Each burst of a half-failing link is a fault of its own, at a time that no record gives.
  if (dispute && !disputed_) began_ = moment.from;
  was_led_ = false;
  for (NodeId node = 0; node < context_.node_count(); ++node) {
    const bool candidate = is_candidate(moment, node);
    if (candidate && !was_candidate_[node] && dispute) since_ = moment.from;
    was_candidate_[node] = candidate;
    was_leader_[node] = moment.leads(node);
    was_led_ |= candidate && moment.leads(node);
  }
  disputed_ = dispute.has_value();

  // A fault in mid-election starts the two seconds again only for those whose choice it changes.
  const TrueTime since = dispute ? std::max(since_, electorates_[dispute->node].since) : since_;
  Finding& finding = context_.report[Promise::election];
  if (after_failure_ && !dispute) finding.exercised = true;
  won_ |= !dispute && moment.reach.is_fitful();
  if (after_failure_ && dispute && !won_) note_worst(context_.report.clocks.election, moment.until - since);

  TrueTime due = !dispute         ? TrueTime::never()
                 : after_failure_ ? since + kElectionLimit
                                  : std::max(since + kSettling, moment.settled_at(dispute->node));
  if (const TrueTime later = began_ + kElectionLimit; moment.reach.is_fitful() && later > due) {
    excuse(context_.report, "half-failing-link", std::min(later, moment.until) - std::max(due, moment.from));
    due = later;
  }
  if (overdue_(moment.until > due)) {
    const TrueTime at = std::max(due, moment.from);
    finding.add({at, context_.name(dispute->node),
                 fmt::format("{}, {} after {}", dispute->what, in_words(at - since),
                             after_failure_ ? "the grandmaster failed" : "the last fault"),
                 false, true});
  }
}

/// In a stock election the best dataset takes the lead back while the plant settles. That is a handover, once, if the
/// newcomer is a grandmaster and keeps the lead.
void ElectionJudge::judge_hand_back(const Moment& moment, const std::optional<Dispute>& dispute) {
  const bool two_lead = dispute && dispute->beside;
  if (heir_ && !two_lead) {
    const Heir heir = *std::exchange(heir_, std::nullopt);
    if (excuse_if(context_.report, "stock-hand-back", moment.leads(heir.node))) return;
    since_ = heir.since;
    const TrueTime since = std::max(since_, electorates_[heir.node].since);
    if (moment.reach.is_fitful() || moment.from <= since + kElectionLimit) return;
    const TrueTime at = std::max(since + kElectionLimit, began_);
    context_.report[Promise::election].add({at, context_.name(heir.node),
                                            fmt::format("led as well as {}, {} after the grandmaster failed",
                                                        context_.name(heir.incumbent), in_words(at - since)),
                                            false, true});
  }
  const bool is_stock = context_.show.timing.election == timing::ElectionKind::stock;
  if (!is_stock || !after_failure_ || !two_lead || disputed_ || handed_back_ || moment.from >= since_ + kSettling)
    return;
  Heir heir{dispute->node, *dispute->beside, since_};
  if (was_leader_[heir.node]) std::swap(heir.node, heir.incumbent);
  if (!context_.is_grandmaster(heir.node)) return;
  heir_ = heir;
  handed_back_ = true;
  since_ = moment.from;
}

void ElectionJudge::note_electorates(const Moment& moment) {
  std::vector<Choice> choices(electorates_.size());
  for (const Parts* parts : {&moment.reach.possible(), &moment.reach.sound()}) {
    std::vector<Choice> by_part(parts->size());
    std::vector<int> voters(parts->size());
    int all_voters = 0;
    for (NodeId node = 0; node < parts->size(); ++node) {
      all_voters += context_.show.nodes[node].votes();
      if (!moment.reach.is_awake(node)) continue;
      voters[(*parts)[node]] += context_.show.nodes[node].votes();
      if (context_.is_grandmaster(node)) by_part[(*parts)[node]].push_back(node);
    }
    for (NodeId node = 0; node < parts->size(); ++node) {
      const NodeId part = (*parts)[node];
      std::ranges::copy(by_part[part], std::back_inserter(choices[node]));
      choices[node].push_back(2 * voters[part] > all_voters ? kMajority : kMinority);
    }
  }
  for (NodeId node = 0; node < choices.size(); ++node) {
    if (choices[node] != electorates_[node].choice) electorates_[node] = {std::move(choices[node]), moment.from};
  }
}

bool ElectionJudge::is_candidate(const Moment& moment, NodeId node) const {
  return context_.is_grandmaster(node) && moment.claims[node].speaks && moment.claims[node].has_time;
}

std::optional<ElectionJudge::Dispute> ElectionJudge::find_dispute(const Moment& moment) const {
  const Parts& possible = moment.reach.possible();
  const Parts& sound = moment.reach.sound();
  std::vector<NodeId> candidates;
  std::vector<NodeId> leaders;
  for (NodeId node = 0; node < context_.node_count(); ++node) {
    if (is_candidate(moment, node)) candidates.push_back(node);
    if (moment.leads(node)) leaders.push_back(node);
  }

  for (const NodeId candidate : candidates) {
    const auto leads_here = [&](NodeId node) { return possible[node] == possible[candidate] && moment.leads(node); };
    if (std::ranges::none_of(candidates, leads_here)) return Dispute{candidate, "had not taken over", true};
  }
  for (const NodeId leader : leaders) {
    if (!context_.is_grandmaster(leader)) continue;
    bool alone = true;
    for (const NodeId rival : leaders) {
      if (rival == leader) continue;
      if (sound[rival] == sound[leader])
        return Dispute{rival, "led as well as " + context_.name(leader), false, leader};
      alone &= possible[rival] != possible[leader];
    }
    // An election is over when its result is known everywhere.
    for (NodeId node = 0; alone && node < context_.node_count(); ++node) {
      const Claim& claim = moment.claims[node];
      if (sound[node] != sound[leader] || !claim.speaks || !claim.has_time) continue;
      if (claim.grandmaster != evidence::clock_number(leader) &&
          !contains(context_.history.node(node).unwitnessed, moment.from.ns))
        return Dispute{node, "did not follow " + context_.name(leader)};
    }
  }
  return std::nullopt;
}

}  // namespace corvane::checker
