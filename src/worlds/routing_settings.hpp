// What a show tells the two ends of the route protocol.
#pragma once

#include <optional>

#include "nodes/controller.hpp"
#include "nodes/herald.hpp"
#include "nodes/route_keeper.hpp"
#include "show/show.hpp"

namespace corvane::worlds {

routing::Plant routing_plant(const show::Show& show);

nodes::HeraldConfig herald_config(const show::Show& show, NodeId node);
nodes::ControllerConfig controller_config(const show::Show& show, NodeId node);

/// Empty in a show without a controller, whose routes never change.
std::optional<nodes::RouteKeeperConfig> route_keeper_config(const show::Show& show, NodeId node);

}  // namespace corvane::worlds
