// Runs a reader over a TOML text, and turns its first mistake into an error.
#pragma once

#include "show/file/document.hpp"
#include "show/file/table.hpp"

namespace corvane::show {

using file::parse_toml;
using file::read_text;

/// The readers throw at the first mistake, which keeps them to a line for each key. Here that becomes a Result.
template <class Reader>
auto catching(const toml::table& document, const std::string& origin, Reader reader)
    -> Result<std::invoke_result_t<Reader, file::Table&>> {
  try {
    file::Table top(document, origin);
    return reader(top);
  } catch (const file::Mistake& mistake) {
    return tl::unexpected(mistake.error);
  }
}

template <class Reader>
auto parse_with(std::string_view text, const std::string& origin, Reader reader) {
  return parse_toml(text, origin).and_then([&](const toml::table& top) { return catching(top, origin, reader); });
}

}  // namespace corvane::show
