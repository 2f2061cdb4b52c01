#include "api/place.hpp"

#include "base/text.hpp"

namespace corvane::api {

Result<Place> Place::parse(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  if (colon == text.npos) return Place{text};
  const std::string_view span = std::string_view(text).substr(colon + 1);
  const std::size_t dash = span.find('-');
  const auto first = whole_number<std::uint16_t>(span.substr(0, dash));
  const auto last = dash == span.npos ? first : whole_number<std::uint16_t>(span.substr(dash + 1));
  if (!first || !last || *first == 0 || *last < *first)
    return fail("{}: write NAME, NAME:3 or NAME:3-4, counting from 1", text);
  return Place{text.substr(0, colon), *first, *last - *first + 1, dash != span.npos};
}

}  // namespace corvane::api
