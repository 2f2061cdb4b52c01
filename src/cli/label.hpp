// `corvane label`: the crew's words for channels and outputs.
#pragma once

#include "cli/remote.hpp"

namespace corvane::cli {

inline constexpr char kFindHelp[] = "Only those with this text in a name or a label";

Action declare_label(CLI::App& options);

/// The list of labels under `key` in a view, on one line. Empty if there is none.
std::string labels_text(const Json& view, const char* key);

}  // namespace corvane::cli
