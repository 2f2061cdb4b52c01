// Reads the words for channels and outputs that several commands and OSC take.
#pragma once

#include <optional>
#include <string>

#include "base/result.hpp"

namespace corvane::api {

/// NAME, NAME:3 or NAME:3-4. A receiver's NAME may be a pattern, which the controller reads.
struct Place {
  std::string name;
  int first = 1;
  std::optional<int> count{};  ///< empty after a bare NAME
  bool is_range = false;

  static Result<Place> parse(const std::string& text);
};

}  // namespace corvane::api
