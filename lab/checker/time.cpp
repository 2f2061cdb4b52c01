#include "checker/time.hpp"

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/words.hpp"

namespace corvane::checker {

void TimeJudge::judge(const Moment& moment) {
  // Media faults end no moment, but they are events all the same, so a moment may be settled only in part.
  const std::set<TrueTime>& events = context_.history.events();
  for (TrueTime from = moment.from; from < moment.until;) {
    const auto next = events.upper_bound(from);
    const TrueTime settles = (next == events.begin() ? TrueTime{} : *std::prev(next)) + kSettling;
    const bool settled = from >= settles;
    const TrueTime until =
        std::min({moment.until, next == events.end() ? moment.until : *next, settled ? moment.until : settles});

    auto widest = measure(moment, from, until, settled);
    const bool is_wide = widest && widest->distance > kMostSpread;
    if (moment.declarations.is_false()) widest = widest_under_one_leader(moment, from, until);
    const bool too_wide = widest && widest->distance > kMostSpread + excused_error(false_acceptances_, widest->at);
    if (is_wide && !widest) excuse(context_.report, "false-declaration");
    if (is_wide && widest && !too_wide) excuse(context_.report, "false-acceptance");
    if (apart_(too_wide)) {
      context_.report[Promise::time].add({widest->at, context_.name(widest->ahead),
                                          fmt::format("was {} ahead of {}, and both said locked",
                                                      in_words(widest->distance), context_.name(widest->behind))});
    }
    from = until;
  }
}

/// A false declaration lets two leaders give a lock. It excuses nothing among the followers of either.
std::optional<Spread::Widest> TimeJudge::widest_under_one_leader(const Moment& moment, TrueTime from, TrueTime until) {
  std::map<timing::ClockIdentity, std::vector<NodeId>> followers;
  for (NodeId node = 0; node < context_.node_count(); ++node) {
    const Claim& claim = moment.claims[node];
    if (context_.is_device(node) && claim.locked()) followers[claim.grandmaster].push_back(node);
  }
  for (const auto& [leader, nodes] : followers) {
    spread_.clear();
    for (const NodeId node : nodes) spread_.add(node, context_.clocks[node], from, until);
    const auto widest = spread_.has_several_nodes() ? spread_.widest(kMostSpread) : std::nullopt;
    if (widest && widest->distance > kMostSpread) return widest;
  }
  return std::nullopt;
}

std::optional<Spread::Widest> TimeJudge::measure(const Moment& moment, TrueTime from, TrueTime until, bool settled) {
  spread_.clear();
  for (NodeId node = 0; node < context_.node_count(); ++node) {
    if (context_.is_device(node) && moment.claims[node].locked()) spread_.add(node, context_.clocks[node], from, until);
  }
  if (!spread_.has_several_nodes()) return std::nullopt;

  ClockFigures& figures = context_.report.clocks;
  const Duration known = (settled ? figures.spread_settled : figures.spread).value_or(0ns);
  const auto widest = spread_.widest(std::min(known, kMostSpread));
  context_.report[Promise::time].exercised = true;
  note_worst(figures.spread, widest ? widest->distance : 0ns);
  if (settled) note_worst(figures.spread_settled, widest ? widest->distance : 0ns);
  return widest;
}

}  // namespace corvane::checker
