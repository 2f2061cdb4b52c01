// What --help says below the options, and what is said of a command line that makes no sense.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

/// To the program and to every command under it, once they have all been declared.
void add_examples(CLI::App& program, bool has_laboratory);

/// Prints the help that was asked for, or the mistake and its fix.
Exit explain(const CLI::App& program, const CLI::ParseError& error);

}  // namespace corvane::cli
