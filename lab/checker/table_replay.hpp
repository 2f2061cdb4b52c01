// Works out what each receiver had to play, by running its requests on a model in the order in which it took them.
//
// A receiver's word only chooses among the orders that the promises allow. A step that nobody asked for, that comes too
// soon or that comes twice is left out. A step that a client was told of is made then, if the receiver has not made it.
// A table that lacks such a step is not believed. Any of these shows as the wrong sound, or as silence.
#pragma once

#include <map>

#include "checker/rack.hpp"

namespace corvane::checker {

/// Fills in the expected routes of every rack.
void replay_tables(CheckContext& context, std::map<NodeId, Rack>& racks);

}  // namespace corvane::checker
