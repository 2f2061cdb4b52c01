#include "cli/run.hpp"
#include "commands/commands.hpp"

int main(int argc, char** argv) { return corvane::cli::run(argc, argv, corvane::cli::laboratory_commands()); }
