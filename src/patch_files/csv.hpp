// CSV as spreadsheets save it and open it.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.hpp"

namespace corvane::patch_files {

using Cells = std::vector<std::string>;

inline constexpr std::size_t kMostColumns = 16'384;  ///< Excel's own limit

/// UTF-8 with no byte order mark, from UTF-8 or from UTF-16 that has one.
Result<std::string> decode_text(std::string_view bytes);

/// Gives `take` each row, numbered as a spreadsheet would, until it returns false.
Result<> read_csv(std::string_view text, char separator, const std::function<bool(int row, Cells&)>& take);

std::string csv_line(const Cells& cells, char separator);

/// Puts an apostrophe before text that a spreadsheet would take for a formula, a number or a date.
std::string escaped(std::string_view text);
std::string_view unescaped(std::string_view cell);

}  // namespace corvane::patch_files
