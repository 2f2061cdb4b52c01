// A record as a line of text, and back: the true time, the record's word, and its fields, parted by single spaces.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "evidence/records.hpp"

namespace corvane::evidence {

/// With its newline.
void append_line(std::string& text, Record record);

/// `line` is without its newline. Nothing if it is not exactly one record.
std::optional<Record> parse_line(std::string_view line);

}  // namespace corvane::evidence
