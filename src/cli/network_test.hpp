// `corvane network-test`: is a venue's network fit for a show?
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_network_test(CLI::App& options);

}  // namespace corvane::cli
