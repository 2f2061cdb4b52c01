// Users' text within a page.
#pragma once

#include <string>
#include <string_view>

namespace corvane {

/// For an element's content, or an attribute in double quotation marks.
inline std::string html_escaped(std::string_view text) {
  std::string safe;
  for (const char each : text) {
    const char* entity = each == '<'   ? "&lt;"
                         : each == '>' ? "&gt;"
                         : each == '&' ? "&amp;"
                         : each == '"' ? "&quot;"
                                       : nullptr;
    entity != nullptr ? safe += entity : safe += each;
  }
  return safe;
}

}  // namespace corvane
