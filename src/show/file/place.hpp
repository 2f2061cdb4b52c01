// A place in a file, and the mistake that is thrown from there. Only load.cpp catches it, and nothing gets past that.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

#include "base/result.hpp"

namespace corvane::show::file {

struct Mistake {
  Error error;
};

struct Place {
  std::string_view file;
  std::uint32_t line = 0;  ///< none on a command line

  /// Say what is wrong, then a semicolon, then the fix.
  template <class... Args>
  [[noreturn]] void reject(fmt::format_string<Args...> format, Args&&... args) const {
    constexpr std::size_t kKeptAtEachEnd = 500;  // of a message that quotes something very long
    std::string what = fmt::format(format, std::forward<Args>(args)...);
    if (what.size() > 2 * kKeptAtEachEnd) what.replace(kKeptAtEachEnd, what.size() - 2 * kKeptAtEachEnd, "...");
    throw Mistake{{line == 0 ? fmt::format("{}: {}", file, what) : fmt::format("{}:{}: {}", file, line, what)}};
  }
};

}  // namespace corvane::show::file
