// What a disk holds, and the unit in which it changes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace corvane {

using Blob = std::vector<std::uint8_t>;

/// Keys are printable and may hold any character of a node's name, and '/'.
using Contents = std::map<std::string, Blob>;

/// Takes effect wholly or not at all. A key without a value is erased.
using Transaction = std::map<std::string, std::optional<Blob>>;

inline void apply(const Transaction& transaction, Contents& contents) {
  for (const auto& [key, value] : transaction) {
    if (value) {
      contents[key] = *value;
    } else {
      contents.erase(key);
    }
  }
}

}  // namespace corvane
