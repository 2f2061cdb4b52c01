// Says why one route had a gap. It names a cause only on some node's observation, or when every other is ruled out.
#pragma once

#include "report/finding.hpp"

namespace corvane::report {

struct Explained {
  Stretch when;  ///< by the stamps
  Duration lost{};
  std::uint32_t count = 1;
  Finding finding;
};

/// In order of time. A gap has several parts if one fault followed another.
std::vector<Explained> explain(const Account& account, Uid receiver, const Observation& gap);

/// Why a node started that life, as far as is known.
Finding start_of(const Account& account, Uid node, const Life& life);

}  // namespace corvane::report
