#include "timing/reign.hpp"

#include <tuple>

namespace corvane::timing {

bool outranks(const Reign& one, const Reign& other, ElectionKind election) {
  // Even in a stock election, a grandmaster adopts the running time before its dataset counts.
  if (one.has_time() != other.has_time() || one.office == Office::vacant || other.office == Office::vacant)
    return one.office > other.office;
  if (election == ElectionKind::show) {
    const auto standing = [](const Reign& reign) {
      // Proposals are compared by dataset alone, so that the preferred grandmaster founds the show.
      const int support = reign.has_time() ? reign.support : 0;
      return std::tuple(reign.has_time() && !reign.provisional, reign.backed, reign.seniority, reign.office, support);
    };
    if (standing(one) != standing(other)) return standing(one) > standing(other);
  }
  return one.leader < other.leader;
}

}  // namespace corvane::timing
