// A running plant as `corvane status --json` shows it. All of it but the processes is the nodes' own word.
#pragma once

#include <nlohmann/json.hpp>

#include "evidence/manifest.hpp"
#include "rig/latest_status.hpp"
#include "rig/process_plant.hpp"
#include "worlds/conductor.hpp"

namespace corvane::rig {

using Json = nlohmann::ordered_json;

Json controllers_json(const show::Show& show, const std::map<NodeId, ControllerPost>& controllers);

Json plant_status(const show::Show& show, const worlds::Conductor& conductor, const ProcessPlant& plant,
                  const LatestStatus& board, const evidence::Measurements& so_far);

}  // namespace corvane::rig
