// `corvane playback` and `corvane record`: the show's WAV files, and takes.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_playback(CLI::App& options);
Action declare_record(CLI::App& options);

}  // namespace corvane::cli
