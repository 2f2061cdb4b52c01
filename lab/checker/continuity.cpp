#include "checker/continuity.hpp"

#include <algorithm>

#include "checker/limits.hpp"
#include "checker/words.hpp"

namespace corvane::checker {

std::optional<std::size_t> ContinuityJudge::hear(NodeId node, const evidence::Record& record) {
  Witness& witness = witnesses_[node];
  if (std::holds_alternative<evidence::Boot>(record.fact)) boot(node, record.at);
  const bool alive = witness.life && !witness.ended &&
                     record.at <= end_of(context_.history.node(node).lives[*witness.life]) + kLongestSilence;
  if (witness.stray(!alive)) {
    // A machine that is stopped in good order waits for its nodes, and one that the host has stalled ends late.
    const auto waited = [&](const LostMachine& machine) {
      return !machine.died && machine.at <= witness.spoke + kLongestSilence && machine.at < record.at &&
             std::ranges::count(machine.nodes, node) > 0;
    };
    const bool ends_late = witness.life && !witness.ended && std::ranges::any_of(context_.report.fleet.lost, waited);
    context_.report.evidence.add({.at = record.at,
                                  .who = context_.name(node),
                                  .what = "has records from a time when it was not running",
                                  .is_overdue = ends_late});
  }
  if (!alive) return std::nullopt;

  expect_heard(node, record.at);
  witness.spoke = record.at;
  witness.ended = std::holds_alternative<evidence::End>(record.fact);
  const auto* status = std::get_if<timing::ClockStatus>(&record.fact);
  const bool claims_time = status != nullptr && status->reason != timing::Reason::no_show_time &&
                           status->reason != timing::Reason::provisional_time;
  const bool is_reading = std::holds_alternative<evidence::ClockReading>(record.fact) ||
                          (std::holds_alternative<evidence::SampleClockReading>(record.fact) && !witness.has_clock);
  witness.has_clock |= std::holds_alternative<evidence::ClockReading>(record.fact);
  if (is_reading || (claims_time && !witness.clock_known)) {
    witness.clock_known = record.at;
  }
  return witness.life;
}

void ContinuityJudge::boot(NodeId node, TrueTime at) {
  const std::optional<std::size_t> life = context_.history.node(node).life_at(at);
  if (life == witnesses_[node].life) {
    complain(node, at, "started with no record of a power-up");
    return;
  }
  close_lives(node, *life);
  witnesses_[node] = {.life = life, .spoke = start_of(context_.history.node(node).lives[*life])};
}

void ContinuityJudge::finish() {
  for (NodeId node = 0; node < witnesses_.size(); ++node) close_lives(node, context_.history.node(node).lives.size());
}

void ContinuityJudge::close_lives(NodeId node, std::size_t before) {
  const Witness& witness = witnesses_[node];
  const std::vector<Span>& lives = context_.history.node(node).lives;
  const auto last_of = [&](std::size_t life) { return std::min(end_of(lives[life]), context_.history.end()); };
  if (witness.life) {
    const bool killed = lives[*witness.life].upper() != kForever;
    if (!killed && !witness.ended) {
      complain(node, witness.spoke, "its evidence stops here, and it was not killed");
    } else {
      expect_heard(node, last_of(*witness.life));
    }
  }
  for (std::size_t life = witness.life ? *witness.life + 1 : 0; life < before; ++life) {
    if (!too_long(node, start_of(lives[life]), last_of(life))) continue;
    complain(node, start_of(lives[life]), "was powered up, and left no evidence");
  }
}

void ContinuityJudge::expect_heard(NodeId node, TrueTime until) {
  if (!show::keeps_time(context_.show.nodes[node].role) || context_.show.nodes[node].forwards_ptp()) return;
  const bool is_switch = context_.show.nodes[node].role == show::Role::network_switch;
  if (is_switch && has_free_running_switches(context_.report.manifest)) return;
  Witness& witness = witnesses_[node];
  if (too_long(node, witness.spoke, until)) {
    context_.report.evidence.add({.at = witness.spoke,
                                  .who = context_.name(node),
                                  .what = fmt::format("has no evidence for {}", in_words(until - witness.spoke)),
                                  .is_overdue = true});
    witness.clock_known.reset();
  } else if (witness.clock_known && too_long(node, *witness.clock_known, until)) {
    complain(node, *witness.clock_known, "has no readings of its clock");
    witness.clock_known.reset();
  }
}

bool ContinuityJudge::too_long(NodeId node, TrueTime from, TrueTime until) const {
  if (until - from <= kLongestSilence) return false;
  // A box that has no place in the show runs no clock.
  const NodeHistory& history = context_.history.node(node);
  return Duration(count(Spans(between(from, until)) - history.frozen - history.not_in_show)) > kLongestSilence;
}

void ContinuityJudge::complain(NodeId node, TrueTime at, std::string what) {
  context_.report.evidence.add({at, context_.name(node), std::move(what)});
}

}  // namespace corvane::checker
