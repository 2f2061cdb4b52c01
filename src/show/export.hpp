// Writes a show back out as a file.
#pragma once

#include <string>

#include "show/show.hpp"

namespace corvane::show {

/// In listed form, with every node, link, stream and route by itself. Loading it gives the same show, with the same
/// ids.
std::string to_toml(const Show& show);

/// What a crew exports and edits. It leaves out each key and link that has its default, but always states card inputs
/// and routes' delays, since an apply keeps the plant's own where a file has none.
std::string to_toml_for_crew(const Show& show);

/// The whole listing, for a file on its way to a controller. It says of the voters only what the file's author wrote.
std::string to_toml_for_apply(const Show& file);

/// The line by which any of those names that WAV file.
std::string wav_line(const std::filesystem::path& wav);

}  // namespace corvane::show
