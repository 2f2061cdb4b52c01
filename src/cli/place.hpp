// Reads the words for channels and outputs that several commands take.
#pragma once

#include <optional>
#include <string>

#include "base/result.hpp"

namespace corvane::cli {

inline constexpr char kOutputsHelp[] = "A receiver or a pattern, with :3 or :3-4 if not all its outputs";

/// NAME, NAME:3 or NAME:3-4. A receiver's NAME may be a pattern, which the controller reads.
struct Place {
  std::string name;
  int first = 1;
  std::optional<int> count{};  ///< empty after a bare NAME
  bool is_range = false;

  static Result<Place> parse(const std::string& text);
};

}  // namespace corvane::cli
