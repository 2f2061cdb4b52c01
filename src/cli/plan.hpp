// `corvane plan`: validates a show, and says what it asks of its links and its latency.
#pragma once

#include <string>

#include "launch/command.hpp"
#include "show/load.hpp"

namespace corvane::cli {

struct PlanArguments {
  std::string show;
  show::LoadOptions reading;
  bool every_link = false;
  bool json = false;
  bool listed = false;

  void declare(CLI::App& options);
  Result<show::Show> load() const;
  void print(const show::Show& loaded) const;
};

Action declare_plan(CLI::App& options);

}  // namespace corvane::cli
