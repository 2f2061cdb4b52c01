// `corvane stream`: the show's streams and those that others announce, and the SDP of each.
#pragma once

#include "cli/controller_client.hpp"

namespace corvane::cli {

Action declare_stream(CLI::App& options);

std::string sdp_path(const std::string& stream);

/// The file's SDP as `rewrite` writes it afresh, so that what is sent is plain text whatever the file held.
Result<std::string> read_sdp_file(const std::string& file, Result<std::string> (*rewrite)(std::string_view));

}  // namespace corvane::cli
