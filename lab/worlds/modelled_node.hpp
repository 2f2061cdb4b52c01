// Builds the nodes of a modelled plant, switches included.
#pragma once

#include "assembly/assemble.hpp"
#include "physics/surroundings.hpp"
#include "scenario/scenario.hpp"

namespace corvane::worlds {

/// A node of a modelled `plant`, started as `boot` says. Switches stand in for real ones, so they follow the plant.
std::unique_ptr<platform::Node> boot_node(const show::Show& plant, NodeId node, const assembly::Boot& boot,
                                          const platform::Platform& platform, platform::Ports& ports,
                                          control::ControllerApi** desk = nullptr);

/// The same, with the plant as its file.
std::unique_ptr<platform::Node> assemble_node(const show::Show& show, NodeId node, const platform::Platform& platform,
                                              platform::Ports& ports, control::ControllerApi** desk = nullptr);

show::Show allowing_for(physics::Stamps stamps, show::Show show);
show::Scenario allowing_for(physics::Stamps stamps, show::Scenario scenario);

}  // namespace corvane::worlds
