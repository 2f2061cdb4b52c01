// Tables for a terminal.
#pragma once

#include <string>
#include <vector>

#include "cli/remote.hpp"

namespace corvane::cli {

using Row = std::vector<std::string>;

/// `alignments` has a '<' or a '>' for each column.
void print_table(const Row& headings, std::string_view alignments, std::vector<Row> rows);

std::string text(const Json& value);

/// "1 route", or "2 routes".
std::string counted(std::size_t count, std::string_view noun);

/// Of outputs or channels: "3", or "3-4".
std::string span_text(int first, int count);

}  // namespace corvane::cli
