// What a run on several machines adds to its report: the real paths between them, and those that were lost.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "worlds/machine_log.hpp"

namespace corvane::checker {

struct LostMachine {
  std::string name;
  TrueTime at;
  bool died = false;  ///< else it was stopped in good order
  std::vector<NodeId> nodes;
  Duration evidence{};  ///< the most that it took of any node's last records
};

struct RealPath {
  std::string from;
  std::string to;
  evidence::PathLog log;
};

struct FleetFigures {
  std::vector<LostMachine> lost;
  std::vector<RealPath> paths;  ///< none for a run on one machine
  std::uint64_t junk = 0;

  /// The sum of the counts, and the worst of the times.
  evidence::PathLog over_all_paths() const;
};

/// As rows for a report: a heading and a sentence.
std::vector<std::pair<std::string, std::string>> in_words(const FleetFigures& fleet, const show::Show& show);

}  // namespace corvane::checker
