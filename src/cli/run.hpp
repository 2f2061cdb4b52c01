// The command line's entry point.
#pragma once

namespace corvane::cli {

/// Parses the arguments, runs the command that they name, and returns the process's exit code.
int run(int argc, char** argv);

}  // namespace corvane::cli
