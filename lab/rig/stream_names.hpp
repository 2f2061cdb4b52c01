// What the running show calls its streams, from a controller's process to the launcher, which has only the first file.
#pragma once

#include <map>
#include <string>

#include "base/bytes.hpp"
#include "base/key_value.hpp"
#include "show/show.hpp"

namespace corvane::rig {

/// By the numbers that the evidence has for them. Only where the first file has another name, or none.
using StreamNames = std::map<StreamId, std::string>;

Blob pack_stream_names(const show::Show& hardware, const show::Show& running);
StreamNames unpack_stream_names(Bytes message);

}  // namespace corvane::rig
