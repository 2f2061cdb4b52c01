#include "cli/run.hpp"

int main(int argc, char** argv) { return corvane::cli::run(argc, argv); }
