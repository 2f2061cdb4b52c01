// What nodes say of their clocks and routes, in JSON: the same whether it comes from the rig or from a controller.
#pragma once

#include <nlohmann/json.hpp>

#include "evidence/forms.hpp"
#include "show/show.hpp"

namespace corvane::assembly {

using Json = nlohmann::ordered_json;

template <class Enum>
const char* word(Enum value) {
  const auto words = evidence::words(value);
  return static_cast<std::size_t>(value) < words.size() ? words[static_cast<std::size_t>(value)] : "unknown";
}

Json clock_json(const show::Show& show, NodeId node, const timing::ClockStatus& clock);
Json counters_json(const media::RouteStats& stats);

}  // namespace corvane::assembly
