// A running plant as `corvane status --json` shows it. All of it but the processes is the nodes' own word.
#pragma once

#include <nlohmann/json.hpp>

#include "evidence/manifest.hpp"
#include "rig/latest_status.hpp"
#include "rig/running_plant.hpp"
#include "worlds/conductor.hpp"

namespace corvane::rig {

using Json = nlohmann::ordered_json;

Json controllers_json(const show::Show& show, const std::map<NodeId, ControllerPost>& controllers);

Json plant_status(const show::Show& show, const worlds::Conductor& conductor, const RunningPlant& plant,
                  const LatestStatus& board, const evidence::Measurements& so_far);

}  // namespace corvane::rig
