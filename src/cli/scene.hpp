// `corvane scene`: whole patches, saved and recalled through the controller.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_scene(CLI::App& options);

}  // namespace corvane::cli
