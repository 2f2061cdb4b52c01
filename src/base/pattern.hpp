// Patterns of names, with the shell's wildcards: *, ? and [1-4].
#pragma once

#include <fnmatch.h>

#include <string>
#include <string_view>

namespace corvane {

inline bool is_pattern(std::string_view text) { return text.find_first_of("*?[") != std::string_view::npos; }

inline bool matches(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

}  // namespace corvane
