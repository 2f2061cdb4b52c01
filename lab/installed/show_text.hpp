// The show file that the racks of a rehearsal are given.
#pragma once

#include <filesystem>
#include <string>

#include "show/show.hpp"

namespace corvane::installed {

/// Rewrites `show` as a crew would write it for installed nodes, which know of no rehearsal.
void describe_for_racks(show::Show& show);

/// The crew's own `source` with the name and latency of `show`, if a rack that finds this text at `place` reads `show`
/// from it. Otherwise an export, which lists every node and route, and takes five times as long to read.
std::string text_for_racks(const show::Show& show, const std::filesystem::path& source,
                           const std::filesystem::path& place);

}  // namespace corvane::installed
