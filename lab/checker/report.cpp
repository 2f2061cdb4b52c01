#include "checker/report.hpp"

#include <algorithm>

namespace corvane::checker {

void Finding::add(Violation violation) {
  constexpr std::size_t kKept = 5;
  exercised = true;
  ++violations;
  if (violation.is_gap) ++for_gaps;
  if (violation.is_overdue) ++overdue;
  if (!violation.is_gap && !violation.is_overdue && (!first_wrong || violation.at < first_wrong->at))
    first_wrong = violation;
  first.insert(std::ranges::upper_bound(first, violation.at, {}, &Violation::at), std::move(violation));
  if (first.size() > kKept) first.pop_back();
}

void MediaFigures::note_missed(Span deadlines) {
  constexpr std::size_t kKept = 1000;
  missed_deadlines += deadlines;
  if (missed_deadlines.iterative_size() <= kKept) return;
  const auto last = missed_deadlines.rbegin();
  missed_deadlines += hull(*std::next(last), *last);
}

Verdict Report::verdict(Promise promise) const {
  const Finding& finding = (*this)[promise];
  if (finding.violations > 0) return Verdict::broken;
  if (evidence.violations > 0) return evidence_verdict();
  if (field && !(*field)[promise].unjudged.empty()) return Verdict::untested;
  return finding.exercised ? Verdict::held : Verdict::untested;
}

bool Report::any_broken() const {
  return std::ranges::any_of(kPromises, [this](Promise promise) { return verdict(promise) == Verdict::broken; });
}

std::string_view name(Promise promise) {
  constexpr std::array kNames{"play", "gaps", "time", "align", "election", "slew", "status", "rejoin", "ack", "keep"};
  return kNames.at(static_cast<std::size_t>(promise));
}

std::string_view name(Verdict verdict) {
  constexpr std::array kNames{"untested", "held", "broken"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

}  // namespace corvane::checker
