// What each OSC message asks for, as a request to the API.
#pragma once

#include <optional>

#include "api/osc/messages.hpp"
#include "http/message.hpp"

namespace corvane::api::osc {

inline constexpr char kStatus[] = "/corvane/status";

/// Empty for a message that changes nothing, such as the release of a button.
Result<std::optional<http::Request>> request_for(const Message& message);

}  // namespace corvane::api::osc
