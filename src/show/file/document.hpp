// From a file's name to its TOML.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.hpp"

namespace corvane::show::file {

Result<std::string> read_text(const std::filesystem::path& path);

/// `origin` names the text in errors.
Result<toml::table> parse_toml(std::string_view text, const std::string& origin);

}  // namespace corvane::show::file
