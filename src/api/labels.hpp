// Labels in the API's lists. labels.cpp also has the endpoints that set and find them.
#pragma once

#include "api/json.hpp"
#include "show/show.hpp"

namespace corvane::api {

/// Gives a route's view `channel_labels` and `output_labels`, where its channels or its outputs have any.
void add_labels(const show::Show& show, NodeId receiver, const media::Route& route, Json& view);

/// Keeps the views that have `sought` in a name or a label, whatever its case and accents.
void keep_those_with(const std::string& sought, Json& views);

}  // namespace corvane::api
