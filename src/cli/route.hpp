// `corvane route`: the live patch, through the controller.
#pragma once

#include "cli/remote.hpp"

namespace corvane::cli {

Action declare_route(CLI::App& options);

/// As the API lists them.
void print_routes(const Json& routes);

}  // namespace corvane::cli
