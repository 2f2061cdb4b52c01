// The line that tells people how far a run has got, and the Ctrl-C that ends it early.
#pragma once

#include <optional>
#include <string>

#include "worlds/run.hpp"

namespace corvane::cli {

/// It goes to standard error. A terminal has it redrawn in place; a log gets a line for each event that it catches.
class ProgressLine {
 public:
  ProgressLine(const show::Show& show, std::optional<Duration> duration);
  ProgressLine(const ProgressLine&) = delete;
  ~ProgressLine();

  /// False once somebody has asked the process to stop.
  bool update(const worlds::Progress& progress);

 private:
  std::string describe(const worlds::Progress& progress) const;

  const show::Show& show_;
  std::optional<Duration> duration_;
  bool terminal_;
  std::string logged_event_;
  std::chrono::steady_clock::time_point logged_at_ = std::chrono::steady_clock::now();
};

}  // namespace corvane::cli
