// What the commands that talk to a running plant have in common: choosing it, asking it, and --json.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "launch/command.hpp"

namespace corvane::cli {

using Json = nlohmann::ordered_json;

struct Remote {
  std::string plant;
  bool json = false;

  void declare(CLI::App& options);

  /// With --json it prints the reply too, or the error as {"error": …}.
  Result<Json> ask(const std::vector<std::string>& request) const;
};

}  // namespace corvane::cli
