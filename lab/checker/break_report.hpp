// Judges the product's report of breaks in the sound against what a run's evidence says really happened.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "control/leader/break_record.hpp"
#include "evidence/true_time.hpp"
#include "report/report.hpp"

namespace corvane::checker {

/// The leader's log at the end of a run.
struct LastLog {
  TrueTime at;
  control::BreakSnapshot snapshot;
  std::vector<report::StoredRoute> routes;
};

struct BreakFigures {
  std::uint64_t gaps = 0;        ///< true ones, and racks' restarts
  std::uint64_t unknowable = 0;  ///< of those, the ones of which no copy outlived a power cut
  std::uint64_t entries = 0;
  std::uint64_t named = 0;
  std::uint64_t gap_entries = 0;  ///< the same, without commands that silence an output on purpose
  std::uint64_t gap_entries_named = 0;
  std::vector<std::string> missing{};
  std::vector<std::string> wrong{};
  std::string text{};  ///< the report, in true time

  /// All but the text.
  void add(const BreakFigures& more);
  std::string in_words() const;
};

/// `run` is the folder of a simulation.
Result<BreakFigures> judge_break_report(const std::filesystem::path& run, const LastLog& log);

}  // namespace corvane::checker
