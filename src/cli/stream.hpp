// `corvane stream`: the show's streams and those that others announce, and the SDP of each.
#pragma once

#include "cli/controller_client.hpp"

namespace corvane::cli {

Action declare_stream(CLI::App& options);

Result<std::string> fetch_sdp(ControllerClient& client, const std::string& stream);

}  // namespace corvane::cli
