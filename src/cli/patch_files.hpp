// `corvane backup`, `restore` and `route import`: files that go to and from the controller.
#pragma once

#include "cli/remote.hpp"

namespace corvane::cli {

Action declare_backup(CLI::App& options);
Action declare_restore(CLI::App& options);
Action declare_import(CLI::App& options);

/// As the API lists them.
void print_differences(const Json& differences);

}  // namespace corvane::cli
