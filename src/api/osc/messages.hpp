// OSC 1.0 packets as plain values, by liblo.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/bytes.hpp"
#include "base/key_value.hpp"
#include "base/result.hpp"

namespace corvane::api::osc {

inline constexpr std::size_t kMostMessages = 64;  ///< in one packet

struct Message {
  std::string address;
  std::vector<std::variant<std::string, double>> arguments;  ///< true and false are 1 and 0

  bool operator==(const Message&) const = default;
};

/// One message, or those of a bundle in order. A bundle that is timed for later is an error.
Result<std::vector<Message>> parse(Bytes packet);

Blob write(const Message& message);

}  // namespace corvane::api::osc
