// Adds to a running show by way of its text, so that the new thing gets every default and check that a file's would.
#pragma once

#include <string>

#include "base/result.hpp"
#include "show/show.hpp"

namespace corvane::show {

/// As a string of TOML.
std::string in_quotes(const std::string& text);

/// A file to be applied. An error names no line.
Result<Show> with_block(const Show& running, const std::string& block);

}  // namespace corvane::show
