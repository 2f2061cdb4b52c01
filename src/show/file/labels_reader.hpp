// Reads the `labels` of a stream or a device.
#pragma once

#include "show/file/table.hpp"
#include "show/show.hpp"

namespace corvane::show::file {

/// `noun` is "channel" or "output", of which there are `count`. A block that `has_several` mono streams may give one
/// label to each.
void read_labels(Table& block, std::size_t count, std::string_view noun, Labels& labels, bool has_several = false);

}  // namespace corvane::show::file
