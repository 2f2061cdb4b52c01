#include "timing/leader_term.hpp"

#include <cmath>
#include <tuple>
#include <utility>

namespace corvane::timing {
namespace {

/// An age is known only as of a reign's latest pulse, which may be as old as a leader's timeout.
constexpr Duration kAgeMargin = kLeaderTimeout + kLongestGrace + kInterval;

/// The seniority of a time that no quorum ever answered stays near zero.
bool was_answered(const LeaderTerm& reign) { return abs(reign.seniority - ShowTime{}) > 2s; }

constexpr Duration kDateStep{1 << 26};
constexpr int kFirstDateBit = 16;
constexpr TermId kDateMask = 0xf'ffff;

TermId date_of(ShowTime time) { return static_cast<TermId>(time.ns / kDateStep.count()) & kDateMask; }

}  // namespace

TermId dated(TermId id, ShowTime began) {
  return (id & ~(kDateMask << kFirstDateBit)) | date_of(began) << kFirstDateBit;
}

bool may_have_begun_within(TermId dated_id, Duration span, ShowTime now) {
  // The asker's copy of show time may be a little behind.
  const TermId steps = (date_of(now + kDateStep) - (dated_id >> kFirstDateBit)) & kDateMask;
  return kDateStep * (static_cast<std::int64_t>(steps) - 2) <= span;
}

int compare_ages(const LeaderTerm& one, const LeaderTerm& other) {
  if (!one.has_time() || !other.has_time() || !was_answered(one) || !was_answered(other)) return 0;
  const double younger_by = seconds(other.pulsed_at - other.seniority) - seconds(one.pulsed_at - one.seniority);
  if (std::abs(younger_by) <= seconds(kAgeMargin)) return 0;
  return younger_by > 0 ? 1 : -1;
}

bool outranks(const LeaderTerm& one, const LeaderTerm& other, ElectionKind election) {
  // Even in a stock election, a grandmaster adopts the running time before its dataset counts.
  if (one.has_time() != other.has_time() || one.office == LeaderKind::vacant || other.office == LeaderKind::vacant)
    return one.office > other.office;
  if (election == ElectionKind::stock && (one.is_stock() || other.is_stock())) return one.leader < other.leader;
  const auto quorum = [](const LeaderTerm& reign) {
    return std::pair(reign.has_time() && !reign.provisional, reign.backed);
  };
  if (quorum(one) != quorum(other)) return quorum(one) > quorum(other);
  // A leader that started from a file with other voters may be a quorum by itself.
  if (one.backed && one.voter_list != other.voter_list && one.support != other.support)
    return one.support > other.support;
  // After a declaration that the grandmasters have outlived, a voter that was cut off may be a quorum by itself.
  if (one.held && other.held && one.voter_list == other.voter_list && one.office != other.office) {
    const bool is_grandmaster = one.office == LeaderKind::grandmaster;
    if (is_grandmaster ? one.support >= other.support : other.support >= one.support) return is_grandmaster;
  }
  if (const int younger = compare_ages(one, other); younger != 0) return younger > 0;
  if (election == ElectionKind::stock) {
    // A failing leader gives way to the successor that names it, whatever their datasets.
    const auto replaces = [](const LeaderTerm& next, const LeaderTerm& last) {
      return last.failing && next.predecessor == last.id;
    };
    if (replaces(one, other) != replaces(other, one)) return replaces(one, other);
  } else {
    const auto standing = [](const LeaderTerm& reign) {
      // Proposals are compared by dataset alone, so that the preferred grandmaster founds the show.
      const int support = reign.has_time() ? reign.support : 0;
      return std::tuple(reign.seniority, reign.office, support);
    };
    if (standing(one) != standing(other)) return standing(one) > standing(other);
  }
  return one.leader < other.leader;
}

}  // namespace corvane::timing
