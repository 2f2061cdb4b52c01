// A small show to add lines to, and loaders that turn an unexpected error into a failed test.
#pragma once

#include <filesystem>
#include <stdexcept>
#include <string>
#include <vector>

#include "show/load.hpp"
#include "show/tree.hpp"

namespace corvane::show {

inline const std::filesystem::path kRoot = CORVANE_SOURCE_DIR;

inline const std::string kExample = R"(
[[switch]]
name = "core"
[[switch]]
name = ["stage", "field"]
zone = ["stage", "field"]
uplink = "core"
[[grandmaster]]
name = "gm"
count = 2
switch = "core"
[[device]]
name = "desk"
kind = "console"
switch = "stage"
[[device]]
name = "amp-{1..4}"
kind = "amplifier"
switch = ["stage", "field"]
[[stream]]
name = "mix"
from = "desk"
)";

template <class T>
T sound(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

inline Show example(const std::string& more = "") { return sound(parse_show(kExample + more)); }

inline const Node& node(const Show& show, std::string_view name) { return show.nodes[find_node(show, name).value()]; }
inline const Link& link(const Show& show, std::string_view name) { return show.links[find_link(show, name).value()]; }

}  // namespace corvane::show
