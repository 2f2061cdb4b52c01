// `corvane plan --measure`: tries a show on this machine, and recommends a latency.
#pragma once

#include "commands/plant_arguments.hpp"
#include "launch/command.hpp"

namespace corvane::cli {

/// Plays the show in the rig for `length`, once or twice. It fails if the machine cannot carry the show at all.
Result<Exit> measure_machine(PlantArguments plant, Duration length, bool as_json);

}  // namespace corvane::cli
