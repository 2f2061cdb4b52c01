// `corvane stream`: the show's streams and those that others announce, and the SDP of each.
#pragma once

#include "cli/controller_client.hpp"

namespace corvane::cli {

Action declare_stream(CLI::App& options);

std::string sdp_path(const std::string& stream);

}  // namespace corvane::cli
