// The routes that an apply would remove, and the crew's consent to that.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "control/request.hpp"

namespace corvane::control {

/// Whether a list such as `may_remove` or `switched_off` has that name, or stands for everything.
template <class Names>
bool covers(const Names& names, std::string_view name) {
  return std::any_of(names.begin(), names.end(),
                     [&](std::string_view it) { return it == name || it == ApplyShow::kEverything; });
}

/// Those that `may_remove` does not cover.
std::vector<Loss> not_allowed(std::vector<Loss> losses, const std::vector<std::string>& may_remove);

/// Of which routes they are, in whatever order.
std::string digest_of(const std::vector<Loss>& losses);

/// One line for people.
std::string describe(const std::vector<Loss>& losses);

}  // namespace corvane::control
