#include "checker/words.hpp"

#include <fmt/core.h>

namespace corvane::checker {

std::string in_words(Duration span) {
  if (abs(span) < 1us) return fmt::format("{} ns", span.count());
  if (abs(span) < 1ms) return fmt::format("{:.2f} µs", seconds(span) * 1e6);
  if (abs(span) < 1s) return fmt::format("{:.2f} ms", seconds(span) * 1e3);
  return fmt::format("{:.2f} s", seconds(span));
}

std::string counted(std::uint64_t count, std::string_view noun) {
  std::string digits = std::to_string(count);
  for (std::size_t end = digits.size(); end > 3; end -= 3) digits.insert(end - 3, 1, ',');
  return fmt::format("{} {}{}", digits, noun, count == 1 ? "" : "s");
}

}  // namespace corvane::checker
