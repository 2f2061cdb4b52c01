// Everything that can be worked out about a show without running it, for people and for programs.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "show/budget.hpp"
#include "show/census.hpp"
#include "show/traffic.hpp"
#include "show/voters.hpp"

namespace corvane::show {

struct Plan {
  /// `planned` must outlive it.
  explicit Plan(const Show& planned);

  const Show& show;
  Census census;
  std::vector<Budget> budgets;  ///< by NodeId
  std::vector<LatencyGroup> groups;
  std::vector<LinkLoad> loads;  ///< by LinkId
  std::vector<std::string> voters;
  std::vector<AssessedFailure> lock_losses;
  std::vector<std::string> warnings;  ///< what is legal, but likely to be heard

  /// Of the link's rate, in its busier direction.
  double share_of(LinkId link) const;
  std::vector<std::string> keepers{};
};

/// Links whose loads are alike share a row, unless `every_link`.
std::string to_text(const Plan& plan, bool every_link);

std::string to_json(const Plan& plan);

/// In milliseconds.
nlohmann::ordered_json json_of(const Budget& budget);

}  // namespace corvane::show
