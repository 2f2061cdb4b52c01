// Finds which node or stream of a running show each one in an edited file is.
#pragma once

#include <cstdint>
#include <vector>

#include "show/show.hpp"

namespace corvane::show {

/// For each position in one list, the position in another.
using Positions = std::vector<std::uint32_t>;
inline constexpr std::uint32_t kUnmatched = ~std::uint32_t{};

/// Where each of the file's things goes in the next version. They are matched by `id`, by `was`, and then by name.
Positions match(const std::vector<Node>& current, const std::vector<Node>& file);
Positions match(const std::vector<Stream>& current, const std::vector<Stream>& file);

/// Whether an edit can make the one into the other.
bool can_become(const Node& old, const Node& next);
bool can_become(const Stream& old, const Stream& next);

/// Whether `next` gives a stream or a device a name that another has had.
bool reuses_a_name(const Show& current, const Show& next);

}  // namespace corvane::show
