// `corvane switch`: one or more switches of one network, as one process.
#pragma once

#include <filesystem>
#include <optional>

#include "launch/command.hpp"
#include "switching/switch_process.hpp"

namespace corvane::cli {

/// Where the laboratory takes part in running switches. Any may be empty.
struct SwitchHooks {
  /// Returns nothing unless the command line asks for something else altogether.
  std::function<std::optional<Result<Exit>>(const std::vector<std::string>& names)> run_instead;

  std::function<Result<show::Show>(const std::filesystem::path& file)> load_show;
  std::function<decltype(switching::run_switches)> run;
};

Action declare_switch(CLI::App& options);
Action declare_switch_with(CLI::App& options, const SwitchHooks& hooks);

Result<show::Show> load_show_for_switches(const std::filesystem::path& file);

}  // namespace corvane::cli
