// `corvane deploy`: writes the settings, keys and services that each machine of a show needs.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_deploy(CLI::App& options);

}  // namespace corvane::cli
