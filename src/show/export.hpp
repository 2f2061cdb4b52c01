// Writes a show back out as a file.
#pragma once

#include <string>

#include "show/show.hpp"

namespace corvane::show {

/// In listed form, with every node, link, stream and route by itself. Loading it gives the same show, with the same
/// ids.
std::string to_toml(const Show& show);

/// The same show, less every key and link that has its default. This is what a crew exports and edits.
std::string to_toml_for_crew(const Show& show);

/// The whole listing, for a file on its way to a controller. It says of the voters only what the file's author wrote.
std::string to_toml_for_apply(const Show& file);

}  // namespace corvane::show
