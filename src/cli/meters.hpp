// `corvane meters`: the levels at one device's inputs and outputs.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_meters(CLI::App& options);

}  // namespace corvane::cli
