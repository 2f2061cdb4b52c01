// The streams that a receiver takes.
#pragma once

#include <boost/container/flat_set.hpp>

#include "control/table/feed.hpp"

namespace corvane::control {

using Streams = boost::container::flat_set<StreamKey>;

}  // namespace corvane::control
